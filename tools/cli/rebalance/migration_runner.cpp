#include "cli/rebalance/migration_runner.h"

#include <algorithm>
#include <list>
#include <set>
#include <thread>

#include "cli/console.h"

namespace slotkv::cli {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kProgressInterval = 1s;
constexpr Duration kRestartDelay = 250ms;  // Multiplied by the number of starts so far.
constexpr int kMaxStartCount = 6;

// An outgoing job in the reply to CLUSTER GETSLOTMIGRATIONS.
struct ExportJob {
  std::string name;
  SlotSet slots;
  std::string state;
  std::string message;

  bool is_running() const {
    return state != "success" && state != "failed" && state != "cancelled";
  }
};

Result<std::vector<ExportJob>> fetch_exports(ClusterClient& cluster, ShardId shard_id) {
  const auto reply = cluster.run_on_primary(shard_id, {"CLUSTER", "GETSLOTMIGRATIONS"});
  SLOTKV_RETURN_IF_ERROR(reply);
  std::vector<ExportJob> exports;
  for (const client::Reply& job : reply->elements) {
    if (job.get_field("operation").text == "EXPORT") {
      std::string ranges = job.get_field("slot_ranges").text;
      std::ranges::replace(ranges, ' ', ',');
      SLOTKV_ASSIGN_OR_RETURN(const SlotSet slots, parse_slot_set(ranges));
      exports.push_back({job.get_field("name").text, slots, job.get_field("state").text,
                         job.get_field("message").text});
    }
  }
  return exports;
}

Status start_job(ClusterClient& cluster, const MigrationJob& job, NodeId target_node_id) {
  client::Command command{"CLUSTER", "MIGRATESLOTS"};
  append_slot_ranges(command, job.slots);
  command.insert(command.end(), {"NODE", format_identifier(target_node_id)});
  SLOTKV_RETURN_IF_ERROR(cluster.run_on_primary(job.source_id, command));
  return {};
}

class MigrationRunner {
 public:
  MigrationRunner(ClusterClient& cluster, const std::vector<MigrationJob>& jobs)
      : cluster_(cluster) {
    for (const MigrationJob& job : jobs) {
      tasks_.push_back({.job = job});
      total_slot_count_ += job.slots.count_slots();
    }
  }

  Status run_jobs() {
    while (!tasks_.empty()) {
      std::this_thread::sleep_for(kPollInterval);
      if (const Status status = cluster_.refresh_map(); !status) {
        tasks_.front().last_error = status.get_error().message;
      } else {
        SLOTKV_RETURN_IF_ERROR(poll_tasks());
      }
      print_progress();
      if (!tasks_.empty() && read_monotonic_clock() - last_finish_time_ > cluster_.get_timeout()) {
        return describe_failure(tasks_.front(),
                                format_text("timed out after {} s", cluster_.get_timeout() / 1s));
      }
    }
    return {};
  }

 private:
  enum class Outcome : uint8_t { kRunning, kFinished, kCancelled, kFailed };

  struct Task {
    const MigrationJob& job;
    bool is_active = false;
    int start_count = 0;
    MonotonicTime next_start_time;
    std::set<std::string> earlier_job_names;  // Ended before the last start.
    std::string last_error;
  };

  static Error describe_failure(const Task& task, std::string_view summary) {
    return make_error("the migration of slots {} from shard {} to shard {} {}: {}",
                      format_slot_set(task.job.slots), abbreviate_id(task.job.source_id),
                      abbreviate_id(task.job.target_id), summary, task.last_error);
  }

  bool activate_task(Task& task) {
    size_t& source_count = active_job_counts_[task.job.source_id];
    size_t& target_count = active_job_counts_[task.job.target_id];
    if (!task.is_active && std::max(source_count, target_count) < kMaxJobsPerShard) {
      task.is_active = true;
      ++source_count;
      ++target_count;
    }
    return task.is_active;
  }

  Status poll_tasks() {
    for (auto next = tasks_.begin(); next != tasks_.end();) {
      const auto task = next++;
      if (!activate_task(*task)) {
        continue;
      }
      const Result<Outcome> outcome = poll_task(*task);
      if (!outcome) {
        task->last_error = outcome.get_error().message;
      } else if (*outcome == Outcome::kFinished) {
        --active_job_counts_[task->job.source_id];
        --active_job_counts_[task->job.target_id];
        moved_slot_count_ += task->job.slots.count_slots();
        last_finish_time_ = read_monotonic_clock();
        tasks_.erase(task);
      } else if (*outcome != Outcome::kRunning) {
        return describe_failure(*task, *outcome == Outcome::kFailed ? "failed" : "was cancelled");
      }
    }
    return {};
  }

