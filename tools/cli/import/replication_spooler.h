#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <set>

#include "cli/import/fenced_deletions.h"
#include "cli/import/key_fetcher.h"
#include "cli/import/local_database.h"

namespace slotkv::cli {

// Counts the commands that write a selected key, even in a finished slot.
struct WriteCounts {
  uint64_t client_count = 0;
  uint64_t ambiguous_count = 0;  // Those that satisfy may_pass_fence.
};

// Spools the commands of a replication stream. The spool orders commands only within a slot, so one
// that spans slots cannot be replayed, and neither can one that slotkv lacks or refuses. Its keys
// become dirty: their commands are ignored, and their values are fetched while the source is
// paused. Not thread-safe.
class ReplicationSpooler {
 public:
  ReplicationSpooler(ImportContext& context, const SourceShard& shard,
                     const client::ConnectionOptions& options)
      : context_(context),
        shard_(shard),
        node_(shard.endpoint, options, context.options.keys.get_database_index()) {}

  // They register the keys of the snapshot on which not every command can be replayed.
  ValueSpooler::KeyHandlers make_snapshot_handlers();
  // `info` is the source's reply to INFO.
  void set_source_version(const std::string& info);
  Status handle_command(Arguments arguments);
  // The source must be paused, and all its commands handled.
  Status fetch_dirty_keys();
  // Those after fetch_dirty_keys.
  const FencedDeletions& get_late_deletions() const { return late_deletions_; }
  WriteCounts get_write_counts() const { return write_counts_; }

 private:
  Status handle_write(const std::string& name, Arguments arguments);
  Status handle_unknown_write(const std::string& name, Arguments arguments);
  Result<std::vector<std::string>> fetch_key_names(const std::string& name, Arguments arguments);
  // Spools a command that determines the whole state of its only `key`.
  Status spool_overwrite(std::string_view key, std::initializer_list<std::string_view> command);
  bool can_replay_on_keys(std::string_view name, Arguments arguments) const;
  bool fits_in_log_entry(std::string_view name, Arguments arguments) const;
  void track_field_deadlines(std::string_view name);
  bool can_replay_arguments(const std::string& name, Arguments arguments);
  bool can_replay_offsets(Arguments arguments);
  // Returns whether `key` is selected and in an imported slot. Counts a write to any selected slot.
  Result<bool> register_write(std::string_view key);
  Status mark_dirty(std::string_view key);

  ImportContext& context_;
  const SourceShard& shard_;
  SourceNode node_;
  KeyFetcher fetcher_{context_, node_, shard_.slots};

  bool logs_increment_as_hset_ = true;
  bool claims_deleted_entries_ = false;
  bool clamps_read_count_ = false;
  const KeySelection& selection_ = context_.options.keys;
  std::string imported_database_ = std::to_string(selection_.get_database_index());
  std::string database_index_ = "0";
  std::set<std::string, std::less<>> reported_databases_;
  std::set<std::string, std::less<>> probed_command_names_;
  std::map<std::string, bool> has_single_key_by_command_;
  std::set<std::string, std::less<>> dirty_keys_;
  size_t dirty_key_bytes_ = 0;
  KeyHasher hasher_{0};
  // A collision only makes a key dirty.
  boost::unordered_flat_set<uint64_t> skipped_key_hashes_;  // A replay would create partial values.
  boost::unordered_flat_set<uint64_t> field_deadline_key_hashes_;  // They have had such a deadline.
  std::unique_ptr<LocalDatabase> empty_database_;
  std::unique_ptr<LocalDatabase> string_database_;
  WriteCounts write_counts_;
  bool has_final_state_ = false;
  FencedDeletions late_deletions_;
  bool may_pass_fence_ = false;  // Of the current command.
  std::vector<SlotKey> keys_;    // Of the current command.
};

}  // namespace slotkv::cli
