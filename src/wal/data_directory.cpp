#include "wal/data_directory.h"

#include <algorithm>

#include "util/address_epoch.h"
#include "util/log.h"

namespace slotkv {
namespace {

constexpr FileKind kQuarantineDirectory = {.name_prefix = "quarantine-"};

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

// A directory whose log continues in the shared log is no more current than its partition there.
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

// Omits the leading segments that hold no entry after `checkpoint_index`.
LogLayout trim_layout(LogLayout layout, LogIndex checkpoint_index) {
  const auto first_needed = std::find_if(
      layout.extents.begin(), layout.extents.end() - 1,
      [&](const SegmentExtent& extent) { return extent.max_index > checkpoint_index; });
  layout.extents.erase(layout.extents.begin(), first_needed);
  return layout;
}

}  // namespace

DataDirectory::DataDirectory(FileSystem& file_system, MarkerStore& marker_store,
                             const LogOptions& options, uint64_t random_seed)
    : file_system_(file_system),
      marker_store_(marker_store),
      durability_(options.durability),
      reads_ahead_(options.reads_ahead),
      random_(random_seed),
      segment_pool_(file_system, options, random_()),
      checkpoint_store_(file_system, random_()),
      state_store_(file_system) {}

Result<LoadOutcome> DataDirectory::load_contents(StoredStateLoader& loader,
                                                 const SharedPartitionReader& read_partition) {
  SLOTKV_CHECK(!writer_);
  // The previous process may have died between a directory operation and its sync.
  SLOTKV_RETURN_IF_ERROR(file_system_.sync_directory());
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system_.list_names());
  const Status status = load_files(names, loader, read_partition);
  if (status) {
    return LoadOutcome::kLoaded;
  }
  if (status.get_error().code != ErrorCode::kCorruption) {
    return status.get_error();
  }
  SLOTKV_RETURN_IF_ERROR(quarantine_files(names, status.get_error()));
  return LoadOutcome::kQuarantined;
}

DiskCompletion DataDirectory::execute_request(const DiskRequest& request) {
  SLOTKV_CHECK(writer_);
  DiskCompletion completion = {
      .lane = get_lane(request),
      .status = std::visit([this](const auto& body) { return run_request(body); }, request)};
  if (completion.lane == DiskLane::kLog && completion.status) {
    completion.needs_maintenance =
        writer_->take_maintenance_request() || std::holds_alternative<ActivateCheckpoint>(request);
  } else if (const auto* write = std::get_if<WriteLog>(&request);
             write != nullptr && write->hard_state && !unwritten_hard_state_) {
    // Without the marker, a copy from before this hard state could pass for the current directory.
    completion.is_hard_state_stored = static_cast<bool>(update_marker());
  }
  return completion;
}

Status DataDirectory::load_files(std::span<const std::string> names, StoredStateLoader& loader,
                                 const SharedPartitionReader& read_partition) {
  SLOTKV_RETURN_IF_ERROR(state_store_.load_state(names));
  const DirectoryState& state = state_store_.get_state();
  if (state.log_start.segment_number == 0) {
    SLOTKV_RETURN_IF_ERROR(create_log());
  }
  loader.begin_loading(state.hard_state.shard_id);
  if (state.checkpoint) {
    SLOTKV_RETURN_IF_ERROR(require_file(kCheckpointFile, state.checkpoint->file_number, names));
    SLOTKV_RETURN_IF_ERROR(load_checkpoint(file_system_, *state.checkpoint, reads_ahead_, loader));
  }
  SLOTKV_ASSIGN_OR_RETURN(LoadedLog log, load_log(file_system_, state, reads_ahead_, loader));
  SLOTKV_ASSIGN_OR_RETURN(const std::optional<Marker> marker, marker_store_.read_marker());
  DiskTrust trust = assess_trust(state, log.layout.end.batch_count, marker);
  std::optional<SharedPartition> partition;
  if (state.shared_partition_id && read_partition) {
    SLOTKV_ASSIGN_OR_RETURN(partition, read_partition(state.shared_partition_id));
  }
  if (state.shared_partition_id) {
    trust = limit_trust(trust, partition, durability_);
  }
  const LogPosition last = log.last_position;
  SLOTKV_RETURN_IF_ERROR(begin_run(std::move(log), trust, marker));
  if (state.shared_partition_id) {
    SLOTKV_RETURN_IF_ERROR(
        absorb_partition(std::move(partition).value_or(SharedPartition{}), last, loader));
  }
  loader.finish_loading(state.hard_state, trust);
  return {};
}

