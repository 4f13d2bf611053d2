#include "transaction/prepare_fences.h"

#include <algorithm>

namespace slotkv {
namespace {

constexpr int kCooldownFactor = 19;  // Fences refuse parts for a twentieth of the time.
constexpr Duration kMaxCooldown = 2s;

}  // namespace

void PrepareFences::add_fence(TransactionId id, MonotonicTime deadline, bool is_exclusive) {
  if (fences_.try_emplace(id, Fence{deadline, is_exclusive}).second && is_exclusive) {
    ++added_exclusive_count_;
  }
}

void PrepareFences::remove_fence(TransactionId id, MonotonicTime now) {
  if (fences_.erase(id) > 0) {
    charge_refusals(now);
  }
}

void PrepareFences::remove_expired_fences(MonotonicTime now) {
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
  return std::max(cooldown_end_time_, now) - now;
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
