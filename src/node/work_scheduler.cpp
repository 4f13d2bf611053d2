#include "node/work_scheduler.h"

namespace slotkv {
namespace {

// The credit that an idle connection keeps, so that a paced batch runs in one iteration.
constexpr Duration kMaxCredit = 2 * WorkScheduler::kQuantum;
// Bounds the wait after one very slow request.
constexpr Duration kMaxDebt = 100ms;
// A connection that has been alone for this long fills whole batches.
constexpr Duration kContentionPeriod = 10ms;

}  // namespace

void WorkScheduler::begin_iteration(ScheduleList& ready, MonotonicTime now) {
  now_ = now;
  has_run_connection_ = false;
  has_unfinished_job_ = false;
  const bool has_round_ended =
      runnable_.empty() || runnable_.front().enqueue_round_end == round_end_;
  while (!ready.empty()) {
    enqueue_connection(ready.front());
  }
  if (has_round_ended) {
    begin_round();
  }
}

void WorkScheduler::begin_round() {
  round_end_ += kQuantum;
  if (deferred_.empty()) {
    return;
  }
  // No debt shrinks while an earlier one has been paid and its connection still waits.
  ClientConnection& first = *deferred_.begin();
  round_end_ = std::clamp(first.account.used_time + kQuantum, round_end_ - kQuantum, round_end_);
  if (get_credit(first.account) > Duration{}) {
    enqueue_connection(first);  // So new connections cannot starve the deferred ones.
  }
}

ClientConnection* WorkScheduler::take_runnable_connection() {
  if (runnable_.empty()) {
    return nullptr;
  }
  ClientConnection& connection = runnable_.front();
  runnable_.pop_front();
  return &connection;
}

ClientConnection* WorkScheduler::take_deferred_connection() {
  if (deferred_.empty()) {
    return nullptr;
  }
  ClientConnection& connection = *deferred_.begin();
  if (get_credit(connection.account) <= Duration{}) {
    if (has_run_connection_ && now_ - last_switch_time_ < kContentionPeriod) {
      return nullptr;
    }
    forgiven_debt_ = kQuantum - get_credit(connection.account);
    round_end_ += forgiven_debt_;
  }
  connection.leave_queues();
  return &connection;
}

void WorkScheduler::enqueue_connection(ClientConnection& connection) {
  connection.leave_queues();
  TimeAccount& account = connection.account;
  account.used_time = std::max(account.used_time, round_end_ - kMaxCredit);
  if (get_credit(account) > Duration{}) {
    connection.enqueue_round_end = round_end_;
    runnable_.push_back(connection);
  } else {
    deferred_.insert(connection);
  }
}

void WorkScheduler::postpone_connection(ClientConnection& connection, Duration expected_duration) {
  connection.leave_queues();
  last_postponed_time_ = std::max(last_postponed_time_ + expected_duration, round_end_);
  connection.account.used_time = std::max(connection.account.used_time, last_postponed_time_);
  deferred_.insert(connection);
}

void WorkScheduler::charge_connection(ClientConnection& connection, Duration duration) {
  charge_account(connection.account, duration);
  has_run_connection_ = true;
  forgiven_debt_ = {};
  if (std::exchange(last_client_id_, connection.session.id) != connection.session.id) {
    last_switch_time_ = now_;
  }
}

void WorkScheduler::charge_account(TimeAccount& account, Duration duration) const {
  account.used_time = std::min(account.used_time + duration, round_end_ + kMaxDebt);
}

}  // namespace slotkv
