#include "transaction/outcome_exchange.h"

#include "transaction/decider.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr size_t kMaxQueuedBytes = 64 * kMiB;
constexpr size_t kTargetBatchBytes = 256 * kKiB;
// Votes carry acknowledgements, so only an outbox that they have not shortened needs a probe.
constexpr Duration kProbeInterval = 1s;
constexpr Duration kRelayDuration = 1s;
// A retransmission ends with the outcome that reaches this size. Until the participant has applied
// it, the next one waits for as long as a link with the given rate needs for it.
constexpr size_t kTargetRetransmissionBytes = 4 * kMiB;
constexpr size_t kMinLinkBytesPerMicrosecond = 8;

}  // namespace

void OutcomeExchange::receive_message(std::string_view bytes) {
  std::optional<OutcomeMessage> message =
      decode_value<OutcomeMessage>(bytes.substr(kOutcomeMessagePrefix.size()));
  if (!message || message->recipient_id != environment_.shard_id) {
    return;
  }
  if (environment_.primary_term != 0) {
    if (queued_bytes_ < kMaxQueuedBytes) {
      queued_bytes_ += sizeof(OutcomeMessage) + bytes.size();
      queue_.push_back(*std::move(message));
    }
    return;
  }
  const ShardRecord* shard = cluster_map_.find_shard(environment_.shard_id);
  if (std::exchange(message->should_relay, false) && shard != nullptr &&
      shard->primary_id != environment_.node_id) {
    peers_.send_message(shard->get_primary().address.get_peer_endpoint(), PeerChannel::kTransfer,
                        std::string(kOutcomeMessagePrefix) + encode_value(*message));
  }
}

void OutcomeExchange::begin_batch(const ExchangeEnvironment& environment) {
  environment_ = environment;
  if (environment.primary_term == 0) {
    queue_.clear();
    queued_bytes_ = 0;
    replica_drains_.clear();
  }
  if (environment.primary_term == 0 || !environment.can_propose) {
    return;
  }
  if (std::exchange(started_term_, environment.primary_term) != environment.primary_term) {
    begin_term();
  }
  for (const OutcomeMessage& message : queue_) {
    std::visit([&](const auto& body) { handle_message(message.sender_id, body); }, message.body);
  }
  queue_.clear();
  queued_bytes_ = 0;
  if (environment.now >= poll_time_) {
    poll_time_ = environment.now + kPollInterval;
    poll_peers();
  }
}

void OutcomeExchange::finish_batch() {
  request_drains();
  replica_drains_.end_finished_drains(environment_.now, environment_.shard_time);
  if (started_term_ != environment_.primary_term || started_term_ == 0) {
    return;
  }
  for (const ShardId participant_id : table_.get_appended_peer_ids()) {
    if (const OutcomeSequence sent_sequence = peer_states_[participant_id].sent_sequence;
        sent_sequence < table_.get_peer(participant_id).get_last_sequence()) {
      send_outcomes(participant_id, sent_sequence, /*needs_status=*/false);
    }
  }
  table_.get_appended_peer_ids().clear();
}

void OutcomeExchange::request_drains() {
  std::vector<DrainScope>& scopes = table_.get_drains().get_requested_scopes();
  if (scopes.empty()) [[likely]] {
    return;
  }
  const ShardId shard_id = environment_.shard_id;
  const OutcomeMessage message{shard_id, shard_id, /*should_relay=*/false,
                               DrainRequest{std::exchange(scopes, {})}};
  if (const ShardRecord* shard = cluster_map_.find_shard(shard_id);
      shard != nullptr && shard->primary_id != environment_.node_id) {
    peers_.send_message(shard->get_primary().address.get_peer_endpoint(), PeerChannel::kTransfer,
                        std::string(kOutcomeMessagePrefix) + encode_value(message));
  }
}

void OutcomeExchange::handle_message(ShardId /*shard_id*/, const DrainRequest& request) {
  for (const DrainScope& scope : request.scopes) {
    replica_drains_.start_drain(scope, environment_.now, environment_.shard_time);
  }
}

