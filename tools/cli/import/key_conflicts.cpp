#include "cli/import/key_conflicts.h"

#include "util/byte_size.h"

namespace slotkv::cli {
namespace {

// Together they bound the time for which one pipeline occupies a primary.
constexpr size_t kMaxPipelineKeyCount = 1024;
constexpr size_t kMaxPipelineBytes = 256 * kKiB;

// Looks up key names on one primary, with one EXISTS for consecutive names of a slot.
class ConflictFinder {
 public:
  explicit ConflictFinder(client::Connection connection) : connection_(std::move(connection)) {}

  Status add_key(Slot slot, std::string_view name) {
    if (commands_.empty() || slot != slot_) {
      commands_.push_back({"EXISTS"});
      slot_ = slot;
    } else if (commands_.back().back() == name) {
      return {};  // A large collection has many commands.
    }
    commands_.back().emplace_back(name);
    byte_count_ += name.size();
    return ++key_count_ < kMaxPipelineKeyCount && byte_count_ < kMaxPipelineBytes ? Status{}
                                                                                  : check_keys();
  }

  Status check_keys() {
    key_count_ = byte_count_ = 0;
    std::vector<client::Command> single_key_commands;
    for (const client::Command& command : select_matches(std::exchange(commands_, {}))) {
      for (const std::string& name : std::span(command).subspan(1)) {
        single_key_commands.push_back({"EXISTS", name});
      }
    }
    MergeConflicts conflicts;
    for (const client::Command& command : select_matches(single_key_commands)) {
      conflicts.add_sample(command.back());
    }
    if (conflicts.samples.empty()) {
      return {};
    }
    return make_error(
        "nothing was copied, because the target already has keys of the source, such as {}. {}",
        format_key_samples(conflicts), kConflictAdvice);
  }

 private:
  std::vector<client::Command> select_matches(const std::vector<client::Command>& commands) {
    std::vector<client::Command> matches;
    const auto replies = connection_.run_pipeline(commands);
    for (size_t index = 0; replies && index < replies->size(); ++index) {
      if ((*replies)[index].integer > 0) {
        matches.push_back(commands[index]);
      }
    }
    return matches;
  }

  client::Connection connection_;
  std::vector<client::Command> commands_;
  Slot slot_;  // Of the last command.
  size_t key_count_ = 0;
  size_t byte_count_ = 0;
};

Status check_shard(const ImportContext& context, client::Connection connection,
                   const SlotSet& slots) {
  ConflictFinder finder(std::move(connection));
  for (const Slot slot : slots.list_slots()) {
    SLOTKV_RETURN_IF_ERROR(context.tasks.check_cancellation());
    SLOTKV_RETURN_IF_ERROR(
        context.spool.visit_commands(slot, [&](std::span<const std::string_view> arguments) {
          // The first argument of a followed command, such as BITOP, need not be a key.
          const bool writes_key = arguments.size() > 1 &&
                                  !equals_ignoring_case(arguments[0], "del") &&
                                  compute_slot(arguments[1]) == slot;
          return writes_key ? finder.add_key(slot, arguments[1]) : Status{};
        }));
  }
  return finder.check_keys();
}

}  // namespace

Status check_no_key_conflicts(const ImportContext& context, TargetCluster& target,
                              const SlotSet& slots) {
  SLOTKV_ASSIGN_OR_RETURN(const auto slots_by_owner,
                          target.group_by_owner(context.find_spooled_slots(slots)));
  TaskGroup tasks;
  for (const auto& [shard_id, owned_slots] : slots_by_owner) {
    tasks.start_task([&] {
      Result<client::Connection> connection = target.connect_to_primary(shard_id);
      return connection ? check_shard(context, *std::move(connection), owned_slots) : Status{};
    });
  }
  return tasks.join_tasks();
}

}  // namespace slotkv::cli
