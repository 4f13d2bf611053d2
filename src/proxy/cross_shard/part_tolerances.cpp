#include "proxy/cross_shard/part_tolerances.h"

#include "clients/write_meter.h"
#include "util/text.h"

namespace slotkv {
namespace {

constexpr Duration kLegacyDuration = 5s;
constexpr Duration kTimeSpreadDuration = 1s;
constexpr Duration kTimeSpreadProbeInterval = kTimeSpreadDuration / 5;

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

bool ToleranceHistory::begin_header_probe(ShardId shard_id, uint64_t link_id, MonotonicTime now) {
  HeaderProbe& probe = header_probes[shard_id];
  if (probe.link_id != link_id) [[unlikely]] {
    probe = {link_id, now + kMaxHeaderProbeDuration};
  }
  return now < probe.end_time;
}

void PartTolerances::begin_attempt(const TransactionPlan& plan, ToleranceHistory& history,
                                   MonotonicTime now) {
  uses_owner_rules_ = now >= history.legacy_end_time;
  is_time_spread_probe_ = false;
  if (now >= history.time_spread_end_time) [[likely]] {
    return;
  }
  if (now >= history.time_spread_probe_time && max_time_spread_ == kInitialTimeSpread &&
      !refused_time_spread_ &&
      std::ranges::count(plan.get_parts(), true,
                         &TransactionPlan::Part::may_set_relative_deadline) > 1) {
    is_time_spread_probe_ = true;
    history.time_spread_probe_time = now + kTimeSpreadProbeInterval;
  } else {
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
            : std::max(learned_allowance_bytes_,
                       estimate_allowance(
                           part.exported_keys.size(),
                           plan.get_parts()[TransactionPlan::kDeciderIndex].commands.size()));
  }
  if (is_heavy_) [[unlikely]] {
    header.allowance_bytes = std::max<uint64_t>(header.allowance_bytes, kMinHeavyWriteBytes);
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
    history.header_probes.clear();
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
    // Doubling bounds the refusals of a pipeline whose values grow.
    if (allowance > learned_allowance_bytes_) {
      learned_allowance_bytes_ = std::max(allowance, 2 * learned_allowance_bytes_);
    }
  }
}

// One delay, such as a pause or a lock, does not recur. What two attempts have in common is the
// commit latency or a clock offset, which later requests must accept too. A refused probe renews
// that tolerance, because at its end all running requests would be repeated.
void PartTolerances::raise_time_spread(Milliseconds spread, ToleranceHistory& history,
                                       MonotonicTime now) {
  if (const std::optional<Milliseconds> previous = std::exchange(refused_time_spread_, spread)) {
    max_time_spread_ = max_time_spread_ + std::min({spread, *previous, Milliseconds::max() / 4});
    history.max_time_spread = max_time_spread_;
  } else if (is_time_spread_probe_) {
    // It shrinks if its cause has been replaced by a smaller one.
    if (spread < history.max_time_spread / 4) {
      history.max_time_spread /= 2;
    }
  } else {
    return;
  }
  history.time_spread_end_time = now + kTimeSpreadDuration;
  history.time_spread_probe_time = now + kTimeSpreadDuration / 2;
}

}  // namespace slotkv
