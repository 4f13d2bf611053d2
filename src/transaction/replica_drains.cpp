#include "transaction/replica_drains.h"

namespace slotkv {
namespace {

// A replica repeats a request that has been dropped or has timed out.
constexpr size_t kMaxDrainCount = 4096;
constexpr Duration kMaxDrainDuration = 1s;

// An overdue prepare may last for any time, so it must delay no other prepare.
bool has_timely_holder(const TransactionTable& table, const DrainScope& scope,
                       UnixTime shard_time) {
  const TransactionTable::Prepare* holder = table.find_oldest_holder(scope);
  return holder != nullptr && !holder->is_overdue(shard_time);
}

}  // namespace

void ReplicaDrains::start_drain(const DrainScope& scope, MonotonicTime now, UnixTime shard_time) {
  const TransactionTable::Prepare* holder = table_.find_oldest_holder(scope);
  // Without a holder, it must still keep the present entry free of new ones.
  if (drains_.size() < kMaxDrainCount && (holder == nullptr || !holder->is_overdue(shard_time))) {
    drains_.emplace_back(table_.get_drains(), scope, now, table_.estimate_max_start_time_us());
  }
}

void ReplicaDrains::end_finished_drains(MonotonicTime now, UnixTime shard_time) {
  drains_.remove_if([&](const LockDrains::Drain& drain) {
    return now - drain.get_start_time() >= kMaxDrainDuration ||
           !has_timely_holder(table_, drain.get_scope(), shard_time);
  });
}

}  // namespace slotkv
