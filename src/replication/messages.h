#pragma once

// The messages between the members of a shard. The order of fields and alternatives is part of the
// peer format (util/serialization.h).

#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "health/health_report.h"
#include "replication/clock_messages.h"
#include "replication/log_space.h"
#include "replication/membership.h"
#include "replication/replication_types.h"
#include "util/memory_limits.h"
#include "util/node_profile.h"
#include "wal/disk_request.h"

namespace slotkv {

// Identifies a campaign, a snapshot transfer or a run of appends. Increases within an incarnation.
using ExchangeId = Ordinal<struct ExchangeIdTag>;

// From the leader. Followed by the entries after `previous`, if any.
struct AppendRequest {
  ExchangeId exchange_id;  // Changes whenever the leader rewinds, to identify outdated rejections.
  LogPosition previous;
  LogIndex commit_index;
  LogIndex trim_index;  // No member needs the entries through this index.
  QuorumRound round;
  UnixTime shard_time;
  Duration election_timeout{};
  // Asks for an immediate reply that echoes it. Otherwise only durable entries are acknowledged.
  std::optional<MonotonicTime> send_time;
  // The recipient's `barrier` completes when it applies this term's entry at `barrier_index`.
  BarrierId barrier;
  LogIndex barrier_index;
  bool unused_flag = false;             // Keeps the offsets of the later fields.
  bool is_established = false;          // The leader has committed an entry of its term.
  bool should_campaign = false;         // The leader transfers leadership to the recipient.
  std::optional<ClockEcho> clock_echo;  // In heartbeats only.
  bool is_time_disputed = false;        // See ShardClock::is_disputed.
  static constexpr size_t kVersion3FieldCount = 15;
  uint64_t address_digest = 0;  // Of the recipient's last AddressTable that the leader has merged.
  static constexpr size_t kVersion4FieldCount = 16;
  uint64_t requested_log_bytes = 0;  // Of an entry that exceeds the recipient's LogSpace.

  bool is_valid() const;
};

// Cumulative, so any reply replaces the lost ones before it.
struct AppendReply {
  ExchangeId exchange_id;
  bool is_rejected = false;  // The log lacked AppendRequest::previous, or there is no state.
  LogIndex match_index;      // The log is durable and equal to the leader's through this index.
  LogIndex durable_index;
  LogPosition last;
  LogPosition commit;
  QuorumRound round;
  std::optional<MonotonicTime> send_time;
  BarrierId barrier;  // The latest incomplete barrier, or zero.
  UnixTime wall_time;
  UnixTime shard_time;
  bool unused_flag = false;  // Keeps the offsets of the later fields.
  MemoryLimits memory_limits;
  bool has_state = true;
  bool is_disk_healthy = true;
  bool is_serving = false;
  bool requests_leadership = false;
  std::optional<ClockReport> clock_report;  // Accompanies `send_time`.
  bool is_copier_backlogged = false;
  std::optional<NodeProfile> profile;  // In about one reply per heartbeat.
  static constexpr size_t kVersion3FieldCount = 20;
  // The sender's AddressTable, unless the leader has it. A member that has recovered without the
  // leader may have lost what it acknowledged, and every quorum includes a voter that knows this.
  std::vector<MemberAddress> moved_members;
  bool is_disk_space_low = false;  // Writes that add data need a quorum without the sender.
  // Unless the shard needs the sender, it neither leads nor receives entries.
  bool is_disk_space_critical = false;
  static constexpr size_t kVersion4FieldCount = 23;
  std::optional<LogSpace> log_space;  // Absent if it is ample.
  bool is_unconfirmed = false;        // See MembershipEvidence.
  bool has_directory_fault = false;   // See DiskHealthMonitor.

  bool is_valid() const;
};

// From a replica that is still in the message's term. A leader that forms a quorum with the sender
// then knows that no later term had begun when `barrier` was requested. Any other stays silent.
struct ReadIndexRequest {
  BarrierId barrier;
  std::optional<UnixTime> wall_time;  // Reveals a pause that the leader's clocks have missed.

  bool is_valid() const;
};

struct ReadIndexReply {
  BarrierId barrier;
  LogPosition commit;
  UnixTime shard_time;

