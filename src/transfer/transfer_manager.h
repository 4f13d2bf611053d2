#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "storage/keyspace.h"
#include "topology/cluster_map.h"
#include "topology/map_update.h"
#include "transfer/transfer_config.h"
#include "transfer/transfer_environment.h"
#include "util/peer_sender.h"

namespace slotkv {

class ImportJobs;
class MigrationControl;
class SlotRecovery;
enum class StepProgress : uint8_t;

enum class MovePhase : uint8_t {
  kMigrating,  // Source: writes have stopped.
  kImporting,  // Target: staging. The source still owns the slot.
  kPrepared,   // Target: the source may already have handed the slot off.
};

struct SlotMove {
  MovePhase phase = MovePhase::kMigrating;
  ShardId peer_shard_id;
};

struct MovingSlot {
  Slot slot;
  SlotMove move;
};

// The fields of INFO import. All but the last are zero when no transfer runs.
struct ImportGauges {
  uint64_t import_jobs = 0;
  uint64_t import_sources = 0;
  uint64_t importing_slots = 0;
  uint64_t migrating_slots = 0;
  uint64_t import_memory_bytes = 0;
  uint64_t import_budget_bytes = 0;
};

// Runs a shard's migrations and imports. Their replicated state is in the keyspace's control
// records whose names start with "transfer/". Performs no I/O and reads no clock.
//
// It works on speculative state, as a command does. `confirmed_peers` holds each message until the
// batch in which it was sent is committed and a quorum has confirmed this primary, and drops it if
// the primary is deposed first. So peers only ever receive committed facts. `peers` sends at once,
// and carries only probes and relayed messages.
class TransferManager {
 public:
  // `config` may change between batches.
  TransferManager(const TransferConfig& config, Keyspace& keyspace, const ClusterMap& cluster_map,
                  PeerSender& confirmed_peers, PeerSender& peers, uint64_t random_seed);
  ~TransferManager();

  // Queues a message of PeerChannel::kTransfer for run_jobs, or relays it to the primary.
  void handle_message(const Endpoint& sender, std::string_view message);
  // Part of such a message has arrived.
  void handle_partial_message(const Endpoint& sender);
  void handle_client_closed(ClientId client_id);
  // Reports a changed or deleted control record of any name, this object's own writes included.
  void handle_record_change(std::string_view name);

  // Starts each batch, on every node, after the record changes were reported. Changes no replicated
  // state.
  void begin_batch(const TransferEnvironment& environment);
  // Follows the last client request of each batch, before the batch is sealed. Records the progress
  // of the imports that the batch has advanced.
  void finish_client_batch();
  // Ends each batch, on every node, while the keyspace's open batch is empty. A primary processes
  // messages, timers and a bounded amount of data. Returns at once if there is no job.
  // `next_log_index` replaces that of begin_batch, which the requests' entry may have taken.
  void run_jobs(uint64_t next_log_index);
  MonotonicTime get_next_wakeup() const;

  // Returns the move that `slot` is part of. A slot that is still being copied from this shard, or
  // that this shard owns and imports keys into, has none.
  std::optional<SlotMove> find_move(Slot slot) const;
  // The slots whose writes wait, because they outrun an outgoing migration. See BacklogMonitor.
  const SlotSet& get_throttled_slots() const { return throttled_slots_; }
  // The owned slots of the NOCONFLICT imports whose pulls are prepared. Such an import has checked
  // its conflicts and can no longer roll back, so their writes wait for its publication.
  const SlotSet& get_publishing_slots() const { return publishing_slots_; }
  bool is_import_source(ClientId client_id) const;
  // The share of the import budget for the buffered input of all sources.
  uint64_t get_max_source_buffer_bytes() const;
  // The import input that one loop iteration may accept at the present load.
  size_t get_iteration_bytes() const;
  // Returns whether an import command may run now. Otherwise it has a turn at
  // find_import_resume_time.
  bool reserve_import_turn();
  // Returns the running time at which an import command should try again, or nothing for now.
  std::optional<MonotonicTime> find_import_resume_time() const;
  // Serving memory that committing imports and accepted migrations will occupy.
  uint64_t get_reserved_serving_bytes() const;

  ImportGauges get_import_gauges() const;
  // Every slot for which find_move has a result, in ascending order.
  std::vector<MovingSlot> list_moving_slots() const;
  // On a primary, each outgoing migration whose handoff is imminent, or decided but not yet in the
  // cluster map.
  std::vector<SlotDeparture> list_departures() const;
  // Whether a job runs, or a decision is not yet confirmed by its target.
  bool has_unfinished_jobs() const;
  std::vector<std::string> describe_stalled_jobs() const;

  // The operations behind the client commands.
  // Sets a control record that belongs to no job, in the open batch.
  void store_record(std::string_view name, std::string_view value);

  ImportJobs& get_imports();
  MigrationControl& get_migrations();
  SlotRecovery& get_recovery();

 private:
  struct Components;

  void advance_jobs();
  // Returns the result of MigrationTarget::admit_queued_jobs.
  StepProgress advance_migrations();
  void process_messages();

  std::unique_ptr<Components> components_;
  SlotSet throttled_slots_;
  SlotSet publishing_slots_;
  uint64_t restored_term_ = 0;  // The last in which the listed fingerprints were restored.
};

}  // namespace slotkv
