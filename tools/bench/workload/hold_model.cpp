#include "bench/workload/hold_model.h"

#include <algorithm>

namespace slotkv::bench {
namespace {

using Write = HoldLifetime::Write;

constexpr size_t kMaxReadyParties = 4096;
constexpr size_t kRecentHoldCount = 4096;
constexpr size_t kMaxSectionDistance = 256;
constexpr size_t kContestedSectionCount = 4;
constexpr Duration kContestedSeatPeriod = 20ms;
// NTP changes the rate of each of two clocks by at most 500 parts per million.
constexpr int kClockDriftDivisor = 1000;
// The share of hold reads that go to short holds near or past their deadline.
constexpr double kExpiryReadShare = 0.25;
// The share of renewals that become a checkout just before the deadline.
constexpr double kLateCheckoutShare = 0.1;

}  // namespace

HoldModel::HoldModel(WorkloadContext& context)
    : context_(context),
      lifetime_ms_(std::to_string(context.config.hold_lifetime / 1ms)),
      short_lifetime_ms_(std::to_string(context.config.short_hold_lifetime / 1ms)),
      ready_parties_(kMaxReadyParties) {}

RunTime HoldModel::to_run_time(MonotonicTime time) const {
  return std::chrono::duration_cast<RunTime>(time - context_.start_time);
}

InlineText HoldModel::make_seat_key(std::string_view prefix, HoldIndex index) const {
  const Hold& hold = holds_[index];
  const KeyScope scope = hold.is_contested ? KeyScope{context_.scope.run_id} : context_.scope;
  return make_key(prefix, context_.sections.get_slot(hold.section), scope, hold.seat_number);
}

void HoldModel::prepare_placement(Operation& operation) {
  const auto index = static_cast<HoldIndex>(holds_.size());
  if (index == open_party_.first_hold + open_party_.size) {
    holds_.push_back(start_party(operation.scheduled_at));
  } else {
    const Hold& first_hold = holds_[open_party_.first_hold];
    holds_.push_back({.seat_number = index,
                      .section = draw_nearby_section(first_hold.section),
                      .is_short = first_hold.is_short});
  }
  select_hold(operation, index);
  if (index + 1 == open_party_.first_hold + open_party_.size && !holds_[index].is_short) {
    operation.completed_party_size = open_party_.size;
  }
}

HoldModel::Hold HoldModel::start_party(MonotonicTime now) {
  Random& random = context_.random;
  open_party_.first_hold = holds_.size();
  open_party_.size = kMinPartySize + random.draw_below(kMaxPartySize - kMinPartySize + 1);
  Hold hold{.seat_number = open_party_.first_hold,
            .section = context_.draw_section(),
            .is_contested = random.draw_boolean(context_.config.contention_share),
            .is_short = random.draw_boolean(context_.config.short_hold_share)};
  if (hold.is_contested) {
    const size_t rank_count = std::min(kContestedSectionCount, context_.sections.count_sections());
    hold.section = context_.sections.get_ranked_section(random.draw_below(rank_count));
    hold.seat_number = (now - context_.start_time) / kContestedSeatPeriod;
  }
  return hold;
}

SectionIndex HoldModel::draw_nearby_section(SectionIndex origin) {
  const SectionSampler& sections = context_.sections;
  const size_t max_distance = context_.config.is_same_slot ? 0 : kMaxSectionDistance;
  // Each hot slot is the hash tag of an event, and a buyer's seats are for one event.
  const auto is_hot = [&](size_t section) {
    return context_.config.hot_slots.contains(sections.get_slot(section));
  };
  for (size_t distance = max_distance; distance > 0; distance /= 2) {
    // An index below zero wraps around to a huge one.
    const size_t section = origin + context_.random.draw_below(2 * distance + 1) - distance;
    if (section < sections.count_sections() && !is_hot(origin) && !is_hot(section) &&
        context_.routing.is_same_shard(sections.get_slot(origin), sections.get_slot(section))) {
      return section;
    }
  }
  return origin;
}

bool HoldModel::prepare_renewal(Operation& operation) {
  advance_due_count(operation.scheduled_at);
  if (std::exchange(renewed_count_, due_count_) < due_count_) {
    const HoldIndex index = short_holds_[due_count_ - 1].index;
    if (context_.random.draw_boolean(kLateCheckoutShare)) {
      ready_parties_.push_front({index, 1});
    } else if (begin_write(operation, index, Write::kRenew)) {
      return true;
    }
  }
  return begin_recent_write(operation, Write::kRenew);
}

bool HoldModel::prepare_release(Operation& operation) {
  return begin_recent_write(operation, Write::kRemove);
}

bool HoldModel::prepare_read(Operation& operation) {
  Random& random = context_.random;
  advance_due_count(operation.scheduled_at);
  if (due_count_ > 0 && random.draw_boolean(kExpiryReadShare)) {
    const size_t position = draw_recent_index(random, due_count_, kRecentHoldCount);
    return select_hold(operation, short_holds_[position].index);
  }
  return !holds_.empty() &&
         select_hold(operation, draw_recent_index(random, holds_.size(), kRecentHoldCount));
}

bool HoldModel::prepare_audit(Operation& operation, size_t index) const {
  operation.kind = OperationKind::kReadHold;
  return select_hold(operation, index);
}

// Returns whether the hold can be read: an absent hold proves nothing while it may yet be created.
bool HoldModel::select_hold(Operation& operation, HoldIndex index) const {
  operation.index = index;
  operation.slot = get_slot(index);
  return !holds_[index].lifetime.is_creation_pending();
}

bool HoldModel::begin_write(Operation& operation, HoldIndex index, Write write) {
  if (!get_lifetime(index).is_writable()) {
    return false;
  }
  get_lifetime(index).set_pending_write(write);
  return select_hold(operation, index);
}

bool HoldModel::begin_recent_write(Operation& operation, Write write) {
  if (holds_.empty()) {
    return false;
  }
  const HoldIndex index = draw_recent_index(context_.random, holds_.size(), kRecentHoldCount);
  return begin_write(operation, index, write);
}

void HoldModel::advance_due_count(MonotonicTime now) {
  const RunTime time = to_run_time(now);
  while (due_count_ < short_holds_.size() && short_holds_[due_count_].renewal_time <= time) {
    ++due_count_;
  }
}

std::optional<Party> HoldModel::take_ready_party() {
  if (ready_parties_.empty()) {
    return std::nullopt;
  }
  const Party party = ready_parties_.front();
  ready_parties_.pop_front();
  return party;
}

size_t HoldModel::encode_request(Operation& operation, ByteBuffer& output) {
  const Hold& hold = holds_[operation.index];
  operation.was_settled = hold.lifetime.is_gone();
  const InlineText key = make_hold_key(operation.index);
  if (operation.kind == OperationKind::kReadHold) {
    return encode_command(output, {"GET", key});
  }
  const InlineText token = make_token(context_.scope, operation.index);
  const std::string_view lifetime_ms = hold.is_short ? short_lifetime_ms_ : lifetime_ms_;
  if (operation.kind == OperationKind::kPlaceHold) {
    return encode_command(output, {"SET", key, token, "NX", "PX", lifetime_ms});
  }
  if (operation.kind == OperationKind::kRenewHold) {
    return encode_command(output, {"SET", key, token, "IFEQ", token, "PX", lifetime_ms});
  }
  if (context_.config.server_kind == ServerKind::kRedis) {
    return encode_command(output, {"DELEX", key, "IFEQ", token});
  }
  return encode_command(output, {"DELIFEQ", key, token});
}

void HoldModel::check_response(const Operation& operation, const Response& response) {
  if (operation.kind == OperationKind::kReadHold) {
    return check_read(operation, response);
  }
  HoldLifetime& lifetime = get_lifetime(operation.index);
  lifetime.set_pending_write(Write::kNone);
  if (operation.kind == OperationKind::kPlaceHold) {
    check_placement(operation, response);
  } else if (operation.kind == OperationKind::kReleaseHold) {
    observe_hold(operation.index, response.reply.get_integer() == 1, operation, response);
    lifetime.mark_gone();
  } else {
    observe_hold(operation.index, response.reply.is_ok(), operation, response);
    if (response.reply.is_ok()) {
      ++context_.statistics[Metric::kHoldsRenewed];
      record_deadline(operation, response);
    }
  }
}

void HoldModel::check_read(const Operation& operation, const Response& response) {
  const InlineText token = make_token(context_.scope, operation.index);
  const bool is_present = response.reply.get_text() == token.get_view();
  if (!is_present && !response.reply.is_null() && !is_contested(operation.index)) {
    return context_.report_violation(Violation::kWrongReply, operation,
                                     make_hold_key(operation.index), response);
  }
  observe_hold(operation.index, is_present, operation, response);
}

void HoldModel::check_placement(const Operation& operation, const Response& response) {
  if (response.reply.is_ok()) {
    ++context_.statistics[Metric::kHoldsGranted];
    return record_deadline(operation, response);
  }
  ++context_.statistics[Metric::kHoldsDenied];
  get_lifetime(operation.index).mark_gone();
  if (!is_contested(operation.index)) {
    context_.report_violation(Violation::kPhantomWrite, operation, make_hold_key(operation.index),
                              response, "no accepted request has written this key");
  }
}

void HoldModel::record_deadline(const Operation& operation, const Response& response) {
  const WorkloadConfig& config = context_.config;
  Hold& hold = holds_[operation.index];
  const Duration lifetime = hold.is_short ? config.short_hold_lifetime : config.hold_lifetime;
  const Duration tolerance = config.expiry_tolerance + lifetime / kClockDriftDivisor;
  hold.lifetime.set_deadline(to_run_time(operation.sent_at + lifetime - tolerance),
                             to_run_time(response.received_at + lifetime + tolerance));
  if (hold.is_short) {
    const Duration margin(context_.random.draw_below(config.renewal_margin.count()));
    short_holds_.push_back({operation.index, to_run_time(operation.sent_at + lifetime - margin)});
  }
}

void HoldModel::finish_write(const Operation& operation, Outcome outcome) {
  HoldLifetime& lifetime = get_lifetime(operation.index);
  if (outcome == Outcome::kFailed) {
    if (lifetime.is_creation_pending()) {
      lifetime.mark_gone();
    }
    lifetime.set_pending_write(Write::kNone);
  }
  if (const uint8_t size = operation.completed_party_size; size > 0) {
    ready_parties_.push_back({operation.index + 1 - size, size});
  }
}

void HoldModel::observe_hold(HoldIndex index, bool is_present, const Operation& operation,
                             const Response& response) {
  HoldLifetime& lifetime = get_lifetime(index);
  const HoldLifetime::Observation observation{.is_present = is_present,
                                              .is_linearizable = operation.is_linearizable(),
                                              .was_gone = operation.was_settled,
                                              .sent_at = to_run_time(operation.sent_at),
                                              .received_at = to_run_time(response.received_at)};
  if (lifetime.is_expired(observation.sent_at)) {
    ++context_.statistics[Metric::kExpiredHoldChecks];
  }
  if (const std::optional<Violation> violation = lifetime.check_observation(observation)) {
    context_.report_violation(*violation, operation, make_hold_key(index), response,
                              lifetime.describe_state());
  }
}

void HoldModel::observe_listed_key(const Operation& operation, const Response& response) {
  const std::string_view key = response.reply.get_text();
  const std::optional<uint32_t> index = parse_hex_number(key.substr(key.rfind(':') + 1));
  if (index && *index < holds_.size() && !is_contested(*index) &&
      key == make_hold_key(*index).get_view()) {
    observe_hold(*index, true, operation, response);
  }
}

}  // namespace slotkv::bench
