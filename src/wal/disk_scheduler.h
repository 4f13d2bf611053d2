#pragma once

#include <array>
#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "wal/data_directory.h"
#include "wal/disk_executor.h"

namespace slotkv {

class DiskScheduler;

// One node's view of its server's disk. It holds back the requests until DiskScheduler::add_node,
// so the node may submit some while it loads on another thread.
class NodeDiskQueue final : public DiskQueue {
 public:
  explicit NodeDiskQueue(DataDirectory& directory, std::function<uint64_t()> read_free_bytes = {})
      : directory_(directory), read_free_bytes_(std::move(read_free_bytes)) {}

  void submit_request(DiskRequest request) override;
  bool can_extend_write() const override;
  void extend_write(const WriteLog& extension) override;
  bool poll_checkpoint_turn(bool is_due) override;
  std::optional<uint64_t> read_free_bytes() override {
    return read_free_bytes_ ? std::optional(read_free_bytes_()) : std::nullopt;
  }
  DiskDemand exchange_demand(const DiskDemand& demand) override;
  void set_export_advice(const ExportAdvice& advice) override { export_advice_ = advice; }
  bool is_checkpoint_required() const override { return is_checkpoint_required_; }
  uint64_t count_other_log_bytes() const override;
  void request_probe() override;
  DirectoryProbeState get_probe_state() const override;

  // Makes the present names of the directory's files durable. That replaces the next probes, until
  // it succeeds.
  void request_directory_sync();
  bool is_directory_synced() const { return completed_sync_count_ == requested_sync_count_; }

 private:
  friend class DiskScheduler;

  struct Lane {
    std::deque<DiskRequest> requests;
    bool is_busy = false;  // With the first request, or with a step of an export.
    DiskCompletion completion;
  };
  enum class ExportPhase : uint8_t { kNone, kRequested, kRunning, kCopied };

  Lane& get_queue(DiskLane lane) { return lanes_[static_cast<size_t>(lane)]; }

  DataDirectory& directory_;
  std::function<uint64_t()> read_free_bytes_;
  DiskScheduler* scheduler_ = nullptr;
  std::function<void(const DiskCompletion&)> handle_completion_;
  std::function<void(Status)> handle_removal_;  // Set while the node leaves.
  std::array<Lane, 2> lanes_;
  uint64_t log_bytes_ = 0;
  bool is_checkpoint_open_ = false;
  bool is_leaving_ = false;
  ExportPhase export_phase_ = ExportPhase::kNone;
  DiskDemand demand_;
  ExportAdvice export_advice_;
  LogExport export_;
  Status export_status_;
  bool is_checkpoint_required_ = false;
  uint64_t next_export_log_bytes_ = 0;  // The scheduler's `log_bytes_` at which it may be retried.
  Status removal_status_;
  bool is_probe_pending_ = false;
  Status probe_status_;
  uint64_t requested_sync_count_ = 0;
  uint64_t completed_sync_count_ = 0;
};

// Turns the disk requests of a server's nodes into tasks, with one group commit for all of them. It
// does no I/O itself, reads no clock and belongs to the event loop. Destroy the executor first.
class DiskScheduler {
 public:
  // Takes the demand of this server, and returns that of all servers on its file system.
  using DemandExchange = std::function<DiskDemand(const DiskDemand&)>;

  DiskScheduler(CommonLog& log, DiskExecutor& executor,
                DemandExchange exchange_demand = std::identity())
      : log_(log), executor_(executor), exchange_demand_(std::move(exchange_demand)) {}

  // The directory of `queue` must be loaded. DiskTask::finish_task calls `handle_completion`.
  void add_node(NodeDiskQueue& queue, std::function<void(const DiskCompletion&)> handle_completion);
  // Drops the node's waiting requests and delivers no more completions, so the node may be
  // destroyed at once. Then exports its entries, after which its directory is complete by itself.
  // `queue` and its directory must exist until a DiskTask::finish_task calls `handle_removal`.
  // After an error, or without the space, the entries remain in the common log, as after a crash.
  void remove_node(NodeDiskQueue& queue, std::function<void(Status)> handle_removal);

  // Whether entries wait for start_log_write. A completion can make this true.
  bool has_pending_log_write() const { return !pending_writers_.empty(); }
  bool is_log_write_in_progress() const { return !group_.empty(); }
  // Starts the group commit of all waiting entries, unless one is in progress or there are none.
  // Returns false if one was in progress.
  bool start_log_write();

 private:
  friend class NodeDiskQueue;

  void advance_node(NodeDiskQueue& queue);
  void start_request(NodeDiskQueue& queue, DiskLane lane);
  void start_write(NodeDiskQueue& queue, const WriteLog& write);
  void complete_request(NodeDiskQueue& queue, DiskLane lane);
  void finish_group_commit();
  void start_due_prewrite();
  void start_next_probe();
  void finish_probe(NodeDiskQueue& queue, uint64_t sync_count);

  DiskDemand compute_total_demand();
  uint64_t count_exporting_bytes() const;
  void request_exports(const ExportAdvice& advice);
  void start_export_copy(NodeDiskQueue& queue);
  void start_export_activation(NodeDiskQueue& queue);
  void finish_export_activation(NodeDiskQueue& queue);
  void start_removal(NodeDiskQueue& queue);

  CommonLog& log_;
  DiskExecutor& executor_;
  DemandExchange exchange_demand_;
  std::vector<NodeDiskQueue*> queues_;
  std::vector<NodeDiskQueue*> pending_writers_;
  // The log is released only once every node has had a turn, so none may be overtaken.
  std::vector<NodeDiskQueue*> checkpoint_waiters_;
  std::deque<NodeDiskQueue*> probe_waiters_;
  NodeDiskQueue* probing_queue_ = nullptr;
  Status running_probe_status_;  // Belongs to the task of `probing_queue_`.
  uint64_t probe_count_ = 0;
  // The group commit in progress, and the node of each of its writes.
  std::vector<GroupWrite> group_;
  std::vector<NodeDiskQueue*> group_writers_;
  std::vector<NodeDiskQueue*> completed_writers_;
  uint64_t log_bytes_ = 0;  // Of the entries of all nodes.
  bool is_prewriting_ = false;
  bool is_evicting_ = false;
};

}  // namespace slotkv