Status DataDirectory::absorb_partition(const SharedPartition& partition, LogPosition last,
                                       StoredStateLoader& loader) {
  const WriteLog write{.entries = read_partition_continuation(partition.bytes.get_view(), last),
                       .shared_partition_id = SharedPartitionId{}};
  SLOTKV_RETURN_IF_ERROR(run_request(write));
  for (const LogEntry& entry : write.entries) {
    SLOTKV_RETURN_IF_ERROR(loader.load_entry(entry));
  }
  return {};
}

Status DataDirectory::create_log() {
  // A segment without a state file would look like corruption.
  DirectoryState state = state_store_.get_state();
  SLOTKV_RETURN_IF_ERROR(write_state(state));
  SLOTKV_ASSIGN_OR_RETURN(const OpenSegment segment, segment_pool_.create_first_segment());
  state.log_start = {.segment_number = segment.number};
  return write_state(state);
}

Status DataDirectory::begin_run(LoadedLog log, DiskTrust trust,
                                const std::optional<Marker>& marker) {
  const LogCursor end = log.layout.end;
  DirectoryState state = state_store_.get_state();
  state.run_id = random_() | 1;
  state.verified_run_id = trust == DiskTrust::kVerified ? marker->run_id : 0;
  state.is_damaged = trust == DiskTrust::kDamaged;
  state.checkpoint_batch_count = std::min(state.checkpoint_batch_count, end.batch_count);
  state.log_start = log.layout.extents.front().start;
  state.inherited_batch_count = end.batch_count;
  if (trust == DiskTrust::kEmpty || trust == DiskTrust::kUnverified) {
    // A leftover marker would contradict the new run ID.
    SLOTKV_RETURN_IF_ERROR(marker_store_.remove_marker());
  }
  SLOTKV_RETURN_IF_ERROR(write_state(state));

  SLOTKV_RETURN_IF_ERROR(checkpoint_store_.open_store(state.checkpoint));
  SLOTKV_ASSIGN_OR_RETURN(OpenSegment segment, segment_pool_.reopen_last_segment(
                                                   end.segment_number, log.last_segment_salt));
  writer_.emplace(segment_pool_, durability_, state.run_id, std::move(segment),
                  std::move(log.layout));
  is_marker_enabled_ = trust == DiskTrust::kVerified;
  return update_marker();
}

Status DataDirectory::quarantine_files(std::span<const std::string> names,
                                       const Error& corruption) {
  const std::vector<uint64_t> used_numbers = find_file_numbers(kQuarantineDirectory, names);
  const std::string subdirectory =
      format_file_name(kQuarantineDirectory, used_numbers.empty() ? 1 : used_numbers.back() + 1);
  log_error("{}; moving the data files to the subdirectory {} and recovering from peers",
            corruption.message, subdirectory);
  // The state files move first, so that an interrupted move still leaves a corrupt directory.
  for (const FileKind& kind : {kStateFile, kCheckpointFile, kSegmentFile}) {
    for (const uint64_t number : find_file_numbers(kind, names)) {
      SLOTKV_RETURN_IF_ERROR(
          file_system_.move_to_subdirectory(format_file_name(kind, number), subdirectory));
    }
  }
  SLOTKV_RETURN_IF_ERROR(state_store_.load_state({}));
  return write_state({.is_damaged = true});
}

