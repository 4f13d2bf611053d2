#include "wal/data_directory.h"

#include <algorithm>
#include <tuple>

#include "util/address_epoch.h"
#include "util/log.h"
#include "wal/entry_file.h"

namespace slotkv {
namespace {

// A directory that has moved finds the marker of another node, or of its own earlier address.
uint32_t compute_owner_hash(const HardState& state) {
  return static_cast<uint32_t>(state.node_id.value) ^ get_move_id(state.get_address_epoch());
}

DiskTrust assess_trust(const DirectoryState& state, uint64_t batch_count,
                       const std::optional<Marker>& marker) {
  if (state.is_damaged) {
    return DiskTrust::kDamaged;
  }
  if (!state.hard_state.node_id) {
    return DiskTrust::kEmpty;
  }
  if (!marker || marker->owner_hash != compute_owner_hash(state.hard_state)) {
    return DiskTrust::kUnverified;
  }
  const bool is_same_run =
      marker->run_id == state.run_id || marker->run_id == state.verified_run_id;
  if (!is_same_run || state.generation < marker->state_generation ||
      batch_count < marker->batch_count) {
    log_warning(
        "data directory is an old copy or has lost writes: it has run_id={:x} generation={} "
        "batch_count={}, but its marker has run_id={:x} generation={} batch_count={}",
        state.run_id, state.generation, batch_count, marker->run_id, marker->state_generation,
        marker->batch_count);
    return DiskTrust::kDamaged;
  }
  return state.hard_state.is_active() ? DiskTrust::kVerified : DiskTrust::kUnverified;
}

// A directory whose log continues in an agent's shared log is no more current than its partition.
DiskTrust limit_trust(DiskTrust trust, const std::optional<SharedPartition>& partition,
                      Durability durability) {
  const bool may_have_lost_power =
      durability == Durability::kReplicated && trust == DiskTrust::kUnverified;
  if (trust == DiskTrust::kEmpty || may_have_lost_power || (partition && partition->is_verified)) {
    return trust;
  }
  log_warning("the latest entries of the data directory are in a shared log that {}",
              partition ? "may be an old copy" : "is missing or damaged");
  return partition ? std::max(trust, DiskTrust::kUnverified) : DiskTrust::kDamaged;
}

}  // namespace

DataDirectory::DataDirectory(FileSystem& file_system, std::string path, MarkerStore& marker_store,
                             CommonLog& log, uint64_t random_seed)
    : file_system_(file_system),
      path_(std::move(path)),
      marker_store_(marker_store),
      log_(log),
      random_(random_seed),
      checkpoint_store_(file_system, random_()),
      state_store_(file_system),
      spans_(log.get_options()) {}

Result<LoadOutcome> DataDirectory::load_contents(StoredStateLoader& loader,
                                                 const SharedPartitionReader& read_partition) {
  SLOTKV_CHECK(partition_tag_ == 0);
  // The previous process may have died between a directory operation and its sync.
  SLOTKV_RETURN_IF_ERROR(file_system_.sync_directory());
  const Status status = load_files(loader, read_partition);
  if (status) {
    return LoadOutcome::kLoaded;
  }
  if (status.get_error().code == ErrorCode::kCorruption) {
    SLOTKV_RETURN_IF_ERROR(quarantine_directory(status.get_error()));
    return LoadOutcome::kQuarantined;
  }
  if (partition_tag_ != 0) {
    std::ignore = log_.seal_partitions(path_);
  }
  return status.get_error();
}

Status DataDirectory::load_files(StoredStateLoader& loader,
                                 const SharedPartitionReader& read_partition) {
  SLOTKV_RETURN_IF_ERROR(state_store_.load_state());
  if (get_state().generation == 0) {
    // Any other file without a state file would look like corruption.
    SLOTKV_RETURN_IF_ERROR(state_store_.write_state({}));
  }
  loader.begin_loading(get_state().hard_state.shard_id);
  SLOTKV_RETURN_IF_ERROR(load_checkpoint(loader));
  SLOTKV_RETURN_IF_ERROR(log_.load_log(/*should_quarantine=*/!has_log_in_directory()));
  std::optional<SharedPartition> legacy_partition;
  SLOTKV_ASSIGN_OR_RETURN(StoredLog stored, load_entries(loader, read_partition, legacy_partition));

  SLOTKV_ASSIGN_OR_RETURN(const std::optional<Marker> marker, marker_store_.read_marker());
  DiskTrust trust = assess_trust(get_state(), stored.write_count, marker);
  if (get_state().legacy_partition_id) {
    trust = limit_trust(trust, legacy_partition, log_.get_options().durability);
  }
  if (stored.has_lost_writes && trust != DiskTrust::kEmpty) {
    log_warning(
        "data directory is an old copy or has lost writes: the log in {} does not continue it "
        "after write_count={}",
        resolve_relative_path(path_, get_state().log_path), stored.write_count);
    if (!records_damage(get_state().hard_state)) {
      trust = DiskTrust::kDamaged;
    }
  }
  SLOTKV_RETURN_IF_ERROR(begin_run(std::move(stored), trust, marker));
  loader.finish_loading(get_state().hard_state, trust);
  return {};
}

Status DataDirectory::load_checkpoint(StoredStateLoader& loader) {
  const std::optional<CheckpointReference>& checkpoint = get_state().checkpoint;
  if (!checkpoint) {
    return {};
  }
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system_.list_names());
  SLOTKV_RETURN_IF_ERROR(require_file(kCheckpointFile, checkpoint->file_number, names));
  SLOTKV_ASSIGN_OR_RETURN(
      const CheckpointMetadata metadata,
      read_checkpoint_file(file_system_, kCheckpointFile, *checkpoint,
                           log_.get_options().reads_ahead,
                           std::bind_front(&StoredStateLoader::load_checkpoint_chunk, &loader)));
  if (const Status status = loader.load_checkpoint_metadata(metadata); !status) {
    return make_error("cannot load the metadata of {}: {}",
                      format_file_name(kCheckpointFile, checkpoint->file_number),
                      status.get_error().message);
  }
  return {};
}

