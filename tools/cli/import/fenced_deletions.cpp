#include "cli/import/fenced_deletions.h"

#include "cli/import/source_commands.h"
#include "cli/retry.h"
#include "storage/table/entry.h"

namespace slotkv::cli {
namespace {

constexpr size_t kMaxPipelinedQueryCount = 1024;
constexpr int64_t kAbsentReply = -2;  // As in a reply to PEXPIRETIME.
constexpr int64_t kPersistentReply = -1;

int64_t parse_deadline_reply(const client::Command& query, const client::Reply& reply) {
  if (query.front() == "SISMEMBER") {
    return reply.integer == 0 ? kAbsentReply : kPersistentReply;
  }
  return reply.elements.empty() ? reply.integer : reply.elements.front().integer;
}

}  // namespace

void FencedDeletions::add_command(Arguments arguments, const SlotSet& slots,
                                  const KeySelection& selection) {
  const std::string name = to_lower_case(arguments[0]);
  const bool deletes_keys = is_one_of(name, {"del", "unlink"});
  for (size_t index = deletes_keys ? 1 : 2; index < arguments.size(); ++index) {
    const std::string key(arguments[deletes_keys ? index : 1]);
    if (key.size() > kMaxKeyBytes || !slots.contains(compute_slot(key)) ||
        !selection.matches_name(key)) {
      continue;
    }
    if (deletes_keys) {
      queries_.push_back({"PEXPIRETIME", key});
    } else if (name == "hdel") {
      queries_.push_back({"HPEXPIRETIME", key, "FIELDS", "1", std::string(arguments[index])});
    } else if (name == "srem") {
      queries_.push_back({"SISMEMBER", key, std::string(arguments[index])});
    }
  }
}

Status FencedDeletions::verify_expired(const ImportContext& context, SourceNode& source,
                                       TargetCluster& target) const {
  if (queries_.empty()) {
    return {};
  }
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, source.run_checked_command({"INFO", "server"}));
  const int64_t source_time_ms =
      parse_int64(client::find_info_field(info.text, "server_time_usec").value_or("")).value_or(0) /
      1000;
  std::vector<int64_t> deadlines_ms(queries_.size());
  SLOTKV_RETURN_IF_ERROR(retry_until_success(
      context.timeout, [&] { return query_target(target, deadlines_ms); },
      [&] { return context.tasks.check_cancellation(); }));
  for (size_t index = 0; index < queries_.size(); ++index) {
    if (deadlines_ms[index] == kPersistentReply || deadlines_ms[index] > source_time_ms) {
      return make_error(
          "the source accepted a deletion in {} after its final state, which was no expiry",
          describe_key(queries_[index][1]));
    }
  }
  return {};
}

Status FencedDeletions::query_target(TargetCluster& target,
                                     std::vector<int64_t>& deadlines_ms) const {
  SLOTKV_ASSIGN_OR_RETURN(const auto slots_by_owner, target.group_by_owner({{kAllSlots}}));
  std::vector<ShardId> owners(kSlotCount);
  for (const auto& [owner, slots] : slots_by_owner) {
    for (const Slot slot : slots.list_slots()) {
      owners[slot.value] = owner;
    }
  }
  std::map<ShardId, std::vector<size_t>> indexes_by_owner;
  for (size_t index = 0; index < queries_.size(); ++index) {
    indexes_by_owner[owners[compute_slot(queries_[index][1]).value]].push_back(index);
  }
  for (const auto& [owner, all_indexes] : indexes_by_owner) {
    SLOTKV_ASSIGN_OR_RETURN(client::Connection connection, target.connect_to_primary(owner));
    for (std::span<const size_t> remaining = all_indexes; !remaining.empty();) {
      const auto indexes = remaining.first(std::min(remaining.size(), kMaxPipelinedQueryCount));
      remaining = remaining.subspan(indexes.size());
      for (const size_t index : indexes) {
        connection.queue_command(queries_[index]);
      }
      for (const size_t index : indexes) {
        SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply, connection.read_reply());
        if (reply.is_error() && !reply.has_error_code("WRONGTYPE")) {
          return make_error("the target refused {}: {}", queries_[index].front(), reply.text);
        }
        deadlines_ms[index] =
            reply.is_error() ? kAbsentReply : parse_deadline_reply(queries_[index], reply);
      }
    }
  }
  return {};
}

}  // namespace slotkv::cli
