// What a CrossShardRequest does when a part has no array as its reply.

#include "proxy/cross_shard/cross_shard_request.h"
#include "proxy/request_pipeline.h"
#include "transaction/vote.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr size_t kDeciderIndex = TransactionPlan::kDeciderIndex;
constexpr Duration kRefusalRetryDelay = 2ms;
constexpr Duration kMaxFenceRetryDelay = 10ms;

// If several parts fail, the first of these kinds decides.
enum class FailureKind : uint8_t {
  kNullReply,
  kFailedCommand,
  kFinalError,
  kExportLimit,
  kRetryable,
  kNone
};

bool has_code(std::string_view reply, std::string_view code) {
  return (reply.starts_with('-') || reply.starts_with(kRefusalMarker)) &&
         reply.substr(1).starts_with(code);
}

std::string_view get_error_message(std::string_view error) {
  return error.substr(1, error.size() - 3);
}

FailureKind classify_reply(std::string_view reply) {
  if (reply.starts_with("*-") || reply.starts_with('_')) {
    return FailureKind::kNullReply;
  }
  if (reply.starts_with('*') || reply.starts_with('+')) [[likely]] {
    return FailureKind::kNone;
  }
  if (reply.empty() || reply.starts_with(kRefusalMarker) || has_code(reply, "UNKNOWN") ||
      CrossShardRequest::is_retryable(reply)) {
    return FailureKind::kRetryable;
  }
  return has_code(reply, kFailedCommandCode) ? FailureKind::kFailedCommand
         : has_code(reply, kExportLimitCode) ? FailureKind::kExportLimit
                                             : FailureKind::kFinalError;
}

// Returns the index in its part and the message of the command that `error` reports as failed.
std::pair<size_t, std::string_view> parse_failed_command(std::string_view error) {
  const std::string_view fields = get_error_message(error).substr(kFailedCommandCode.size() + 1);
  const size_t index_end = fields.find(' ');
  return {parse_int64(fields.substr(0, index_end)).value_or(0), fields.substr(index_end + 1)};
}

}  // namespace

bool CrossShardRequest::is_retryable(std::string_view reply) {
  return has_code(reply, kConflictCode) || has_code(reply, kStaleVoteCode) ||
         has_code(reply, kMalformedPartError);
}

bool CrossShardRequest::check_replies() {
  if (has_dropped_reply_) [[unlikely]] {
    if (const std::optional<Error> error = pipeline_.check_reply_limit(reply_bytes_)) {
      fail_request(encode_error(error->message));
    } else {  // The memory is free once the earlier replies have left.
      end_attempt();
      std::ranges::for_each(parts_, &PartCircuit::release_reply);
      request_.predecessors.get_mutable().add_prefix(request_.number - 1);
    }
    return false;
  }
  std::tuple<FailureKind, size_t, size_t> first_failure{FailureKind::kNone, 0, 0};
  size_t vote_bytes = 0;
  for (size_t index = 0; index < parts_.size(); ++index) {
    PartState& state = part_states_[index];
    const std::string_view reply = parts_[index].get_reply();
    const FailureKind kind = state.is_sent ? classify_reply(reply) : FailureKind::kNone;
    if (kind != FailureKind::kNone) [[unlikely]] {
      const size_t command_index =
          kind == FailureKind::kFailedCommand
              ? plan_.find_command_index(index, parse_failed_command(reply).first)
              : 0;
      first_failure = std::min(first_failure, {kind, command_index, index});
    } else if (state.is_sent && state.vote.empty() && reply.starts_with('*')) {
      state.replies = reply.substr(reply.find('\n') + 1);
      std::string_view rest = state.replies;
      for (size_t count = plan_.get_parts()[index].command_count; count > 0; --count) {
        rest.remove_prefix(ReplyScanner().scan_reply(rest));
      }
      state.vote = get_bulk_text(rest);
      parts_[index].get_shard().is_down = false;
      if (state.vote.size() >= LargeKeyTable::kMinKeyBytes) [[unlikely]] {
        record_large_exports(index);
      }
      if (!state.vote.empty()) {
        proxy_.cross_shard.priority_clock.observe_vote(parts_[index].get_shard().id, state.vote,
                                                       proxy_.now);
      }
    }
    vote_bytes += state.vote.size();
  }
  const auto [kind, command_index, part_index] = first_failure;
  PartCircuit& part = parts_[part_index];
  switch (kind) {
    case FailureKind::kNone:
      if (vote_bytes <= kMaxVoteBytes) [[likely]] {
        return true;
      }
      fail_request(encode_error(format_text(
          "CROSSSLOT The request would copy {} bytes between shards, which exceeds the limit of {}",
          vote_bytes, kMaxVoteBytes)));
      break;
    case FailureKind::kNullReply:
      fail_watch();
      break;
    case FailureKind::kFailedCommand:
      handle_failed_command(part_index);
      break;
    case FailureKind::kFinalError:
      if (part_index == kDeciderIndex || !has_code(part.get_reply(), kPartLimitRefusal) ||
          !retry_with_decider(part.get_shard().index)) {
        fail_request(translate_error(part_index, part.get_reply()));
      }
      break;
    case FailureKind::kExportLimit:
      record_large_exports(part_index);
      handle_export_limit(part.get_shard().index);
      break;
    case FailureKind::kRetryable:
      schedule_retry(has_code(part.get_reply(), kStalledDeciderRefusal)
                         ? parts_[kDeciderIndex].get_shard()
                         : part.get_shard(),
                     part.get_reply());
      break;
  }
  return false;
}

