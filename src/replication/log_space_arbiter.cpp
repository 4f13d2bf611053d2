#include "replication/log_space_arbiter.h"

#include <algorithm>

#include "replication/quorum.h"

namespace slotkv {
namespace {

// A waiting write repeats its request more often.
constexpr Duration kRequestLifetime = 500ms;
// Limits the wait while no member frees space, as when shards compete for the last reservation.
constexpr Duration kRequestTimeout = 2s;

}  // namespace

bool LogSpaceArbiter::is_space_ample() const {
  return !budget_.get_log_space() &&
         std::ranges::none_of(replicators_, &Replicator::has_limited_space);
}

bool LogSpaceArbiter::is_any_member_reclaiming() const {
  return budget_.get_log_space().value_or(LogSpace{}).is_reclaiming ||
         std::ranges::any_of(replicators_, [](const Replicator& replicator) {
           return replicator.is_responsive() && replicator.get_log_space().is_reclaiming;
         });
}

// Without a responsive quorum, the disks are not what keeps an entry from committing.
template <typename GetBytes>
uint64_t LogSpaceArbiter::compute_quorum_bytes(const GetBytes& get_bytes) const {
  const uint64_t own_bytes = get_bytes(budget_.get_log_space().value_or(LogSpace{}));
  return compute_quorum_value(log_,
                              [&](NodeId id) -> std::optional<uint64_t> {
                                if (id == log_.get_node_id()) {
                                  return own_bytes;
                                }
                                const auto member = std::ranges::find_if(
                                    replicators_, [id](const Replicator& other) {
                                      return other.get_peer().id == id;
                                    });
                                return member != replicators_.end() && member->is_responsive()
                                           ? std::optional(get_bytes(member->get_log_space()))
                                           : std::nullopt;
                              })
      .value_or(own_bytes);
}

uint64_t LogSpaceArbiter::compute_write_credit() const {
  if (is_space_ample()) [[likely]] {
    return UINT64_MAX;
  }
  const LogSpace own = budget_.get_log_space().value_or(LogSpace{});
  uint64_t credit =
      std::min(own.is_worth_awaiting ? own.write_bytes : own.catch_up_bytes,
               compute_quorum_bytes([](const LogSpace& space) { return space.write_bytes; }));
  for (const Replicator& replicator : replicators_) {
    // A voter that fell behind instead would need a snapshot, for which it has even less room.
    if (const LogSpace space = replicator.get_log_space();
        space.is_worth_awaiting && replicator.is_serving() && replicator.is_replicating() &&
        log_.get_committed_membership().has_voter(replicator.get_peer().id)) {
      credit = std::min(credit, space.write_bytes);
    }
  }
  return credit;
}

// Deletions are the only way to free a disk on which no checkpoint can.
uint64_t LogSpaceArbiter::compute_entry_credit() const {
  if (is_space_ample()) [[likely]] {
    return UINT64_MAX;
  }
  const auto get_bytes = [](const LogSpace& space) {
    return space.is_reclaiming ? space.catch_up_bytes : UINT64_MAX;
  };
  return std::min(get_bytes(budget_.get_log_space().value_or(LogSpace{})),
                  compute_quorum_bytes(get_bytes));
}

LogSpaceVerdict LogSpaceArbiter::request_bytes(uint64_t byte_count) {
  const MonotonicTime now = clock_.get_time();
  if (byte_count <= compute_write_credit()) {
    if (byte_count >= requested_bytes_) {
      request_expiry_time_ = MonotonicTime::min();
    }
    return LogSpaceVerdict::kGranted;
  }
  if (byte_count >
      compute_quorum_bytes([](const LogSpace& space) { return space.max_write_bytes; })) {
    return LogSpaceVerdict::kRefused;
  }
  const uint64_t pending_bytes = get_requested_bytes();
  if (pending_bytes == 0 || is_any_member_reclaiming()) {
    refusal_time_ = now + kRequestTimeout;
  }
  if (byte_count >= pending_bytes) {
    requested_bytes_ = byte_count;
    request_expiry_time_ = now + kRequestLifetime;
  }
  return now < refusal_time_ ? LogSpaceVerdict::kPending : LogSpaceVerdict::kRefused;
}

}  // namespace slotkv
