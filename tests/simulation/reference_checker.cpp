#include "simulation/reference_checker.h"

#include <fmt/format.h>

#include "simulation/command_generator.h"

namespace slotkv::simulation {
namespace {

std::string format_unordered(const Reply& reply, size_t tuple_size) {
  if (reply.elements.empty()) {
    return format_reply(reply);
  }
  if (reply.elements.back().type == client::ReplyType::kArray) {  // A cursor and a page.
    return reply.elements.front().text + format_unordered(reply.elements.back(), tuple_size);
  }
  std::vector<std::string> tuples((reply.elements.size() + tuple_size - 1) / tuple_size);
  for (size_t index = 0; index < reply.elements.size(); ++index) {
    tuples[index / tuple_size] += format_reply(reply.elements[index]) + " ";
  }
  std::ranges::sort(tuples);
  return format_text("[{}]", fmt::join(tuples, ""));
}

// Returns the part of `reply` that the state determines.
std::string format_comparable(const Reply& reply, Comparison comparison, bool is_time_exact) {
  if (reply.is_error() || reply.type == client::ReplyType::kSimpleString) {
    return format_reply(reply);
  }
  switch (comparison) {
    case Comparison::kExact:
      break;
    case Comparison::kUnordered:
      return format_unordered(reply, 1);
    case Comparison::kUnorderedPairs:
      return format_unordered(reply, 2);
    case Comparison::kTimeToLive:
      if (reply.elements.size() == 1) {  // Of one field.
        return format_comparable(reply.elements[0], comparison, is_time_exact);
      }
      return std::to_string(is_time_exact ? reply.integer : std::min<int64_t>(reply.integer, 0));
    case Comparison::kShape:
      return format_text("type={} size={}", static_cast<int>(reply.type), reply.elements.size());
  }
  return format_reply(reply);
}

class ReferenceChecker {
 public:
  ReferenceChecker(const History& history, const KeyGroup& group,
                   std::span<const Operation* const> writes)
      : history_(history), group_(group) {
    for (size_t index = 0; index < writes.size(); ++index) {
      if (const std::optional<Watch>& watch = writes[index]->watch) {
        for (size_t earlier_index = watch->version; earlier_index < index; ++earlier_index) {
          watchers_[writes[earlier_index]->id].push_back(writes[index]);
        }
      }
    }
  }

  Status replay_write(const Operation& write, UnixTime time) {
    if (time < std::exchange(time_, time)) {
      return make_error("clock: the time of a slot went backward: {}", describe_operation(write));
    }
    std::vector<std::pair<const Operation*, std::string>> watched_states;
    for (const Operation* watcher : watchers_[write.id]) {
      watched_states.emplace_back(watcher, dump_key(watcher->watch->key));
    }
    SLOTKV_RETURN_IF_ERROR(run_operation(write, time, /*is_time_exact=*/true));
    for (const auto& [watcher, state] : watched_states) {
      if (dump_key(watcher->watch->key) != state) {
        return make_error("P2: EXEC succeeded after operation {} had changed the watched {}: {}",
                          write.id, watcher->watch->key, describe_operation(*watcher));
      }
    }
    return {};
  }

  // The instant of a replica's read is unknown, so any since the last write may explain it.
  Status check_read(const Operation& read) {
    if (const std::optional<UnixTime> time = find_reported_time(read)) {
      return run_operation(read, *time, /*is_time_exact=*/true);
    }
    Status status = run_operation(read, time_, /*is_time_exact=*/false);
    const auto matches_at_deadline = [&](const std::string& key) {
      const UnixTime end_time =
          World::to_wall_time(read.end_time + history_.find_clock_tolerance(read).ahead);
      for (UnixTime time = time_; (time = reference_.find_next_deadline(key, time)) <= end_time;) {
        if (run_operation(read, time, /*is_time_exact=*/false)) {
          return true;
        }
      }
      return false;
    };
    return status || std::ranges::any_of(keys_, matches_at_deadline) ? Status{} : status;
  }

 private:
  std::string dump_key(const std::string& key) {
    return format_reply(reference_.run_command({"DUMP", key}, time_)) +
           format_reply(reference_.run_command({"PEXPIRETIME", key}, time_));
  }

  Status run_operation(const Operation& operation, UnixTime time, bool is_time_exact) {
    for (size_t index = 0; index < operation.commands.size(); ++index) {
      const Command& command = operation.commands[index];
      const CommandSpec& spec = get_command_spec(command);
      if (!is_data_command(spec) || (command.size() > 1 && command[1] == journal_key_)) {
        continue;
      }
      const Reply reply = reference_.run_command(command, time);
      if (operation.outcome != Outcome::kSucceeded) {
        continue;
      }
      const Comparison comparison = find_templates(spec.name).front().comparison;
      const std::string expected = format_comparable(reply, comparison, is_time_exact);
      const std::string actual =
          format_comparable(operation.replies[index], comparison, is_time_exact);
      if (actual != expected) {
        return make_error("P2: {} returned '{}', but the reference returned '{}': {}", spec.name,
                          abbreviate_bytes(actual), abbreviate_bytes(expected),
                          describe_operation(operation));
      }
    }
    return {};
  }

  const History& history_;
  const KeyGroup& group_;
  std::string journal_key_ = group_.make_journal_key();
  std::vector<std::string> keys_ = CommandGenerator::list_keys(group_);
  ReferenceKeyspace reference_{group_.slots};
  UnixTime time_;  // Of the last write.
  // By the ID of a write: the applied writes between whose WATCH and EXEC it ran.
  std::map<size_t, std::vector<const Operation*>> watchers_;
};

}  // namespace

Status check_against_reference(const History& history, const KeyGroup& group,
                               std::span<const Operation* const> writes,
                               std::span<const std::vector<const Operation*>> reads) {
  const std::string_view time_journal = history.final_time_journal;
  if (time_journal.size() != writes.size() * kTimeRecordBytes) {
    return make_error("P2: {} writes have left a time journal of {} bytes", writes.size(),
                      time_journal.size());
  }
  ReferenceChecker checker(history, group, writes);
  for (size_t version = 0; version <= writes.size(); ++version) {
    for (const Operation* read : reads[version]) {
      SLOTKV_RETURN_IF_ERROR(checker.check_read(*read));
    }
    if (version < writes.size()) {
      const std::string_view record =
          time_journal.substr(version * kTimeRecordBytes, kTimeRecordBytes);
      SLOTKV_RETURN_IF_ERROR(
          checker.replay_write(*writes[version], make_unix_time(parse_int64(record).value_or(0))));
    }
  }
  return {};
}

}  // namespace slotkv::simulation
