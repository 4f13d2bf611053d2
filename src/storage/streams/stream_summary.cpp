#include "storage/streams/stream_summary.h"

namespace slotkv {

bool StreamSummary::has_exact_read_count(const GroupState& group) const {
  return group.read_count != kUnknownReadCount &&
         (length == 0 || max_deleted_id == StreamId{} || max_deleted_id < group.last_delivered_id);
}

int64_t StreamSummary::estimate_read_count(StreamId id) const {
  if (added_count == 0 || (length == 0 && id <= last_id)) {
    return static_cast<int64_t>(added_count);
  }
  if (id > last_id || (id != StreamId{} && id < max_deleted_id)) {
    return kUnknownReadCount;
  }
  if (id == last_id) {
    return static_cast<int64_t>(added_count);
  }
  const bool has_gaps = max_deleted_id != StreamId{} && max_deleted_id >= first_id;
  return has_gaps || id > first_id ? kUnknownReadCount
                                   : static_cast<int64_t>(added_count - length + (id == first_id));
}

void StreamSummary::advance_group(GroupState& group, StreamId id) const {
  if (has_exact_read_count(group) && group.last_delivered_id >= first_id) {
    group.read_count = static_cast<int64_t>(static_cast<uint64_t>(group.read_count) + 1);
  } else if (added_count > 0) {
    group.read_count = estimate_read_count(id);
  }
  group.last_delivered_id = id;
}

std::optional<int64_t> StreamSummary::compute_lag(const GroupState& group) const {
  if (added_count == 0) {
    return 0;
  }
  int64_t read_count = group.read_count;
  if (!has_exact_read_count(group)) {
    read_count = estimate_read_count(group.last_delivered_id);
  } else if (length == 0 || group.last_delivered_id < first_id) {
    return length;
  }
  return read_count == kUnknownReadCount
             ? std::nullopt
             : std::optional(static_cast<int64_t>(added_count - static_cast<uint64_t>(read_count)));
}

}  // namespace slotkv
