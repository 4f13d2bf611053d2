#include "simulation/group_model.h"

#include <algorithm>

#include "util/glob.h"

namespace slotkv::simulation {
namespace {

template <typename Range>
std::string join_items(const Range& items) {
  std::string text;
  for (const std::string& item : items) {
    text += item + ";";
  }
  return text;
}

}  // namespace

void GroupModel::apply_command(const Command& command) {
  const std::string& name = command[0];
  if (name == "TIME") {
    return;
  }
  const std::string& key = command[1];
  if (name == "SET") {
    values_[key] = {command[2],
                    command.size() == 5 ? make_unix_time(*parse_int64(command[4])) : kNoDeadline};
  } else if (name == "APPEND") {
    values_[key].text += command[2];
  } else if (name == "INCR") {
    values_[key].text = std::to_string(parse_int64(values_[key].text).value_or(0) + 1);
  } else if (name == "DEL") {
    values_.erase(key);
  } else if (name == "PEXPIREAT") {
    values_[key].deadline = make_unix_time(*parse_int64(command[2]));
  } else if (name == "HSET") {
    values_[key].fields[command[2]] = command[3];
  } else if (name == "ZADD") {
    values_[key].fields[command[3]] = command[2];
  } else if (name == "SADD") {
    values_[key].fields[command[2]];
  } else if (name == "RPUSH") {
    values_[key].elements.push_back(command[2]);
  } else if (name == "HDEL" || name == "SREM" || name == "ZREM" || name == "LPOP") {
    Value& value = values_[key];
    if (name != "LPOP") {
      value.fields.erase(command[2]);
    } else if (!value.elements.empty()) {
      value.elements.pop_front();
    }
    if (value.fields.empty() && value.elements.empty()) {
      values_.erase(key);
    }
  }
}

std::optional<std::string> GroupModel::evaluate_command(const Command& command,
                                                        UnixTime now) const {
  const std::string& name = command[0];
  if (name == "TIME") {
    return std::nullopt;
  }
  const Value* live_value = find_live_value(command[1], now);
  const Value empty_value;
  const Value& value = live_value != nullptr ? *live_value : empty_value;
  std::vector<std::string> items;
  if (name == "ASSERT") {
    return (live_value != nullptr) == (command[2] == "EXISTS") ? "OK" : "-ASSERTFAILED";
  }
  if (name == "GET") {
    return live_value != nullptr ? value.text : "nil";
  }
  if (name == "STRLEN") {
    return std::to_string(value.text.size());
  }
  if (name == "LRANGE") {
    return join_items(value.elements);
  }
  if (name == "MGET") {
    for (const std::string& key : std::span(command).subspan(1)) {
      items.push_back(*evaluate_command({"GET", key}, now));
    }
    return join_items(items);
  }
  if (name == "KEYS") {
    for (const auto& [key, candidate] : values_) {
      if (candidate.deadline > now && matches_glob(command[1], key)) {
        items.push_back(key);
      }
    }
  } else if (name == "HGETALL" || name == "ZRANGE" || name == "SMEMBERS") {
    for (const auto& [field, text] : value.fields) {
      items.push_back(name == "SMEMBERS" ? field : format_text("{}={}", field, text));
    }
  } else {
    return std::nullopt;
  }
  std::ranges::sort(items);
  return join_items(items);
}

std::set<UnixTime> GroupModel::list_deadlines() const {
  std::set<UnixTime> deadlines;
  for (const auto& [key, value] : values_) {
    if (value.deadline != kNoDeadline) {
      deadlines.insert(value.deadline);
    }
  }
  return deadlines;
}

const GroupModel::Value* GroupModel::find_live_value(const std::string& key, UnixTime now) const {
  const auto position = values_.find(key);
  return position != values_.end() && position->second.deadline > now ? &position->second : nullptr;
}

std::string normalize_reply(const Command& command, const Reply& reply) {
  if (reply.type != client::ReplyType::kArray) {
    return format_reply(reply);
  }
  const std::string& name = command[0];
  const bool has_pairs = name == "HGETALL" || name == "ZRANGE";
  std::vector<std::string> items;
  for (size_t index = 0; index < reply.elements.size(); ++index) {
    if (has_pairs && index % 2 == 1) {
      items.back() += "=" + format_reply(reply.elements[index]);
    } else {
      items.push_back(format_reply(reply.elements[index]));
    }
  }
  if (name != "MGET" && name != "LRANGE") {
    std::ranges::sort(items);
  }
  return join_items(items);
}

}  // namespace slotkv::simulation
