#include "wal/stored_log.h"

#include <algorithm>

#include "util/log.h"
#include "wal/entry_file.h"

namespace slotkv {
namespace {

constexpr uint64_t kSpansPerSegment = 128;

// Returns false if the partition ends early, or continues a later state.
Result<bool> load_partition(const PartitionReference& reference, const PartitionSource& source,
                            EntrySequencer& sequencer, StoredLog& log) {
  const Partition* partition = source.find_partition(reference.id);
  if (partition == nullptr) {
    return false;
  }
  const uint64_t end_write = reference.end_write.value_or(UINT64_MAX);
  SLOTKV_RETURN_IF_ERROR(read_partition_writes(
      *source.file_system, *partition, log.write_count,
      [&](const WriteHeader& header, std::vector<LogEntry>& entries) -> Result<bool> {
        if (header.write_number >= end_write || header.state_generation > log.state.generation) {
          return false;
        }
        log.spans.add_write(log.write_count++, entries);
        SLOTKV_RETURN_IF_ERROR(sequencer.add_write(entries, log.write_count));
        return true;
      }));
  const uint64_t stored_end_write =
      partition->extents.empty() ? 0 : partition->extents.back().end_write;
  return log.write_count >= reference.end_write.value_or(stored_end_write);
}

Status export_absent_node(CommonLog& log, FileSystem& file_system,
                          StateStore<DirectoryState>& state_store) {
  const DirectoryState& state = state_store.get_state();
  EntryFileWriter writer(file_system, choose_entry_file_number(state),
                         static_cast<uint32_t>(state.run_id));
  EntrySequencer sequencer(state,
                           [&](const LogEntry& entry) { return writer.append_entry(entry); });
  SLOTKV_ASSIGN_OR_RETURN(StoredLog stored,
                          load_stored_log(file_system, state, log.copy_partitions(state.partitions),
                                          log.get_options(), sequencer));
  SLOTKV_ASSIGN_OR_RETURN(const std::optional<EntryFile> file, writer.finish_file());
  replace_log(stored.state, file, stored.write_count);
  stored.state.is_damaged |= stored.has_lost_writes && !records_damage(state.hard_state);
  return state_store.rewrite_state(std::move(stored.state));
}

bool refers_to_partition(const DirectoryState& state, PartitionId id) {
  return std::ranges::count(state.partitions, id, &PartitionReference::id) > 0;
}

// Returns the state that the directory has afterwards.
Result<DirectoryState> complete_directory(CommonLog& log, const std::string& path,
                                          std::span<const PartitionId> ids) {
  const DirectoryOpener& open_directory = log.get_directory_opener();
  Result<std::shared_ptr<FileSystem>> file_system = open_directory(path, DirectoryAccess::kLocked);
  const bool is_locked = static_cast<bool>(file_system);
  if (!is_locked) {  // The node runs in another server, which exports its entries itself.
    SLOTKV_ASSIGN_OR_RETURN(file_system, open_directory(path, DirectoryAccess::kUnlocked));
  }
  if (*file_system == nullptr) {
    return {};
  }
  StateStore<DirectoryState> state_store(**file_system);
  Status status = state_store.load_state();
  const auto is_needed = std::bind_front(refers_to_partition, std::cref(state_store.get_state()));
  if (status && is_locked && std::ranges::any_of(ids, is_needed)) {
    log_info("exporting the log entries of the stopped node in {}", path);
    status = export_absent_node(log, **file_system, state_store);
  }
  if (!status && is_locked && status.get_error().code == ErrorCode::kCorruption) {
    return {};  // Its next start quarantines the directory.
  }
  SLOTKV_RETURN_IF_ERROR(status);
  return state_store.get_state();
}

}  // namespace

void WriteSpans::add_write(uint64_t write_number, std::span<const LogEntry> entries) {
  if (spans_.empty() || open_span_bytes_ >= max_span_bytes_) {
    spans_.push_back({write_number});
    open_span_bytes_ = 0;
  }
  for (const LogEntry& entry : entries) {
    open_span_bytes_ += entry.get_encoded().size();
  }
  spans_.back().max_index = std::max(spans_.back().max_index, entries.back().get_position().index);
}

WriteSpans::WriteSpans(const LogOptions& options)
    : max_span_bytes_(options.max_segment_bytes / kSpansPerSegment) {}

std::optional<uint64_t> WriteSpans::find_first_write_after(LogIndex index) const {
  const auto found =
      std::ranges::find_if(spans_, [&](const Span& span) { return span.max_index > index; });
  return found != spans_.end() ? std::optional(found->first_write) : std::nullopt;
}

void WriteSpans::release_writes_before(uint64_t write_number) {
  while (!spans_.empty() && spans_.front().first_write < write_number) {
    spans_.pop_front();
  }
}

bool records_damage(const HardState& state) {
  const auto* recovering = std::get_if<RecoveringMember>(&state.lifecycle);
  return recovering != nullptr && recovering->is_damaged;
}

Result<StoredLog> load_stored_log(FileSystem& file_system, const DirectoryState& state,
                                  const PartitionSource& source, const LogOptions& options,
                                  EntrySequencer& sequencer) {
  StoredLog log{.state = state, .write_count = state.first_write, .spans = WriteSpans(options)};
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_names());
  for (const EntryFile& file : state.entry_files) {
    SLOTKV_RETURN_IF_ERROR(require_file(kEntryFile, file.reference.file_number, names));
    SLOTKV_RETURN_IF_ERROR(read_entry_file(file_system, file, options.reads_ahead,
                                           [&](std::vector<LogEntry>& entries) {
                                             return sequencer.add_write(entries, state.first_write);
                                           }));
  }
  log.state.partitions.clear();
  for (const PartitionReference& reference : state.partitions) {
    const uint64_t first_write = log.write_count;
    SLOTKV_ASSIGN_OR_RETURN(const bool is_complete,
                            load_partition(reference, source, sequencer, log));
    if (log.write_count > first_write) {
      log.state.partitions.push_back({reference.id, log.write_count});
    }
    if (!is_complete) {
      log.has_lost_writes = true;
      break;
    }
  }
  SLOTKV_RETURN_IF_ERROR(sequencer.finish_log(log.write_count));
  if (log.write_count < state.checkpoint_write_count) {  // The sequencer has dropped all entries.
    replace_log(log.state, std::nullopt, log.write_count);
    log.spans.release_writes_before(log.write_count);
  }
  return log;
}

