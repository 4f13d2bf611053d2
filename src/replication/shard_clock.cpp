#include "replication/shard_clock.h"

#include <algorithm>

namespace slotkv {
namespace {

constexpr Duration kAgreementTolerance = 500ms;
// Exceeds the difference between a confirmed time and a correct wall clock, without the round trip.
constexpr Duration kMaxConfirmedError = 200ms;
// Bounds the lag of a confirmed time plus what a slow monotonic clock loses afterwards. It exceeds
// kMaxWallDisagreement, so that the rounding of wall clock readings ends no confirmation.
constexpr Duration kMaxTotalLag = kMaxWallDisagreement + 10ms;
// A confirmed time may be behind the correct wall clocks, and the next one ahead of them.
constexpr Duration kMaxForwardCorrection = kMaxWallDisagreement + kOrdinarySkew;
// Shorter gaps are ordinary scheduling delays, whatever the heartbeat interval.
constexpr Duration kMinHeartbeatGap = 125ms;
// Every quorum round yields a sample. Those that follow another within this time are skipped.
constexpr Duration kMinSampleInterval = 20ms;
// A shard time that is further ahead does not stand still, but loses one part in kSlewDivisor.
constexpr Duration kMaxStandstill = 500ms;
constexpr int kSlewDivisor = 20;
// A count follows its own wall clock by one part in this, which covers the drift of a crystal.
constexpr int kDriftDivisor = 5000;
// How far one sample moves the time within its bounds, with a correct and with a faulty local rate.
constexpr Duration kMaxDriftCorrection = 500us;
constexpr Duration kMaxRateCorrection = 20ms;

// An estimate that has jumped is discarded: the nearest bound may be a whole round trip ahead.
bool is_plausible(std::optional<Duration> estimate, TimeInterval bounds) {
  return estimate && *estimate <= bounds.latest + kOrdinarySkew;
}

// Dividing before subtracting keeps the remainders of short intervals.
Duration divide_interval(MonotonicTime start, MonotonicTime end, int divisor) {
  return end.time_since_epoch() / divisor - start.time_since_epoch() / divisor;
}

}  // namespace

ShardClock::ShardClock(ClockReading now, Duration heartbeat_interval)
    : max_heartbeat_gap_(std::max(heartbeat_interval * 5 / 4, kMinHeartbeatGap)),
      reading_(now),
      gap_end_time_(now.monotonic),
      count_(now.wall.time_since_epoch()) {}

void ShardClock::set_reading(ClockReading now) {
  const Duration elapsed = now.monotonic - reading_.monotonic;
  const Duration max_gap = witnesses_ ? max_heartbeat_gap_ : 2 * max_heartbeat_gap_;
  // Only the wall clock counts a suspension of the machine.
  if (elapsed > max_gap || (now.wall - reading_.wall > max_gap && !get_health().is_wall_faulty))
      [[unlikely]] {
    is_synchronized_ = is_confirmed_ = false;
    gap_end_time_ = now.monotonic;
  } else if (!witnesses_) {
    time_ += elapsed;
  }
  const Duration extrapolation = now.monotonic - confirmation_reading_.monotonic;
  // The monotonic clock may be slow. A faulty wall clock shows that too, but it may be very fast,
  // so it ends no confirmation before the next sample is due.
  is_confirmed_ = is_confirmed_ && extrapolation <= 2 * max_heartbeat_gap_ &&
                  (now.wall - confirmation_reading_.wall <= extrapolation + max_wall_gain_ ||
                   (extrapolation <= max_heartbeat_gap_ / 2 && get_health().is_wall_faulty));
  if (excess_ > Duration{}) [[unlikely]] {
    excess_ -= std::min(excess_, divide_interval(reading_.monotonic, now.monotonic, kSlewDivisor));
  }
  count_ += elapsed;
  const Duration max_drift = divide_interval(reading_.monotonic, now.monotonic, kDriftDivisor);
  count_ = std::clamp(TimeInterval::from_reading(now.wall).clamp(count_), count_ - max_drift,
                      count_ + max_drift);
  if (estimate_) {
    *estimate_ += elapsed;
    time_ = is_confirmed_ ? std::max(time_, *estimate_ + excess_) : time_;
  }
  reading_ = now;
}

void ShardClock::advance_to(UnixTime time) {
  lower_bound_ = std::max(lower_bound_, time);
  time_ = std::max<Duration>(time_, time.time_since_epoch());
}

ClockHealth ShardClock::get_health() const {
  // An unconfirmed leader's time stands still, which says nothing about the wall clock.
  const bool has_estimate = estimate_ && is_synchronized_ && !rate_.is_faulty();
  const Duration time = has_estimate ? std::max(time_, *estimate_) : time_;
  const Milliseconds offset =
      is_tracking_time() ? reading_.wall - UnixTime(std::chrono::floor<Milliseconds>(time)) : 0ms;
  return {.wall_offset = offset,
          .is_wall_faulty = std::chrono::abs(offset) > kAgreementTolerance,
          .is_monotonic_faulty = rate_.is_faulty()};
}

std::optional<UnixTime> ShardClock::compute_upper_bound() const {
  if (!echo_ || !is_tracking_time() || is_disputed_) {
    return std::nullopt;
  }
  const Duration elapsed = std::max<Duration>(reading_.monotonic - echo_->reading.monotonic,
                                              reading_.wall - echo_->reading.wall);
  return std::chrono::ceil<Milliseconds>(
      std::max(echo_->receive_time + 1ms + elapsed * 5 / 4 + kMaxForwardCorrection,
               lower_bound_ + echo_->round_trip + max_heartbeat_gap_));
}

bool ShardClock::is_estimate_recent() const {
  if (!echo_ || !is_tracking_time() || is_disputed_) {
    return false;
  }
  // A reading is echoed by the next heartbeat, and that echo is replaced by the following one.
  const Duration elapsed = reading_.monotonic - echo_->reading.monotonic;
  return elapsed <= 3 * max_heartbeat_gap_ &&
         std::chrono::abs(reading_.wall - echo_->reading.wall - elapsed) <= kMaxWallDisagreement;
}

ClockReport ShardClock::make_report() const {
  ClockReport report{.monotonic_time = reading_.monotonic,
                     .confirmed_time = lower_bound_,
                     .is_rate_faulty = rate_.is_faulty()};
  if (estimate_) {
    report.estimate = UnixTime(std::chrono::floor<Milliseconds>(count_));
  }
  return report;
}

void ShardClock::follow_leader(UnixTime reported_time, const std::optional<ClockEcho>& echo) {
  lower_bound_ = std::max(lower_bound_, reported_time);
  if (echo) {
    adopt_echo(*echo);
  }
  time_ = lower_bound_.time_since_epoch();
  if (estimate_) {
    // A report may include the leader's extrapolation.
    estimate_ = std::max(*estimate_, time_ - 2 * max_heartbeat_gap_);
    time_ = is_synchronized_ && !rate_.is_faulty() ? std::max(time_, *estimate_) : time_;
  }
  if (echo) {
    rate_.record_sample(
        {echo->reading.monotonic, echo->receive_time.time_since_epoch(), echo->round_trip},
        echo->has_majority);
  }
}

void ShardClock::follow_dispute() {
  begin_gap();
  is_disputed_ = true;
  time_ = lower_bound_.time_since_epoch();
}

void ShardClock::begin_gap() {
  is_synchronized_ = is_confirmed_ = false;
  gap_end_time_ = reading_.monotonic;
}

void ShardClock::adopt_echo(const ClockEcho& echo) {
  const Duration age = reading_.monotonic - echo.reading.monotonic;
  if (age < Duration{} || (echo_ && echo.reading.monotonic < echo_->reading.monotonic)) {
    return;
  }
  // Only a confirmed time yields a new echo.
  is_disputed_ = is_disputed_ && echo_ && echo.reading.monotonic == echo_->reading.monotonic;
  echo_ = echo;
  is_synchronized_ = echo.reading.monotonic >= gap_end_time_;
  const TimeInterval bounds =
      TimeInterval::from_reading(echo.receive_time) + TimeInterval{age - echo.round_trip, age};
  if (echo.has_majority) {
    correct_count(bounds);
  }
  estimate_ = is_plausible(estimate_, bounds) ? bounds.clamp(*estimate_) : bounds.earliest;
}

// A count refutes its own wall clock, so the error of a confirmed time must not separate the two by
// more than kOrdinarySkew. Only `bounds` that show the wall clock to be wrong may do that.
void ShardClock::correct_count(TimeInterval bounds) {
  const Duration wall_time = reading_.wall.time_since_epoch();
  const Duration max_distance = std::max(kOrdinarySkew, std::chrono::abs(count_ - wall_time));
  count_ = bounds.clamp(count_);
  if (bounds.compute_distance({wall_time, wall_time}) <= kMaxConfirmedError + bounds.get_width()) {
    count_ = std::clamp(count_, wall_time - max_distance, wall_time + max_distance);
  }
}

void ShardClock::begin_leading() {
  witnesses_.emplace(max_heartbeat_gap_);
  is_disputed_ = false;
  time_ = lower_bound_.time_since_epoch();
}

void ShardClock::end_leading() {
  lower_bound_ = get_time();
  if (is_confirmed_) {
    echo_ = ClockEcho{reading_, lower_bound_};
  }
  witnesses_.reset();
  first_delayed_sample_times_.clear();
  late_echoes_ = {};
  first_step_sample_.reset();
  excess_ = {};
  is_confirmed_ = was_confirmed_in_term_ = is_disputed_ = false;
  pause_detector_ = {};
  pause_state_ = PauseState::kNone;
}

void ShardClock::record_wall_time(NodeId member_id, UnixTime wall_time) {
  const Duration local_time = reading_.monotonic.time_since_epoch();
  const Duration gain = pause_detector_.record_reply(
      member_id, wall_time.time_since_epoch() - local_time, estimate_.value_or(time_) - local_time);
  // No request has run before the first confirmation of a term.
  if (gain > 2 * max_heartbeat_gap_ && was_confirmed_in_term_) [[unlikely]] {
    suspect_pause();
  }
}

void ShardClock::record_pre_vote(NodeId member_id) {
  if (pause_detector_.record_pre_vote(member_id)) {
    suspect_pause();
  }
}

void ShardClock::suspect_pause() {
  if (pause_state_ == PauseState::kNone) {
    pause_state_ = PauseState::kSuspected;
    begin_gap();
  }
}

void ShardClock::record_sample(const ClockSample& sample, const WitnessFilter& is_witness) {
  if (!witnesses_) {
    return;
  }
  if (!is_confirmed_ || sample.request_time < gap_end_time_) [[unlikely]] {
    late_echoes_.defer_sample(sample);
  }
  if (!is_sample_useful(sample, witnesses_->find_member(sample.member_id)) ||
      !verify_round_trip(sample)) {
    return;
  }
  ClockWitnesses::Member& member = witnesses_->record_sample(sample, reading_.wall);
  const auto answer_sample = [&] {
    member.receive_shard_time = get_time();
    member.standstill = time_ - *estimate_ - excess_;
    member.has_majority = has_majority_ && excess_ == Duration{};
  };
  if (!is_witness(sample.member_id)) [[unlikely]] {
    return is_confirmed_ ? answer_sample() : void();
  }
  const ClockEvidence evidence =
      witnesses_->collect_evidence(reading_, count_, gap_end_time_, is_witness);
  if (!verify_forward_step(sample, evidence.wall_median.earliest)) {
    return;
  }
  // The shard time includes at most two heartbeats of extrapolation.
  const std::optional<TimeBounds> bounds =
      evidence.bound_time(time_ - excess_ - 2 * max_heartbeat_gap_ - kAgreementTolerance);
  const std::optional<Duration> time =
      bounds ? select_time(evidence, {bounds->wall.earliest, bounds->latest}) : std::nullopt;
  if (!time) {
    is_confirmed_ = false;
    is_disputed_ = true;
    return;
  }
  correct_count(bounds->wall);
  confirm_time(*time, bounds->wall.latest - sample.get_round_trip() - *time);
  has_majority_ = bounds->has_majority;
  answer_sample();
  rate_.record_sample({reading_.monotonic, time_}, member.has_majority);
}

bool ShardClock::is_sample_useful(const ClockSample& sample,
                                  const ClockWitnesses::Member* last) const {
  if (sample.request_time < gap_end_time_ || sample.request_time > sample.receive_time) {
    return false;
  }
  if (last == nullptr) {
    return true;
  }
  const Duration interval = sample.request_time - last->sample.request_time;
  // A reply that a later one has overtaken witnesses no further time.
  return interval >= Duration{} &&
         (!is_confirmed_ || interval >= kMinSampleInterval ||
          sample.report.monotonic_time - last->sample.report.monotonic_time >= kMinSampleInterval);
}

// The bounds of a delayed sample are wide enough to confirm a wrong count. So an unconfirmed leader
// takes one only if a further round trip to the same member is slow too.
bool ShardClock::verify_round_trip(const ClockSample& sample) {
  if (is_confirmed_ || sample.get_round_trip() <= kOrdinarySkew) {
    first_delayed_sample_times_.erase(sample.member_id);
    return true;
  }
  return sample.request_time >=
         first_delayed_sample_times_.try_emplace(sample.member_id, sample.receive_time)
             .first->second;
}

// Two members outvote both local clocks only if they are ahead at the same time. The older of two
// samples does not show that, because its clock may have been corrected since.
bool ShardClock::verify_forward_step(const ClockSample& sample, Duration wall_median) {
  const Duration local_time =
      std::max<Duration>(estimate_.value_or(time_), reading_.wall.time_since_epoch());
  if (wall_median <= local_time + kOrdinarySkew) {
    first_step_sample_.reset();
    return true;
  }
  const ClockSample& first =
      first_step_sample_ ? *first_step_sample_ : first_step_sample_.emplace(sample);
  const bool is_verified =
      sample.member_id != first.member_id && sample.request_time >= first.receive_time;
  if (is_verified) {
    first_step_sample_.reset();
  }
  return is_verified;
}

// `bounds` are as wide as a round trip, so a delayed reply causes no correction.
std::optional<Duration> ShardClock::select_time(const ClockEvidence& evidence,
                                                TimeInterval bounds) const {
  const TimeInterval local_wall = TimeInterval::from_reading(reading_.wall);
  if (!estimate_ || (!is_confirmed_ && !is_plausible(estimate_, bounds))) {
    if (bounds.get_width() > kAgreementTolerance) {
      return std::nullopt;
    }
    return evidence.matches_remote_wall(local_wall.earliest, kOrdinarySkew)
               ? bounds.clamp(local_wall.earliest)
               : bounds.earliest;
  }
  const Duration time = bounds.clamp(*estimate_);
  Duration target = time;
  if (evidence.matches_remote_wall(local_wall.earliest, Duration{})) {
    target = bounds.clamp(local_wall.clamp(time));
  } else if (rate_.is_faulty() && bounds.get_width() <= kAgreementTolerance) {
    target = bounds.earliest + bounds.get_width() / 2;
  }
  const Duration max_correction = rate_.is_faulty() ? kMaxRateCorrection : kMaxDriftCorrection;
  return std::clamp(target, time - max_correction, time + max_correction);
}

void ShardClock::confirm_time(Duration time, Duration possible_lag) {
  if (pause_state_ == PauseState::kSuspected) {
    const bool was_behind = time - estimate_.value_or(time) > 2 * max_heartbeat_gap_;
    pause_state_ = was_behind ? PauseState::kMissed : PauseState::kNone;
  }
  estimate_ = time;
  confirmation_reading_ = reading_;
  max_wall_gain_ = std::clamp(kMaxTotalLag - possible_lag, kMaxTotalLag - kMaxWallDisagreement,
                              kMaxWallDisagreement);
  time_ = std::max(time_, time);
  const Duration excess = time_ - time;
  excess_ = excess - excess_ > kMaxStandstill ? excess : std::min(excess_, excess);
  is_synchronized_ = is_confirmed_ = was_confirmed_in_term_ = true;
  is_disputed_ = false;
  first_delayed_sample_times_.clear();
  late_echoes_.answer_samples(get_time());
}

void ShardClock::confirm_locally() {
  const Duration wall_time = reading_.wall.time_since_epoch();
  const Duration estimate = estimate_.value_or(wall_time);
  // A wall clock that is behind the last confirmed time cannot have measured the gap.
  confirm_time(is_synchronized_ || wall_time < time_ - excess_ ? estimate
                                                               : std::min(estimate, wall_time));
  witnesses_->overrule_samples(reading_.monotonic, get_time());
}

bool ShardClock::is_sample_overdue(NodeId member_id, UnixTime wall_time) const {
  const ClockWitnesses::Member* member = witnesses_ ? witnesses_->find_member(member_id) : nullptr;
  return member != nullptr && wall_time - member->sample.wall_time > max_heartbeat_gap_ / 2 &&
         reading_.monotonic - member->sample.receive_time < max_heartbeat_gap_ / 4;
}

std::optional<ClockEcho> ShardClock::make_echo(NodeId member_id, uint64_t origin_id) const {
  const ClockWitnesses::Member* member = witnesses_ ? witnesses_->find_member(member_id) : nullptr;
  const std::optional<ClockEcho> late_echo = late_echoes_.find_echo(member_id, origin_id);
  if (member == nullptr || member->sample.origin_id != origin_id || !member->receive_shard_time ||
      (late_echo && late_echo->reading.monotonic > member->sample.report.monotonic_time)) {
    return late_echo;
  }
  const ClockSample& sample = member->sample;
  return ClockEcho{.reading = {sample.report.monotonic_time, sample.wall_time},
                   .receive_time = *member->receive_shard_time,
                   .round_trip = sample.get_round_trip() + member->standstill,
                   .has_majority = member->has_majority};
}

}  // namespace slotkv
