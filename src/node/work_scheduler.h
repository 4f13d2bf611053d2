#pragma once

#include <algorithm>

#include "clients/client_connection.h"
#include "commands/server_context.h"

namespace slotkv {

// Divides each iteration among the connections and the background jobs, by the time that they use.
//
// Time is granted in *rounds*, normally one per iteration, each of which adds kQuantum to
// everyone's credit. Connections with credit run in the order of their arrival. One that has used
// its credit is *deferred*: it runs after them, once later rounds have paid its debt or nobody else
// has work. So a light request overtakes any number of heavy ones, and iterations stay short beside
// them. See journal/work-scheduler.md.
class WorkScheduler {
 public:
  static constexpr Duration kQuantum = 200us;
  // Replication and the replies of earlier batches wait while a batch runs.
  static constexpr Duration kMaxBatchDuration = 1ms;

  explicit WorkScheduler(NodeControl& control) : control_(control) {}

  // Takes over the connections of `ready`.
  void begin_iteration(ScheduleList& ready, MonotonicTime now);
  // Whether the next iteration must start at once.
  bool has_work() const { return has_unfinished_job_ || !runnable_.empty() || !deferred_.empty(); }

  // Each removes the next connection of its kind from the scheduler, or returns null.
  ClientConnection* take_runnable_connection();
  ClientConnection* take_deferred_connection();
  // Undoes what take_deferred_connection forgave, because the connection had to wait. The others
  // may have been idle only because they wait for the same event.
  void restore_debts() { round_end_ -= std::exchange(forgiven_debt_, {}); }
  // Returns a connection that has further requests.
  void enqueue_connection(ClientConnection& connection);
  // Defers a connection behind all others that were postponed, as if they shared one account.
  void postpone_connection(ClientConnection& connection, Duration expected_duration);

  void charge_connection(ClientConnection& connection, Duration duration);
  Duration get_credit(const TimeAccount& account) const { return round_end_ - account.used_time; }

  void begin_jobs() { step_start_time_ = control_.read_batch_duration(); }
  // Calls `run_step`, which returns whether work remains, while `account` has credit.
  template <typename Step>
  void run_job(TimeAccount& account, Step run_step) {
    account.used_time = std::max(account.used_time, round_end_ - kQuantum);
    while (get_credit(account) > Duration{}) {
      if (!run_step()) {
        return;
      }
      const Duration end_time = control_.read_batch_duration();
      charge_account(account, std::max(end_time - std::exchange(step_start_time_, end_time),
                                       kMinStepDuration));
    }
    has_unfinished_job_ = true;
  }

 private:
  // Bounds a job's steps in one iteration even if the clock stands still.
  static constexpr Duration kMinStepDuration = 25us;

  struct UsedTimeOf {
    using type = Duration;  // NOLINT(readability-identifier-naming)
    Duration operator()(const ClientConnection& connection) const {
      return connection.account.used_time;
    }
  };

  void begin_round();
  void charge_account(TimeAccount& account, Duration duration) const;

  NodeControl& control_;
  MonotonicTime now_;
  Duration round_end_{};      // An account whose used_time is below this has credit.
  Duration forgiven_debt_{};  // For the present turn.
  Duration last_postponed_time_{};
  Duration step_start_time_{};
  ScheduleList runnable_;
  ConnectionSet<&ClientConnection::order_hook, UsedTimeOf> deferred_;
  bool has_run_connection_ = false;  // In this iteration.
  bool has_unfinished_job_ = false;

  ClientId last_client_id_;
  MonotonicTime last_switch_time_;  // When a connection last ran after another one.
};

}  // namespace slotkv
