#pragma once

#include "cli/import/replication_link.h"
#include "cli/import/stream_spooler.h"

namespace slotkv::cli {

// Copies one shard of a running source into the spool, and controls its pause.
class ShardReader {
 public:
  ShardReader(ImportContext& context, SourceShard shard, const client::ConnectionOptions& options)
      : context_(context),
        shard_(std::move(shard)),
        link_(context, shard_.endpoint, options),
        stream_(context, shard_, options),
        node_(shard_.endpoint, options) {}

  const SourceShard& get_shard() const { return shard_; }
  // Prefixes an error with the shard's endpoint.
  Status add_endpoint(Status status) const;

  // One thread calls these two in order.
  Status spool_snapshot();
  Status follow_stream(const std::atomic<bool>& should_stop);

  // Any thread may call the rest while follow_stream runs.

  // Waits until everything that the source has executed so far is handled. Returns the write count.
  Result<uint64_t> drain_stream();
  // Starts or extends the pause.
  Status pause_writes();
  Status resume_writes();
  // Completes the spool with the final state of the paused source.
  Status spool_final_state();
  // Extends the pause, and fails if an imported slot was written after spool_final_state.
  Status confirm_pause();

 private:
  Status try_spool_snapshot();
  Status scan_keyspace(std::string_view reason);
  Status check_topology();
  Status check_follow_support();
  Result<client::Reply> run_command(const client::Command& command);

  ImportContext& context_;
  SourceShard shard_;
  ReplicationLink link_;
  std::mutex stream_mutex_;
  StreamSpooler stream_;
  std::mutex node_mutex_;
  SourceNode node_;
  bool is_scanning_ = false;
  uint64_t final_write_count_ = 0;
};

}  // namespace slotkv::cli
