#include "proxy/cross_shard/cross_shard_request.h"

#include "proxy/request_pipeline.h"

namespace slotkv {
namespace {

constexpr size_t kDeciderIndex = TransactionPlan::kDeciderIndex;
// An earlier request of the pipeline may indirectly wait for the locks of an undecided attempt.
constexpr Duration kMaxVotedDuration = 100ms;
// A decision that waits for a lock also blocks the later decisions of its circuit, which hold locks
// regardless of their age. Its retry has no such successors.
constexpr std::chrono::milliseconds kMaxPipelinedLockWait{20};
// A write can wait for a shard or a client on which the reads of its keys do not depend.
constexpr Duration kMaxReadDelay = 50ms;

bool is_array_reply(std::string_view reply) {
  return reply.starts_with('*') && !reply.starts_with("*-");
}

size_t estimate_memory_bytes(const KeyLayout& layout, const TransactionPlan& plan) {
  constexpr size_t kKeyBytes = 128;   // Also in the KeyOrder.
  constexpr size_t kPartBytes = 512;  // With its circuit.
  size_t byte_count = sizeof(CrossShardRequest) + layout.keys.size() * kKeyBytes;
  for (const TransactionPlan::Part& part : plan.get_parts()) {
    byte_count += kPartBytes + part.commands.capacity();
  }
  return byte_count;
}

}  // namespace

void CrossShardServices::run_timers() {
  for (CrossShardRequest& request : running_requests) {
    request.run_timers();
  }
  releases.run_timers();
}

CrossShardRequest::CrossShardRequest(ProxyServices& proxy, RequestPipeline& pipeline,
                                     PendingRequest& request, const RequestList& requests,
                                     KeyLayout layout)
    : proxy_(proxy),
      pipeline_(pipeline),
      request_(request),
      layout_(std::move(layout)),
      plan_(layout_.create_plan(requests)),
      is_transaction_(std::exchange(request.preceding_reply_count, 0) > 0),
      may_skip_locks_(!request.route.may_write && !layout_.reaches_whole_shard &&
                      !layout_.shares_read_counters),
      start_time_(proxy.now),
      memory_bytes_(estimate_memory_bytes(layout_, plan_)),
      ticket_(proxy.cross_shard.attempts, pipeline, request.route.may_write),
      reservation_(proxy.reply_budget, pipeline),
      write_state_(proxy.cross_shard.running_writes, pipeline, layout_),
      map_version_(proxy.routes.get_version()) {
  for (auto watch = std::move(request.watch); watch != nullptr; watch = watch->next) {
    watches_.push_back(watch);
  }
  request.ends_watch = false;
  request.route.allows_replica = false;
  set_route();
  ++proxy.statistics.cross_shard_request_count;
  pipeline.get_coordinator_account().charge_bytes(memory_bytes_);
}

CrossShardRequest::~CrossShardRequest() {
  end_attempt();
  pipeline_.get_coordinator_account().release_bytes(memory_bytes_);
}

// The pipeline orders and retries the request like one that has only the decider's keys.
void CrossShardRequest::set_route() {
  RequestRoute& route = request_.route;
  route.slot = layout_.decider_slot;
  route.other_slots.clear();
  for (const KeyLayout::Key& key : layout_.keys) {
    if (key.placement.shard_index == layout_.decider_index) {
      route.add_slot(key.slot);
    }
  }
}

bool CrossShardRequest::has_outdated_owner() {
  if (std::exchange(map_version_, proxy_.routes.get_version()) != map_version_) [[unlikely]] {
    has_outdated_owner_ |= layout_.has_changed_owner(proxy_.routes);
  }
  return has_outdated_owner_;
}

void CrossShardRequest::update_plan() {
  // Later requests must wait at once, although the present phase has to end first.
  if (has_outdated_owner() && !request_.is_exclusive) [[unlikely]] {
    make_exclusive();
  }
  if (phase_ != Phase::kIdle && phase_ != Phase::kVoted) {
    return;
  }
  if (std::exchange(has_outdated_owner_, false)) [[unlikely]] {
    end_attempt();
    layout_.update_owners(proxy_.routes);
    is_plan_outdated_ = true;
  }
  if (std::exchange(is_plan_outdated_, false)) [[unlikely]] {
    plan_ = layout_.create_plan(pipeline_.parse_queued_commands(request_, is_transaction_));
    set_route();
  }
  if (phase_ == Phase::kVoted && has_lost_watch(layout_.decider_index)) [[unlikely]] {
    fail_watch();
  }
}

void CrossShardRequest::make_exclusive() {
  request_.is_exclusive = true;
  pipeline_.suspend_later_attempts(request_);
}

bool CrossShardRequest::has_lost_watch(std::optional<ShardIndex> shard_index) const {
  return std::ranges::any_of(watches_, [&](const std::shared_ptr<WatchState>& watch) {
    return (!shard_index || watch->shard_index == shard_index) &&
           pipeline_.find_watch_circuit(*watch) == nullptr;
  });
}

ShardLinks* CrossShardRequest::find_unusable_shard() const {
  for (const TransactionPlan::Part& part : plan_.get_parts()) {
    ShardLinks& shard = proxy_.routes.get_shard_at(part.shard_index);
    if (!shard.is_usable()) [[unlikely]] {
      return &shard;
    }
  }
  return nullptr;
}

// The wait for a turn uses up no timeout. After a shard has refused an attempt, the next one goes
// first instead, so that an outage fails the request in time.
bool CrossShardRequest::admit_attempt() {
  // A queued ticket must take its turn.
  if (skips_locks() && !queue_time_ && !write_state_.admit_read()) [[unlikely]] {
    return false;
  }
  const bool is_refused = first_failure_time_ && !is_contended_;
  if (!reservation_.admit_attempt() ||
      !proxy_.cross_shard.attempts.admit_attempt(plan_, ticket_, is_refused)) [[unlikely]] {
    queue_time_ = queue_time_.value_or(proxy_.now);
    return false;
  }
  if (const auto queue_time = std::exchange(queue_time_, std::nullopt);
      queue_time && first_failure_time_ && !is_refused) [[unlikely]] {
    *first_failure_time_ += proxy_.now - *queue_time;
  }
  return true;
}

// A client that reads no replies can delay a decision for any time, so that counts only as long as
// its prepares should last.
void CrossShardRequest::update_running_parts() {
  ticket_.release_parts();
  if (phase_ == Phase::kVoted || phase_ == Phase::kDeciding) {
    if (proxy_.now - vote_time_ < kDefaultPrepareTimeout) {
      ticket_.charge_part(layout_.decider_index);
    }
    return;
  }
  for (const PartCircuit& part : parts_) {
    if (part.is_awaiting_reply()) {
      ticket_.charge_part(part.get_shard().index);
    }
  }
}

void CrossShardRequest::start_attempt(bool is_heavy) {
  if (has_lost_watch()) [[unlikely]] {
    return fail_watch();
  }
  for (const std::shared_ptr<WatchState>& watch : watches_) {
    plan_.add_part(watch->shard_index);
  }
  const size_t part_count = plan_.get_parts().size();
  if (part_count > kMaxTransactionShardCount) [[unlikely]] {
    return fail_request(encode_error(
        format_text("CROSSSLOT The request has keys on {} shards, which exceeds the limit of {}",
                    part_count, kMaxTransactionShardCount)));
  }
  if (!is_linked()) {
    proxy_.cross_shard.running_requests.push_back(*this);
  }
  tolerances_.begin_attempt(plan_, proxy_.cross_shard.tolerances, proxy_.now);
  if (forbids_undeclared_keys_ && !tolerances_.uses_owner_rules()) [[unlikely]] {
    return fail_request(encode_error(kOvertakenError));
  }
  if (is_heavy && request_.route.may_write) [[unlikely]] {
    tolerances_.mark_as_heavy();
  }
  TransactionId& last_id = proxy_.cross_shard.last_id;
  id_ = last_id = {last_id.origin, last_id.sequence + 1};
  start_time_us_ = proxy_.cross_shard.priority_clock.convert_to_start_time_us(
      start_time_, proxy_.settings.wall_clock_offset);
  parts_.clear();
  for (const TransactionPlan::Part& part : plan_.get_parts()) {
    parts_.emplace_back(static_cast<PartObserver&>(*this),
                        proxy_.routes.get_shard_at(part.shard_index));
  }
  part_states_.assign(part_count, {});
  has_dropped_reply_ = false;
  attempt_time_ = proxy_.now;
  if (request_.route.may_write) {
    write_state_.begin_write();
  }
  reply_.clear();
  const size_t contested_index = std::ranges::find(plan_.get_parts(), contested_shard_index_,
                                                   &TransactionPlan::Part::shard_index) -
                                 plan_.get_parts().begin();
  if (skips_locks()) {
    phase_ = Phase::kReading;
    PartHeader header = make_header(PartKind::kRead);
    header.needs_validation = true;
    // Reading the decider separately costs a round trip, but then its keys may change at any rate.
    const bool evaluates = plan_.has_exports() || failed_read_count_ > 0;
    for (size_t index = evaluates ? kDeciderIndex + 1 : 0; index < part_count; ++index) {
      send_part(index, header);
    }
  } else if (contested_index != kDeciderIndex && contested_index < part_count) {
    phase_ = Phase::kQueueing;
    PartHeader header = make_header(PartKind::kPrepare);
    header.holds_no_locks = true;
    send_part(contested_index, std::move(header));
  } else {
    send_prepares();
  }
  advance_phase();
  update_running_parts();
}

void CrossShardRequest::send_prepares() {
  phase_ = Phase::kPreparing;
  PartHeader header = make_header(PartKind::kPrepare);
  header.holds_no_locks = parts_.size() == 2;
  for (size_t index = kDeciderIndex + 1; index < parts_.size(); ++index) {
    if (!part_states_[index].is_sent) {
      send_part(index, header);
    }
  }
}

PartHeader CrossShardRequest::make_header(PartKind kind) const {
  return {
      .kind = kind,
      .id = id_,
      .decider_id = parts_[kDeciderIndex].get_shard().id,
      .start_time_us = start_time_us_,
      .timeout = timeout_,
      .is_guarded = !is_transaction_ || !watches_.empty() || layout_.has_assertion,
      .observes_watches = !watches_.empty(),
      .decider_has_first_key = layout_.keys.empty() ||
                               layout_.keys.front().placement.shard_index == layout_.decider_index,
      .forbids_undeclared_keys = forbids_undeclared_keys_,
      .shares_read_exports = layout_.shares_read_counters};
}

void CrossShardRequest::add_votes(PartHeader& header) const {
  std::ranges::transform(part_states_.begin() + kDeciderIndex + 1, part_states_.end(),
                         std::back_inserter(header.votes), &PartState::vote);
}

std::string_view CrossShardRequest::encode_part(size_t part_index, PartHeader& header) const {
  const TransactionPlan::Part& part = plan_.get_parts()[part_index];
  std::string_view commands;
  if (header.kind != PartKind::kValidate) {
    commands = part.commands.get_view();
    for (const TransactionPlan::ExportedKey& key : part.exported_keys) {
      header.exports.push_back({key.name, key.may_write});
    }
    tolerances_.complete_header(plan_, part_index, parts_[part_index].get_shard().id, header);
  }
  ByteBuffer& encoded_part = proxy_.cross_shard.encoded_part;
  encoded_part.clear();
  if (encoded_part.capacity() > kSmallBufferBytes) [[unlikely]] {
    encoded_part = {};
  }
  append_part_request(encoded_part, header, commands,
                      proxy_.settings.common.requests.max_argument_bytes);
  return encoded_part.get_view();
}

// A part that cannot be sent has an empty reply, like one whose circuit is lost.
void CrossShardRequest::send_part(size_t part_index, PartHeader header) {
  PartCircuit& part = parts_[part_index];
  part.clear_reply();
  part_states_[part_index] = {.is_sent = true};
  const auto watch = std::ranges::find(watches_, part.get_shard().index, &WatchState::shard_index);
  ShardCircuit* watch_circuit =
      watch != watches_.end() ? pipeline_.find_watch_circuit(**watch) : nullptr;
  if (watch != watches_.end() && watch_circuit == nullptr) {
    return;
  }
  NodeLink* link = part.open_circuit(proxy_.routes, watch_circuit);
  if (link == nullptr) [[unlikely]] {
    return;
  }
  const FrameHeader frame_header = pipeline_.make_frame_header();
  if (pipeline_.has_tracking() && header.kind != PartKind::kValidate) [[unlikely]] {
    pipeline_.send_adoption(request_, *link, [&](std::string_view command) {
      part.send_request(frame_header, command);
    });
  }
  part.send_request(frame_header, encode_part(part_index, header));
  ++unanswered_part_count_;
  ++proxy_.statistics.primary_request_count;
}

bool CrossShardRequest::admit_reply_bytes(size_t byte_count) {
  if (has_dropped_reply_) [[unlikely]] {
    return false;
  }
  reply_bytes_ += byte_count;
  has_dropped_reply_ = !pipeline_.charge_part_reply(request_, byte_count, reply_bytes_);
  if (reply_bytes_ >= kSmallBufferBytes && !has_dropped_reply_) [[unlikely]] {
    has_dropped_reply_ = !reservation_.extend_to(reply_bytes_, parts_.size());
  }
  return !has_dropped_reply_;
}

void CrossShardRequest::handle_part_end() {
  if (--unanswered_part_count_ == 0) {
    pipeline_.invalidate_dispatch(request_);
    advance_phase();
    if (unanswered_part_count_ == 0) {
      pipeline_.defer_advance();
    }
  }
  update_running_parts();
}

// Each phase awaits all of its parts, because closing a circuit would end its watches.
void CrossShardRequest::advance_phase() {
  while (unanswered_part_count_ == 0 && check_replies()) {
    if (phase_ == Phase::kQueueing) {
      send_prepares();
    } else if (phase_ == Phase::kPreparing) {
      std::ranges::for_each(parts_, &PartCircuit::close_circuit);
      phase_ = Phase::kVoted;
      vote_time_ = proxy_.now;
      return;
    } else if (phase_ == Phase::kValidating) {
      outcome_ = DecisionOutcome::kCommitted;
      end_attempt();
      phase_ = Phase::kFinished;
      return;
    } else if (!part_states_[kDeciderIndex].is_sent) {
      phase_ = Phase::kEvaluating;
      PartHeader header = make_header(PartKind::kRead);
      add_votes(header);
      send_part(kDeciderIndex, std::move(header));
    } else {
      merge_replies(part_states_[kDeciderIndex].replies);
      part_states_[kDeciderIndex].is_sent = phase_ == Phase::kReading;
      phase_ = Phase::kValidating;
      for (size_t index = 0; index < parts_.size(); ++index) {
        if (part_states_[index].is_sent) {
          send_part(index, make_header(PartKind::kValidate));
        }
      }
    }
  }
}

void CrossShardRequest::merge_replies(std::string_view decider_replies) {
  boost::container::small_vector<std::string_view, 4> part_replies;
  std::ranges::transform(part_states_, std::back_inserter(part_replies), &PartState::replies);
  part_replies[kDeciderIndex] = decider_replies;
  reply_.prepare_append(reply_bytes_ + decider_replies.size());
  if (is_transaction_) {
    ReplyWriter(reply_, RespVersion::kResp2).write_array_header(plan_.count_commands());
  }
  plan_.merge_replies({part_replies.data(), part_replies.size()}, reply_);
}

std::string_view CrossShardRequest::encode_decision() {
  phase_ = Phase::kDeciding;
  outcome_ = DecisionOutcome::kUnknown;
  PartHeader header = make_header(PartKind::kDecide);
  header.holds_no_locks = parts_.size() == 1;
  if (request_.next != nullptr && !is_contended_) {
    header.timeout = kMaxPipelinedLockWait;
  }
  add_votes(header);
  const std::string_view decision = encode_part(kDeciderIndex, header);
  const ShardLinks& decider = parts_[kDeciderIndex].get_shard();
  is_header_probe_ = header.uses_owner_rules && decider.primary != nullptr &&
                     proxy_.cross_shard.tolerances.begin_header_probe(
                         decider.id, decider.primary->get_id().value, proxy_.now);
  return decision;
}

// An outcome has the whole value of each changed copy, which is made of its export, of the
// decider's arguments, or of the decider's keys. Only a refusal shows the size of the last.
size_t CrossShardRequest::estimate_participant_bytes() const {
  const std::span<const TransactionPlan::Part> parts = plan_.get_parts();
  size_t prepare_bytes = 0;
  size_t outcome_bytes = 0;
  for (size_t index = kDeciderIndex + 1; index < part_states_.size(); ++index) {
    prepare_bytes += parts[index].commands.size();
    if (std::ranges::any_of(parts[index].exported_keys, &TransactionPlan::ExportedKey::may_write)) {
      outcome_bytes += part_states_[index].vote.size();
    }
  }
  return prepare_bytes +
         (outcome_bytes == 0
              ? 0
              : std::max<size_t>({outcome_bytes, parts[kDeciderIndex].commands.size(),
                                  tolerances_.get_learned_allowance()}));
}

void CrossShardRequest::finish_with_reply(std::string_view reply) {
  const bool is_decided = phase_ == Phase::kDeciding;
  if (is_decided) [[likely]] {
    outcome_ = classify_decision_reply(reply);
  }
  if (outcome_ == DecisionOutcome::kCommitted) [[likely]] {
    if (is_header_probe_) [[unlikely]] {
      proxy_.cross_shard.tolerances.end_header_probe(parts_[kDeciderIndex].get_shard().id);
    }
    merge_replies(reply.substr(reply.find('\n') + 1));
    end_attempt();
    phase_ = Phase::kFinished;
  } else if (is_decided && reply.starts_with("-CROSSSLOT") && !command_error_.empty()) {
    fail_request(command_error_);  // Only the exports of handle_failed_command have caused it.
  } else if (phase_ != Phase::kFinished) {
    fail_request(is_decided ? translate_error(kDeciderIndex, reply) : reply);
  }
}

bool CrossShardRequest::forbid_undeclared_keys() {
  if (!request_.route.may_use_undeclared_keys || layout_.has_remote_pattern ||
      !tolerances_.uses_owner_rules()) {
    return false;
  }
  request_.route.may_use_undeclared_keys = false;
  forbids_undeclared_keys_ = true;
  return true;
}

void CrossShardRequest::suspend_attempt() {
  end_attempt();
  ++proxy_.statistics.cross_shard_retry_count;
  pipeline_.invalidate_dispatch(request_);
  pipeline_.defer_advance();
}

void CrossShardRequest::end_attempt() {
  const bool is_aborted =
      std::exchange(outcome_, DecisionOutcome::kAborted) == DecisionOutcome::kAborted;
  for (size_t index = 0; index < part_states_.size(); ++index) {
    PartCircuit& part = parts_[index];
    const std::string_view reply = part.get_reply();
    const bool may_hold_keys = part.is_awaiting_reply() || reply.empty() || is_array_reply(reply) ||
                               reply.starts_with("-UNKNOWN");
    part.close_circuit();
    if (is_aborted && part_states_[index].is_sent && may_hold_keys) {
      proxy_.cross_shard.releases.send_release(part.get_shard(), id_,
                                               pipeline_.make_frame_header());
    }
  }
  part_states_.clear();
  write_state_.end_write();
  is_header_probe_ = false;
  unanswered_part_count_ = 0;
  ticket_.release_parts();
  reservation_.release_bytes();
  pipeline_.release_part_replies(std::exchange(reply_bytes_, 0));
  phase_ = Phase::kIdle;
}

void CrossShardRequest::run_timers() {
  if (proxy_.now - attempt_time_ >= kMaxReadDelay) {
    write_state_.end_write();
  }
  if (unanswered_part_count_ > 0) {
    std::ranges::for_each(parts_, &PartCircuit::check_primary);
    // A silent node cannot report that the keys have left it.
    for (PartCircuit& part : parts_) {
      if (part.get_silence() >= kMapSourceInterval) [[unlikely]] {
        proxy_.links.distrust_subscription(kMapSourceInterval);
        if (layout_.has_changed_owner(proxy_.routes)) {
          return part.fail_request();
        }
      }
    }
  } else if (phase_ == Phase::kVoted && proxy_.now - vote_time_ >= kMaxVotedDuration) {
    suspend_attempt();
  } else if (phase_ == Phase::kDeciding) {
    if (is_header_probe_ && proxy_.now - vote_time_ >= ToleranceHistory::kMaxHeaderProbeDuration) {
      is_header_probe_ = false;
      pipeline_.defer_advance();
    }
    // The decision may wait behind a reply that its client does not read.
    if (proxy_.now - vote_time_ >= kMaxVotedDuration) {
      reservation_.release_bytes();
    }
    update_running_parts();
  } else if (phase_ == Phase::kIdle && !ticket_.is_linked()) {
    reservation_.release_bytes();  // Its pipeline may delay the attempt for any time.
  }
}

}  // namespace slotkv
