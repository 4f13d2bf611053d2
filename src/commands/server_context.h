#pragma once

#include <array>
#include <string>
#include <vector>

#include "commands/connection_context.h"
#include "commands/scripts/script_engine.h"
#include "commands/slow_log.h"
#include "metrics/health_problem.h"
#include "metrics/node_statistics.h"
#include "replication/serving_state.h"
#include "topology/recovery_state.h"
#include "util/process_control.h"
#include "util/process_monitor.h"
#include "util/slot_set.h"

namespace slotkv {

class ChangeHistory;
class ClusterMap;
class ClusterSettings;
class EventDemand;
class FeedProducer;
class Keyspace;
class LoadProfile;
class PeerSender;
class ReplicatedLog;
class ReplyHistory;
class TransferManager;
class WorkLimiter;

struct ClientTotals {
  size_t client_count = 0;
  size_t waiting_client_count = 0;
  size_t buffer_bytes = 0;
};

// The operations that server commands need from the layer above.
class NodeControl : public ClientDirectory {
 public:
  virtual ClientTotals get_client_totals() const = 0;
  virtual ProcessUsage read_process_usage() = 0;
  virtual uint64_t read_heap_bytes() { return 0; }
  // The time for which the present batch has been running.
  virtual Duration read_batch_duration() = 0;
  virtual MonotonicTime read_profiling_time() { return {}; }
};

// What an agent needs to know to move a node off a saturated event loop.
struct MoveAdvice {
  size_t load_percent = 0;      // The node's share, after a long saturation.
  bool has_move_lease = false;  // It is hot, and the only member of its shard that may move.
  bool must_stay = false;       // Another member may be moving, or hot slots are leaving.
};

// The operations that server commands need from the replica's control plane.
class ShardControl {
 public:
  virtual ~ShardControl() = default;

  virtual std::vector<HealthProblem> list_health_problems() const = 0;
  // Stores the shard in which `map` lists this node, with the slots that `map` assigns to it. The
  // node that `map` names as its primary also starts it.
  virtual Status bootstrap_shard(const ClusterMap& map, const SlotSet& reserved_slots) = 0;
  // On a primary: once the batch commits, the shard's members remove it from the cluster map.
  virtual void retire_shard() = 0;
  // On a primary: stores or deletes kRetiringRecordName.
  virtual void set_retiring(bool is_retiring) = 0;
  // On a primary. See transaction/broken_transactions.h.
  virtual void clear_broken_transactions() = 0;
  // See SpareNode.
  virtual Status become_spare(std::string_view encoded_map) = 0;
  // See MembershipCheck.
  virtual void set_shard_fence(ShardId shard_id, bool is_fenced) = 0;
  virtual Result<std::string> register_substitutes(ShardId shard_id,
                                                   std::string_view encoded_map) = 0;
  // See ReplicatedLog. In a shard that has a primary, it only ends a pending membership check.
  virtual Status force_recovery(std::vector<NodeId> running_ids, bool is_fenced) = 0;
  // See MembershipCheck.
  virtual bool is_new_substitute() const = 0;
  // Says why this node serves no data. Empty if it does.
  virtual std::string describe_unavailability() const = 0;
  // Whether this primary's move for balance waits, because its target may become slow again.
  virtual bool is_balance_postponed() const = 0;
  virtual MoveAdvice get_move_advice() const { return {}; }
};

// An encoded reply that is valid while the cluster map has `map_version`.
struct CachedReply {
  uint64_t map_version = UINT64_MAX;
  bool is_serving = false;  // Whether this node was serving when the reply was encoded.
  ByteBuffer encoded;
};

// See CLIENT PAUSE.
struct ClientPause {
  MonotonicTime end_time = MonotonicTime::min();
  bool includes_reads = false;
};

// The parts of a node that commands use.
struct NodeServices {
  NodeSettings& settings;
  NodeStatistics& statistics;
  const Keyspace& keyspace;
  ReplicatedLog& log;
  ClusterMap& cluster_map;
  TransferManager& transfers;
  ScriptEngine& scripts;
  FeedProducer& feeds;
  EventDemand& event_demand;
  const PeerSender& peers;
  NodeControl& control;
  ShardControl& shard;
  ClockReading now;
  ServingState serving_state = ServingState::kUnconfigured;  // Of the present batch.
  bool needs_control_phases = true;  // An input has arrived for them. See ControlSchedule.
  ClientPause client_pause;
  bool is_membership_check_pending = false;
  RecoveryState recovery_state = RecoveryState::kCurrent;
  SlotSet in_doubt_slots;           // In kAwaitsSkippedShards: a skipped shard may serve them.
  bool is_catalog_complete = true;  // The node has applied all cluster settings and libraries.
  bool has_catalog_copy = true;     // Another shard has reported the same libraries and settings.
  std::array<CachedReply, 2> cluster_slots_replies;  // RESP2 and RESP3.
  SlowLog slow_log;
  std::weak_ptr<BackupCopier> backup;  // Owned by the session that reads it.
  std::vector<std::weak_ptr<BackupCopier>> continuous_backups;  // The same.
  ReplyHistory* replies = nullptr;
  ChangeHistory* changes = nullptr;
  LoadProfile* load_profile = nullptr;                // Set by the Executor.
  const ClusterSettings* cluster_settings = nullptr;  // Set by the ShardManager.
  ProcessControl* process = nullptr;                  // Null in a simulation.
  std::optional<MonotonicTime> restart_mark_time;     // See CLUSTER MARKRESTART.
};

struct ServerContext {
  Arguments arguments;
  Session& session;
  NodeServices& node;
  WorkLimiter* work_limiter = nullptr;  // For a handler that runs a data command.

  // Waiting. A handler that cannot answer yet sets `should_retry` and writes no reply. It then runs
  // again, with the same arguments, at the next WaitEvent::kProgress or once the session's
  // `replication_wait` ends. Its changes are kept, so it must be idempotent. If it has
  // `requires_primary` and the node is deposed, the reply is UNKNOWN.
  bool can_wait = false;  // False inside a transaction or a script.
  bool is_retry = false;
  Duration waited{};
  bool should_retry = false;

  UnixTime now;  // As in ReadContext.
  bool uses_now = false;
  // Set instead of a reply. The transaction or script is rolled back, and runs again later.
  bool needs_later_time = false;
};

}  // namespace slotkv