  // An error is transient: the task is polled again.
  Result<Outcome> poll_task(Task& task) {
    const MigrationJob& job = task.job;
    SLOTKV_ASSIGN_OR_RETURN(const NodeState target, cluster_.fetch_primary_state(job.target_id));
    const std::vector<Slot> slots = job.slots.list_slots();
    const auto is_handed_off = [&](Slot slot) {
      return cluster_.get_map().get_assignment(slot).owner == job.target_id;
    };
    const auto is_activated = [&](Slot slot) { return target.owned_slots.contains(slot); };
    if (std::ranges::all_of(slots, is_handed_off)) {
      task.last_error = "the target has not activated the slots";
      return std::ranges::all_of(slots, is_activated) ? Outcome::kFinished : Outcome::kRunning;
    }

    SLOTKV_ASSIGN_OR_RETURN(const std::vector<ExportJob> exports,
                            fetch_exports(cluster_, job.source_id));
    for (const ExportJob& entry : exports) {
      if (!entry.slots.overlaps(job.slots)) {
        continue;
      }
      if (entry.is_running()) {
        task.last_error = format_text("job {} is in state '{}'", entry.name, entry.state);
        return Outcome::kRunning;
      }
      if (task.earlier_job_names.insert(entry.name).second && task.start_count > 0) {
        task.last_error = entry.message;
        if (entry.state == "cancelled") {
          return Outcome::kCancelled;
        }
      }
    }
    return start_task(task, target.id);
  }

  Result<Outcome> start_task(Task& task, NodeId target_node_id) {
    if (read_monotonic_clock() < task.next_start_time) {
      return Outcome::kRunning;
    }
    if (task.start_count == kMaxStartCount) {
      return Outcome::kFailed;
    }
    task.next_start_time = read_monotonic_clock() + ++task.start_count * kRestartDelay;
    SLOTKV_RETURN_IF_ERROR(start_job(cluster_, task.job, target_node_id));
    return Outcome::kRunning;
  }

  void print_progress() {
    if (const MonotonicTime now = read_monotonic_clock();
        tasks_.empty() || now >= next_progress_time_) {
      next_progress_time_ = now + kProgressInterval;
      print_line("Moved {} of {} slots in {:.1f} s.", moved_slot_count_, total_slot_count_,
                 std::chrono::duration<double>(now - start_time_).count());
    }
  }

  ClusterClient& cluster_;
  std::list<Task> tasks_;  // Unfinished.
  std::map<ShardId, size_t> active_job_counts_;
  size_t total_slot_count_ = 0;
  size_t moved_slot_count_ = 0;
  MonotonicTime start_time_ = read_monotonic_clock();
  MonotonicTime last_finish_time_ = start_time_;
  MonotonicTime next_progress_time_ = start_time_ + kProgressInterval;
};

}  // namespace

void append_slot_ranges(client::Command& command, const SlotSet& slots) {
  command.emplace_back("SLOTSRANGE");
  for (const auto [first, last] : slots.ranges) {
    command.insert(command.end(), {std::to_string(first.value), std::to_string(last.value)});
  }
}

Status check_not_migrating(ClusterClient& cluster, const SlotSet& slots) {
  const auto moves_slots = [&](const ExportJob& job) {
    return job.is_running() && job.slots.overlaps(slots);
  };
  SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
  for (const auto& [id, shard] : cluster.get_map().get_shards()) {
    SLOTKV_ASSIGN_OR_RETURN(const std::vector<ExportJob> exports, fetch_exports(cluster, id));
    if (const auto job = std::ranges::find_if(exports, moves_slots); job != exports.end()) {
      return make_error("shard {} is still migrating slots {}", abbreviate_id(id),
                        format_slot_set(job->slots));
    }
  }
  return {};
}

Status run_migrations(ClusterClient& cluster, const std::vector<MigrationJob>& jobs) {
  return MigrationRunner(cluster, jobs).run_jobs();
}

}  // namespace slotkv::cli