MonotonicTime OutcomeExchange::get_next_wakeup() const {
  if (table_.get_drains().has_resumable_prepares()) {
    return environment_.now;
  }
  const bool has_work = table_.has_prepares() || table_.count_outcomes() > 0;
  return has_work && environment_.primary_term != 0 && environment_.can_propose
             ? poll_time_
             : MonotonicTime::max();
}

// The messages to and from the former primary may be lost.
void OutcomeExchange::begin_term() {
  peer_states_.clear();
  recent_commits_.clear();
  checked_shard_version_ = 0;
  const bool is_recovered = get_recovery_epoch(environment_.primary_term).value != 0;
  for (const auto& [shard_id, shard] : cluster_map_.get_shards()) {
    const TransactionTable::Peer& peer = table_.get_peer(shard_id);
    if (!peer.outbox.empty()) {
      send_outcomes(shard_id, peer.trimmed_sequence, /*needs_status=*/true);
    }
    if (!peer.prepares.empty() || (is_recovered && shard_id != environment_.shard_id)) {
      send_status(shard_id, /*needs_outcomes=*/true);
    }
  }
}

void OutcomeExchange::poll_peers() {
  // A shard without slots may be about to retire, for which its outboxes must be empty.
  const bool is_probe_due =
      environment_.now >= probe_time_ || keyspace_.count_slots(SlotState::kAbsent) == kSlotCount;
  if (is_probe_due) {
    probe_time_ = environment_.now + kProbeInterval;
  }
  const bool has_new_map =
      std::exchange(checked_shard_version_, cluster_map_.get_shard_version()) !=
      cluster_map_.get_shard_version();
  if (!is_probe_due && !has_new_map && !table_.has_prepares()) {
    return;
  }
  for (const auto& [shard_id, peer] : table_.get_peers()) {
    if (!peer.prepares.empty()) {
      query_decider(shard_id, peer);
    }
    if (is_probe_due && !peer.outbox.empty()) {
      probe_participant(shard_id, peer);
    }
    if (!has_new_map || peer.applied_sequence.value == 0) {
      continue;
    }
    // The answer shows which of its decisions a recovered decider has lost.
    if (const ShardRecord* shard = cluster_map_.find_shard(shard_id);
        shard != nullptr &&
        peer.applied_sequence < get_epoch_start(get_recovery_epoch(shard->term))) {
      checked_shard_version_ = 0;
      send_status(shard_id, /*needs_outcomes=*/true);
    }
  }
}

void OutcomeExchange::use_all_paths(ShardId shard_id) {
  peer_states_[shard_id].relay_end_time = environment_.now + kRelayDuration;
}

void OutcomeExchange::send_message(ShardId recipient_id, decltype(OutcomeMessage::body) body) {
  const ShardRecord* shard = cluster_map_.find_shard(recipient_id);
  if (shard == nullptr) {
    return;
  }
  const bool should_relay = environment_.now < peer_states_[recipient_id].relay_end_time;
  encoded_.clear();
  encoded_.append(kOutcomeMessagePrefix);
  append_value(encoded_,
               OutcomeMessage{environment_.shard_id, recipient_id, should_relay, std::move(body)},
               kFormatVersion1);
  for (const NodeRecord& node : shard->nodes) {
    if (should_relay || node.id == shard->primary_id) {
      confirmed_peers_.send_message(node.address.get_peer_endpoint(), PeerChannel::kTransfer,
                                    encoded_.get_view());
    }
  }
  if (encoded_.capacity() > kTargetBatchBytes) {
    encoded_ = {};
  }
}

