#include "unit/bench/reference_store.h"

#include <algorithm>

#include "client/reply_parser.h"
#include "util/result.h"

namespace slotkv::bench {
namespace {

using Values = std::vector<std::string>;

constexpr double kBugProbability = 0.05;
constexpr Duration kExpiryError = 120ms;
constexpr const char* kOk = "+OK\r\n";
constexpr const char* kNull = "$-1\r\n";

std::string encode_bulk(std::string_view text) {
  return format_text("${}\r\n{}\r\n", text.size(), text);
}
std::string encode_integer(int64_t value) { return format_text(":{}\r\n", value); }

std::vector<client::Command> parse_commands(std::string_view request) {
  std::vector<client::Command> commands;
  client::ReplyParser parser;
  for (; !request.empty(); request.remove_prefix(parser.get_reply_size())) {
    SLOTKV_CHECK(parser.parse_reply(request) == client::ReplyParseStatus::kComplete);
    client::Command& command = commands.emplace_back();
    for (const client::ReplyView argument : parser.get_reply()) {
      command.emplace_back(argument.get_text());
    }
  }
  return commands;
}

}  // namespace

bool ReferenceStore::has_bug(StoreBug kind, std::string_view text) const {
  return bug_.kind == kind && text.find(bug_.trigger) != std::string_view::npos;
}

std::string ReferenceStore::execute_on_primary(std::string_view request, MonotonicTime now) {
  now_ = now;
  read_position_ = ++log_position_;
  discards_writes_ =
      has_bug(StoreBug::kLosesTransaction, request) && random_.draw_boolean(kBugProbability);
  return execute_request(request);
}

std::string ReferenceStore::execute_on_replica(std::string_view request, MonotonicTime now) {
  now_ = now;
  read_position_ = replica_position_;
  if (has_bug(StoreBug::kRewindsReplica, request) && random_.draw_boolean(kBugProbability)) {
    read_position_ /= 2;
  }
  return execute_request(request);
}

void ReferenceStore::refuse_request(std::string_view request, MonotonicTime now) {
  if (has_bug(StoreBug::kAppliesRefusedRequest, request)) {
    execute_on_primary(request, now);
  }
}

std::string ReferenceStore::execute_request(std::string_view request) {
  const std::vector<client::Command> commands = parse_commands(request);
  if (commands.size() == 1) {
    return execute_command(commands.front());
  }
  // Assertions precede the writes of their keys, so checking them first needs no rollback.
  for (size_t number = 1; number + 1 < commands.size(); ++number) {
    const std::string reply =
        commands[number][0] == "ASSERT" ? execute_command(commands[number]) : "";
    if (reply.starts_with('-')) {
      return format_text("-EXECABORT Transaction rolled back: command {} (ASSERT): {}", number,
                         reply.substr(1));
    }
  }
  std::string replies = format_text("*{}\r\n", commands.size() - 2);
  for (size_t number = 1; number + 1 < commands.size(); ++number) {
    replies += execute_command(commands[number]);
  }
  return replies;
}

std::string ReferenceStore::execute_command(const client::Command& command) {
  const std::string& name = command[0];
  if (name == "RANDOMKEY" || name == "SCAN") {
    return (name == "SCAN" ? "*2\r\n$1\r\n0\r\n*1\r\n" : "") + encode_bulk(draw_live_key());
  }
  if (name == "MGET") {
    std::string reply = format_text("*{}\r\n", command.size() - 1);
    for (size_t index = 1; index < command.size(); ++index) {
      reply += execute_command({"GET", command[index]});
    }
    return reply;
  }
  const Values values = read_values(command[1]);
  if (name == "GET") {
    return values.empty() ? kNull : encode_bulk(values[0]);
  }
  if (name == "HGETALL") {
    std::string reply = format_text("*{}\r\n", values.size());
    for (const std::string& value : values) {
      reply += encode_bulk(value);
    }
    return reply;
  }
  if (name == "ASSERT") {
    const bool is_met = values == Values(command.begin() + 3, command.end());
    return is_met || has_bug(StoreBug::kSkipsAssertion, command[1]) ? kOk : "-ASSERTFAILED\r\n";
  }
  return execute_write(command);
}

std::string ReferenceStore::execute_write(const client::Command& command) {
  const std::string& name = command[0];
  const Values values = read_values(command[1]);
  if (name == "HSET") {
    write_values(command[1], {command.begin() + 2, command.end()});
    return encode_integer(values.empty() ? 2 : 0);
  }
  if (name == "INCR" || name == "INCRBY") {
    const int64_t count = (values.empty() ? 0 : std::stoll(values[0])) +
                          (name == "INCR" ? 1 : std::stoll(command[2]));
    write_values(command[1], {std::to_string(count)});
    return encode_integer(count);
  }
  if (name == "MSET") {
    for (size_t index = 1; index < command.size(); index += 2) {
      write_values(command[index], {command[index + 1]});
    }
    return kOk;
  }
  if (name == "DELIFEQ") {
    return values == Values{command[2]} ? execute_write({"DEL", command[1]}) : encode_integer(0);
  }
  if (name == "DEL") {
    int64_t deleted_count = 0;
    for (size_t index = 1; index < command.size(); ++index) {
      deleted_count += read_values(command[index]).empty() ? 0 : 1;
      if (!has_bug(StoreBug::kSkipsDeletion, command[index])) {
        write_values(command[index], {});
      }
    }
    return encode_integer(deleted_count);
  }
  SLOTKV_CHECK(name == "SET");
  return execute_set(command);
}

// SET key value [(NX | IFEQ value) PX milliseconds]
std::string ReferenceStore::execute_set(const client::Command& command) {
  const std::string& key = command[1];
  MonotonicTime deadline = MonotonicTime::max();
  if (command.size() > 3) {
    if (read_values(key) != (command[3] == "NX" ? Values() : Values{command[4]})) {
      return kNull;
    }
    deadline = now_ + Milliseconds(std::stoll(command.back()));
    deadline += has_bug(StoreBug::kExpiresLate, key) ? kExpiryError : 0ms;
    deadline -= has_bug(StoreBug::kExpiresEarly, key) ? kExpiryError : 0ms;
  }
  write_values(key, {command[2]}, deadline);
  return kOk;
}

std::string ReferenceStore::draw_live_key() {
  while (true) {
    const std::string& key = written_keys_[random_.draw_below(written_keys_.size())];
    const Version* version = find_version(key);
    if (version != nullptr && !version->values.empty() &&
        (version->deadline > now_ || has_bug(StoreBug::kListsExpiredKeys, key))) {
      return key;
    }
  }
}

const ReferenceStore::Version* ReferenceStore::find_version(const std::string& key) const {
  const auto entry = versions_.find(key);
  if (entry == versions_.end()) {
    return nullptr;
  }
  const auto next = std::ranges::upper_bound(entry->second, read_position_, {}, &Version::position);
  return next == entry->second.begin() ? nullptr : &*std::prev(next);
}

Values ReferenceStore::read_values(const std::string& key) const {
  const Version* version = find_version(key);
  return version != nullptr && version->deadline > now_ ? version->values : Values();
}

void ReferenceStore::write_values(const std::string& key, Values values, MonotonicTime deadline) {
  const bool triggers_bug = random_.draw_boolean(kBugProbability);
  if (discards_writes_ || (triggers_bug && has_bug(StoreBug::kLosesWrite, key))) {
    return;
  }
  if (triggers_bug && !values.empty() && has_bug(StoreBug::kCorruptsValue, key)) {
    values.back().back() = '#';
  }
  versions_[key].push_back({log_position_, std::move(values), deadline});
  written_keys_.push_back(key);
}

}  // namespace slotkv::bench
