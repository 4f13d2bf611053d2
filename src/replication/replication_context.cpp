#include "replication/replication_context.h"

#include <algorithm>

namespace slotkv {
namespace {

// The node asks to run at least this often, so a longer gap means that it was not scheduled. It
// exceeds the heartbeat interval so that an idle follower wakes only for heartbeats.
Duration get_max_sleep(const ReplicationConfig& config) {
  return config.heartbeat_interval * 3 / 2;
}

}  // namespace

ReplicationContext::ReplicationContext(const ReplicationConfig& initial_config,
                                       StateMachine& state_machine, PeerSender& peers,
                                       DiskQueue& disk, ClockReading start, uint64_t random_seed)
    : config(initial_config),
      random(random_seed),
      incarnation{random() | 1},
      reading(start),
      now(start.monotonic),
      log(state_machine, disk),
      clock(start, config.heartbeat_interval),
      peers_(peers) {}

void ReplicationContext::set_term(Term term, NodeId voted_for) {
  HardState& hard_state = log.get_writer().modify_hard_state();
  hard_state.term = term;
  hard_state.voted_for = voted_for;
}

bool ReplicationContext::is_disk_healthy() const {
  return log.get_writer().is_healthy(now, config.disk_stall_timeout);
}

void ReplicationContext::set_time(ClockReading new_reading) {
  SLOTKV_CHECK(new_reading.monotonic >= reading.monotonic);  // MonotonicClock ensures it.
  now += std::min(new_reading.monotonic - reading.monotonic, get_max_sleep(config));
  reading = new_reading;
  clock.set_reading(new_reading);
}

MonotonicTime ReplicationContext::compute_wakeup(MonotonicTime deadline) const {
  return reading.monotonic + (std::clamp(deadline, now, now + get_max_sleep(config)) - now);
}

LogEntry ReplicationContext::make_effects_entry(std::string_view effects) const {
  const LogPosition position{get_term(), log.get_last().index + 1};
  return {{position, log.get_commit().index, clock.get_time(), LogEntryType::kEffects}, effects};
}

void ReplicationContext::append_membership(Membership membership, bool is_self_committing) {
  const LogPosition position{get_term(), log.get_last().index + 1};
  const LogIndex commit_index = is_self_committing ? position.index : log.get_commit().index;
  clock.advance_to(log.get_last_time());
  membership.position = position;
  LogEntry entry({position, commit_index, clock.get_time(), LogEntryType::kMembership},
                 encode_membership(membership));
  if (is_self_committing) {
    log.append_self_committing_entry(std::move(entry));
  } else {
    log.append_entry(std::move(entry));
  }
}

FormatVersion ReplicationContext::get_message_version(const Endpoint& peer) const {
  const FormatVersion shard_version = log.get_latest_membership().format_version;
  return shard_version == kLatestFormatVersion
             ? shard_version
             : std::max(shard_version, peers_.find_peer_version(peer).value_or(shard_version));
}

void ReplicationContext::send_message(const ShardPeer& recipient, const ReplicationBody& body,
                                      std::string_view chunk_data) {
  message_parts_.resize(1);
  if (!chunk_data.empty()) {
    message_parts_.push_back(chunk_data);
  }
  send_parts(recipient, body);
}

void ReplicationContext::send_entries(const ShardPeer& recipient, const ReplicationBody& body,
                                      LogIndex previous, LogIndex last) {
  message_parts_.resize(1);
  for (LogIndex index = previous + 1; index <= last; ++index) {
    message_parts_.push_back(log.get_entries().get_entry(index).get_encoded());
  }
  send_parts(recipient, body);
}

std::string_view ReplicationContext::encode_message(const ShardPeer& recipient,
                                                    const ReplicationBody& body) {
  const ReplicationHeader header{.shard_id = get_hard_state().shard_id,
                                 .sender_id = get_node_id(),
                                 .recipient_id = recipient.id,
                                 .sender_incarnation = incarnation,
                                 .recipient_incarnation = recipient.incarnation,
                                 .term = get_term()};
  encoded_message_.clear();
  encode_replication_message(header, body, get_message_version(recipient.endpoint),
                             encoded_message_);
  return encoded_message_.get_view();
}

void ReplicationContext::send_after_write(const ShardPeer& recipient, const ReplicationBody& body) {
  peers_.send_after_write(recipient.endpoint, encode_message(recipient, body));
}

void ReplicationContext::send_parts(const ShardPeer& recipient, const ReplicationBody& body) {
  message_parts_.front() = encode_message(recipient, body);
  const bool is_snapshot =
      std::holds_alternative<SnapshotChunk>(body) || std::holds_alternative<SnapshotReply>(body);
  peers_.send_parts(recipient.endpoint,
                    is_snapshot ? PeerChannel::kSnapshot : PeerChannel::kReplication,
                    message_parts_);
}

}  // namespace slotkv
