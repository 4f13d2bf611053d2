#pragma once

#include "cli/import/replication_link.h"
#include "cli/import/replication_spooler.h"

namespace slotkv::cli {

// Copies one shard of a running source into the spool, and controls its pause.
class ShardReader {
 public:
  // `source_shards` are all those that the import reads.
  ShardReader(ImportContext& context, SourceShard shard,
              const std::vector<SourceShard>& source_shards,
              const client::ConnectionOptions& options)
      : context_(context),
        source_shards_(source_shards),
        shard_(std::move(shard)),
        connection_options_(options),
        link_(context, shard_.endpoint, options),
        stream_(context, shard_, options),
        node_(shard_.endpoint, options, context.options.keys.get_database_index()) {}

  const SourceShard& get_shard() const { return shard_; }
  // Prefixes an error with the shard's endpoint.
  Status add_endpoint(Status status) const;

  // Succeeds only if the source's backlog shows no write, other than expiries, after its entry in
  // the drained offsets of `finished`.
  Status verify_no_writes_since(const FinishedSlots& finished, TargetCluster& target);

  // One thread calls these two in order.
  Status spool_snapshot();
  Status follow_stream(const std::atomic<bool>& should_stop);

  // Any thread may call the rest while follow_stream runs.

  // Waits until everything that the source has executed so far is handled.
  Result<WriteCounts> drain_stream();
  // Starts or extends the pause.
  Status pause_writes(std::chrono::milliseconds duration);
  // Completes the spool with the final state of the paused source.
  Status spool_final_state();
  // Fails if a client may have written a selected key after spool_final_state, if the fence has
  // ended, or if a selected slot has another owner.
  Status confirm_final_state();
  // Follows the last commit and confirm_final_state, which accepts deletions behind the fence.
  Status verify_late_deletions(TargetCluster& target);
  // The replication ID and offset that spool_final_state has reached.
  ReplicationOffsets::value_type get_final_offset() const {
    return {link_.get_replication_id(), {final_offset_, final_write_call_count_}};
  }

 private:
  // Returns the replication ID and offset of the source, which must be a primary.
  Result<std::pair<std::string, int64_t>> fetch_replication_offset();
  Status try_spool_snapshot();
  Status wait_for_earlier_save();
  Status scan_keyspace(std::string_view reason);
  // Returns a text that every write changes, or an empty one if the source reports no counters.
  Result<std::string> fetch_write_counters();
  Status check_topology();
  // A cut-over has the stricter SourceMembers::verify_topology instead.
  Status check_not_replaced();
  Status check_sentinel_primary();
  Status check_follow_support();
  bool is_source_fenced();
  Result<int64_t> fetch_write_call_count();
  Result<client::Reply> run_command(const client::Command& command);

  ImportContext& context_;
  const std::vector<SourceShard>& source_shards_;
  SourceShard shard_;
  client::ConnectionOptions connection_options_;
  ReplicationLink link_;
  std::mutex stream_mutex_;
  ReplicationSpooler stream_;
  std::mutex node_mutex_;
  SourceNode node_;
  bool is_scanning_ = false;
  bool has_stalled_save_ = false;
  bool is_primary_ = false;  // At the latest check_topology.
  std::mutex final_state_mutex_;
  WriteCounts final_counts_;
  bool is_final_state_fenced_ = false;  // The fence has preceded the reading of `final_counts_`.
  int64_t final_offset_ = 0;
  int64_t final_write_call_count_ = 0;
};

}  // namespace slotkv::cli