// Entries from anywhere but the entry files and this server's log are exported while they load.
Result<StoredLog> DataDirectory::load_entries(StoredStateLoader& loader,
                                              const SharedPartitionReader& read_partition,
                                              std::optional<SharedPartition>& legacy_partition) {
  const DirectoryState& state = get_state();
  const LogOptions& options = log_.get_options();
  PartitionSource source = log_.copy_partitions(state.partitions);
  SLOTKV_RETURN_IF_ERROR(log_.sync_partitions(source));
  const bool is_legacy = state.legacy_start.segment_number != 0;
  const bool is_foreign = !state.partitions.empty() && source.partitions.empty() &&
                          resolve_relative_path(path_, state.log_path) != log_.get_path();
  if (is_foreign) {
    SLOTKV_ASSIGN_OR_RETURN(source, open_foreign_log());
  }
  is_log_missing_ = !state.partitions.empty() && source.partitions.empty();
  const bool should_export = is_legacy || (is_foreign && !is_log_missing_);
  EntryFileWriter writer(file_system_, choose_entry_file_number(state),
                         static_cast<uint32_t>(random_()));
  EntrySequencer sequencer(state, [&](LogEntry entry) -> Status {
    if (should_export) {
      SLOTKV_RETURN_IF_ERROR(writer.append_entry(entry));
    }
    return loader.load_entry(std::move(entry));
  });

  StoredLog stored{.state = state, .spans = WriteSpans(options)};
  if (is_legacy) {
    SLOTKV_ASSIGN_OR_RETURN(LegacyLog legacy, load_legacy_log(file_system_, state, read_partition,
                                                              options.reads_ahead, sequencer));
    stored.write_count = legacy.batch_count;
    legacy_partition = std::move(legacy.partition);
  } else {
    SLOTKV_ASSIGN_OR_RETURN(stored,
                            load_stored_log(file_system_, state, source, options, sequencer));
  }
  if (should_export) {
    SLOTKV_ASSIGN_OR_RETURN(const std::optional<EntryFile> file, writer.finish_file());
    replace_log(stored.state, file, stored.write_count);
  }
  last_index_ = sequencer.get_last_position().index;
  return stored;
}