// One server would report a changed watch, or else the first command that fails at one instant. A
// failed part holds no lock, so it shows neither. The next attempt exports its keys instead, and
// the decider then finds the error while all keys are locked.
void CrossShardRequest::handle_failed_command(size_t part_index) {
  const std::string_view reply = parts_[part_index].get_reply();
  const size_t command_index =
      plan_.find_command_index(part_index, parse_failed_command(reply).first);
  command_error_ = translate_error(part_index, reply);
  // A CrossShardPop continues in the same way after any failed assertion.
  if (request_.cross_shard_pop && plan_.get_command(command_index).name == "assert") {
    return fail_request(command_error_);
  }
  // The pieces of another split command have equal errors.
  if ((!is_transaction_ && !plan_.get_command(command_index).keys.follows_streams_option) ||
      (watches_.empty() && plan_.has_all_commands_through(part_index, command_index) &&
       !plan_.has_exports())) {
    return fail_request(command_error_);
  }
  for (const PartCircuit& part : parts_) {
    if (has_code(part.get_reply(), kFailedCommandCode)) {
      layout_.export_shard(part.get_shard().index);
    }
  }
  end_attempt();
  is_plan_outdated_ = true;
  failed_read_count_ = UINT8_MAX;
  ++proxy_.statistics.cross_shard_retry_count;
}

void CrossShardRequest::handle_export_limit(ShardIndex shard_index) {
  if (!retry_with_decider(shard_index)) {
    fail_request(
        !command_error_.empty()
            ? command_error_
            : encode_error(format_text("CROSSSLOT The request would copy over {} bytes from one "
                                       "shard to another, which exceeds the limit. Give its large "
                                       "keys one hash tag",
                                       kMaxExportBytes)));
  }
}

bool CrossShardRequest::retry_with_decider(ShardIndex shard_index) {
  if (std::exchange(has_moved_decider_, true) || !layout_.move_decider(shard_index)) {
    return false;
  }
  end_attempt();
  change_decider();
  ++proxy_.statistics.cross_shard_retry_count;
  return true;
}

// Otherwise the requests from before its choice would keep conflicting with each other.
void CrossShardRequest::adopt_common_decider() {
  const KeyLayout::Counters counters = layout_.list_shared_counters();
  const std::optional<Slot> slot = proxy_.cross_shard.deciders.counters.record_conflict(
      {counters.data(), counters.size()}, proxy_.now);
  if (slot && !layout_.is_decider_pinned && !has_moved_decider_ &&
      proxy_.routes.get_owner_index(*slot) != layout_.decider_index) {
    layout_.decider_slot = *slot;
    layout_.decider_index = proxy_.routes.get_owner_index(*slot);
    change_decider();
  }
}

void CrossShardRequest::change_decider() {
  is_plan_outdated_ = true;
  make_exclusive();
}

// Without a vote, any export may be the large one.
void CrossShardRequest::record_large_exports(size_t part_index) const {
  const auto record_size = [this](std::string_view name, size_t byte_count) {
    if (byte_count >= LargeKeyTable::kMinKeyBytes) {
      proxy_.cross_shard.deciders.large_keys.record_size(KeyHasher(0).make_key(name).get_hash(),
                                                         byte_count, proxy_.now);
    }
  };
  if (const std::optional<Vote> vote = decode_value<Vote>(part_states_[part_index].vote)) {
    for (const ExportedValue& value : vote->exports) {
      record_size(value.name, value.effects.size());
    }
    return;
  }
  const auto& keys = plan_.get_parts()[part_index].exported_keys;
  for (const TransactionPlan::ExportedKey& key : keys) {
    record_size(key.name, kMaxExportBytes / keys.size());
  }
}

void CrossShardRequest::handle_refused_decision(std::string_view error) {
  outcome_ = DecisionOutcome::kAborted;
  if (is_retryable(error)) {
    return schedule_retry(parts_[kDeciderIndex].get_shard(), error);
  }
  phase_ = Phase::kVoted;
}

// A copy is valid only until the next deadline of any of its fields. If those follow each other
// within a commit, only their own shard can decide.
void CrossShardRequest::move_decider_to_expiring_copy() {
  std::optional<ShardIndex> shard_index;
  UnixTime first_deadline = kNoDeadline;
  for (size_t index = kDeciderIndex + 1; index < part_states_.size(); ++index) {
    if (const std::optional<Vote> vote = decode_value<Vote>(part_states_[index].vote);
        vote && vote->dependency.earliest_live < first_deadline) {
      first_deadline = vote->dependency.earliest_live;
      shard_index = parts_[index].get_shard().index;
    }
  }
  if (shard_index && !has_moved_decider_ && layout_.move_decider(*shard_index)) {
    change_decider();
  }
}

