#pragma once

#include <functional>
#include <vector>

#include "agent/agent_channel.h"
#include "util/random.h"
#include "util/retry_backoff.h"
#include "wal/disk_request.h"
#include "wal/shared_log.h"

namespace slotkv {

// Makes a node's small appends durable in the shared log, and copies them to its own directory
// later, in large writes. Every other request of the log lane goes to the directory, together with
// the entries that it still lacks. So does an append that the agent fails to complete.
//
// The directory names its partition before the first shared append, and until it has all entries
// again.
class SharedLogClient final : public DiskQueue {
 public:
  SharedLogClient(AgentChannel& channel, DiskQueue& directory, uint64_t random_seed)
      : channel_(channel), directory_(directory), random_(random_seed) {}

  void submit_request(DiskRequest request) override;
  bool is_write_shared() const override {
    return request_ && request_state_ == RequestState::kShared;
  }
  Duration get_flush_duration() const override {
    const bool is_request = request_ && request_state_ == RequestState::kInDirectory;
    return directory_write_ && !is_request ? now_ - directory_write_->start_time : Duration{};
  }

  // Takes the directory's completions, and returns those of the node's requests. The result is
  // valid until the next call.
  std::span<const DiskCompletion> collect_completions(
      std::span<const DiskCompletion> directory_completions, MonotonicTime now);
  MonotonicTime get_next_wakeup() const;

  // No partition is opened until `find_owner` returns a value.
  void set_owner_finder(std::function<std::optional<PartitionOwner>()> find_owner) {
    find_owner_ = std::move(find_owner);
  }
  // The directory no longer depends on `id`, a partition of an earlier process.
  void discard_partition(SharedPartitionId id) { obsolete_partition_ids_.push_back(id); }
  // Ends the directory's dependency on the shared log. The channel must have stopped sharing.
  void abandon_partition();
  bool is_directory_complete() const {
    return !stored_partition_id_ && !(directory_write_ && directory_write_->partition_id);
  }

 private:
  enum class RequestState : uint8_t { kQueued, kShared, kInDirectory };

  struct DirectoryWrite {
    size_t entry_count = 0;      // Of unflushed_entries_.
    size_t partition_bytes = 0;  // Of unreleased_bytes_.
    SharedPartitionId partition_id;
    MonotonicTime start_time;
  };

  bool send_record(const PartitionRecord& record);
  bool try_shared_write(const WriteLog& write);
  void update_partition();
  void open_partition();
  void close_obsolete_partitions();
  SharedPartitionId get_usable_partition_id() const;
  MonotonicTime get_flush_time() const;
  void advance_requests();
  void start_directory_write(WriteLog write);
  void finish_directory_write(const DiskCompletion& completion);
  void complete_request(DiskCompletion completion);

  AgentChannel& channel_;
  DiskQueue& directory_;
  Random random_;
  MonotonicTime now_;

  std::optional<DiskRequest> request_;  // The node's one request of the log lane.
  RequestState request_state_ = RequestState::kQueued;
  std::optional<LogPosition> last_position_;  // Of the written log. Absent if unknown.
  std::optional<DirectoryWrite> directory_write_;
  RetryBackoff flush_backoff_{100ms, 800ms};
  bool has_failed_request_ = false;  // The node's retry must be the next write of the directory.
  bool needs_maintenance_ = false;

  uint64_t attachment_number_ = 0;
  SharedPartitionId partition_id_;  // Opened under the present attachment.
  uint64_t open_record_number_ = 0;
  SharedPartitionId stored_partition_id_;
  std::vector<SharedPartitionId> obsolete_partition_ids_;
  MonotonicTime last_sharing_time_;
  std::function<std::optional<PartitionOwner>()> find_owner_ = [] { return std::nullopt; };
  RetryBackoff refusal_backoff_{1s, 60s};

  std::vector<LogEntry> unflushed_entries_;
  MonotonicTime first_unflushed_time_;
  size_t unreleased_bytes_ = 0;

  ByteBuffer encoded_write_;
  ByteBuffer encoded_record_;
  std::vector<DiskCompletion> completions_;
};

}  // namespace slotkv
