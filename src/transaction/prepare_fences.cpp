#include "transaction/prepare_fences.h"

#include <algorithm>

namespace slotkv {
namespace {

constexpr int kCooldownFactor = 19;  // Fences refuse parts for a twentieth of the time.
constexpr Duration kMaxCooldown = 2s;
// Prepares are refused continuously for at most this duration plus one lease.
constexpr Duration kFenceBudget = 500ms;

}  // namespace

void PrepareFences::add_fence(TransactionId id, MonotonicTime now, MonotonicTime deadline,
                              bool is_exclusive) {
  update_budget(now);
  if (fences_.try_emplace(id, Fence{deadline, is_exclusive}).second && is_exclusive) {
    ++added_exclusive_count_;
  }
}

bool PrepareFences::admit_listing_fence(MonotonicTime now) {
  update_budget(now);
  return !declines_listings_;
}

void PrepareFences::remove_fence(TransactionId id, MonotonicTime now) {
  update_budget(now);
  if (fences_.erase(id) > 0) {
    charge_refusals(now);
  }
}

void PrepareFences::remove_expired_fences(MonotonicTime now) {
  update_budget(now);
  std::erase_if(fences_, [&](const auto& entry) {
    const bool is_expired = entry.second.deadline <= now;
    if (is_expired) {
      charge_refusals(entry.second.deadline);
    }
    return is_expired;
  });
}

bool PrepareFences::has_exclusive_fence() const {
  return std::ranges::any_of(fences_, [](const auto& entry) { return entry.second.is_exclusive; });
}

Duration PrepareFences::compute_cooldown(MonotonicTime now) const {
  return std::max(cooldown_end_time_, now + (declines_listings_ ? used_budget_ : Duration{})) - now;
}

void PrepareFences::update_budget(MonotonicTime now) {
  const Duration elapsed = now - budget_update_time_;
  budget_update_time_ = now;
  if (!fences_.empty()) {
    used_budget_ = std::min(used_budget_ + elapsed, kFenceBudget);
    declines_listings_ |= has_refused_ && used_budget_ == kFenceBudget;
  } else if (elapsed < used_budget_) {
    used_budget_ -= elapsed;
  } else {
    used_budget_ = {};
    has_refused_ = false;
    declines_listings_ = false;
  }
}

// The cooldowns add up, so the share also holds for several proxies.
void PrepareFences::charge_refusals(MonotonicTime end_time) {
  if (first_refusal_time_ && *first_refusal_time_ <= end_time) {
    const Duration cooldown =
        compute_cooldown(end_time) + kCooldownFactor * (end_time - *first_refusal_time_);
    cooldown_end_time_ = end_time + std::min(cooldown, kMaxCooldown);
    first_refusal_time_.reset();
  }
}

}  // namespace slotkv
