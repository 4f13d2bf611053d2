#include "replication/address_exchange.h"

#include "replication/quorum.h"
#include "util/address_epoch.h"
#include "util/log.h"

namespace slotkv {

bool AddressExchange::has_moved(const NodeAddress& address) const {
  if (const MemberAddress* moved = log_.get_addresses().find_member(log_.get_node_id())) {
    return moved->address != address;
  }
  const Member* member = log_.find_member(log_.get_node_id());
  return member != nullptr && member->address != address;
}

void AddressExchange::claim_address(const NodeAddress& address, Random& random) {
  const bool is_move = has_moved(address);
  if (is_move) {
    log_warning("the shard knows this node at another address: announcing {} with peer-port={}",
                format_endpoint(address.get_client_endpoint()), address.peer_port);
  }
  const AddressEpoch epoch = draw_next_epoch(log_.get_address_epoch(), is_move, random);
  log_.merge_address({log_.get_node_id(), address, epoch});
  messenger_.set_held_epoch(epoch);
}

void AddressExchange::send_notice(const ShardPeer& recipient, AddressNoticeKind kind) {
  const bool is_tentative = recovery_ && !recovery_->get_floor() &&
                            !recovery_->has_force_request() &&
                            !recovery_->is_former_address_fenced() &&
                            (recovery_->get_state().has_moved || refusal_backoff_.has_failed());
  messenger_.send_message(recipient,
                          AddressNotice{kind, log_.get_addresses().get_members(), is_tentative});
}

void AddressExchange::refuse_move(const ShardPeer& sender, const MemberAddress& moved) {
  if (std::exchange(last_refused_epoch_, moved.epoch) != moved.epoch) {
    first_refusal_time_ = clock_.get_time();
    log_warning("{} claims to be member {}, which still answers at its present address",
                format_endpoint(moved.address.get_client_endpoint()), format_identifier(moved.id));
  }
  // A process that has just ended still counts as responsive for a timeout.
  const Duration timeout = 2 * clock_.extend_timeout(config_.get_response_timeout());
  if (moved.id == sender.id && clock_.get_time() - first_refusal_time_ >= timeout) {
    send_notice(sender, AddressNoticeKind::kRefusal);
  }
}

void AddressExchange::request_addresses_of_voters(NodeId excluded_id) {
  for (const Member& member : log_.list_members()) {
    if (member.is_voter && member.id != excluded_id && member.id != log_.get_node_id()) {
      request_addresses({member.id, member.address.get_peer_endpoint()});
    }
  }
}

// Accepting a claim is always safe. While there is a leader it decides alone, so that a copy does
// not displace a running member. A tentative claim also waits for an election that does not need
// it, unless another voter has accepted it: this log may lack a suspension that prevents one.
void AddressExchange::handle_notice(const ShardPeer& sender, const AddressNotice& notice,
                                    RaftLeader* leader) {
  const bool awaits_election = leader == nullptr && follower_.find_leader() == nullptr &&
                               has_quorum(log_, [&](NodeId id) { return id != sender.id; });
  const ShardPeer* remote_leader = follower_.find_leader();
  bool should_ask_leader = false;
  bool should_ask_voters = false;
  for (const MemberAddress& moved : notice.moved_members) {
    if (moved.epoch <= log_.get_addresses().get_epoch(moved.id)) {
      continue;
    }
    if (notice.is_tentative && !recovery_ && (awaits_election || moved.id != sender.id)) {
      should_ask_voters = should_ask_voters || moved.id == sender.id;
      continue;
    }
    const Replicator* replicator = leader != nullptr ? leader->find_replicator(moved.id) : nullptr;
    const bool has_other_leader =
        remote_leader != nullptr && remote_leader->incarnation != sender.incarnation;
    if ((replicator != nullptr && replicator->get_last_reply() && replicator->is_responsive()) ||
        (has_other_leader && remote_leader->id == moved.id)) {
      refuse_move(sender, moved);
    } else if (moved.id != log_.get_node_id() && has_other_leader) {
      // A leader that has restarted would answer each request with this same notice.
      should_ask_leader = remote_leader->id != sender.id;
    } else {
      log_info("member {} has a new epoch at {}", format_identifier(moved.id),
               format_endpoint(moved.address.get_client_endpoint()));
      log_.merge_address(moved);
    }
  }
  if (should_ask_leader) {
    request_addresses(*remote_leader);
  }
  if (should_ask_voters) {
    request_addresses_of_voters(sender.id);
  }
  if (notice.kind == AddressNoticeKind::kRequest) {
    send_notice(sender, AddressNoticeKind::kReply);
  } else if (notice.kind == AddressNoticeKind::kRefusal && !is_refused()) {
    refusal_backoff_.record_failure(clock_.get_time());
  }
}

}  // namespace slotkv
