#include "replication/observed_disk_queue.h"

namespace slotkv {
namespace {

DiskOperation classify_request(const DiskRequest& request) {
  using enum DiskOperation;
  if (get_lane(request) == DiskLane::kLog) {
    return std::holds_alternative<WriteLog>(request) ? kLogWrite : kActivation;
  }
  if (std::holds_alternative<AbortCheckpoint>(request) ||
      std::holds_alternative<MaintainFiles>(request)) {
    return kCleanup;
  }
  return std::holds_alternative<BeginCheckpoint>(request) ? kCheckpointStart : kCheckpointWrite;
}

size_t count_entry_bytes(const DiskRequest& request) {
  size_t byte_count = 0;
  if (const auto* write = std::get_if<WriteLog>(&request)) {
    for (const LogEntry& entry : write->entries) {
      byte_count += entry.get_encoded().size();
    }
  }
  return byte_count;
}

}  // namespace

void ObservedDiskQueue::submit_request(DiskRequest request) {
  monitor_.record_submission(classify_request(request), count_entry_bytes(request));
  disk_.submit_request(std::move(request));
}

void ObservedDiskQueue::record_completion(const DiskCompletion& completion) {
  if (completion.lane == DiskLane::kLog) {
    monitor_.record_log_completion(completion.status);
  } else {
    monitor_.record_bulk_completion(completion.status);
  }
}

}  // namespace slotkv