Result<PartitionSource> DataDirectory::open_foreign_log() {
  const std::string log_path = resolve_relative_path(path_, get_state().log_path);
  PartitionSource source{.file_system = &file_system_};
  if (log_path != path_) {
    SLOTKV_ASSIGN_OR_RETURN(source.foreign_file_system,
                            log_.get_directory_opener()(log_path, DirectoryAccess::kUnlocked));
    source.file_system = source.foreign_file_system.get();
  }
  if (source.file_system == nullptr) {
    return source;
  }
  Result<std::vector<Partition>> partitions = read_foreign_partitions(
      *source.file_system, get_state().partitions, log_.get_options().reads_ahead);
  if (!partitions) {
    return make_error("its latest entries are in the log in {}: {}", log_path,
                      partitions.get_error().message);
  }
  source.partitions = *std::move(partitions);
  return source;
}

Status DataDirectory::begin_run(StoredLog stored, DiskTrust trust,
                                const std::optional<Marker>& marker) {
  write_count_ = stored.write_count;
  spans_ = std::move(stored.spans);
  DirectoryState state = is_log_missing_ ? get_state() : stored.state;
  state.run_id = random_() | 1;
  state.verified_run_id = trust == DiskTrust::kVerified ? marker->run_id : 0;
  state.is_damaged = trust == DiskTrust::kDamaged;
  if (!is_log_missing_) {
    SLOTKV_RETURN_IF_ERROR(add_partition(state));
  }
  if (trust == DiskTrust::kEmpty || trust == DiskTrust::kUnverified) {
    // A leftover marker would contradict the new run ID.
    SLOTKV_RETURN_IF_ERROR(marker_store_.remove_marker());
  }
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system_.list_names());
  for (const uint64_t number : find_file_numbers(kEntryFile, names)) {
    pinned_entry_file_numbers_.insert(number);
    next_entry_file_number_ = number + 1;
  }
  SLOTKV_RETURN_IF_ERROR(write_state(state));
  is_marker_enabled_ = trust == DiskTrust::kVerified;
  SLOTKV_RETURN_IF_ERROR(update_marker());
  other_appended_bytes_ = log_.get_appended_bytes();
  return remove_leftover_files();
}

Status DataDirectory::add_partition(DirectoryState& state) {
  const PartitionId id{random_() | 1};
  if (!state.directory_id) {
    state.directory_id = DirectoryId{id.value};
  }
  SLOTKV_ASSIGN_OR_RETURN(partition_tag_, log_.open_partition(id, path_, state.directory_id));
  state.log_path = make_relative_path(path_, log_.get_path());
  state.partitions.push_back({id});
  return {};
}

Status DataDirectory::abandon_missing_log() {
  if (!is_log_missing_) {
    return {};
  }
  DirectoryState state = get_state();
  state.partitions.clear();
  if (write_count_ < state.checkpoint_write_count) {  // See EntrySequencer::finish_log.
    replace_log(state, std::nullopt, write_count_);
  }
  SLOTKV_RETURN_IF_ERROR(add_partition(state));
  SLOTKV_RETURN_IF_ERROR(write_state(state));
  is_log_missing_ = false;
  return {};
}

Status DataDirectory::remove_leftover_files() {
  SLOTKV_RETURN_IF_ERROR(checkpoint_store_.open_store(get_state().checkpoint));
  SLOTKV_RETURN_IF_ERROR(remove_unused_entry_files());
  SLOTKV_RETURN_IF_ERROR(file_system_.remove_file("log.tmp"));  // Of versions 1 to 3.
  SLOTKV_RETURN_IF_ERROR(remove_files(file_system_, std::array{kLegacySegmentFile}));
  // A run without other nodes has left its log here.
  return has_log_in_directory() ? Status() : remove_common_log(file_system_);
}

