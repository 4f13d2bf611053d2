#pragma once

#include <shared_mutex>

#include "cli/import/command_spool.h"
#include "cli/import/import_options.h"
#include "cli/import/replication_offsets.h"
#include "cli/import/source_libraries.h"
#include "cli/task_group.h"
#include "client/reply.h"
#include "placement/slot_group.h"
#include "storage/merge_conflicts.h"

namespace slotkv::cli {

// Progress of reading is in bytes for files, and in keys for servers.
struct ImportCounters {
  std::atomic<uint64_t> total_file_bytes = 0;
  std::atomic<uint64_t> read_bytes = 0;
  std::atomic<uint64_t> total_source_key_count = 0;
  std::atomic<uint64_t> read_key_count = 0;
  std::atomic<uint64_t> skipped_count = 0;
  std::atomic<uint64_t> excluded_key_count = 0;  // By ImportOptions::keys.
  std::atomic<uint64_t> staged_bytes = 0;  // As CommandSpool::count_argument_bytes counts them.
  std::atomic<uint64_t> published_job_count = 0;
  std::atomic<uint64_t> published_slot_count = 0;
  std::atomic<uint64_t> published_key_count = 0;
};

// The imported values that were dropped because the target has their keys. Thread-safe.
class ConflictReport {
 public:
  // `job_status` is the reply to IMPORT STATUS for a committed job of a run with --merge.
  void add_job(const client::Reply& job_status);
  void print_report() const;

 private:
  mutable std::mutex mutex_;
  MergeConflicts keys_;
};

// What the threads of one `slotkv import` share.
struct ImportContext {
  // Fails with `subject` and `description`, or prints them if the operator has asked to skip.
  Status report_unsupported(std::string_view subject, std::string_view description);
  // Fails with `message`, which says why the copy may lack writes, or warns if that is allowed.
  Status report_incomplete(std::string_view message) const;
  // Fails with `message`, or warns if the operator has confirmed a standalone source's `primary`.
  Status report_unconfirmed_primary(std::string_view message, const Endpoint& primary) const;
  // Returns those of `selected_slots` that have commands in `spool`.
  SlotSet find_spooled_slots(const SlotSet& selected_slots) const;
  // Splits `selected_slots` into the smallest sets that a job can publish: slots and moving groups.
  std::vector<SlotSet> list_job_units(const SlotSet& selected_slots) const;

  const ImportOptions& options;
  Duration timeout;
  SlotSet slots;                         // Those that are read, and then those that are loaded.
  std::vector<SlotGroup> moving_groups;  // Those that --to-shard takes from another shard.
  CommandSpool spool;
  std::vector<SlotSet> followed_shard_slots;  // Of each source shard, with --follow.
  ImportCounters counters;
  ConflictReport conflicts;
  SourceLibraries libraries;
  bool is_backup = false;  // The sources are files that slotkv has written. Set once they are read.
  bool target_clamps_read_counts = false;  // See has_clamped_read_count. Set with --follow.
  // Held exclusively while the source has counted a synchronization, but not yet its marker.
  std::shared_mutex synchronization_mutex;
  TaskGroup tasks;
};

std::string format_key_samples(const MergeConflicts& keys);

inline std::string describe_key(std::string_view name) {
  return format_text("key '{}'", sanitize_text(name));
}

}  // namespace slotkv::cli
