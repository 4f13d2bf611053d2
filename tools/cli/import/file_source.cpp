#include "cli/import/file_source.h"

#include <bitset>
#include <boost/unordered/unordered_flat_set.hpp>

#include "cli/console.h"
#include "cli/import/aof_manifest.h"
#include "cli/import/aof_replayer.h"
#include "cli/import/rdb_handlers.h"
#include "cli/import/source_node.h"
#include "cli/import/value_spooler.h"
#include "util/slot_filter.h"

namespace slotkv::cli {
namespace {

using SlotBits = std::bitset<kSlotCount>;

std::string format_slot_bits(const SlotBits& bits) {
  return sanitize_text(
      format_slot_set(filter_all_slots([&](Slot slot) { return bits[slot.value]; })));
}

// Finds the keys that several sources have. Only the slots that sources share take memory.
class DuplicateKeyFinder {
 public:
  explicit DuplicateKeyFinder(const CommandSpool& spool) : spool_(spool) {}

  // `key` is about to be spooled, and an earlier source has keys in `slot`.
  Status check_key(std::string_view key, Slot slot) {
    if (!indexed_slots_[slot.value]) {
      indexed_slots_.set(slot.value);
      SLOTKV_RETURN_IF_ERROR(spool_.visit_commands(slot, [this](Arguments arguments) {
        hashes_.insert(hasher_.hash_bytes(arguments[1]));
        return Status{};
      }));
    }
    if (hashes_.insert(hasher_.hash_bytes(key)).second) {
      extended_slots_.set(slot.value);
    } else {
      ++duplicates_.key_count;
      duplicates_.add_sample(key);
    }
    return {};
  }

  // A common key shows that one file is stale, whichever keys the run selects. Only the first keys
  // are stored, because any common key suffices.
  void check_unselected_key(std::string_view key) {
    constexpr size_t kMaxStoredHashCount = 3'000'000;
    const uint64_t hash = hasher_.hash_bytes(key);
    if (unselected_hashes_.contains(hash)) {
      ++duplicates_.key_count;
      duplicates_.add_sample(key);
    } else if (unselected_hashes_.size() < kMaxStoredHashCount) {
      unselected_hashes_.insert(hash);
    }
  }

  const SlotBits& get_shared_slots() const { return indexed_slots_; }
  MergeConflicts take_duplicates() { return std::exchange(duplicates_, {}); }
  // The slots in which a checked key was no duplicate.
  SlotBits take_extended_slots() { return std::exchange(extended_slots_, {}); }

 private:
  const CommandSpool& spool_;
  KeyHasher hasher_{0};
  SlotBits indexed_slots_;
  SlotBits extended_slots_;
  boost::unordered_flat_set<uint64_t> hashes_;
  boost::unordered_flat_set<uint64_t> unselected_hashes_;
  MergeConflicts duplicates_;
};

// Spools the keys that each source's server owned, and checks that the sources fit together.
class SourceMerger final : public RdbKeyRouter {
 public:
  SourceMerger(ImportContext& context, bool has_several_sources)
      : context_(context), has_several_sources_(has_several_sources) {}

  Status spool_source(FileSource& source) {
    earlier_slots_ = populated_slots_;
    importing_slots_ = {};
    is_cluster_node_ = false;
    has_keys_ = false;
    version_ = {};
    SourceFile& file = source.files.front();
    if (source.is_append_only) {
      SLOTKV_ASSIGN_OR_RETURN(const ReplayOutcome outcome,
                              replay_append_only_file(context_, source.files, *this));
      if (source.is_renamed_base && !outcome.has_commands) {
        SLOTKV_RETURN_IF_ERROR(file.add_path(context_.report_incomplete(kDetachedAofBaseMessage)));
      }
      may_have_unmarked_import_ |= outcome.may_have_unmarked_import;
    } else {
      SLOTKV_RETURN_IF_ERROR(file.add_path(read_snapshot_file(file)));
    }
    SLOTKV_RETURN_IF_ERROR(report_duplicates(source));
    possible_cluster_node_count_ += source.is_append_only || may_be_cluster_snapshot() ? 1 : 0;
    has_read_log_ |= source.is_append_only;
    context_.is_backup &= !source.is_append_only && !version_;  // Every server writes its version.
    return report_divided_slots(source);
  }

