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

size_t count_entry_bytes(std::span<const LogEntry> entries) {
  size_t byte_count = 0;
  for (const LogEntry& entry : entries) {
    byte_count += entry.get_encoded().size();
  }
  return byte_count;
}

}  // namespace

void ObservedDiskQueue::submit_request(DiskRequest request) {
  const auto* write = std::get_if<WriteLog>(&request);
  monitor_.record_submission(classify_request(request),
                             write != nullptr ? count_entry_bytes(write->entries) : 0);
  disk_.submit_request(std::move(request));
}

void ObservedDiskQueue::extend_write(const WriteLog& extension) {
  monitor_.record_write_extension(count_entry_bytes(extension.entries));
  disk_.extend_write(extension);
}

void ObservedDiskQueue::record_completion(const DiskCompletion& completion) {
  if (completion.lane == DiskLane::kLog) {
    monitor_.record_log_completion(completion.status);
  } else {
    monitor_.record_bulk_completion(completion.status);
  }
}

}  // namespace slotkv
