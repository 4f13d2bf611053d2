// RaftNode's handling of incoming messages: who may send what, and which part receives it.

#include "replication/raft_node.h"
#include "util/log.h"
#include "util/recovery_epoch.h"

namespace slotkv {
namespace {

template <typename... Bodies>
bool has_body(const ReplicationMessage& message) {
  return (std::holds_alternative<Bodies>(message.body) || ...);
}

// Whether `message` can be sent without having heard from the recipient's present incarnation.
bool is_unsolicited(const ReplicationMessage& message) {
  return has_body<AppendRequest, VoteRequest, ProbeRequest>(message);
}

// The members that a forced recovery has removed are a quorum of their own membership. If a reply
// told them the present term, they would elect a leader above it and overwrite the recovered log.
bool is_from_discarded_member(const LocalLog& log, const ReplicationMessage& message) {
  return get_recovery_epoch(message.header.term.value) < get_recovery_epoch(log.get_term().value) &&
         has_body<AppendRequest, VoteRequest>(message) &&
         log.find_member(message.header.sender_id) == nullptr;
}

}  // namespace

// A node that is addressed under another ID than its own has lost its disk, unless the sender has
// an outdated membership. So the identity is not stored until recovery confirms it, and another
// claim can replace it until then. An unclaimed spare has lost nothing: it only has the former
// address of a member.
void RaftNode::adopt_identity(const ReplicationMessage& message) {
  const ReplicationHeader& header = message.header;
  const auto [claimant_id, is_addition_committed] = join_restriction_;
  if ((claimant_id && header.shard_id != claimant_id) ||
      !log_.get_writer().is_hard_state_durable()) {
    return;
  }
  if (header.recipient_id == initial_node_id_) {
    // A leader that is not established may need this node to commit the addition.
    const auto* append = std::get_if<AppendRequest>(&message.body);
    if (log_.get_last().index == LogIndex{} &&
        (!claimant_id || is_addition_committed || (append != nullptr && !append->is_established))) {
      join_shard(header.shard_id);
      // In an earlier recovery epoch, it would count as discarded until the map lists it.
      log_.set_term(Term{get_first_term(get_recovery_epoch(header.term.value))}, NodeId{});
    }
  } else if ((!is_spare_ || claimant_id) && !is_addressed_to_this_node(message) &&
             clock_.get_time() >= next_adoption_time_) {
    log_warning("recovering because the data directory is empty and peers know this node as {}",
                format_identifier(header.recipient_id));
    next_adoption_time_ = clock_.get_time() + 2 * config_.get_response_timeout();
    log_.get_writer().restore_hard_state({header.shard_id, header.recipient_id});
    start_recovery({.is_damaged = true});
  }
}

bool RaftNode::is_addressed_to_this_node(const ReplicationMessage& message) const {
  const ReplicationHeader& header = message.header;
  return header.shard_id == log_.get_hard_state().shard_id &&
         header.recipient_id == log_.get_node_id() &&
         (header.recipient_incarnation == messenger_.get_incarnation() || is_unsolicited(message) ||
          has_body<AddressNotice, HealthReport>(message));
}

// A sender outside the membership is either newer than this node's log, or removed. A removed
// node's term must not depose a leader.
bool RaftNode::can_raise_term(const ReplicationMessage& message) const {
  const bool is_member = log_.find_member(message.header.sender_id) != nullptr;
  if (const auto* request = std::get_if<VoteRequest>(&message.body)) {
    return !request->is_pre_vote && (is_member || request->last > log_.get_last());
  }
  if (is_probing() || has_body<ProbeRequest, ProbeReply, HealthReport>(message)) {
    return false;
  }
  return is_member || has_body<AppendRequest>(message) || find_primary() == nullptr;
}

void RaftNode::handle_message(const Endpoint& sender, ReplicationMessage& message) {
  has_unflushed_message_ |= !has_body<AppendRequest, ReadIndexReply>(message);
  if (!is_configured_ && is_unsolicited(message)) {
    adopt_identity(message);
  }
  if (is_awaiting_founder_ && is_unsolicited(message) && is_addressed_to_this_node(message))
      [[unlikely]] {
    is_awaiting_founder_ = false;
    election_.handle_leader_contact(config_.get_response_timeout());  // The sender goes first.
  }
  if (!is_addressed_to_this_node(message) || is_from_discarded_member(log_, message) ||
      is_inactive()) {
    return;
  }
  const Delivery delivery{sender, message};
  if (const auto* notice = std::get_if<AddressNotice>(&message.body)) [[unlikely]] {
    return handle_body(delivery, *notice);
  }
  if (message.sender_address_epoch != log_.get_addresses().get_epoch(message.header.sender_id))
      [[unlikely]] {
    return address_exchange_.request_addresses(delivery.get_sender());
  }
  stop_witness_.record_message(
      message.header.sender_id, message.header.sender_incarnation,
      message.header.recipient_incarnation == messenger_.get_incarnation());
  if (recovery_ && !has_body<HealthReport>(message)) {
    recovery_->add_contact(delivery.get_sender());
    if (is_probing() && !has_body<ProbeRequest, ProbeReply, FetchRequest, SnapshotReply>(message)) {
      return;
    }
  }
  if (message.header.term > log_.get_term() && can_raise_term(message)) {
    if (leader_) {
      step_down(
          format_text("{} is in term {}", format_endpoint(sender), message.header.term.value));
    }
    election_.cancel_campaign();
    log_.set_term(message.header.term, NodeId{});
  }
  std::visit([&](const auto& body) { handle_body(delivery, body); }, message.body);
}

// No leader sends a removed node the entry that removes it. With this record, its log cannot pass
// for a current one in a later recovery.
void RaftNode::record_committed_membership(LogPosition position) {
  if (is_configured_ && position > log_.get_last() &&
      position > log_.get_hard_state().missed_membership_position) {
    log_.get_writer().modify_hard_state().missed_membership_position = position;
  }
}

void RaftNode::merge_addresses(const std::vector<MemberAddress>& moved_members) {
  for (const MemberAddress& moved : moved_members) {
    log_.merge_address(moved);
  }
  adopt_address_changes();
}

Replicator* RaftNode::find_replicator(const Delivery& delivery) {
  return leader_ ? leader_->find_replicator(delivery.get_header().sender_id) : nullptr;
}

void RaftNode::handle_body(const Delivery& delivery, const AppendRequest& request) {
  if (delivery.get_header().term < log_.get_term() || leader_) {
    messenger_.send_message(delivery.get_sender(), AppendReply{});  // Its term deposes the sender.
    return;
  }
  election_.handle_leader_contact(request.election_timeout);
  follower_.handle_append(delivery.endpoint, request, delivery.message,
                          get_serving_role() == ServingRole::kReplica);
  if (request.should_campaign && !recovery_ && election_.is_eligible()) {
    election_.start_election();
  }
}

void RaftNode::handle_body(const Delivery& delivery, const AppendReply& reply) {
  if (leader_ && !reply.moved_members.empty()) [[unlikely]] {
    merge_addresses(reply.moved_members);
  }
  if (leader_ && delivery.get_header().term == log_.get_term()) {
    leader_->handle_reply(delivery.get_header(), reply);
  }
}

void RaftNode::handle_body(const Delivery& delivery, const ReadIndexRequest& request) {
  if (leader_ && delivery.get_header().term == log_.get_term()) {
    leader_->handle_read_index_request(delivery.get_sender(), request);
  }
}

void RaftNode::handle_body(const Delivery& delivery, const ReadIndexReply& reply) {
  if (!leader_ && delivery.get_header().term == log_.get_term()) {
    follower_.handle_read_index(reply);
  }
}

void RaftNode::handle_body(const Delivery& delivery, const VoteRequest& request) {
  const ReplicationHeader& header = delivery.get_header();
  if (recovery_) {
    return;
  }
  if (!request.is_pre_vote) {
    return election_.handle_vote(delivery.get_sender(), header.term, request);
  }
  if (Replicator* replicator = find_replicator(delivery)) {
    replicator->request_heartbeat();
    shard_clock_.record_pre_vote(header.sender_id);
  }
  // A leader that campaigns from its own term has stepped down.
  const ShardPeer* leader = follower_.find_leader();
  const bool is_from_leader =
      leader != nullptr && leader->id == header.sender_id && header.term == log_.get_term();
  const bool has_live_leader =
      leader_ || (leader != nullptr && election_.has_recent_leader_activity() && !is_from_leader);
  if (election_.handle_pre_vote(delivery.get_sender(), header.term, request, has_live_leader)) {
    follower_.suspect_leader();
  }
}

void RaftNode::handle_body(const Delivery& delivery, const VoteReply& reply) {
  record_committed_membership(reply.committed_membership_position);
  if (reply.is_granted) {
    merge_addresses(reply.moved_members);
  }
  election_.handle_reply(delivery.get_header().sender_id, reply);
}

void RaftNode::handle_body(const Delivery& delivery, const AddressNotice& notice) {
  address_exchange_.handle_notice(delivery.get_sender(), notice, find_leader());
  adopt_address_changes();
}

// A node without a stored identity is damaged, and learns all addresses again if it restarts.
bool RaftNode::is_address_durable(NodeId id) const {
  return !is_configured_ || log_.get_addresses().find_member(id) == nullptr ||
         (log_.get_writer().is_hard_state_durable() &&
          log_.get_hard_state().moved_members == log_.get_addresses().get_members());
}

bool RaftNode::can_confirm_stop(const ShardPeer& sender, const CleanStop& stop) const {
  return stop.witness_incarnation == messenger_.get_incarnation() && !recovery_ &&
         forms_blocking_pair(log_, sender.id) &&
         stop_witness_.is_direct_successor(sender.id, stop.stopped_incarnation, sender.incarnation);
}

void RaftNode::handle_body(const Delivery& delivery, const ProbeRequest& request) {
  const ReplicationHeader& header = delivery.get_header();
  if (!is_address_durable(header.sender_id)) {
    // The other required voter can vouch for the sender only once it has no leader.
    if (leader_ && !disk_health_.is_healthy() && log_.find_suspension() != nullptr) {
      step_down("its disk cannot store the epoch of a recovering member");
    }
    return;
  }
  probe_expiry_time_ = clock_.get_time() + config_.get_response_timeout();
  if (Replicator* replicator = find_replicator(delivery)) {
    replicator->handle_incarnation(header.sender_incarnation);
  }
  if (recovery_ && request.is_forced &&
      header.recipient_incarnation == messenger_.get_incarnation()) {
    recovery_->handle_forced_probe(header.sender_id, header.term);
    is_configured_ = true;
  }
  ProbeReply reply =
      make_probe_reply(log_, evidence_, recovery_ ? &*recovery_ : nullptr, leader_.has_value());
  // No log lists a staged learner, so it gets the requested membership as an uncommitted entry.
  if (leader_ && leader_->is_waiting_for_zone() && log_.find_member(header.sender_id) == nullptr &&
      leader_->get_target_membership().find_member(header.sender_id) != nullptr) {
    reply.latest_membership = leader_->get_target_membership();
    reply.latest_membership.position = log_.get_last();
  }
  reply.confirms_stop = request.stop && can_confirm_stop(delivery.get_sender(), *request.stop);
  messenger_.send_message(delivery.get_sender(), reply);
}

void RaftNode::handle_body(const Delivery& delivery, const ProbeReply& reply) {
  record_committed_membership(reply.committed_membership.position);
  for (const Membership* membership : {&reply.committed_membership, &reply.latest_membership}) {
    if (membership->suspension) {
      log_.merge_survivor_decisions(*membership->suspension, reply.survivor_decisions);
    }
  }
  if (recovery_) {
    for (const Member& member : reply.latest_membership.members) {
      if (member.id != get_node_id()) {
        log_.merge_address({member.id, member.address, member.address_epoch});
      }
    }
    recovery_->handle_probe_reply(delivery.get_sender(), delivery.get_header().term, reply);
  }
}

void RaftNode::handle_body(const Delivery& delivery, const FetchRequest& request) {
  if (!leader_) {
    fetch_responder_.handle_request(delivery.get_sender(), request);
  }
}

void RaftNode::handle_body(const Delivery& delivery, const FetchReply& reply) {
  if (recovery_ && follower_.find_leader() == nullptr &&
      recovery_->handle_fetch_reply(reply, delivery.message.entries)) {
    follower_.reset_match();
  }
}

void RaftNode::handle_body(const Delivery& delivery, const SnapshotChunk& chunk) {
  const bool is_fetching = recovery_ && follower_.find_leader() == nullptr;
  if (!leader_ && (is_fetching || delivery.get_header().term == log_.get_term())) {
    snapshot_receiver_.handle_chunk(delivery.get_sender(), chunk, delivery.message.chunk_data);
  }
}

void RaftNode::handle_body(const Delivery& delivery, const SnapshotReply& reply) {
  if (Replicator* replicator = find_replicator(delivery)) {
    replicator->handle_snapshot_reply(reply);
  } else {
    fetch_responder_.handle_snapshot_reply(delivery.get_header().sender_id, reply);
  }
}

void RaftNode::handle_body(const Delivery& delivery, const HealthReport& report) {
  health_.handle_report(delivery.get_header(), report);
}

}  // namespace slotkv
