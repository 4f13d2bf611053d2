#pragma once

// The disk as the state machines see it: requests go out, and completions come back as inputs.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "util/byte_buffer.h"
#include "util/endpoint.h"
#include "wal/disk_demand.h"
#include "wal/log_entry.h"
#include "wal/member_lifecycle.h"

namespace slotkv {

enum class Durability : uint8_t {
  kFsync,  // A log write completes after fdatasync.
  // A log write completes once it is in the page cache, which saves the latency and CPU time of a
  // sync. It is off by default because a power loss of two nodes can then lose acknowledged writes.
  // Use it where a shard's nodes do not share a power supply. See journal/durability.md.
  kReplicated,
};

struct MemberAddress {
  NodeId id;
  NodeAddress address;
  AddressEpoch epoch;

  friend bool operator==(const MemberAddress&, const MemberAddress&) = default;
};

// What a node must remember besides its log. Synced in either durability mode.
struct HardState {
  ShardId shard_id;
  NodeId node_id;
  Term term;
  NodeId voted_for;
  MemberLifecycle lifecycle;
  static constexpr size_t kVersion1FieldCount = 5;
  // The newest committed membership that a peer has reported while the log lacked it.
  LogPosition missed_membership_position;
  std::vector<MemberAddress> moved_members;  // See AddressTable.

  // Only an active member has a marker, and so can restart with DiskTrust::kVerified.
  bool is_active() const { return std::holds_alternative<ActiveMember>(lifecycle); }
  AddressEpoch get_address_epoch() const {
    const auto own = std::ranges::find(moved_members, node_id, &MemberAddress::id);
    return own != moved_members.end() ? own->epoch : AddressEpoch{};
  }
  friend bool operator==(const HardState&, const HardState&) = default;
};

// Describes the committed state that a checkpoint holds.
struct CheckpointMetadata {
  LogPosition position;
  UnixTime shard_time;
  std::string membership;  // Opaque.
};

// One node's part of a group commit. `hard_state` is never less durable than `entries`.
struct WriteLog {
  std::optional<HardState> hard_state;
  // Consecutive. If the log already has the first one's index, that suffix is replaced.
  std::vector<LogEntry> entries;
  // With Durability::kReplicated: the whole log must be synced before the write completes.
  bool requires_sync = false;

  bool needs_group_commit() const { return !entries.empty() || requires_sync; }
};

// Starts a checkpoint file, discarding an unfinished one.
struct BeginCheckpoint {};
struct AppendCheckpoint {
  ByteBuffer chunk;
};
struct AbortCheckpoint {};
// Syncs the file. A restart still ignores it until ActivateCheckpoint.
struct FinishCheckpoint {
  CheckpointMetadata metadata;
};
// Atomically makes the finished checkpoint the base of the log.
struct ActivateCheckpoint {
  // Set for a snapshot received from a peer: every entry is discarded, and the next one follows the
  // checkpoint. Otherwise the written log must already reach the checkpoint's position.
  bool discards_log = false;
};
// Deletes or recycles the files that the active checkpoint supersedes, and prepares the next log
// segment, so that the log lane does neither.
struct MaintainFiles {
  bool removes_unused_files = false;  // Including those that were kept for reuse.
  bool is_space_scarce = false;  // Then not even the segments that other nodes would reuse stay.
};

using DiskRequest = std::variant<WriteLog, ActivateCheckpoint, BeginCheckpoint, AppendCheckpoint,
                                 AbortCheckpoint, FinishCheckpoint, MaintainFiles>;

// Requests of one lane run and complete in order. The two lanes run concurrently.
enum class DiskLane : uint8_t { kLog, kBulk };

inline DiskLane get_lane(const DiskRequest& request) {
  return std::holds_alternative<WriteLog>(request) ||
                 std::holds_alternative<ActivateCheckpoint>(request)
             ? DiskLane::kLog
             : DiskLane::kBulk;
}

// The result of the oldest outstanding request of `lane`.
struct DiskCompletion {
  DiskLane lane = DiskLane::kLog;
  // After a failed WriteLog any prefix of it may be on disk, and the next WriteLog must repeat or
  // replace its contents. A failed ActivateCheckpoint may be repeated. After any other failed
  // checkpoint request, the rest of that checkpoint fails too.
  Status status;
  bool needs_maintenance = false;  // Asks for one MaintainFiles.
  // The `hard_state` of a failed WriteLog is durable nevertheless. On a full disk only the entries
  // fail, because the state files are overwritten in place.
  bool is_hard_state_stored = false;
};

// A *probe* writes and syncs a small file in a node's data directory, and belongs to no lane.
struct DirectoryProbeState {
  bool is_pending = false;
  Status status;                    // Of the last one that has completed.
  uint64_t server_probe_count = 0;  // The completed probes of all nodes of the server.
};

class DiskQueue {
 public:
  virtual ~DiskQueue() = default;
  // Never blocks and never calls back. Every request gets exactly one DiskCompletion.
  virtual void submit_request(DiskRequest request) = 0;
  // Whether the only outstanding request of DiskLane::kLog is a WriteLog that still waits for its
  // group commit.
  virtual bool can_extend_write() const { return false; }
  // Adds the entries of `extension`, which follow its last one, to that request.
  virtual void extend_write(const WriteLog& /*extension*/) {}
  // Returns whether a checkpoint that `is_due` may begin. The nodes of a server write one at a
  // time, in the order in which they became due. A node loses its position when it is no longer
  // due.
  virtual bool poll_checkpoint_turn(bool is_due) { return is_due; }
  // Of the node's directory or of its server's log, whichever is less. Absent if it is unknown.
  virtual std::optional<uint64_t> read_free_bytes() { return std::nullopt; }
  // Records this node's `demand`, and returns that of all nodes on its file system.
  virtual DiskDemand exchange_demand(const DiskDemand& demand) { return demand; }
  virtual void set_export_advice(const ExportAdvice& /*advice*/) {}
  // Whether only a checkpoint can release this node's entries, because their export has failed.
  virtual bool is_checkpoint_required() const { return false; }
  // The running total of the entries that the other nodes of this server have written.
  virtual uint64_t count_other_log_bytes() const { return 0; }
  // The nodes of a server probe one at a time. A probe gets no DiskCompletion.
  virtual void request_probe() {}
  virtual DirectoryProbeState get_probe_state() const { return {}; }
};

}  // namespace slotkv
