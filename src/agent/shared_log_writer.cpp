#include "agent/shared_log_writer.h"

#include <ranges>

#include "util/log.h"
#include "util/serialization.h"

namespace slotkv {

SharedLogWriter::SharedLogWriter(SharedLogContents contents, SharedLogDevice& device,
                                 MarkerStore& marker_store, uint64_t file_bytes,
                                 uint64_t new_log_id)
    : contents_(std::move(contents)),
      device_(device),
      marker_store_(marker_store),
      file_bytes_(file_bytes) {
  if (contents_.log_id == 0) {
    contents_.log_id = new_log_id | 1;
  }
}

Status SharedLogWriter::prepare_files() {
  SLOTKV_RETURN_IF_ERROR(device_.prepare_files(file_bytes_));
  are_files_prepared_ = true;
  return {};
}

Status SharedLogWriter::add_record(const PartitionRecord& record, std::string_view encoded_record) {
  SLOTKV_RETURN_IF_ERROR(contents_.partitions.apply_record(record));
  records_.append(encoded_record);
  return {};
}

void SharedLogWriter::evict_partitions(const std::function<bool(SharedPartitionId)>& is_attached) {
  constexpr size_t kMinPartitionBytes = 256;
  const SharedPartitionTable& partitions = contents_.partitions;
  std::vector<SharedPartitionId> ids = partitions.list_partition_ids();
  // An emptied directory never closes its partition, so each node's latest partition is kept
  // longest.
  std::map<NodeId, SharedPartitionId> latest_ids;
  for (const SharedPartitionId id : ids) {
    latest_ids[partitions.find_partition(id)->owner.node_id] = id;
  }
  std::ranges::sort(ids, {}, [&](SharedPartitionId id) {
    const SharedPartition& partition = *partitions.find_partition(id);
    return std::pair(latest_ids.at(partition.owner.node_id) == id, partition.open_order);
  });
  uint64_t kept_bytes = 0;
  for (const SharedPartitionId id : std::views::reverse(ids)) {
    if (is_attached(id)) {
      continue;
    }
    kept_bytes += std::max(partitions.find_partition(id)->bytes.size(), kMinPartitionBytes);
    if (kept_bytes > std::max<uint64_t>(file_bytes_ / 3, kMiB)) {
      log_warning("dropping partition {:x} from the shared log, because its node has not returned",
                  id.value);
      const PartitionRecord record{PartitionOperation::kClose, id};
      SLOTKV_CHECK(add_record(record, encode_value(record)));
    }
  }
}

void SharedLogWriter::start_write() {
  SLOTKV_CHECK(can_start_write());
  const size_t block_bytes = device_.get_block_bytes();
  if (end_offset_ && *end_offset_ + records_.size() + 2 * block_bytes <= file_bytes_) {
    write_ = {contents_.file_index, *end_offset_};
  } else {
    write_ = {(contents_.file_index + 1) % kSharedLogFileCount, 0};
    records_.clear();
    contents_.partitions.append_snapshot(records_);
  }
  encode_shared_batch(contents_.log_id, contents_.sequence + 1, records_.get_view(), block_bytes,
                      batch_);
  records_.clear();
  device_.start_write(write_->file_index, write_->offset, batch_.get_view());
}

std::optional<Status> SharedLogWriter::take_write_result() {
  std::optional<Status> status = write_ ? device_.take_write_result() : std::nullopt;
  if (!status) {
    return std::nullopt;
  }
  const WriteLocation location = *std::exchange(write_, std::nullopt);
  if (!*status) {
    end_offset_.reset();
    return status;
  }
  ++contents_.sequence;
  contents_.file_index = location.file_index;
  end_offset_ = location.offset + batch_.size();
  return marker_store_.write_marker(
      {.run_id = contents_.log_id, .batch_count = contents_.sequence});
}

}  // namespace slotkv
