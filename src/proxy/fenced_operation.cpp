#include "proxy/fenced_operation.h"

#include <algorithm>

namespace slotkv {
namespace {

// For as long, an unavailable shard or a dead proxy delays the transactions of other shards. A
// flush has the longer one, because it cannot be repeated.
constexpr Milliseconds kListingLease{50};
constexpr Milliseconds kFlushLease{1000};
constexpr Milliseconds kMaxLease{2000};
constexpr Duration kAttemptDelay = 20ms;
constexpr uint32_t kMinAttemptCount = 4;
constexpr uint32_t kMaxRemovalRoundCount = 16;

// The second is from a node of 0.3.0, and the third from a shard that is being upgraded from that.
bool is_legacy_refusal(std::string_view error) {
  return error.starts_with(kMalformedPartError) || error.starts_with("ERR unknown command") ||
         error.starts_with("CROSSSLOT");
}

bool has_kept_fence(const ShardReply& reply) {
  const std::vector<std::string_view> elements = split_array_reply(reply.bytes.get_view());
  return !elements.empty() && get_reply_integer(elements.back()) == 1;
}

}  // namespace

FencedOperation::~FencedOperation() { release_fences(); }

bool FencedOperation::can_repeat_after_error(std::string_view error) const {
  return phase_ == Phase::kRunning ? can_repeat_fenced_round(error) : is_legacy_refusal(error);
}

std::optional<ClusterOperation::Round> FencedOperation::plan_round(std::vector<ShardReply> replies,
                                                                   ReplyWriter& reply) {
  switch (phase_) {
    case Phase::kIdle: {
      // No fence is added before all shards have answered, and have reported their cooldown.
      lease_ = has_effects() ? kFlushLease : std::max(kListingLease, proxy_.listing_lease);
      phase_ = Phase::kProbing;
      Round probe = make_fence_round(PartKind::kRemoveFence);
      return probe.slots.size() > 1 ? probe : continue_attempt({}, reply);
    }
    case Phase::kProbing:
      parse_versions(replies);
      return has_legacy_node_ ? continue_attempt({}, reply) : schedule_attempt();
    case Phase::kAwaitingCooldown:
      return begin_attempt(proxy_.now);
    case Phase::kAddingFences:
      return handle_added_fences(replies, reply);
    case Phase::kRunning:
      return continue_attempt(std::move(replies), reply);
    case Phase::kRemovingFences:
      break;
  }
  return handle_removed_fences(std::move(replies), reply);
}

// A request follows its slot, so one shard can get two and another none. A flush cannot be
// repeated, so it asks the remaining owners.
std::optional<ClusterOperation::Round> FencedOperation::handle_removed_fences(
    std::vector<ShardReply> replies, ReplyWriter& reply) {
  for (ShardReply& shard_reply : replies) {
    const auto earlier = std::ranges::find(removal_replies_, shard_reply.shard, &ShardReply::shard);
    if (earlier == removal_replies_.end()) {
      removal_replies_.push_back(std::move(shard_reply));
    } else if (has_kept_fence(shard_reply)) {
      *earlier = std::move(shard_reply);
    }
  }
  if (has_run_ && has_effects() && ++removal_round_count_ < kMaxRemovalRoundCount) {
    Round removal = make_fence_round(PartKind::kRemoveFence);
    std::erase_if(removal.slots, [this](Slot slot) {
      return std::ranges::count(removal_replies_, proxy_.routes.find_owner(slot),
                                &ShardReply::shard) > 0;
    });
    if (!removal.slots.empty()) {
      return removal;
    }
  }
  return end_attempt(std::exchange(removal_replies_, {}), reply);
}

ClusterOperation::Round FencedOperation::schedule_attempt() {
  const MonotonicTime earliest_time = std::max(
      cooldown_end_time_, proxy_.now + (failed_attempt_count_ > 0 ? kAttemptDelay : Duration{}));
  if (!has_large_replies() || earliest_time <= proxy_.now) {
    return begin_attempt(earliest_time);
  }
  // It waits outside the queue, where the cooldowns of its members would add up.
  phase_ = Phase::kAwaitingCooldown;
  Round probe = make_fence_round(PartKind::kRemoveFence);
  probe.attempt_time = earliest_time;
  probe.leaves_queue = true;
  return probe;
}

ClusterOperation::Round FencedOperation::begin_attempt(MonotonicTime earliest_time) {
  TransactionId& last_id = proxy_.cross_shard.last_id;
  id_ = last_id = {last_id.origin, last_id.sequence + 1};
  initial_versions_.clear();
  has_run_ = false;
  attempt_time_ = has_large_replies() ? std::max(earliest_time, proxy_.next_collecting_fence_time)
                                      : earliest_time;
  if (failed_attempt_count_ == 0) {
    first_attempt_time_ = attempt_time_;
  }
  phase_ = Phase::kAddingFences;
  Round round = make_fence_round(has_effects() ? PartKind::kAddFlushFence : PartKind::kAddFence);
  round.attempt_time = attempt_time_;
  for (const Slot slot : round.slots) {
    fenced_shard_indexes_.push_back(proxy_.routes.get_owner_index(slot));
  }
  return round;
}

std::optional<ClusterOperation::Round> FencedOperation::handle_added_fences(
    std::span<const ShardReply> replies, ReplyWriter& reply) {
  initial_versions_ = parse_versions(replies);
  if (has_legacy_node_) {
    release_fences();
    return continue_attempt({}, reply);
  }
  const bool has_prepares = std::ranges::any_of(
      initial_versions_, [](const auto& entry) { return entry.second.outcome_sum < 0; });
  // On slow links no attempt has half of its lease left.
  const bool may_outlast_lease = has_effects() && proxy_.now - attempt_time_ > lease_ / 2 &&
                                 failed_attempt_count_ + 1 < kMinAttemptCount;
  Round removal = make_fence_round(PartKind::kRemoveFence);
  const bool has_new_owner = std::ranges::any_of(removal.slots, [this](Slot slot) {
    return !initial_versions_.contains(proxy_.routes.find_owner(slot)->id);
  });
  if (has_prepares || may_outlast_lease || has_new_owner) {
    phase_ = Phase::kRemovingFences;
    return removal;
  }
  return continue_attempt({}, reply);
}

std::optional<ClusterOperation::Round> FencedOperation::continue_attempt(
    std::vector<ShardReply> replies, ReplyWriter& reply) {
  phase_ = Phase::kRunning;
  has_run_ = true;
  for (const ShardReply& shard_reply : replies) {
    if (shard_reply.shard != nullptr) {
      initial_versions_.try_emplace(shard_reply.shard->id);
    }
  }
  if (std::optional<Round> round = plan_fenced_round(std::move(replies))) {
    return round;
  }
  if (has_legacy_node_ || (fenced_shard_indexes_.empty() && initial_versions_.size() <= 1)) {
    write_result(reply);
    return std::nullopt;
  }
  phase_ = Phase::kRemovingFences;
  return make_fence_round(PartKind::kRemoveFence);
}

std::optional<ClusterOperation::Round> FencedOperation::end_attempt(
    std::span<const ShardReply> replies, ReplyWriter& reply) {
  ShardVersions versions = parse_versions(replies);
  const bool is_fenced = !fenced_shard_indexes_.empty();
  std::erase_if(fenced_shard_indexes_, [&](ShardIndex index) {
    return versions.contains(proxy_.routes.get_shard_at(index).id);
  });
  release_fences();
  const Duration attempt_duration = proxy_.now - attempt_time_;
  // One late reply, as during a failover, must not lengthen the lease much.
  const Milliseconds needed_lease =
      std::min({std::chrono::ceil<Milliseconds>(2 * attempt_duration), 4 * lease_, kMaxLease});
  if (has_large_replies() && is_fenced) {
    // Queued listings share a cooldown, so refused transactions need an interval between them.
    proxy_.next_collecting_fence_time = std::min(cooldown_end_time_, proxy_.now + attempt_duration);
  }
  // A shard without a fence passes if it has never been a participant.
  for (const auto& [shard_id, version] : versions) {
    initial_versions_.try_emplace(shard_id);
  }
  // The versions do not cover the transactions on one shard.
  const bool may_split_local_transaction =
      has_split_shard() && !std::ranges::all_of(replies, has_kept_fence);
  if (has_run_ &&
      (has_legacy_node_ || (versions == initial_versions_ && !may_split_local_transaction))) {
    if (is_fenced && !has_effects()) {
      proxy_.listing_lease = std::max(needed_lease, lease_ / 2);
    }
    write_result(reply);
    return std::nullopt;
  }
  if (has_run_ && has_effects()) {
    ++proxy_.statistics.unknown_outcome_count;
    reply.write_error(
        "UNKNOWN All shards have applied the command, but a part of a concurrent "
        "transaction may remain. Repeat the command");
    return std::nullopt;
  }
  // A declined attempt has not run, so it does not count as a failed one.
  if (std::ranges::any_of(initial_versions_, [](const auto& entry) {
        return entry.second.outcome_sum == kDeclinedFenceSum;
      })) {
    return schedule_attempt();
  }
  if (++failed_attempt_count_ >= kMinAttemptCount &&
      proxy_.now - first_attempt_time_ >= proxy_.settings.retry_timeout) {
    reply.write_error(make_error(
        "LOCKED Cross-shard transactions have overlapped each attempt for {} ms (retry-timeout-ms)",
        proxy_.settings.retry_timeout / 1ms));
    return std::nullopt;
  }
  lease_ = std::max(lease_, needed_lease);
  discard_results();
  return schedule_attempt();
}

ClusterOperation::Round FencedOperation::make_fence_round(PartKind kind) const {
  ByteBuffer request;
  append_part_request(request, {.kind = kind, .id = id_, .timeout = lease_}, {});
  return {.commands = {std::string(request.get_view())},
          .slots = proxy_.routes.select_slot_per_owner(proxy_.routes.list_assigned_slots()),
          .is_fence = true};
}

FencedOperation::ShardVersions FencedOperation::parse_versions(
    std::span<const ShardReply> replies) {
  ShardVersions versions;
  for (const ShardReply& shard_reply : replies) {
    const std::vector<std::string_view> elements = split_array_reply(shard_reply.bytes.get_view());
    if (elements.size() != 4) {
      has_legacy_node_ = true;
      continue;
    }
    versions[shard_reply.shard->id] = {get_reply_integer(elements[0]),
                                       has_effects() ? 0 : get_reply_integer(elements[1])};
    cooldown_end_time_ =
        std::max(cooldown_end_time_, proxy_.now + Milliseconds(get_reply_integer(elements[2])));
  }
  return versions;
}

void FencedOperation::release_fences() {
  for (const ShardIndex index : std::exchange(fenced_shard_indexes_, {})) {
    proxy_.cross_shard.releases.send_release(proxy_.routes.get_shard_at(index), id_, frame_header_);
  }
}

}  // namespace slotkv