Status DataDirectory::quarantine_directory(const Error& corruption) {
  if (has_log_in_directory()) {
    log_.unload_log();
  }
  SLOTKV_RETURN_IF_ERROR(quarantine_files(file_system_, kDataFileKinds, corruption));
  SLOTKV_RETURN_IF_ERROR(state_store_.load_state());
  return state_store_.write_state({.is_damaged = true});
}

DiskCompletion DataDirectory::execute_request(const DiskRequest& request) {
  return std::visit(
      [&]<typename Request>(const Request& body) {
        DiskCompletion completion{.lane = get_lane(request)};
        if constexpr (std::same_as<Request, WriteLog>) {
          completion = prepare_write(body);
          if (completion.status && body.needs_group_commit()) {
            commit_writes(log_, std::array{GroupWrite{this, &body, &completion}});
          }
        } else {
          completion.status = run_request(body);
          completion.needs_maintenance =
              completion.status && std::same_as<Request, ActivateCheckpoint>;
        }
        return completion;
      },
      request);
}

bool DataDirectory::needs_state_write(const WriteLog& request) const {
  return request.hard_state || unwritten_hard_state_ || state_store_.is_indeterminate() ||
         is_log_missing_;
}

DiskCompletion DataDirectory::prepare_write(const WriteLog& request) {
  DiskCompletion completion;
  LogIndex first_index;
  if (!request.entries.empty()) {
    SLOTKV_CHECK(are_consecutive(request.entries));
    first_index = request.entries.front().get_position().index;
    last_index_ = std::min(last_index_, first_index - 1);  // A later write must replace the rest.
  }
  if (needs_state_write(request)) {
    if (request.hard_state) {
      unwritten_hard_state_ = request.hard_state;
    }
    if (request.needs_group_commit() ||
        (unwritten_hard_state_ && !records_damage(*unwritten_hard_state_))) {
      completion.status = abandon_missing_log();
    }
    if (completion.status) {
      completion.status = flush_state();
    }
    if (completion.status) {
      // Without the marker, a copy from before this state could pass for the current directory.
      completion.status = update_marker();
    }
    completion.is_hard_state_stored = completion.status && request.hard_state;
  }
  if (completion.status && first_index > last_index_ + 1) {
    completion.status = make_error("cannot write log entry {}: the written log ends at index {}",
                                   first_index.value, last_index_.value);
  }
  return completion;
}

void DataDirectory::commit_writes(CommonLog& log, std::span<const GroupWrite> writes) {
  Status status = append_writes(log, writes);
  // A failed write can be intact in a copy of the log, with the number of the longer write that has
  // replaced it. Appending the retry twice raises the marker's write count above that copy's.
  if (status && std::ranges::any_of(writes, [](const GroupWrite& write) {
        return write.directory->has_failed_write_ && !write.request->entries.empty();
      })) {
    status = append_writes(log, writes);
  }
  for (const auto& [directory, request, completion] : writes) {
    if (!request->entries.empty()) {
      directory->has_failed_write_ = !status;
    }
    completion->status = status ? directory->update_marker() : status;
  }
  writes.front().completion->needs_maintenance = log.take_maintenance_request();
}

Status DataDirectory::append_writes(CommonLog& log, std::span<const GroupWrite> writes) {
  static thread_local std::vector<PartitionWrite> records;
  records.clear();
  bool requires_sync = false;
  for (const auto& [directory, request, completion] : writes) {
    requires_sync |= request->requires_sync;
    if (!request->entries.empty()) {
      records.push_back(
          {{directory->partition_tag_, directory->write_count_, directory->get_state().generation},
           request->entries});
    }
  }
  SLOTKV_RETURN_IF_ERROR(log.append_batch(records, requires_sync));
  auto record = records.begin();
  for (const auto& [directory, request, completion] : writes) {
    if (!request->entries.empty()) {
      directory->spans_.add_write(directory->write_count_++, request->entries);
      directory->last_index_ = request->entries.back().get_position().index;
      directory->appended_bytes_ += (record++)->header.entry_bytes;
    }
  }
  return {};
}