  bool is_valid() const;
};

// A pre-vote carries the sender's present term, and changes no term.
struct VoteRequest {
  ExchangeId campaign_id;
  bool is_pre_vote = false;
  LogPosition last;
};

struct VoteReply {
  ExchangeId campaign_id;
  bool is_granted = false;
  // Tells a candidate that it no longer needs a majority of the former voters.
  LogPosition committed_membership_position;
  // The voter's AddressTable, so that a leader knows every epoch that a quorum has stored.
  std::vector<MemberAddress> moved_members;
};

// From a node that does not trust its disk.
struct ProbeRequest {
  bool is_forced = false;         // An operator has forced recovery on the sender.
  std::optional<CleanStop> stop;  // Found on the sender's disk.
};

struct ProbeReply {
  LogPosition last;  // In memory, because the asker may have acknowledged an unsynced entry.
  LogPosition commit;
  Membership committed_membership;
  Membership latest_membership;
  bool is_leader = false;
  bool is_damaged = false;  // The sender knows that it lost data, and has not recovered yet.
  std::optional<LogPosition> floor;
  bool is_recovering = false;              // The sender's disk may be an old copy.
  LogPosition missed_membership_position;  // See HardState.
  bool confirms_stop = false;              // The asker's disk is current (stop_witness.h).
  bool has_moved = false;       // The sender's member may still run at its former address.
  bool is_unconfirmed = false;  // A forced recovery may have discarded the sender.
  bool is_former_address_fenced = false;  // See MembershipEvidence.
  static constexpr size_t kVersion3FieldCount = 13;
  SurvivorDecisions survivor_decisions;
};

// From a recovering node that has no leader, to a peer that reaches its floor.
struct FetchRequest {
  LogPosition last;
  LogPosition fetched;  // The last entry of the previous FetchReply.
  LogPosition commit;
  bool has_state = true;
};

// Followed by the entries after `previous`.
struct FetchReply {
  LogPosition previous;
  LogPosition last;  // Of the sender's whole log.
};

struct SnapshotChunk {
  ExchangeId transfer_id;
  // A committed position. A recipient that has it and has a state refuses the transfer.
  LogPosition missing_position;
  std::optional<uint64_t>
      sequence;  // Counts from zero. Absent if the message only asks for a reply.
  uint64_t acknowledged_count = 0;
  // Marks the last chunk, which has no data and is sent once the snapshot's position is committed.
  std::optional<CheckpointMetadata> metadata;
  static constexpr size_t kVersion4FieldCount = 5;
  uint64_t state_bytes = 0;  // The sender's estimate.

  bool is_valid() const;
};

enum class SnapshotOutcome : uint8_t { kInProgress, kInstalled, kFailed };

struct SnapshotReply {
  ExchangeId transfer_id;
  SnapshotOutcome outcome = SnapshotOutcome::kInProgress;
  uint64_t received_count = 0;  // Consecutive chunks that need no retransmission.
  uint64_t written_count = 0;   // Chunks on disk. This acknowledges them and advances the window.

  bool is_valid() const { return outcome <= SnapshotOutcome::kFailed; }
};

enum class AddressNoticeKind : uint8_t {
  kRequest,
  kReply,
  kRefusal,  // The sender still reaches the recipient's identity at its former address.
};

// The sender's AddressTable. The only message that is accepted with any address epoch.
struct AddressNotice {
  AddressNoticeKind kind = AddressNoticeKind::kRequest;
  std::vector<MemberAddress> moved_members;
  bool is_tentative = false;  // The sender has moved, and may be a copy of a running member.

  bool is_valid() const { return kind <= AddressNoticeKind::kRefusal; }
};

// The most chunks that are sent and not acknowledged.
inline constexpr uint64_t kSnapshotWindowChunks = 8;

using ReplicationBody =
    std::variant<AppendRequest, AppendReply, VoteRequest, VoteReply, ProbeRequest, ProbeReply,
                 FetchRequest, FetchReply, SnapshotChunk, SnapshotReply, ReadIndexRequest,
                 ReadIndexReply, AddressNotice, HealthReport>;

struct ReplicationHeader {
  ShardId shard_id;
  NodeId sender_id;
  NodeId recipient_id;
  IncarnationId sender_incarnation;
  IncarnationId recipient_incarnation;  // Zero if unknown.
  Term term;
};

struct ReplicationMessage {
  ReplicationHeader header;
  ReplicationBody body;
  std::vector<LogEntry> entries;      // What follows an AppendRequest or a FetchReply.
  std::string_view chunk_data;        // What follows a SnapshotChunk. Points into the input.
  AddressEpoch sender_address_epoch;  // Follows the body.
};

// Encodes everything but the entries or the chunk data, which the caller sends after it.
void encode_replication_message(const ReplicationHeader& header, const ReplicationBody& body,
                                FormatVersion version, ByteBuffer& output,
                                AddressEpoch sender_address_epoch = {});
// Returns nullopt if `bytes` is malformed, or if its entries cannot follow `previous`.
std::optional<ReplicationMessage> decode_replication_message(std::string_view bytes);

// Whether `entry` is well formed and can follow the entry at `previous`.
bool is_valid_successor(LogPosition previous, const LogEntry& entry);

}  // namespace slotkv