void drop_writes_before(DirectoryState& state, uint64_t first_write) {
  state.first_write = first_write;
  std::erase_if(state.partitions, [&](const PartitionReference& reference) {
    return reference.end_write.value_or(UINT64_MAX) <= first_write;
  });
}

void replace_log(DirectoryState& state, const std::optional<EntryFile>& file,
                 uint64_t write_count) {
  state.legacy_start = {};
  state.legacy_inherited_batch_count = 0;
  state.legacy_partition_id = {};
  state.entry_files.clear();
  if (file) {
    state.entry_files.push_back(*file);
  }
  state.first_write = write_count;
  state.partitions.clear();
  state.checkpoint_write_count = std::min(state.checkpoint_write_count, write_count);
}

uint64_t choose_entry_file_number(const DirectoryState& state) {
  return state.entry_files.empty() ? 1 : state.entry_files.back().reference.file_number + 1;
}

Status evict_absent_node(CommonLog& log, const std::string& owner_path) {
  // A partition that is sealed later may be newer than the state that is read here.
  const std::vector<PartitionId> ids = log.list_orphan_ids(owner_path);
  SLOTKV_ASSIGN_OR_RETURN(const DirectoryState state, complete_directory(log, owner_path, ids));
  for (const PartitionId id : ids) {
    if (!refers_to_partition(state, id)) {
      log.release_orphan(id);
    }
  }
  return {};
}

}  // namespace slotkv
