#include "wal/disk_scheduler.h"

#include <algorithm>
#include <tuple>

#include "util/log.h"

namespace slotkv {
namespace {

DiskTaskKind classify_request(const DiskRequest& request) {
  if (get_lane(request) == DiskLane::kLog) {
    return DiskTaskKind::kState;
  }
  return std::holds_alternative<MaintainFiles>(request) ? DiskTaskKind::kMaintenance
                                                        : DiskTaskKind::kCheckpoint;
}

void log_export_failure(const std::string& path, const Status& status) {
  if (!status) {
    log_warning("cannot export the log entries of {}: {}", path, status.get_error().message);
  }
}

}  // namespace

void NodeDiskQueue::submit_request(DiskRequest request) {
  if (is_leaving_) {
    return;
  }
  if (get_lane(request) == DiskLane::kBulk && !std::holds_alternative<MaintainFiles>(request)) {
    is_checkpoint_open_ = std::holds_alternative<BeginCheckpoint>(request) ||
                          std::holds_alternative<AppendCheckpoint>(request);
    poll_checkpoint_turn(/*is_due=*/false);
  }
  get_queue(get_lane(request)).requests.push_back(std::move(request));
  if (scheduler_ != nullptr) {
    scheduler_->advance_node(*this);
  }
}

bool NodeDiskQueue::can_extend_write() const {
  return scheduler_ != nullptr &&
         lanes_[static_cast<size_t>(DiskLane::kLog)].requests.size() == 1 &&
         std::ranges::count(scheduler_->pending_writers_, this) > 0;
}

void NodeDiskQueue::extend_write(const WriteLog& extension) {
  auto& write = std::get<WriteLog>(get_queue(DiskLane::kLog).requests.front());
  SLOTKV_CHECK(are_consecutive(extension.entries) &&
               extension.entries.front().get_position().index ==
                   write.entries.back().get_position().index + 1);
  write.entries.insert(write.entries.end(), extension.entries.begin(), extension.entries.end());
  write.requires_sync |= extension.requires_sync;
}

bool NodeDiskQueue::poll_checkpoint_turn(bool is_due) {
  if (scheduler_ == nullptr || is_leaving_) {
    return is_due;
  }
  std::vector<NodeDiskQueue*>& waiters = scheduler_->checkpoint_waiters_;
  if (!is_due) {
    std::erase(waiters, this);
    return false;
  }
  if (std::ranges::find(waiters, this) == waiters.end()) {
    waiters.push_back(this);
  }
  return waiters.front() == this &&
         std::ranges::none_of(scheduler_->queues_, [this](const NodeDiskQueue* queue) {
           return queue != this && queue->is_checkpoint_open_;
         });
}

DiskDemand NodeDiskQueue::exchange_demand(const DiskDemand& demand) {
  demand_ = demand;
  return scheduler_ != nullptr && !is_leaving_ ? scheduler_->compute_total_demand() : demand;
}

uint64_t NodeDiskQueue::count_other_log_bytes() const {
  return scheduler_ != nullptr ? scheduler_->log_bytes_ - log_bytes_ : 0;
}

void NodeDiskQueue::request_probe() {
  if (scheduler_ != nullptr && !is_leaving_ && !std::exchange(is_probe_pending_, true)) {
    scheduler_->probe_waiters_.push_back(this);
    scheduler_->start_next_probe();
  }
}

DirectoryProbeState NodeDiskQueue::get_probe_state() const {
  return {is_probe_pending_, probe_status_, scheduler_ != nullptr ? scheduler_->probe_count_ : 0};
}

void NodeDiskQueue::request_directory_sync() {
  ++requested_sync_count_;
  request_probe();
}

void DiskScheduler::add_node(NodeDiskQueue& queue,
                             std::function<void(const DiskCompletion&)> handle_completion) {
  queue.scheduler_ = this;
  queue.handle_completion_ = std::move(handle_completion);
  queues_.push_back(&queue);
  advance_node(queue);
}

void DiskScheduler::remove_node(NodeDiskQueue& queue, std::function<void(Status)> handle_removal) {
  SLOTKV_CHECK(!queue.is_leaving_);
  queue.is_leaving_ = true;
  queue.handle_removal_ = std::move(handle_removal);
  std::erase(queues_, &queue);
  std::erase(checkpoint_waiters_, &queue);
  std::erase(probe_waiters_, &queue);
  if (std::erase(pending_writers_, &queue) > 0) {
    queue.get_queue(DiskLane::kLog).is_busy = false;
  }
  advance_node(queue);
}

// Starts whatever the node's idle lanes can do next.
void DiskScheduler::advance_node(NodeDiskQueue& queue) {
  using enum NodeDiskQueue::ExportPhase;
  const NodeDiskQueue::Lane& log_lane = queue.get_queue(DiskLane::kLog);
  if (!log_lane.is_busy && queue.export_phase_ == kCopied) {
    start_export_activation(queue);
  }
  if (queue.is_leaving_) {
    if (!log_lane.is_busy && !queue.get_queue(DiskLane::kBulk).is_busy &&
        queue.export_phase_ != kRunning && probing_queue_ != &queue) {
      start_removal(queue);
    }
    return;
  }
  if (!log_lane.is_busy && queue.export_phase_ == kRequested) {
    start_export_copy(queue);
  }
  for (const DiskLane lane : {DiskLane::kLog, DiskLane::kBulk}) {
    if (!queue.get_queue(lane).is_busy && !queue.get_queue(lane).requests.empty()) {
      start_request(queue, lane);
    }
  }
}

// A task refers to the first request of its lane, which later submissions do not move.
void DiskScheduler::start_request(NodeDiskQueue& queue, DiskLane lane) {
  NodeDiskQueue::Lane& state = queue.get_queue(lane);
  state.is_busy = true;
  const DiskRequest& request = state.requests.front();
  if (const auto* write = std::get_if<WriteLog>(&request)) {
    return start_write(queue, *write);
  }
  executor_.start_task(
      {classify_request(request),
       [&queue, &state, &request] { state.completion = queue.directory_.execute_request(request); },
       [this, &queue, lane, is_maintenance = std::holds_alternative<MaintainFiles>(request)] {
         complete_request(queue, lane);
         if (is_maintenance) {
           request_exports(queue.export_advice_);
         }
       }});
}

// The state files are written outside the group commit, so that they delay no other node.
void DiskScheduler::start_write(NodeDiskQueue& queue, const WriteLog& write) {
  DiskCompletion& completion = queue.get_queue(DiskLane::kLog).completion;
  const auto finish_preparation = [this, &queue, &write, &completion] {
    if (completion.status && write.needs_group_commit() && !queue.is_leaving_) {
      pending_writers_.push_back(&queue);
    } else {
      complete_request(queue, DiskLane::kLog);
    }
  };
  if (queue.directory_.needs_state_write(write)) {
    return executor_.start_task(
        {DiskTaskKind::kState,
         [&queue, &write, &completion] { completion = queue.directory_.prepare_write(write); },
         finish_preparation});
  }
  completion = queue.directory_.prepare_write(write);
  if (completion.status && write.needs_group_commit()) {
    pending_writers_.push_back(&queue);
  } else {  // submit_request must not call back.
    executor_.start_task({DiskTaskKind::kState, [] {}, finish_preparation});
  }
}

void DiskScheduler::complete_request(NodeDiskQueue& queue, DiskLane lane) {
  NodeDiskQueue::Lane& state = queue.get_queue(lane);
  if (state.completion.status &&
      std::holds_alternative<ActivateCheckpoint>(state.requests.front())) {
    queue.is_checkpoint_required_ = false;
    queue.next_export_log_bytes_ = 0;
  }
  state.requests.pop_front();
  if (!queue.is_leaving_) {
    queue.handle_completion_(state.completion);
  }
  state.is_busy = false;
  advance_node(queue);
}

bool DiskScheduler::start_log_write() {
  if (is_log_write_in_progress() || !has_pending_log_write()) {
    return !is_log_write_in_progress();
  }
  group_writers_.swap(pending_writers_);
  for (NodeDiskQueue* queue : group_writers_) {
    NodeDiskQueue::Lane& lane = queue->get_queue(DiskLane::kLog);
    group_.push_back(
        {&queue->directory_, &std::get<WriteLog>(lane.requests.front()), &lane.completion});
    for (const LogEntry& entry : group_.back().request->entries) {
      queue->log_bytes_ += entry.get_encoded().size();
      log_bytes_ += entry.get_encoded().size();
    }
  }
  executor_.start_task({DiskTaskKind::kCommit,
                        [this] { DataDirectory::commit_writes(log_, group_); },
                        [this] { finish_group_commit(); }});
  return true;
}

void DiskScheduler::finish_group_commit() {
  group_.clear();
  completed_writers_.swap(group_writers_);
  for (NodeDiskQueue* queue : completed_writers_) {
    complete_request(*queue, DiskLane::kLog);
  }
  completed_writers_.clear();
  start_due_prewrite();
}

// Starting after a group commit leaves the device the most time before the next one.
void DiskScheduler::start_due_prewrite() {
  if (is_prewriting_ || !log_.is_prewrite_due()) {
    return;
  }
  is_prewriting_ = true;
  executor_.start_task({DiskTaskKind::kMaintenance,
                        [this] {
                          if (const Status status = log_.prewrite_segment(); !status) {
                            log_warning("cannot prepare the next log segment: {}",
                                        status.get_error().message);
                          }
                        },
                        [this] { is_prewriting_ = false; }});
}

// One at a time, so that stalled probes cannot take the threads that store votes.
void DiskScheduler::start_next_probe() {
  if (probing_queue_ != nullptr || probe_waiters_.empty()) {
    return;
  }
  NodeDiskQueue& queue = *probe_waiters_.front();
  probe_waiters_.pop_front();
  probing_queue_ = &queue;
  executor_.start_task(
      {DiskTaskKind::kState,
       [this, &queue, is_synced = queue.is_directory_synced()] {
         running_probe_status_ =
             is_synced ? queue.directory_.write_probe() : queue.directory_.sync_file_names();
       },
       [this, &queue, count = queue.requested_sync_count_] { finish_probe(queue, count); }});
}

void DiskScheduler::finish_probe(NodeDiskQueue& queue, uint64_t sync_count) {
  ++probe_count_;
  probing_queue_ = nullptr;
  queue.is_probe_pending_ = false;
  queue.probe_status_ = running_probe_status_;
  if (queue.probe_status_) {
    queue.completed_sync_count_ = sync_count;
  }
  if (queue.requested_sync_count_ != sync_count) {
    queue.request_probe();
  }
  start_next_probe();
  if (queue.is_leaving_) {
    advance_node(queue);
  }
}

DiskDemand DiskScheduler::compute_total_demand() {
  DiskDemand demand;
  for (const NodeDiskQueue* queue : queues_) {
    demand.add_demand(queue->demand_);
  }
  demand.pending_bytes += count_exporting_bytes();
  // The segments also hold superseded writes, and those of nodes that do not run.
  demand.log_bytes = std::max(demand.log_bytes, log_.get_releasable_bytes());
  const DiskDemand total = exchange_demand_(demand);
  log_.set_reserved_bytes(total.compute_reserve());
  return total;
}

uint64_t DiskScheduler::count_exporting_bytes() const {
  uint64_t byte_count = 0;
  for (const NodeDiskQueue* queue : queues_) {
    if (queue->export_phase_ != NodeDiskQueue::ExportPhase::kNone) {
      byte_count += queue->demand_.log_bytes;
    }
  }
  return byte_count;
}

// While space is scarce, a node with a long log writes a checkpoint instead.
void DiskScheduler::request_exports(const ExportAdvice& advice) {
  std::vector<std::string> absent_paths;
  uint64_t max_export_bytes = advice.available_bytes / 2;
  const auto try_charge = [&](uint64_t byte_count) {
    const bool fits = byte_count <= max_export_bytes;
    max_export_bytes -= fits ? byte_count : 0;
    return fits;
  };
  for (const auto& [owner, byte_count] : log_.list_pinning_owners(advice.is_space_scarce)) {
    if (!owner.is_running && try_charge(byte_count)) {
      absent_paths.push_back(owner.path);
    }
    for (NodeDiskQueue* queue : queues_) {
      if (owner.is_running && queue->directory_.get_path() == owner.path &&
          queue->export_phase_ == NodeDiskQueue::ExportPhase::kNone &&
          log_bytes_ >= queue->next_export_log_bytes_ &&
          (!advice.is_space_scarce || queue->export_advice_.prefers_export) &&
          try_charge(queue->demand_.log_bytes)) {
        queue->export_phase_ = NodeDiskQueue::ExportPhase::kRequested;
        advance_node(*queue);
      }
    }
  }
  if (!absent_paths.empty() && !std::exchange(is_evicting_, true)) {
    executor_.start_task({DiskTaskKind::kExport,
                          [this, absent_paths] {
                            for (const std::string& path : absent_paths) {
                              log_export_failure(path, evict_absent_node(log_, path));
                            }
                          },
                          [this] { is_evicting_ = false; }});
  }
}

void DiskScheduler::start_export_copy(NodeDiskQueue& queue) {
  queue.export_phase_ = NodeDiskQueue::ExportPhase::kRunning;
  queue.export_ = queue.directory_.plan_export();
  executor_.start_task(
      {DiskTaskKind::kExport,
       [&queue] { queue.export_status_ = queue.directory_.copy_entries(queue.export_); },
       [this, &queue] {
         queue.export_phase_ = NodeDiskQueue::ExportPhase::kCopied;
         advance_node(queue);
       }});
}

// Entries that cannot be exported must not pin the log either.
void DiskScheduler::start_export_activation(NodeDiskQueue& queue) {
  queue.export_phase_ = NodeDiskQueue::ExportPhase::kRunning;
  queue.get_queue(DiskLane::kLog).is_busy = true;
  const auto activate_or_relocate = [this, &queue] {
    DataDirectory& directory = queue.directory_;
    if (queue.export_status_ || directory.is_export_cancelled(queue.export_)) {
      queue.export_status_ = directory.activate_export(queue.export_);
    }
    log_export_failure(directory.get_path(), queue.export_status_);
    if (const Status status =
            queue.export_status_ ? Status() : relocate_writes(log_, directory.plan_export());
        !status) {
      log_warning("cannot relocate the log entries of {}: {}", directory.get_path(),
                  status.get_error().message);
    }
  };
  executor_.start_task({DiskTaskKind::kState, activate_or_relocate,
                        [this, &queue] { finish_export_activation(queue); }});
}

void DiskScheduler::finish_export_activation(NodeDiskQueue& queue) {
  queue.is_checkpoint_required_ = !queue.export_status_;
  if (queue.is_checkpoint_required_) {
    queue.next_export_log_bytes_ = log_bytes_ + log_.get_options().max_segment_bytes;
  }
  queue.get_queue(DiskLane::kLog).is_busy = false;
  executor_.start_task({DiskTaskKind::kExport,
                        [&queue] { std::ignore = queue.directory_.remove_unused_entry_files(); },
                        [this, &queue] {
                          queue.export_phase_ = NodeDiskQueue::ExportPhase::kNone;
                          advance_node(queue);
                        }});
  advance_node(queue);
}

void DiskScheduler::start_removal(NodeDiskQueue& queue) {
  queue.get_queue(DiskLane::kLog).is_busy = true;
  executor_.start_task(
      {DiskTaskKind::kExport,
       [&queue] {
         queue.removal_status_ = queue.directory_.leave_log(queue.export_advice_.fits_at_stop);
       },
       // The handler may destroy `queue`.
       [&queue] { std::exchange(queue.handle_removal_, {})(queue.removal_status_); }});
}

}  // namespace slotkv
