#pragma once

#include <map>
#include <optional>

#include "replication/clock_witnesses.h"

namespace slotkv {

// Answers the samples that a leader receives without a confirmed time. Slow requests can put a gap
// into every round trip of a member, which still needs echoes to bound its lag.
class LateEchoTable {
 public:
  void defer_sample(const ClockSample& sample) { deferred_samples_[sample.member_id] = sample; }

  // `time` is confirmed. No local clock may have measured a round trip that includes a gap, so the
  // lower bound is the time that the member had already learned.
  void answer_samples(UnixTime time) {
    for (const auto& [member_id, sample] : deferred_samples_) {
      const UnixTime lower_bound = std::clamp(sample.report.confirmed_time, UnixTime{}, time);
      answers_[member_id] = {sample.origin_id,
                             {.reading = {sample.report.monotonic_time, sample.wall_time},
                              .receive_time = time,
                              .round_trip = time - lower_bound}};
    }
    deferred_samples_.clear();
  }

  std::optional<ClockEcho> find_echo(NodeId member_id, uint64_t origin_id) const {
    const auto answer = answers_.find(member_id);
    return answer != answers_.end() && answer->second.origin_id == origin_id
               ? std::optional(answer->second.echo)
               : std::nullopt;
  }

 private:
  struct Answer {
    std::optional<uint64_t> origin_id;
    ClockEcho echo;
  };

  std::map<NodeId, ClockSample> deferred_samples_;
  std::map<NodeId, Answer> answers_;
};

}  // namespace slotkv