Status DataDirectory::run_request(const WriteLog& request) {
  if (!request.entries.empty()) {
    writer_->invalidate_suffix(request.entries.front().get_position().index);
  }
  if (request.hard_state) {
    unwritten_hard_state_ = request.hard_state;
  }
  SLOTKV_RETURN_IF_ERROR(flush_state());
  if (!request.entries.empty()) {
    SLOTKV_RETURN_IF_ERROR(writer_->append_batch(request.entries, request.is_background));
  }
  if (request.requires_sync) {
    SLOTKV_RETURN_IF_ERROR(writer_->sync_log());
  }
  if (request.shared_partition_id) {
    DirectoryState state = state_store_.get_state();
    state.shared_partition_id = *request.shared_partition_id;
    SLOTKV_RETURN_IF_ERROR(write_state(state));
  }
  return update_marker();
}

Status DataDirectory::run_request(const ActivateCheckpoint& request) {
  SLOTKV_ASSIGN_OR_RETURN(const CheckpointReference checkpoint,
                          checkpoint_store_.pin_finished_checkpoint());
  const LogIndex checkpoint_index = checkpoint.position.index;
  LogLayout layout = trim_layout(writer_->get_layout(), checkpoint_index);
  if (request.discards_log) {
    // The new log starts in the middle of the segment, so the file must not shrink below it.
    SLOTKV_RETURN_IF_ERROR(writer_->sync_segment());
    layout.end.digest = random_();  // A failed batch at this offset must not join the new log.
    layout.extents = {{.start = layout.end}};
    layout.last_index = checkpoint_index;
  } else if (layout.last_index < checkpoint_index) {
    return make_error(
        "cannot activate the checkpoint at index {}: the written log ends at index {}",
        checkpoint_index.value, layout.last_index.value);
  }

  DirectoryState state = state_store_.get_state();
  state.checkpoint = checkpoint;
  state.checkpoint_batch_count = layout.end.batch_count;
  state.log_start = layout.extents.front().start;
  SLOTKV_RETURN_IF_ERROR(write_state(state));
  writer_->set_layout(std::move(layout));
  return update_marker();
}

Status DataDirectory::run_request(const BeginCheckpoint& /*request*/) {
  return checkpoint_store_.begin_checkpoint();
}

Status DataDirectory::run_request(const AppendCheckpoint& request) {
  return checkpoint_store_.append_chunk(request.chunk.get_view());
}

Status DataDirectory::run_request(const AbortCheckpoint& /*request*/) {
  segment_pool_.keep_fewer_segments();  // The disk may be full.
  return checkpoint_store_.abort_checkpoint();
}

Status DataDirectory::run_request(const FinishCheckpoint& request) {
  return checkpoint_store_.finish_checkpoint(request.metadata);
}

Status DataDirectory::run_request(const MaintainFiles& request) {
  if (request.removes_unused_files) {
    checkpoint_store_.remove_spare_file();
  }
  SLOTKV_RETURN_IF_ERROR(checkpoint_store_.remove_unused_files());
  Status status = segment_pool_.maintain_segments(/*should_recycle=*/!request.removes_unused_files);
  if (!status) {
    checkpoint_store_.remove_spare_file();
  }
  return status;
}

Status DataDirectory::flush_state() {
  if (!unwritten_hard_state_) {
    // A failed activation may have reached the disk, where new entries could contradict it.
    return state_store_.is_indeterminate() ? write_state(state_store_.get_state()) : Status();
  }
  DirectoryState state = state_store_.get_state();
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
  segment_pool_.release_segments_before(state.log_start.segment_number);
  return {};
}

Status DataDirectory::update_marker() {
  if (!is_marker_enabled_) {
    return {};
  }
  const DirectoryState& state = state_store_.get_state();
  return marker_store_.write_marker({.run_id = state.run_id,
                                     .state_generation = state.generation,
                                     .batch_count = writer_->get_layout().end.batch_count,
                                     .owner_hash = compute_owner_hash(state.hard_state)});
}

}  // namespace slotkv
