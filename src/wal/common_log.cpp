#include "wal/common_log.h"

#include <algorithm>

#include "util/log.h"

namespace slotkv {
namespace {

bool has_partition_id(std::span<const PartitionReference> references, PartitionId id) {
  return std::ranges::find(references, id, &PartitionReference::id) != references.end();
}

std::vector<Partition> select_partitions(const PartitionsByTag& partitions,
                                         std::span<const PartitionReference> references) {
  std::vector<Partition> selected;
  for (const auto& [tag, partition] : partitions) {
    if (has_partition_id(references, partition.descriptor.id)) {
      selected.push_back(partition);
    }
  }
  return selected;
}

Result<std::vector<Partition>> index_foreign_partitions(
    FileSystem& file_system, CommonLogState state, std::span<const PartitionReference> references,
    bool reads_ahead) {
  std::erase_if(state.partitions, [&](const PartitionDescriptor& descriptor) {
    return !has_partition_id(references, descriptor.id);
  });
  if (state.partitions.empty()) {
    return {};
  }
  // A running server has sealed the partitions of every node that it does not run.
  uint64_t max_batch_count = 0;
  for (const PartitionDescriptor& descriptor : state.partitions) {
    max_batch_count = std::max(max_batch_count, descriptor.end_batch_count.value_or(UINT64_MAX));
  }
  SLOTKV_ASSIGN_OR_RETURN(const IndexedLog log,
                          index_log(file_system, state, max_batch_count, reads_ahead));
  return select_partitions(log.partitions, references);
}

}  // namespace

const Partition* PartitionSource::find_partition(PartitionId id) const {
  const auto found = std::ranges::find(
      partitions, id, [](const Partition& partition) { return partition.descriptor.id; });
  return found != partitions.end() ? &*found : nullptr;
}

uint64_t PartitionSource::count_bytes() const {
  uint64_t byte_count = 0;
  for (const Partition& partition : partitions) {
    byte_count += partition.byte_count;
  }
  return byte_count;
}

CommonLog::CommonLog(FileSystem& file_system, std::string path, DirectoryOpener open_directory,
                     LogOptions options, uint64_t random_seed)
    : file_system_(file_system),
      path_(std::move(path)),
      open_directory_(std::move(open_directory)),
      options_(std::move(options)),
      random_(random_seed),
      state_store_(file_system) {}

Status CommonLog::load_log(bool should_quarantine) {
  const std::scoped_lock lock(state_mutex_);
  if (is_loaded_) {
    return {};
  }
  Status status = read_files();
  if (!status && status.get_error().code == ErrorCode::kCorruption && should_quarantine) {
    SLOTKV_RETURN_IF_ERROR(
        quarantine_files(file_system_, std::array{kLogStateFile, kSegmentFile},
                         make_error("the log in {} has a {}", path_, status.get_error().message)));
    status = read_files();
  }
  is_loaded_ = static_cast<bool>(status);
  return status;
}

void CommonLog::unload_log() {
  const std::scoped_lock maintenance_lock(maintenance_mutex_);
  const std::scoped_lock lock(state_mutex_);
  is_loaded_ = false;
  writer_.reset();
}

Status CommonLog::read_files() {
  writer_.reset();
  has_gap_ = false;
  LogOptions pool_options = options_;
  pool_options.read_free_bytes = [this] {
    return subtract_saturating(options_.read_free_bytes(), reserved_bytes_);
  };
  pool_.emplace(file_system_, pool_options, random_());
  // The previous process may have died between a directory operation and its sync.
  SLOTKV_RETURN_IF_ERROR(file_system_.sync_directory());
  SLOTKV_RETURN_IF_ERROR(state_store_.load_state());
  if (state_store_.get_state().start.segment_number == 0) {
    SLOTKV_RETURN_IF_ERROR(create_files());
  }
  SLOTKV_ASSIGN_OR_RETURN(IndexedLog log, index_log(file_system_, state_store_.get_state(),
                                                    UINT64_MAX, options_.reads_ahead));
  return begin_run(std::move(log));
}

Status CommonLog::create_files() {
  // A segment without a state file would look like corruption.
  SLOTKV_RETURN_IF_ERROR(state_store_.write_state({}));
  SLOTKV_RETURN_IF_ERROR(remove_files(file_system_, std::array{kSegmentFile}));
  SLOTKV_ASSIGN_OR_RETURN(const OpenSegment segment, pool_->create_first_segment());
  return state_store_.write_state({.start = {.segment_number = segment.number}});
}

Status CommonLog::begin_run(IndexedLog log) {
  const LogCursor end = log.segments.end;
  {
    const std::scoped_lock lock(index_mutex_);
    batch_count_ = end.batch_count;
    segments_.clear();
    for (const LogCursor& start : log.segments.segment_starts) {
      segments_.push_back({start, log.record_bytes_by_segment[start.segment_number]});
    }
    partitions_ = std::move(log.partitions);
    for (auto& [tag, partition] : partitions_) {
      std::optional<uint64_t>& end_batch_count = partition.descriptor.end_batch_count;
      end_batch_count = std::min(end_batch_count.value_or(UINT64_MAX), batch_count_);
    }
  }
  CommonLogState state = state_store_.get_state();
  state.run_id = random_() | 1;
  state.inherited_batch_count = end.batch_count;
  SLOTKV_RETURN_IF_ERROR(write_state(state));
  SLOTKV_ASSIGN_OR_RETURN(
      OpenSegment segment,
      pool_->reopen_last_segment(end.segment_number, log.segments.last_segment_salt));
  writer_.emplace(*pool_, options_, state.run_id, std::move(segment),
                  log.segments.segment_starts.back(), end);
  return {};
}

std::deque<CommonLog::Segment>::iterator CommonLog::find_first_used_segment() {
  uint64_t number = segments_.back().start.segment_number;
  for (const auto& [tag, partition] : partitions_) {
    if (!partition.extents.empty()) {
      number = std::min(number, partition.extents.front().segment_number);
    }
  }
  return std::ranges::find(segments_, number,
                           [](const Segment& segment) { return segment.start.segment_number; });
}

void CommonLog::update_releasable_bytes() {
  uint64_t byte_count = 0;
  for (const Segment& segment : segments_) {
    byte_count += segment.record_bytes;
  }
  releasable_bytes_ = byte_count - segments_.back().record_bytes;
}

Status CommonLog::write_state(CommonLogState state) {
  state.partitions.clear();
  {
    const std::scoped_lock lock(index_mutex_);
    segments_.erase(segments_.begin(), find_first_used_segment());
    update_releasable_bytes();
    state.start = segments_.front().start;
    for (const auto& [tag, partition] : partitions_) {
      state.partitions.push_back(partition.descriptor);
    }
  }
  SLOTKV_RETURN_IF_ERROR(state_store_.write_state(std::move(state)));
  pool_->release_segments_before(state_store_.get_state().start.segment_number);
  return {};
}

PartitionSource CommonLog::copy_partitions(std::span<const PartitionReference> references) {
  const std::scoped_lock lock(index_mutex_);
  return {.file_system = &file_system_, .partitions = select_partitions(partitions_, references)};
}

// A batch is readable only after all its predecessors.
Status CommonLog::sync_partitions(const PartitionSource& source) {
  const std::scoped_lock lock(state_mutex_);
  const bool is_synced = std::ranges::all_of(source.partitions, [&](const Partition& partition) {
    return partition.descriptor.end_batch_count.value_or(UINT64_MAX) <=
           state_store_.get_state().inherited_batch_count;
  });
  if (is_synced || options_.durability == Durability::kFsync) {
    return {};
  }
  const std::scoped_lock writer_lock(writer_mutex_);
  Status status = writer_->sync_batches();
  has_gap_ = writer_->has_gap();
  return status;
}

Result<uint64_t> CommonLog::open_partition(PartitionId id, const std::string& owner_path,
                                           DirectoryId owner_id) {
  const std::scoped_lock lock(state_mutex_);
  CommonLogState state = state_store_.get_state();
  const uint64_t tag = ++state.last_tag;
  {
    const std::scoped_lock index_lock(index_mutex_);
    partitions_[tag] = {
        .descriptor = {id, tag, make_relative_path(path_, owner_path), std::nullopt, owner_id},
        .is_owner_running = true};
  }
  if (const Status status = write_state(std::move(state)); !status) {
    const std::scoped_lock index_lock(index_mutex_);
    partitions_.erase(tag);
    return status.get_error();
  }
  return tag;
}

void CommonLog::retain_writes(const std::string& owner_path, const DirectoryState& state) {
  const std::string relative_path = make_relative_path(path_, owner_path);
  const std::scoped_lock lock(index_mutex_);
  for (auto& [tag, partition] : partitions_) {
    // A copy of a running node's directory names that node's partitions.
    const bool has_other_owner =
        partition.is_owner_running && partition.descriptor.owner_path != relative_path;
    if (!has_other_owner && has_partition_id(state.partitions, partition.descriptor.id)) {
      partition.descriptor.owner_path = relative_path;  // The directory may have moved.
      partition.is_owner_running = true;
      partition.release_writes_before(state.first_write);
    }
  }
  std::erase_if(partitions_, [&](const auto& entry) {
    const PartitionDescriptor& descriptor = entry.second.descriptor;
    return descriptor.owner_path == relative_path && descriptor.owner_id == state.directory_id &&
           !has_partition_id(state.partitions, descriptor.id);
  });
}

std::vector<PartitionId> CommonLog::list_orphan_ids(const std::string& owner_path) {
  const std::string relative_path = make_relative_path(path_, owner_path);
  const std::scoped_lock lock(index_mutex_);
  std::vector<PartitionId> ids;
  for (const auto& [tag, partition] : partitions_) {
    if (!partition.is_owner_running && partition.descriptor.owner_path == relative_path) {
      ids.push_back(partition.descriptor.id);
    }
  }
  return ids;
}

void CommonLog::release_orphan(PartitionId id) {
  const std::scoped_lock lock(index_mutex_);
  std::erase_if(partitions_, [&](const auto& entry) {
    return entry.second.descriptor.id == id && !entry.second.is_owner_running;
  });
}

Status CommonLog::seal_partitions(const std::string& owner_path) {
  const std::string relative_path = make_relative_path(path_, owner_path);
  const std::scoped_lock lock(state_mutex_);
  if (!is_loaded_) {
    return {};
  }
  {
    const std::scoped_lock index_lock(index_mutex_);
    for (auto& [tag, partition] : partitions_) {
      if (PartitionDescriptor& descriptor = partition.descriptor;
          descriptor.owner_path == relative_path) {
        partition.is_owner_running = false;
        descriptor.end_batch_count = descriptor.end_batch_count.value_or(batch_count_);
      }
    }
  }
  return write_state(state_store_.get_state());
}

Status CommonLog::append_batch(std::span<PartitionWrite> writes, bool requires_sync) {
  const std::scoped_lock writer_lock(writer_mutex_);
  header_buffer_.clear();
  header_sizes_.clear();
  for (PartitionWrite& write : writes) {
    for (const LogEntry& entry : write.entries) {
      write.header.entry_bytes += entry.get_encoded().size();
    }
    const size_t old_size = header_buffer_.size();
    append_write_header(header_buffer_, write.header);
    header_sizes_.push_back(header_buffer_.size() - old_size);
  }
  parts_.clear();
  ByteReader headers(header_buffer_.get_view());
  for (size_t index = 0; index < writes.size(); ++index) {
    parts_.push_back(headers.read_bytes(header_sizes_[index]));
    for (const LogEntry& entry : writes[index].entries) {
      parts_.push_back(entry.get_encoded());
    }
  }
  const Result<LogCursor> appended = writer_->append_batch(parts_, requires_sync);
  if (!appended) {
    has_gap_ = writer_->has_gap();
    return appended.get_error();
  }
  const LogCursor& start = *appended;

  const std::scoped_lock lock(index_mutex_);
  batch_count_ = start.batch_count + 1;
  if (segments_.back().start.segment_number != start.segment_number) {
    segments_.push_back({start});
    update_releasable_bytes();
  }
  uint64_t body_bytes = 0;
  for (size_t index = 0; index < writes.size(); ++index) {
    const WriteHeader& header = writes[index].header;
    const uint64_t record_bytes = header_sizes_[index] + header.entry_bytes;
    partitions_.at(header.get_partition_tag())
        .add_record(header, start.segment_number, start.offset + kBatchHeaderBytes + body_bytes,
                    record_bytes);
    body_bytes += record_bytes;
  }
  segments_.back().record_bytes += body_bytes;
  appended_bytes_ += body_bytes;
  return {};
}

bool CommonLog::take_maintenance_request() {
  const std::scoped_lock lock(writer_mutex_);
  return has_gap_ || writer_->take_maintenance_request();
}

Status CommonLog::close_gap() {
  const std::scoped_lock writer_lock(writer_mutex_);
  std::unique_lock index_lock(index_mutex_);
  if (std::ranges::any_of(partitions_,
                          [](const auto& entry) { return !entry.second.extents.empty(); })) {
    return {};
  }
  index_lock.unlock();
  SLOTKV_ASSIGN_OR_RETURN(const LogCursor start, writer_->prepare_empty_log());
  index_lock.lock();
  segments_ = {{start}};
  index_lock.unlock();
  SLOTKV_RETURN_IF_ERROR(write_state(state_store_.get_state()));
  writer_->close_gap();
  has_gap_ = false;
  return {};
}

bool CommonLog::finish_oversized_segment() {
  const uint64_t max_bytes = pool_->compute_oversize_bytes();
  const std::scoped_lock lock(writer_mutex_);
  return writer_->finish_oversized_segment(max_bytes);
}

Status CommonLog::maintain_files(bool should_recycle) {
  const std::scoped_lock lock(maintenance_mutex_);
  Status truncation;
  {
    const std::scoped_lock state_lock(state_mutex_);
    std::unique_lock index_lock(index_mutex_);
    const uint64_t first_number = find_first_used_segment()->start.segment_number;
    index_lock.unlock();
    if (has_gap_) {
      truncation = close_gap();
    } else if (first_number != state_store_.get_state().start.segment_number) {
      truncation = write_state(state_store_.get_state());
    }
  }
  // The last segment is never released, and a server that lacks space may get no further entries.
  const bool is_last_segment_oversized = !should_recycle && finish_oversized_segment();
  SLOTKV_RETURN_IF_ERROR(pool_->maintain_segments(should_recycle));
  if (is_last_segment_oversized) {
    SLOTKV_RETURN_IF_ERROR(append_batch({}, /*requires_sync=*/false));
  }
  return truncation;
}

Status CommonLog::prewrite_segment() {
  const std::scoped_lock lock(maintenance_mutex_);
  if (const std::scoped_lock state_lock(state_mutex_); !is_loaded_) {
    return {};  // The task has outlived the last node.
  }
  return pool_->prewrite_segment();
}

void CommonLog::keep_fewer_segments() {
  const std::scoped_lock lock(maintenance_mutex_);
  pool_->keep_fewer_segments();
}

// A node that is about to write its regular checkpoint must not count as pinning, although all the
// others may just have written theirs. So a partition needs what it had before its last release.
std::map<PartitionOwnerPath, uint64_t> CommonLog::list_pinning_owners(bool is_space_scarce) {
  const std::scoped_lock lock(index_mutex_);
  const auto first_segment = find_first_used_segment();
  uint64_t log_bytes = 0;
  for (auto segment = first_segment; segment != segments_.end(); ++segment) {
    log_bytes += segment->record_bytes;
  }
  uint64_t needed_bytes = options_.max_segment_bytes;
  for (const auto& [tag, partition] : partitions_) {
    needed_bytes += std::max(partition.byte_count, partition.byte_count_at_release);
  }
  const bool is_too_long = 100 * log_bytes > options_.max_log_percent * needed_bytes;
  if (!is_too_long && !has_gap_ && !(is_space_scarce && first_segment + 1 != segments_.end())) {
    return {};
  }
  std::map<PartitionOwnerPath, uint64_t> owners;
  for (const auto& [tag, partition] : partitions_) {
    const bool is_oldest = !partition.extents.empty() && partition.extents.front().segment_number ==
                                                             first_segment->start.segment_number;
    if (is_oldest || (is_too_long && !partition.is_owner_running) ||
        (has_gap_ && !partition.extents.empty())) {
      owners[{resolve_relative_path(path_, partition.descriptor.owner_path),
              partition.is_owner_running}] += partition.byte_count;
    }
  }
  return owners;
}

// After any step, the remaining files are an empty log and not a corrupt one.
Status remove_common_log(FileSystem& file_system) {
  StateStore<CommonLogState> state_store(file_system);
  if (state_store.load_state() && state_store.get_state().generation == 0) {
    return {};
  }
  SLOTKV_RETURN_IF_ERROR(state_store.write_state({}));
  SLOTKV_RETURN_IF_ERROR(remove_files(file_system, std::array{kSegmentFile}));
  SLOTKV_RETURN_IF_ERROR(file_system.remove_file(kTemporarySegmentName));
  SLOTKV_RETURN_IF_ERROR(file_system.sync_directory());
  return remove_files(file_system, std::array{kLogStateFile});
}

// A server that starts or truncates its log meanwhile can make the read fail. It writes its state
// first, so a new generation shows that.
Result<std::vector<Partition>> read_foreign_partitions(
    FileSystem& file_system, std::span<const PartitionReference> references, bool reads_ahead) {
  constexpr size_t kMaxAttemptCount = 20;
  SLOTKV_RETURN_IF_ERROR(file_system.sync_directory());
  StateStore<CommonLogState> state_store(file_system);
  std::optional<uint64_t> failed_generation;
  Result<std::vector<Partition>> partitions;
  for (size_t attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const Status status = state_store.load_state();
    const CommonLogState& state = state_store.get_state();
    if (std::exchange(failed_generation, state.generation) == state.generation) {
      if (partitions.get_error().code != ErrorCode::kCorruption) {
        return partitions;
      }
      log_error("the log of the previous server has a {}", partitions.get_error().message);
      return {};
    }
    partitions = status ? index_foreign_partitions(file_system, state, references, reads_ahead)
                        : status.get_error();
    if (partitions) {
      return partitions;
    }
  }
  return make_error("the log changed during each of {} reads: {}", kMaxAttemptCount,
                    partitions.get_error().message);
}

}  // namespace slotkv
