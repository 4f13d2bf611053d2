#include "health/slow_member_detector.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "util/log.h"

namespace slotkv {
namespace {

// A sample is bad if it reaches both the threshold and this multiple of the witnesses' delay.
constexpr int kMinDelayRatio = 4;
constexpr Duration kRequiredEvidence = 1s;
constexpr Duration kMaxRecoveredEvidence = 400ms;
// Every commit waits for the primary's disk, and no election timeout covers a stall of it.
constexpr Duration kRequiredStallEvidence = 450ms;
constexpr int kStallThresholdMultiplier = 5;
constexpr size_t kStallSampleCount = 6;
// A longer time without a round trip is an outage, which yields no further evidence. So one
// pause makes no member slow, but the repeated stalls of a lossy link do.
constexpr Duration kMinOutage = 450ms;
constexpr Duration kEvidenceLifetime = 5s;  // Without any message from the member.
// Witnesses are congested while over a tenth of their samples, and at least four, reach the
// threshold.
constexpr int kCongestionWeight = 9;
constexpr Duration kMinCongestion = 1500ms;
constexpr Duration kMaxCongestion = 5s;

constexpr Duration kReportLifetime = 4 * kHealthSampleInterval;
constexpr Duration kExchangeDuration = 1s;  // After the last symptom or request.

const MemberObservation* find_observation(const HealthReport& report, NodeId id) {
  const auto found = std::ranges::find(report.observations, id, &MemberObservation::id);
  return found == report.observations.end() ? nullptr : &*found;
}

template <typename States>
auto* find_by_member_id(States& states, NodeId id) {
  const auto found =
      std::ranges::find(states, id, [](const auto& state) { return state.member.id; });
  return found == states.end() ? nullptr : &*found;
}

}  // namespace

const SlowMemberDetector::MemberState* SlowMemberDetector::find_state(NodeId id) const {
  return find_by_member_id(states_, id);
}

SlowMemberDetector::MemberState* SlowMemberDetector::find_state(NodeId id) {
  return find_by_member_id(states_, id);
}

void SlowMemberDetector::prolong_exchange() {
  if (!is_exchanging_reports()) {
    sample_time_ = clock_.get_time();
    exchange_start_reading_ = get_reading();
    for (MemberState& state : states_) {
      state.activity_time = state.last_echo_time = clock_.get_time();
      state.round_trip = state.witness_congestion = {};
      state.link_samples = {};
    }
  }
  exchange_end_time_ = std::max(exchange_end_time_, clock_.get_time() + kExchangeDuration);
}

void SlowMemberDetector::record_symptom(Duration delay) {
  if (delay >= policy_.slow_threshold) {
    prolong_exchange();
    request_end_time_ = clock_.get_time() + kExchangeDuration;
    exchange_end_time_ = request_end_time_ + kExchangeDuration;  // When the peers' exchange ends.
  }
}

void SlowMemberDetector::set_members(NodeId local_id, std::span<const ObservedMember> members) {
  local_id_ = local_id;
  std::erase_if(states_, [&](const MemberState& state) {
    return std::ranges::count(members, state.member.id, &ObservedMember::id) == 0;
  });
  for (const ObservedMember& member : members) {
    if (MemberState* state = find_state(member.id)) {
      state->member = member;
    } else {
      states_.push_back({.member = member, .activity_time = clock_.get_time()});
    }
  }
}

void SlowMemberDetector::record_report(NodeId sender_id, uint64_t process_id,
                                       const HealthReport& report) {
  if (report.requests_reports) {
    prolong_exchange();
  }
  MemberState* sender = find_state(sender_id);
  if (sender == nullptr) {
    return;
  }
  if (std::exchange(sender->process_id, process_id) != process_id) {
    sender->evidence = {};
  }
  if (report.echo_time != sender->report.echo_time) {
    sender->last_echo_time = clock_.get_time();
  }
  sender->report = report;
  sender->report_time = sender->activity_time = clock_.get_time();
  sender->round_trip = get_reading() - std::max(report.echo_time, exchange_start_reading_);
}

void SlowMemberDetector::record_busy_signal(NodeId id) {
  if (MemberState* state = find_state(id)) {
    state->activity_time = clock_.get_time();
    state->round_trip = {};
  }
}

HealthReport SlowMemberDetector::make_report(NodeId recipient_id) const {
  const MemberState& recipient = *find_state(recipient_id);
  const MonotonicTime now = clock_.get_time();
  HealthReport report = find_state(local_id_)->report;
  report.send_time = get_reading();
  report.echo_time = recipient.report.send_time +
                     (now - std::max(recipient.report_time, now - kHealthSampleInterval));
  report.requests_reports = now < request_end_time_;
  return report;
}

bool SlowMemberDetector::has_recent_report(const MemberState& state) const {
  return clock_.get_time() - kReportLifetime < state.report_time;
}

bool SlowMemberDetector::is_stall(Duration delay) const {
  return delay >= kStallThresholdMultiplier * policy_.slow_threshold;
}

LinkDelays SlowMemberDetector::measure_link_delays(MemberState& peer,
                                                   const LocalDelays& delays) const {
  // A peer's exchange can end slightly earlier, and its silence must not start the next one.
  const bool is_ending = exchange_end_time_ - clock_.get_time() < kReportLifetime;
  const Duration overdue_time =
      is_ending
          ? Duration{}
          : std::max(clock_.get_time() - peer.activity_time - kHealthSampleInterval, Duration{});
  const Duration explained_time = delays.loop.longest_iteration + peer.member.queueing_delay +
                                  peer.report.delays.loop.longest_iteration;
  auto& samples = peer.link_samples;
  std::shift_right(samples.begin(), samples.end(), 1);
  samples[0] = std::max(peer.round_trip + overdue_time - explained_time, Duration{});
  // The stalls of a lossy link alternate with fast periods, so each counts for a while longer.
  const Duration recent_delay = std::ranges::max(std::span(samples).first(kStallSampleCount));
  return {.present = is_stall(recent_delay) ? recent_delay : std::max(samples[0], samples[1]),
          .peak = std::ranges::max(samples)};
}

// The lower of both ends' measurements counts, because only one end may know an explanation.
LinkDelays SlowMemberDetector::get_link_delays(const MemberState& first,
                                               const MemberState& second) const {
  std::optional<LinkDelays> result;
  for (const auto& [observer, peer] : {std::pair(&first, &second), std::pair(&second, &first)}) {
    const MemberObservation* observation = find_observation(observer->report, peer->member.id);
    if (observation != nullptr && has_recent_report(*observer)) {
      const LinkDelays& delays = observation->link_delays;
      result = LinkDelays{std::min(delays.present, result.value_or(delays).present),
                          std::min(delays.peak, result.value_or(delays).peak)};
    }
  }
  return result.value_or(LinkDelays{});
}

std::vector<const SlowMemberDetector::MemberState*> SlowMemberDetector::list_witnesses(
    const MemberState& suspect) const {
  std::vector<const MemberState*> witnesses;
  for (const MemberState& state : states_) {
    if (&state != &suspect && state.member.is_voter && has_recent_report(state)) {
      witnesses.push_back(&state);
    }
  }
  if (witnesses.size() < 2) {
    witnesses.clear();
  }
  return witnesses;
}

SlowMemberDetector::Delay SlowMemberDetector::compute_delay(
    const MemberState& state, std::span<const MemberState* const> peers) const {
  Duration longest_delay{};
  Duration common_peak = Duration::max();
  for (const MemberState* peer : peers) {
    if (peer != &state) {
      const LinkDelays link_delays = get_link_delays(state, *peer);
      longest_delay = std::max(longest_delay, link_delays.present);
      common_peak = std::min(common_peak, link_delays.peak);
    }
  }
  // Under equal loss, a busy link stalls for longer than a nearly idle one.
  const Duration max_delay =
      common_peak * (common_peak < policy_.slow_threshold ? 1 : kMinDelayRatio);
  const LocalDelays delays = has_recent_report(state) ? state.report.delays : LocalDelays{};
  return std::max({Delay{std::min(longest_delay, max_delay), "network delay"},
                   Delay{delays.sync_delay, "sync time"},
                   Delay{delays.loop.scheduling_delay, "scheduling delay"}});
}

bool SlowMemberDetector::has_outage(const MemberState& suspect,
                                    std::span<const MemberState* const> witnesses) const {
  const auto is_link_down = [this](const MemberState* peer) {
    return clock_.get_time() - peer->last_echo_time >= kMinOutage;
  };
  return suspect.member.id == local_id_ ? std::ranges::all_of(witnesses, is_link_down)
                                        : is_link_down(&suspect);
}

bool SlowMemberDetector::stalls_commits(const MemberState& state) const {
  return state.member.is_primary && has_recent_report(state) &&
         is_stall(state.report.delays.sync_delay);
}

// Under congestion, any one sample can be many times as long as another. So witnesses that are slow
// too count with their longest recent delay.
Duration SlowMemberDetector::record_witness_delay(MemberState& suspect,
                                                  std::span<const MemberState* const> witnesses,
                                                  Duration elapsed) const {
  Duration delay{};
  for (const MemberState* witness : witnesses) {
    delay = std::max(delay, compute_delay(*witness, witnesses).duration);
  }
  const bool are_slow = delay >= policy_.slow_threshold;
  suspect.witness_peak.add_sample(clock_.get_time(), delay);
  suspect.witness_congestion =
      std::clamp(suspect.witness_congestion + (are_slow ? kCongestionWeight : -1) * elapsed,
                 Duration{}, kMaxCongestion);
  const bool are_congested =
      suspect.witness_congestion >= kMinCongestion && !stalls_commits(suspect);
  return are_slow || are_congested ? suspect.witness_peak.get_peak() : delay;
}

void SlowMemberDetector::judge_member(MemberState& suspect, Duration elapsed) {
  const MonotonicTime now = clock_.get_time();
  const Duration silence = now - suspect.activity_time;
  const Duration old_evidence = suspect.evidence;
  suspect.evidence = std::max(old_evidence - elapsed, Duration{});
  const std::vector<const MemberState*> witnesses = list_witnesses(suspect);
  if (witnesses.empty() || silence >= kEvidenceLifetime) {
    suspect.witness_congestion = std::max(suspect.witness_congestion - elapsed, Duration{});
    return;
  }
  const Duration witness_delay = record_witness_delay(suspect, witnesses, elapsed);
  const Delay delay = compute_delay(suspect, witnesses);
  if (delay.duration < std::max(policy_.slow_threshold, kMinDelayRatio * witness_delay)) {
    const auto has_stalled = [&](const MemberState* witness) {
      return is_stall(get_link_delays(suspect, *witness).peak);
    };
    if (witness_delay < policy_.slow_threshold && std::ranges::all_of(witnesses, has_stalled)) {
      suspect.evidence = old_evidence;  // It may only be between two losses.
    }
    return;
  }
  suspect.evidence = std::min(old_evidence + elapsed, has_outage(suspect, witnesses)
                                                          ? std::max(old_evidence, kMinOutage)
                                                          : kRequiredEvidence);
  if (suspect.evidence < kRequiredEvidence &&
      !(stalls_commits(suspect) &&
        suspect.evidence >= clock_.extend_timeout(kRequiredStallEvidence))) {
    return;
  }
  if (!suspect.hold_off.is_active(now)) {
    log_warning("member {} is slow: its {} is {} ms, and the other voters' delay is {} ms",
                format_endpoint(suspect.member.endpoint), delay.name, delay.duration / 1ms,
                witness_delay / 1ms);
  }
  suspect.hold_off.record_fault(now, policy_.slow_hold_off);
}

void SlowMemberDetector::record_sample(const LocalDelays& delays) {
  const MonotonicTime now = clock_.get_time();
  const Duration elapsed = now - std::exchange(sample_time_, now);
  MemberState& local = *find_state(local_id_);
  const HealthReport old_report = std::exchange(local.report, {.delays = delays});
  local.report_time = local.activity_time = now;
  for (MemberState& state : states_) {
    local.report.observations.push_back({state.member.id, measure_link_delays(state, delays)});
  }
  for (MemberObservation& observation : local.report.observations) {
    MemberState& state = *find_state(observation.id);
    judge_member(state, elapsed);
    observation.is_slow = state.hold_off.is_active(now);
    observation.is_still_slow = observation.is_slow && state.evidence > kMaxRecoveredEvidence;
    if (observation.is_slow || state.evidence > Duration{} ||
        state.witness_congestion >= kMinCongestion) {
      record_symptom(policy_.slow_threshold);
    }
    const MemberObservation* old_observation = find_observation(old_report, observation.id);
    if (old_observation != nullptr && old_observation->is_slow && !observation.is_slow) {
      log_info("member {} is no longer slow: hold_off_ms={}",
               format_endpoint(state.member.endpoint),
               state.hold_off.get_duration(policy_.slow_hold_off) / 1ms);
    }
  }
}

bool SlowMemberDetector::has_verdict(NodeId id, bool MemberObservation::* verdict) const {
  return is_exchanging_reports() && std::ranges::any_of(states_, [&](const MemberState& observer) {
           const MemberObservation* observation = find_observation(observer.report, id);
           return observation != nullptr && observation->*verdict &&
                  clock_.get_time() - kEvidenceLifetime < observer.report_time;
         });
}

bool SlowMemberDetector::has_bad_samples(NodeId id) const {
  const MemberState* state = find_state(id);
  return state != nullptr && state->evidence > Duration{};
}

bool SlowMemberDetector::is_disk_suspected(NodeId id) const {
  const MemberState* state = find_state(id);
  return state != nullptr && state->evidence > Duration{} && has_recent_report(*state) &&
         state->report.delays.sync_delay >= policy_.slow_threshold;
}

}  // namespace slotkv
