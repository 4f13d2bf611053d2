#pragma once

#include <array>
#include <span>
#include <string_view>
#include <vector>

#include "health/health_policy.h"
#include "health/health_report.h"
#include "health/hold_off.h"
#include "health/observer_clock.h"
#include "health/recent_peak.h"
#include "util/endpoint.h"

namespace slotkv {

struct ObservedMember {
  NodeId id;
  Endpoint endpoint;  // For the log.
  bool is_voter = true;
  bool is_primary = false;
  Duration queueing_delay{};  // What this node's own bulk data may add to a round trip.
};

// Judges which members of a shard, this node included, are much slower than the others. Every
// verdict is a function of the samples, `clock` and `policy`, which must outlive it. No verdict
// affects safety. See journal/slow-hosts.md.
//
// A member's delay is the longest of its sync delay, its scheduling delay and the delay that
// all its links show. It is compared with the delays of the other voters, its witnesses, and of the
// links between them. So a slow observer accuses nobody, and neither a single slow link nor uniform
// slowness yields a verdict.
//
// The members exchange reports only while one of them sees a delay.
class SlowMemberDetector {
 public:
  SlowMemberDetector(const ObserverClock& clock, const HealthPolicy& policy)
      : clock_(clock), policy_(policy) {}

  // Samples.

  // Starts or prolongs the exchange of reports if `delay` reaches the threshold.
  void record_symptom(Duration delay);
  bool is_exchanging_reports() const { return clock_.get_time() < exchange_end_time_; }
  // `members` includes `local_id`.
  void set_members(NodeId local_id, std::span<const ObservedMember> members);
  // Call it once per kHealthSampleInterval while reports are exchanged.
  void record_sample(const LocalDelays& delays);
  HealthReport make_report(NodeId recipient_id) const;
  // `process_id` changes when the sender restarts.
  void record_report(NodeId sender_id, uint64_t process_id, const HealthReport& report);
  // A long iteration explains the member's silence.
  void record_busy_signal(NodeId id);

  // Verdicts.

  // Whether this node or a peer has found the member slow, and its hold-off has not ended.
  bool is_slow(NodeId id) const { return has_verdict(id, &MemberObservation::is_slow); }
  // The same, but false once the member's recent samples are good.
  bool is_still_slow(NodeId id) const { return has_verdict(id, &MemberObservation::is_still_slow); }
  bool has_bad_samples(NodeId id) const;
  // Only further writes can confirm or end this suspicion.
  bool is_disk_suspected(NodeId id) const;

 private:
  struct Delay {
    Duration duration{};
    std::string_view name;

    friend auto operator<=>(const Delay&, const Delay&) = default;
  };
  struct MemberState {
    ObservedMember member;
    uint64_t process_id = 0;
    HealthReport report;  // The latest.
    MonotonicTime report_time = MonotonicTime::min();
    MonotonicTime activity_time;
    MonotonicTime last_echo_time;  // When a report last echoed a new one of this node.
    Duration round_trip{};
    std::array<Duration, 16> link_samples{};  // The newest comes first.
    RecentPeak witness_peak;
    Duration witness_congestion{};  // Like `evidence`, for delays among its witnesses.
    Duration evidence{};            // The time with bad samples, minus the time with good ones.
    HoldOff hold_off;
  };

  MonotonicTime get_reading() const { return clock_.get_reading().monotonic; }
  const MemberState* find_state(NodeId id) const;
  MemberState* find_state(NodeId id);
  void prolong_exchange();
  bool has_verdict(NodeId id, bool MemberObservation::* verdict) const;
  bool is_stall(Duration delay) const;
  bool has_recent_report(const MemberState& state) const;
  LinkDelays measure_link_delays(MemberState& peer, const LocalDelays& delays) const;
  LinkDelays get_link_delays(const MemberState& first, const MemberState& second) const;
  // Empty unless at least two voters can be compared with `suspect`.
  std::vector<const MemberState*> list_witnesses(const MemberState& suspect) const;
  Delay compute_delay(const MemberState& state, std::span<const MemberState* const> peers) const;
  bool has_outage(const MemberState& suspect, std::span<const MemberState* const> witnesses) const;
  bool stalls_commits(const MemberState& state) const;
  // Returns the delay with which that of `suspect` is compared.
  Duration record_witness_delay(MemberState& suspect, std::span<const MemberState* const> witnesses,
                                Duration elapsed) const;
  void judge_member(MemberState& suspect, Duration elapsed);

  const ObserverClock& clock_;
  const HealthPolicy& policy_;
  NodeId local_id_;
  std::vector<MemberState> states_;
  MonotonicTime sample_time_;
  MonotonicTime request_end_time_ = MonotonicTime::min();
  MonotonicTime exchange_end_time_ = MonotonicTime::min();
  MonotonicTime exchange_start_reading_;
};

}  // namespace slotkv