// A refusal also repeats the later requests of the pipeline. If each of them had to learn its own
// allowance, the attempts would be quadratic.
void CrossShardRequest::share_allowance() const {
  for (const PendingRequest* later = request_.next.get(); later != nullptr;
       later = later->next.get()) {
    if (later->cross_shard) {
      later->cross_shard->tolerances_.adopt_allowance(tolerances_.get_learned_allowance());
    }
  }
}

void CrossShardRequest::schedule_retry(ShardLinks& shard, std::string_view error) {
  const Duration timeout = proxy_.settings.retry_timeout;
  first_failure_time_ = first_failure_time_.value_or(proxy_.now);
  const Duration retry_duration = proxy_.now - *first_failure_time_;
  const bool is_adapted =
      !error.empty() && tolerances_.adapt_to_refusal(get_error_message(error),
                                                     proxy_.cross_shard.tolerances, proxy_.now);
  if (!is_adapted && has_code(error, kMalformedPartError)) {
    return fail_request(error);
  }
  if (has_code(error, kAllowanceRefusal)) {
    share_allowance();
  }
  const bool is_outage = has_code(error, kStalledDeciderRefusal) ||
                         (!error.empty() && concerns_whole_shard(get_error_message(error)));
  const bool is_contended = is_retryable(error) && !is_outage;
  if (pipeline_.check_attempt_timeout(request_, shard, retry_duration) ||
      (is_outage && shard.is_down)) {
    shard.is_down |= is_outage && retry_duration >= timeout;
    ++proxy_.statistics.timed_out_request_count;
    const std::string_view cause =
        error.empty() || has_code(error, "UNKNOWN") || has_code(error, kStalledDeciderRefusal)
            ? "its primary does not answer"
            : get_error_message(error);
    return fail_request(encode_error(
        is_contended
            ? format_text("{} The request was not applied: each attempt for {} ms has failed with "
                          "this code (retry-timeout-ms)",
                          cause.substr(0, cause.find(' ')), timeout / 1ms)
            : format_text("CLUSTERDOWN Shard {} accepts no requests: {}",
                          format_identifier(shard.id), cause)));
  }
  is_contended_ = is_contended;
  if (is_contended && has_code(error, kConflictCode)) {
    contested_shard_index_ = shard.index;
    adopt_common_decider();
    failed_read_count_ += failed_read_count_ < UINT8_MAX ? 1 : 0;
    if (may_skip_locks_ && !plan_.has_exports() && failed_read_count_ == 1) {
      is_plan_outdated_ = layout_.move_decider(shard.index);
    }
  } else if (has_code(error, kStaleVoteCode) && error.find("has timed out") != error.npos) {
    // No other cause may lengthen the time for which a dead proxy's locks last.
    timeout_ = std::min(2 * timeout_, kMaxPrepareTimeout);
  } else if (has_code(error, kFenceRefusal)) {
    retry_time_ =
        proxy_.now + std::clamp(retry_duration / 4, kRefusalRetryDelay, kMaxFenceRetryDelay);
  } else if (!is_adapted) {
    if (has_code(error, kExpiredVoteRefusal) && ++expired_vote_count_ == 2) {
      move_decider_to_expiring_copy();
    }
    retry_time_ = proxy_.now + kRefusalRetryDelay;
    if (retry_duration >= std::min(timeout / 2, kMapSourceInterval)) {
      proxy_.links.distrust_subscription(kMapSourceInterval);
    }
  }
  const bool has_large_replies = reply_bytes_ >= kSmallBufferBytes;
  end_attempt();
  if (has_large_replies) {  // No budget covers them while the request waits.
    std::ranges::for_each(parts_, &PartCircuit::release_reply);
    reply_ = {};
  }
  ++proxy_.statistics.cross_shard_retry_count;
}

std::string CrossShardRequest::translate_error(size_t part_index, std::string_view error) const {
  if (has_code(error, "ERR unknown command")) {
    return encode_error(kUnfinishedUpgradeError);
  }
  if (!has_code(error, kFailedCommandCode)) {
    return std::string(error);
  }
  const auto [part_command_index, message] = parse_failed_command(error);
  const size_t command_index = plan_.find_command_index(part_index, part_command_index);
  return is_transaction_
             ? encode_error(format_text(
                   "EXECABORT Transaction rolled back: command {} ({}): {}", command_index + 1,
                   to_upper_case(plan_.get_command(command_index).name), message))
             : encode_error(message);
}

void CrossShardRequest::fail_request(std::string_view reply) {
  reply_.clear();
  reply_.append(reply);
  end_attempt();
  phase_ = Phase::kFinished;
}

void CrossShardRequest::fail_watch() {
  fail_request(pipeline_.make_frame_header().is_resp3 ? "_\r\n" : "*-1\r\n");
}

}  // namespace slotkv
