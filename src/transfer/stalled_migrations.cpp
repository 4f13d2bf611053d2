#include "transfer/stalled_migrations.h"

namespace slotkv {
namespace {

constexpr size_t kMaxDescriptionCount = 10;
constexpr Milliseconds kMaxHandoffTime = 5s;
constexpr Milliseconds kMaxStartTime = 30s;
constexpr uint64_t kMinCopiedBytesPerSecond = kMiB;

// Both return nothing for a job that makes progress. It has been in its state for `age`.
std::string_view find_stall_cause(const OutgoingMigration& job, Milliseconds age) {
  return (job.is_frozen() || job.is_decided()) && age > kMaxHandoffTime
             ? "waits for the target to finish the handoff"
             : "";
}

// The copies that share the target have `receiving_bytes` in all. `copy_time` has passed since the
// job began or another, behind which it may have been queued, ended.
std::string_view find_stall_cause(const IncomingMigration& job, Milliseconds age,
                                  Milliseconds copy_time, uint64_t receiving_bytes) {
  switch (job.state) {
    case TargetState::kRequested:
      return age > kMaxStartTime ? "waits for the source's offer" : "";
    case TargetState::kQueued:
      return copy_time > kMaxStartTime && receiving_bytes == 0 ? "waits for import-budget" : "";
    case TargetState::kReceiving:
      return copy_time > kMaxStartTime +
                             std::chrono::seconds(receiving_bytes / kMinCopiedBytesPerSecond)
                 ? "does not finish its copy"
                 : "";
    case TargetState::kPrepared:
      break;
  }
  return age > kMaxHandoffTime ? "waits for the source's decision" : "";
}

}  // namespace

std::vector<std::string> describe_stalled_migrations(const JobTable& jobs, UnixTime shard_time) {
  std::vector<std::string> descriptions;
  const auto describe_job = [&](const auto& job, std::string_view direction,
                                std::string_view cause) {
    if (!cause.empty() && descriptions.size() < kMaxDescriptionCount) {
      descriptions.push_back(format_text(
          "the migration of slots {} {} shard {:.8}, begun {} s ago, {}",
          sanitize_text(format_slot_set(job.slots)), direction,
          format_identifier(job.peer_shard_id), (shard_time - job.create_time) / 1s, cause));
    }
  };
  for (const OutgoingMigration& job : jobs.outgoing.get_records()) {
    describe_job(job, "to", find_stall_cause(job, shard_time - job.update_time));
  }
  uint64_t receiving_bytes = 0;
  for (const IncomingMigration& job : jobs.incoming.get_records()) {
    receiving_bytes += job.has_reservation() ? job.offered_bytes : 0;
  }
  const UnixTime last_end_time = jobs.ended_migrations.is_empty()
                                     ? UnixTime{}
                                     : jobs.ended_migrations.get_records().back().update_time;
  for (const IncomingMigration& job : jobs.incoming.get_records()) {
    const Milliseconds copy_time = shard_time - std::max(job.create_time, last_end_time);
    describe_job(job, "from",
                 find_stall_cause(job, shard_time - job.update_time, copy_time, receiving_bytes));
  }
  return descriptions;
}

}  // namespace slotkv
