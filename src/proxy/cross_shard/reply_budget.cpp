#include "proxy/cross_shard/reply_budget.h"

#include "proxy/request_pipeline.h"

namespace slotkv {
namespace {

// The budget is this fraction of max-output-memory. Merging and sending a reply copy it twice.
constexpr size_t kBudgetDivisor = 8;

}  // namespace

bool ReplyBudget::Reservation::admit_attempt() {
  if (expected_bytes_ == 0 || reserved_bytes_ > 0) [[likely]] {
    return true;
  }
  if (budget_.turn_owner_ == this) {
    budget_.turn_owner_ = nullptr;
    reserve_bytes(expected_bytes_);
    return true;
  }
  if (!is_linked()) {
    budget_.waiters_.push_back(*this);
  }
  return false;
}

bool ReplyBudget::Reservation::extend_to(size_t total_bytes, size_t part_count) {
  if (total_bytes <= reserved_bytes_) {
    return true;
  }
  const bool is_holder = reserved_bytes_ > 0;
  if (is_holder
          ? &budget_.holders_.front() == this || budget_.has_capacity(total_bytes - reserved_bytes_)
          : budget_.waiters_.empty() && budget_.has_capacity(total_bytes)) {
    reserve_bytes(total_bytes);
    return true;
  }
  // Each part sends a whole window before the proxy can stop it.
  expected_bytes_ = std::max(2 * total_bytes, part_count * kCircuitWindowBytes);
  return false;
}

void ReplyBudget::Reservation::reserve_bytes(size_t total_bytes) {
  if (reserved_bytes_ == 0) {
    unlink();
    budget_.holders_.push_back(*this);
  }
  budget_.reserved_bytes_ += total_bytes - std::exchange(reserved_bytes_, total_bytes);
}

void ReplyBudget::Reservation::release_bytes() {
  if (reserved_bytes_ > 0) [[unlikely]] {
    budget_.reserved_bytes_ -= std::exchange(reserved_bytes_, 0);
    unlink();
  }
}

// The replies of finished requests remain in the clients' output, and cause the pressure.
bool ReplyBudget::has_capacity(size_t byte_count) const {
  return holders_.empty() ||
         (reserved_bytes_ + byte_count <= limits_.max_output_bytes / kBudgetDivisor &&
          !clients_.get_memory_limiter().has_output_pressure());
}

// A request whose pipeline delays it loses its turn, and queues again when it can start.
void ReplyBudget::run_turns() {
  while (!waiters_.empty() && has_capacity(waiters_.front().expected_bytes_)) {
    Reservation& waiter = waiters_.front();
    waiter.unlink();
    turn_owner_ = &waiter;
    waiter.pipeline_.run_deferred_advance();
    turn_owner_ = nullptr;
  }
}

}  // namespace slotkv