void OutcomeExchange::abort_undecided_prepares(ShardId participant_id,
                                               std::span<const OverduePrepare> prepares) {
  const TransactionTable::Peer& peer = table_.get_peer(participant_id);
  boost::unordered_flat_map<TransactionId, OutcomeSequence> undecided_bases;
  for (const auto& [id, base] : prepares) {
    // Otherwise the status is outdated, and the prepare has been resolved.
    if (peer.trimmed_sequence <= base) {
      undecided_bases.emplace(id, base);
    }
  }
  for (auto outcome = peer.outbox.begin(); outcome != peer.outbox.end() && !undecided_bases.empty();
       ++outcome) {
    if (const auto base = undecided_bases.find(outcome->id);
        base != undecided_bases.end() && outcome->sequence > base->second) {
      undecided_bases.erase(base);
    }
  }
  for (const OverduePrepare& prepare : prepares) {
    if (undecided_bases.erase(prepare.id) > 0) {
      append_outcome(keyspace_, get_recovery_epoch(environment_.primary_term), participant_id,
                     {.id = prepare.id});
    }
  }
}

void OutcomeExchange::handle_message(ShardId participant_id, const InboxStatus& status) {
  abort_undecided_prepares(participant_id, status.overdue_prepares);
  trim_outbox(keyspace_, participant_id, status.acknowledged_sequence);
  if (status.needs_outcomes) {
    retransmit_outcomes(participant_id, status.applied_sequence);
  }
}

// The participant asks at each poll, also while the outcomes are in transit.
void OutcomeExchange::retransmit_outcomes(ShardId participant_id,
                                          OutcomeSequence applied_sequence) {
  PeerState& state = peer_states_[participant_id];
  if (applied_sequence < state.retransmitted_sequence &&
      environment_.now < state.retransmission_time) {
    return;
  }
  if (applied_sequence < state.sent_sequence) {
    use_all_paths(participant_id);
  }
  const Transmission transmission = send_outcomes(
      participant_id, applied_sequence, /*needs_status=*/false, kTargetRetransmissionBytes);
  state.retransmitted_sequence = transmission.last_sequence;
  state.retransmission_time =
      environment_.now +
      std::chrono::microseconds(transmission.byte_count / kMinLinkBytesPerMicrosecond);
}

OutcomeExchange::Transmission OutcomeExchange::send_outcomes(ShardId participant_id,
                                                             OutcomeSequence after,
                                                             bool needs_status,
                                                             size_t target_bytes) {
  const TransactionTable::Peer& peer = table_.get_peer(participant_id);
  auto next = peer.find_outcome_after(after);
  Transmission transmission;
  do {
    const bool is_first = next == peer.outbox.begin();
    OutcomeBatch batch{
        .decider_epoch = get_recovery_epoch(environment_.primary_term),
        .previous_sequence = is_first ? peer.trimmed_sequence : std::prev(next)->sequence,
        .is_previous_deleted = is_first};
    for (const size_t end_bytes = transmission.byte_count + kTargetBatchBytes;
         next != peer.outbox.end() && transmission.byte_count < end_bytes; ++next) {
      batch.outcomes.push_back(*next);
      transmission.byte_count += sizeof(Outcome) + next->effects.size();
    }
    transmission.last_sequence =
        batch.outcomes.empty() ? batch.previous_sequence : batch.outcomes.back().sequence;
    batch.is_last = next == peer.outbox.end();
    batch.needs_status = needs_status && batch.is_last;
    send_message(participant_id, std::move(batch));
  } while (next != peer.outbox.end() && transmission.byte_count < target_bytes);
  OutcomeSequence& sent_sequence = peer_states_[participant_id].sent_sequence;
  sent_sequence = std::max(sent_sequence, transmission.last_sequence);
  return transmission;
}

void OutcomeExchange::probe_participant(ShardId participant_id,
                                        const TransactionTable::Peer& peer) {
  if (cluster_map_.is_shard_removed(participant_id)) {
    return trim_outbox(keyspace_, participant_id, peer.get_last_sequence());
  }
  PeerState& state = peer_states_[participant_id];
  if (std::exchange(state.probed_trim, peer.trimmed_sequence) != peer.trimmed_sequence) {
    state.is_probe_unanswered = false;
    return;
  }
  if (std::exchange(state.is_probe_unanswered, true)) {
    use_all_paths(participant_id);
  }
  send_outcomes(participant_id, state.sent_sequence, /*needs_status=*/true);
}

}  // namespace slotkv