  Status check_migrating_slots(size_t source_count) const {
    if (may_have_unmarked_import_ && duplicate_finder_.get_shared_slots().any()) {
      SLOTKV_RETURN_IF_ERROR(context_.report_incomplete(
          format_text("several files have keys in slots {}, as during an unfinished slot migration",
                      format_slot_bits(duplicate_finder_.get_shared_slots()))));
    }
    // The owner's file lacks a slot if it was saved after the migration.
    if (const SlotBits missing_slots = omitted_slots_ & ~populated_slots_;
        missing_slots.any() && (source_count > 1 || has_read_log_)) {
      return context_.report_incomplete(format_text(
          "slots {} were migrating, and the files have only the receiving node's partial copy of "
          "them. Save or rewrite the files of all nodes again",
          format_slot_bits(missing_slots)));
    }
    if (omitted_slots_.any()) {
      print_warning("omitted the partial copy of slots {} that a node was receiving in a migration",
                    format_slot_bits(omitted_slots_));
    }
    if (possible_cluster_node_count_ > 1 && !context_.options.has_stable_slots) {
      return context_.report_incomplete(format_text(
          "{} of the sources may be cluster nodes, whose files do not show whether keys moved "
          "between their saves and are in none of them. Import from the running cluster, or add "
          "--stable-slots if no slot was moving from the first save until the last",
          possible_cluster_node_count_));
    }
    return {};
  }

  Status begin_value(const RdbKey& key, ValueType type) override {
    has_keys_ = true;
    const Slot slot = compute_slot(key.name);
    const KeySelection& selection = context_.options.keys;
    if (has_several_sources_ && !importing_slots_.contains(slot) &&
        key.database_index == selection.get_database_index()) {
      if (!selection.matches_name(key.name) || !context_.options.slots.contains(slot)) {
        duplicate_finder_.check_unselected_key(key.name);
      } else if (earlier_slots_[slot.value]) {
        SLOTKV_RETURN_IF_ERROR(duplicate_finder_.check_key(key.name, slot));
      }
    }
    return RdbKeyRouter::begin_value(key, type);
  }

  Status handle_unsupported(const RdbKey* key, std::string_view description) override {
    return key != nullptr && importing_slots_.contains(compute_slot(key->name))
               ? Status{}
               : spooler_->handle_unsupported(key, description);
  }

  Status handle_function_library(std::string_view source) override {
    return spooler_->handle_function_library(source);
  }

  Status handle_slot_import(std::string_view /*job_name*/, const SlotSet& slots) override {
    importing_slots_.insert_set(slots);
    return {};
  }

  void handle_slot_header() override { is_cluster_node_ = true; }

  Status handle_auxiliary_field(std::string_view name, std::string_view value) override {
    if (name == "redis-ver" || name == "valkey-ver") {
      version_ = std::max(version_, parse_source_version(value));
    }
    if (name == "aof-base" && value == "1") {  // Only a pipe gets here.
      return context_.report_incomplete(kDetachedAofBaseMessage);
    }
    // A key that MIGRATE has moved between the snapshots of two nodes can be in neither.
    if (name == "cluster-slot-states" && !value.empty()) {
      return context_.report_incomplete(
          format_text("the source was moving slot {} key by key. Finish its resharding first",
                      sanitize_text(value.substr(0, value.find_first_of("<>")))));
    }
    return {};
  }

 private:
  // A backup has no version. From version 7.4, a cluster node writes a header before each slot.
  bool may_be_cluster_snapshot() const {
    return is_cluster_node_ || (version_ && (!has_keys_ || version_ < SourceVersion{7, 4}));
  }

