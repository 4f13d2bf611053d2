#pragma once

#include <functional>
#include <map>
#include <memory>
#include <ranges>

#include "cli/cluster/cluster_client.h"
#include "cli/import/source_node.h"
#include "cli/mirror/command_groups.h"
#include "cli/mirror/mirror_options.h"
#include "cli/mirror/mirror_state.h"

namespace slotkv::cli {

// The cluster or server that a mirror writes to. While it is *fenced*, it refuses other writers.
class MirrorTarget {
 public:
  static Result<std::unique_ptr<MirrorTarget>> open_target(const MirrorOptions& options,
                                                           uint64_t mirror_id, Duration timeout);
  virtual ~MirrorTarget() = default;

  // Also finds the primaries, which the other functions require.
  virtual Result<TargetIdentity> refresh_identity() = 0;
  // Returns TargetIdentity::clock_offset of the primaries that have answered, even after a failure.
  virtual std::optional<Duration> get_clock_offset() const { return std::nullopt; }
  virtual Status set_fence() = 0;
  // Replaces the identity's fenced_servers and sync_record, which refresh_identity then extends.
  virtual void load_server_records(const MirrorState& /*state*/) {}
  // Makes refresh_identity compare the keys of a new Redis primary with the stored census, unless
  // the other servers prove that it has no other client's write.
  virtual void enable_census_check(const std::filesystem::path& /*directory*/) {}
  // Follows refresh_identity. Fails if a primary has changed since, or lacks this mirror's fence.
  virtual Result<std::vector<CensusPrimary>> fetch_census_primaries() {
    return std::vector<CensusPrimary>();
  }
  // Follows refresh_identity, and the application of `state`, which is stored in `directory`. See
  // CensusCheck for the result. Reads nothing unless the census has a deadline after `min_time`.
  virtual Result<UnixTime> find_latest_missing_deadline(const std::filesystem::path& /*directory*/,
                                                        const MirrorState& /*state*/,
                                                        UnixTime /*min_time*/) {
    return UnixTime{};
  }
  // Fails if a replica stays fenced, unless `skips_unreachable` and the target is standalone.
  virtual Status lift_fence(bool skips_unreachable) = 0;
  // Makes this mirror the only one that may write to the fenced target, until the fence is lifted.
  virtual Status store_fence_owner() = 0;
  // Follows a refresh_identity that shows this mirror as the owner. See fence_marker.h.
  virtual Status store_fence_markers() { return {}; }
  // These follow refresh_identity, and do nothing on a slotkv cluster. See FencedServers and
  // SyncRecord.
  virtual Status check_not_replaced(bool /*asks_all_servers*/) { return {}; }
  virtual Status check_no_unseen_replica() { return {}; }
  virtual Status wait_for_replicas(Duration /*timeout*/) { return {}; }
  // Unlike the identity, it survives restarts and failovers.
  virtual std::string get_name() const = 0;
  // Zero unless the target is a slotkv cluster.
  virtual ClusterId get_cluster_id() const { return {}; }

  Result<std::vector<std::string>> list_keys();
  // Runs `state.commands`, and erases those of each key that succeeds. Appends the keys that the
  // target has refused to `refused_keys`, and fails if any other remains. Afterwards no command of
  // an earlier connection can run, even if its process was killed. The readers and copies of a
  // slotkv cluster get the whole position or none of it.
  Status apply_commands(MirrorState& state, std::vector<RefusedKey>& refused_keys);
  // Does nothing unless the target is a slotkv cluster. See FeedPosition for `records`.
  virtual Status replace_import_records(const std::string& /*records*/) { return {}; }

  // Returns the primaries on each of which a library must be loaded.
  virtual std::vector<Endpoint> list_library_nodes() const;
  // Runs a subcommand of FUNCTION. With `passes_fence`, the mirror must own the fence.
  Result<client::Reply> run_library_command(const Endpoint& primary, const client::Command& command,
                                            bool passes_fence);

 protected:
  MirrorTarget(client::ConnectionOptions options, uint64_t mirror_id);

  static constexpr const char* kArgumentLimitSetting = "proto-max-bulk-len";
  // `reply` is that of CONFIG GET for this setting.
  static void apply_argument_limit(const client::Reply& reply, TargetLimits& limits);

  virtual GroupScope get_widest_scope() const { return GroupScope::kShard; }
  // Whether the target has cross-shard transactions, and may be serving readers.
  virtual bool accepts_position_transaction() const { return false; }
  // See kMirrorIncompleteSetting. Does nothing unless the target is a slotkv cluster.
  virtual Status set_incomplete(bool /*is_incomplete*/) { return {}; }
  // Queues the requests that run each of `groups`, and returns the reply count of each.
  virtual Result<std::vector<size_t>> queue_groups(client::Connection& connection,
                                                   std::span<const CommandGroup> groups) = 0;
  virtual Result<client::Reply> run_behind_fence(const Endpoint& primary,
                                                 const client::Command& command) = 0;
  virtual Status scan_keys(std::vector<std::string>& keys) = 0;
  // Returns the term to which the node must restrict the writes of the new `connection`, or zero.
  virtual Result<uint64_t> prepare_connection(client::Connection& connection) = 0;
  void set_primaries(const std::vector<SourceShard>& shards);
  // Calls for different primaries may be concurrent.
  Result<client::Connection*> get_connection(const Endpoint& primary);
  // Follows an error, which may mean that the term of the connection has ended.
  void close_connection(const Endpoint& primary) { primaries_.at(primary).connection.reset(); }
  // Runs the iteration of `command_name`, and sends each cursor to the result of `select_primary`.
  Status scan_with_cursor(const std::string& command_name,
                          const std::function<Endpoint(const std::string& cursor)>& select_primary,
                          std::vector<std::string>& keys, size_t page_key_count = 10000);

  struct Primary {
    SlotSet slots;
    ShardId shard_id;  // Zero unless the target is a slotkv cluster.
    std::optional<client::Connection> connection;
    GroupLimits group_limits;
  };

  const client::ConnectionOptions options_;
  const std::string owner_id_;  // The mirror's ID as text.
  std::map<Endpoint, Primary> primaries_;
  std::vector<const Endpoint*> primaries_by_slot_;

 private:
  // The part of apply_commands for one primary.
  struct PrimaryTask {
    std::vector<SlotCommand> commands;
    ShardPosition position;
    std::vector<CommandGroup> failed_groups;
    std::vector<RefusedKey> refused_keys;
    Status status;
  };

  // See run_position_transaction for the result.
  Result<bool> apply_atomically(const std::map<Endpoint, PrimaryTask>& tasks);
  // If either fails, no command of `task` counts as applied.
  Status run_primary_task(const Endpoint& primary, PrimaryTask& task);
  Status store_shard_position(const Endpoint& primary, uint64_t position_number, PrimaryTask& task);
  // Returns the first error reply of each group, or an empty text.
  Result<std::vector<std::string>> send_groups(client::Connection& connection,
                                               std::span<const CommandGroup> groups);
  Status close_earlier_connections(client::Connection& connection) const;
};

std::unique_ptr<MirrorTarget> make_redis_target(const SourceNode& seed, uint64_t database_index,
                                                uint64_t mirror_id);
Result<std::unique_ptr<MirrorTarget>> open_slotkv_target(const SourceNode& seed, uint64_t mirror_id,
                                                         Duration timeout);

}  // namespace slotkv::cli