LogExport DataDirectory::plan_export() {
  spans_.close_span();
  return {.merged_files = get_state().entry_files,
          .partitions = get_state().partitions,
          .first_write = get_state().first_write,
          .end_write = write_count_,
          .file_number = next_entry_file_number_++,
          .salt = static_cast<uint32_t>(random_()),
          .activation_count = activation_count_};
}

Status DataDirectory::copy_entries(LogExport& log_export) {
  return write_export_file(file_system_, log_, log_export);
}

Status DataDirectory::activate_export(const LogExport& log_export) {
  if (!log_export.file) {
    return {};
  }
  if (is_export_cancelled(log_export)) {
    const std::scoped_lock lock(entry_file_mutex_);
    unused_entry_file_numbers_.push_back(log_export.file_number);
    return {};
  }
  DirectoryState state = get_state();
  state.entry_files.resize(state.entry_files.size() - log_export.merged_files.size());
  state.entry_files.push_back(*log_export.file);
  drop_writes_before(state, log_export.end_write);
  pinned_entry_file_numbers_.insert(log_export.file_number);
  SLOTKV_RETURN_IF_ERROR(write_state(state));
  return update_marker();
}

// The file is overwritten in place, so it needs no space after the first time.
Status DataDirectory::write_probe() {
  SLOTKV_ASSIGN_OR_RETURN(const std::unique_ptr<File> file,
                          file_system_.open_file("probe", {.should_create = true}));
  SLOTKV_RETURN_IF_ERROR(file->write_at(0, "\n"));
  return file->sync_data();
}

Status DataDirectory::remove_unused_entry_files() {
  std::unique_lock lock(entry_file_mutex_);
  const std::vector<uint64_t> numbers = std::exchange(unused_entry_file_numbers_, {});
  lock.unlock();
  for (const uint64_t number : numbers) {  // The next start repeats a failed removal.
    SLOTKV_RETURN_IF_ERROR(file_system_.remove_file(format_file_name(kEntryFile, number)));
  }
  return {};
}

Status DataDirectory::leave_log(bool has_space) {
  if (has_log_in_directory()) {
    return {};
  }
  if (is_log_missing_) {
    return log_.seal_partitions(path_);
  }
  const auto export_entries = [this]() -> Status {
    LogExport log_export = plan_export();
    SLOTKV_RETURN_IF_ERROR(copy_entries(log_export));
    SLOTKV_RETURN_IF_ERROR(activate_export(log_export));
    DirectoryState state = get_state();
    state.partitions.clear();
    SLOTKV_RETURN_IF_ERROR(write_state(state));
    SLOTKV_RETURN_IF_ERROR(update_marker());
    return remove_unused_entry_files();
  };
  const Status status =
      has_space ? export_entries()
                : make_error("the free disk space is reserved for the next checkpoints");
  const Status seal_status = log_.seal_partitions(path_);
  return status ? seal_status : status;
}

Status DataDirectory::run_request(const ActivateCheckpoint& request) {
  SLOTKV_ASSIGN_OR_RETURN(const CheckpointReference checkpoint,
                          checkpoint_store_.pin_finished_checkpoint());
  const LogIndex checkpoint_index = checkpoint.position.index;
  if (!request.discards_log && last_index_ < checkpoint_index) {
    return make_error(
        "cannot activate the checkpoint at index {}: the written log ends at index {}",
        checkpoint_index.value, last_index_.value);
  }
  SLOTKV_RETURN_IF_ERROR(abandon_missing_log());
  ++activation_count_;
  // A failed write may be intact in the common log, and must not join the new log.
  const uint64_t write_count = write_count_ + (request.discards_log ? 1 : 0);
  const LogIndex superseded_index = request.discards_log ? LogIndex{UINT64_MAX} : checkpoint_index;
  DirectoryState state = get_state();
  state.checkpoint = checkpoint;
  state.checkpoint_write_count = write_count;
  state.entry_files.erase(state.entry_files.begin(),
                          std::ranges::find_if(state.entry_files, [&](const EntryFile& file) {
                            return file.reference.position.index > superseded_index;
                          }));
  if (state.entry_files.empty()) {
    drop_writes_before(state,
                       spans_.find_first_write_after(superseded_index).value_or(write_count));
  }
  SLOTKV_RETURN_IF_ERROR(write_state(state));
  write_count_ = write_count;
  if (request.discards_log) {
    last_index_ = checkpoint_index;
  }
  return update_marker();
}