  RdbHandler* select_handler(RdbKey& key) override {
    const Slot slot = compute_slot(key.name);
    const bool is_omitted = importing_slots_.contains(slot);
    (is_omitted ? omitted_slots_ : populated_slots_)[slot.value] = context_.slots.contains(slot);
    spooler_ = earlier_slots_[slot.value] ? &overwriting_spooler_ : &appending_spooler_;
    return is_omitted ? nullptr : spooler_;
  }

  Status read_snapshot_file(SourceFile& file) {
    SLOTKV_ASSIGN_OR_RETURN(const bool has_more_bytes, file.read_snapshot(context_, *this));
    if (has_more_bytes) {
      return Error{"bytes follow the checksum. An append-only file must be a regular file *.aof"};
    }
    return {};
  }

  // The files whose order is known have already been omitted.
  Status report_duplicates(const FileSource& source) {
    const MergeConflicts duplicates = duplicate_finder_.take_duplicates();
    if (duplicates.key_count == 0) {
      return {};
    }
    return context_.report_incomplete(format_text(
        "{} replaces {} keys of earlier files, such as {}, and nothing shows which file is newer. "
        "It may be that of a lagging replica or of an unfinished slot migration",
        source.path.string(), duplicates.key_count, format_key_samples(duplicates)));
  }

  // A key that MIGRATE has moved between the saves of two nodes can be in neither file.
  Status report_divided_slots(const FileSource& source) {
    const SlotBits divided_slots = duplicate_finder_.take_extended_slots() & cluster_slots_;
    if (!is_cluster_node_) {
      return {};
    }
    cluster_slots_ |= populated_slots_ & ~earlier_slots_;
    if (divided_slots.none()) {
      return {};
    }
    return context_.report_incomplete(format_text(
        "{} and the file of another cluster node have different keys in slots {}, as during a "
        "key-by-key migration. Save the files of all nodes again once it has finished",
        source.path.string(), format_slot_bits(divided_slots)));
  }

  ImportContext& context_;
  bool has_several_sources_;
  SlotSet all_slots_{{kAllSlots}};
  ValueSpooler appending_spooler_{context_, all_slots_, DuplicateKeys::kImpossible};
  ValueSpooler overwriting_spooler_{context_, all_slots_, DuplicateKeys::kPossible};
  ValueSpooler* spooler_ = &appending_spooler_;  // Has received the latest value.
  DuplicateKeyFinder duplicate_finder_{context_.spool};

  // Of the current source.
  SlotSet importing_slots_;
  bool is_cluster_node_ = false;
  bool has_keys_ = false;
  std::optional<SourceVersion> version_;

  SlotBits earlier_slots_;  // Populated before the current source.
  SlotBits populated_slots_;
  SlotBits omitted_slots_;
  SlotBits cluster_slots_;  // First populated by a cluster node.
  size_t possible_cluster_node_count_ = 0;
  bool has_read_log_ = false;
  bool may_have_unmarked_import_ = false;
};

}  // namespace

Status spool_file_sources(ImportContext& context, std::span<FileSource> sources) {
  for (const FileSource& source : sources) {
    context.counters.total_file_bytes += source.is_append_only ? count_replayed_bytes(source.files)
                                                               : source.files.front().get_size();
  }
  context.is_backup = true;
  SourceMerger merger(context, sources.size() > 1);
  for (FileSource& source : sources) {
    SLOTKV_RETURN_IF_ERROR(merger.spool_source(source));
  }
  return merger.check_migrating_slots(sources.size());
}

uint64_t compute_content_digest(std::span<const FileSource> sources) {
  std::string digests;
  for (const FileSource& source : sources) {
    for (const SourceFile& file : source.files) {
      digests += file.compute_content_digest();
    }
  }
  return XXH3_64bits(digests.data(), digests.size());
}

}  // namespace slotkv::cli
