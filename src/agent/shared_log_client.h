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
// The directory names its stream before the first shared append, and until it has all entries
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

  // No stream is opened until `find_owner` returns a value.
  void set_owner_finder(std::function<std::optional<StreamOwner>()> find_owner) {
    find_owner_ = std::move(find_owner);
  }
  // The directory no longer depends on `id`, a stream of an earlier process.
  void discard_stream(SharedStreamId id) { obsolete_stream_ids_.push_back(id); }
  // Ends the directory's dependency on the shared log. The channel must have stopped sharing.
  void abandon_stream();
  bool is_directory_complete() const {
    return !stored_stream_id_ && !(directory_write_ && directory_write_->stream_id);
  }

 private:
  enum class RequestState : uint8_t { kQueued, kShared, kInDirectory };

  struct DirectoryWrite {
    size_t entry_count = 0;   // Of unflushed_entries_.
    size_t stream_bytes = 0;  // Of unreleased_bytes_.
    SharedStreamId stream_id;
    MonotonicTime start_time;
  };

  bool send_record(const StreamRecord& record);
  bool try_shared_write(const WriteLog& write);
  void update_stream();
  void open_stream();
  void close_obsolete_streams();
  SharedStreamId get_usable_stream_id() const;
  MonotonicTime get_flush_time() const;
  void advance_requests();
  void start_directory_write(WriteLog write);
  void finish_directory_write(const DiskCompletion& completion);
  void complete_request(const Status& status);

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
  SharedStreamId stream_id_;  // Opened under the present attachment.
  uint64_t open_record_number_ = 0;
  SharedStreamId stored_stream_id_;
  std::vector<SharedStreamId> obsolete_stream_ids_;
  MonotonicTime last_sharing_time_;
  std::function<std::optional<StreamOwner>()> find_owner_ = [] { return std::nullopt; };
  RetryBackoff refusal_backoff_{1s, 60s};

  std::vector<LogEntry> unflushed_entries_;
  MonotonicTime first_unflushed_time_;
  size_t unreleased_bytes_ = 0;

  ByteBuffer encoded_write_;
  ByteBuffer encoded_record_;
  std::vector<DiskCompletion> completions_;
};

}  // namespace slotkv