Status DataDirectory::run_request(const BeginCheckpoint& /*request*/) {
  return checkpoint_store_.begin_checkpoint();
}

Status DataDirectory::run_request(const AppendCheckpoint& request) {
  return checkpoint_store_.append_chunk(request.chunk.get_view());
}

Status DataDirectory::run_request(const AbortCheckpoint& /*request*/) {
  log_.keep_fewer_segments();  // The disk may be full.
  return checkpoint_store_.abort_checkpoint();
}

Status DataDirectory::run_request(const FinishCheckpoint& request) {
  return checkpoint_store_.finish_checkpoint(request.metadata);
}

Status DataDirectory::run_request(const MaintainFiles& request) {
  bool should_recycle = true;
  if (request.removes_unused_files) {
    checkpoint_store_.remove_spare_file();
    const uint64_t other_bytes = subtract_saturating(log_.get_appended_bytes(), appended_bytes_);
    should_recycle = other_bytes > std::exchange(other_appended_bytes_, other_bytes) +
                                       log_.get_options().max_segment_bytes;
  }
  // The other nodes need the next segment even if this directory fails.
  Status status = log_.maintain_files(should_recycle && !request.is_space_scarce);
  SLOTKV_RETURN_IF_ERROR(checkpoint_store_.remove_unused_files());
  SLOTKV_RETURN_IF_ERROR(remove_unused_entry_files());
  if (!status) {
    checkpoint_store_.remove_spare_file();
  }
  return status;
}

Status DataDirectory::flush_state() {
  if (!unwritten_hard_state_) {
    // A failed activation may have reached the disk, where new entries could contradict it.
    return state_store_.is_indeterminate() ? write_state(DirectoryState(get_state())) : Status();
  }
  DirectoryState state = get_state();
  state.hard_state = *unwritten_hard_state_;
  state.is_damaged = false;
  if (std::holds_alternative<StoppedMember>(state.hard_state.lifecycle)) {
    // With a leftover marker, a copy from before this write would start without the witness.
    is_marker_enabled_ = false;
    SLOTKV_RETURN_IF_ERROR(marker_store_.remove_marker());
  }
  SLOTKV_RETURN_IF_ERROR(write_state(state));
  is_marker_enabled_ = state.hard_state.is_active();
  if (!is_marker_enabled_) {
    SLOTKV_RETURN_IF_ERROR(marker_store_.remove_marker());
  }
  unwritten_hard_state_.reset();
  return {};
}

Status DataDirectory::write_state(const DirectoryState& state) {
  SLOTKV_RETURN_IF_ERROR(state_store_.write_state(state));
  checkpoint_store_.unpin_other_checkpoints(state.checkpoint);
  spans_.release_writes_before(state.first_write);
  log_.retain_writes(path_, state);
  const std::set<uint64_t> old_numbers = std::exchange(pinned_entry_file_numbers_, {});
  for (const EntryFile& file : state.entry_files) {
    pinned_entry_file_numbers_.insert(file.reference.file_number);
  }
  const std::scoped_lock lock(entry_file_mutex_);
  std::ranges::set_difference(old_numbers, pinned_entry_file_numbers_,
                              std::back_inserter(unused_entry_file_numbers_));
  return {};
}

Status DataDirectory::update_marker() {
  if (!is_marker_enabled_) {
    return {};
  }
  const DirectoryState& state = get_state();
  return marker_store_.write_marker({.run_id = state.run_id,
                                     .state_generation = state.generation,
                                     .batch_count = write_count_,
                                     .owner_hash = compute_owner_hash(state.hard_state)});
}

}  // namespace slotkv
