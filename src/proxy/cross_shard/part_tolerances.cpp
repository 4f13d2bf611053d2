#include "proxy/cross_shard/part_tolerances.h"

#include "util/text.h"

namespace slotkv {
namespace {

constexpr Duration kLegacyDuration = 5s;
constexpr Duration kTimeSpreadDuration = 1s;

// A participant reserves the allowance, so it is small unless the decider's arguments are large.
uint64_t estimate_allowance(size_t exported_key_count, size_t command_bytes) {
  constexpr uint64_t kBaseBytes = 4 * kKiB;
  constexpr uint64_t kBytesPerKey = 256;
  return kBaseBytes + kBytesPerKey * exported_key_count + std::min<uint64_t>(command_bytes, kMiB);
}

// Consumes a space and the integer that follows it.
std::optional<int64_t> take_integer(std::string_view& text) {
  const std::string_view field = text.substr(0, text.find(' ', 1));
  text.remove_prefix(field.size());
  return field.empty() ? std::nullopt : parse_int64(field.substr(1));
}

}  // namespace

void PartTolerances::begin_attempt(const ToleranceHistory& history, MonotonicTime now) {
  uses_owner_rules_ = now >= history.legacy_end_time;
  if (now < history.time_spread_end_time) {
    max_time_spread_ = std::max(max_time_spread_, history.max_time_spread);
  }
}

void PartTolerances::complete_header(const TransactionPlan& plan, size_t part_index,
                                     ShardId shard_id, PartHeader& header) const {
  const TransactionPlan::Part& part = plan.get_parts()[part_index];
  header.uses_owner_rules = uses_owner_rules_;
  header.max_time_spread = part.may_set_relative_deadline ? max_time_spread_ : Milliseconds{};
  if (!part.exported_keys.empty()) {
    const auto allowance = allowance_bytes_.find(shard_id);
    header.allowance_bytes =
        allowance != allowance_bytes_.end()
            ? allowance->second
            : estimate_allowance(part.exported_keys.size(),
                                 plan.get_parts()[TransactionPlan::kDeciderIndex].commands.size());
  }
}

bool PartTolerances::adapt_to_refusal(std::string_view message, ToleranceHistory& history,
                                      MonotonicTime now) {
  if (message.starts_with(kAllowanceRefusal)) {
    raise_allowances(message.substr(kAllowanceRefusal.size()));
  } else if (message.starts_with(kTimeSpreadRefusal)) {
    message.remove_prefix(kTimeSpreadRefusal.size());
    raise_time_spread(Milliseconds(take_integer(message).value_or(0)), history, now);
  } else if (message == kMalformedPartError && uses_owner_rules_) {
    history.legacy_end_time = now + kLegacyDuration;
  } else {
    return false;
  }
  return true;
}

void PartTolerances::raise_allowances(std::string_view ids_and_bytes) {
  while (const std::optional<int64_t> id = take_integer(ids_and_bytes)) {
    const uint64_t needed_bytes = take_integer(ids_and_bytes).value_or(0);
    uint64_t& allowance = allowance_bytes_[ShardId{static_cast<uint64_t>(*id)}];
    allowance = std::max(2 * allowance, needed_bytes + needed_bytes / 8);
  }
}

// One delay, such as a pause or a lock, does not recur. What two attempts have in common is the
// commit latency or a clock offset, which later requests must accept too.
void PartTolerances::raise_time_spread(Milliseconds spread, ToleranceHistory& history,
                                       MonotonicTime now) {
  if (const std::optional<Milliseconds> previous = std::exchange(refused_time_spread_, spread)) {
    max_time_spread_ = max_time_spread_ + std::min({spread, *previous, Milliseconds::max() / 4});
    history.max_time_spread = max_time_spread_;
    history.time_spread_end_time = now + kTimeSpreadDuration;
  }
}

}  // namespace slotkv
