#include "wal/marker_segment.h"

#include <sys/shm.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <utility>
#include <vector>

#include "util/file_descriptor.h"

namespace slotkv {
namespace {

constexpr uint64_t kSegmentMagic = 0x4b4d564b544f4c53;  // "SLOTKVMK"

bool has_marker_size_and_owner(const shmid_ds& status) {
  return status.shm_segsz == sizeof(MarkerSegment) && status.shm_perm.cuid == ::geteuid();
}

AttachedSegment attach_segment(int segment_id) {
  void* address = ::shmat(segment_id, nullptr, 0);
  return AttachedSegment(
      std::bit_cast<intptr_t>(address) == -1 ? nullptr : static_cast<MarkerSegment*>(address));
}

// Every user and program shares the keys, so a segment may be somebody else's.
AttachedSegment attach_if_marker(int segment_id) {
  shmid_ds status = {};
  if (segment_id < 0 || ::shmctl(segment_id, IPC_STAT, &status) != 0 ||
      !has_marker_size_and_owner(status)) {
    return nullptr;
  }
  AttachedSegment segment = attach_segment(segment_id);
  return segment && segment->magic == kSegmentMagic ? std::move(segment) : nullptr;
}

Status remove_if_marker(int segment_id) {
  if (const AttachedSegment segment = attach_if_marker(segment_id);
      segment && ::shmctl(segment_id, IPC_RMID, nullptr) != 0) {
    return make_system_error(
        format_text("cannot remove the marker segment with shmid={}", segment_id));
  }
  return {};
}

}  // namespace

void SegmentDetacher::operator()(MarkerSegment* segment) const { ::shmdt(segment); }

AttachedSegment attach_marker_segment(key_t key) { return attach_if_marker(::shmget(key, 0, 0)); }

Status remove_marker_segment(key_t key) { return remove_if_marker(::shmget(key, 0, 0)); }

Result<AttachedSegment> create_marker_segment(key_t key) {
  SLOTKV_RETURN_IF_ERROR(remove_marker_segment(key));
  const int segment_id = ::shmget(key, sizeof(MarkerSegment), IPC_CREAT | IPC_EXCL | 0600);
  AttachedSegment segment = segment_id < 0 ? nullptr : attach_segment(segment_id);
  if (!segment) {
    return make_system_error(
        format_text("cannot create the System V shared memory segment with key={:#x}",
                    static_cast<uint32_t>(key)));
  }
  segment->magic = kSegmentMagic;
  return segment;
}

void trim_detached_segments(size_t max_count) {
  shmid_ds status = {};
  static_assert(sizeof(status) >= sizeof(shm_info));
  const int max_index = ::shmctl(0, SHM_INFO, &status);
  std::vector<std::pair<time_t, int>> detached;  // The time of detachment, and the segment ID.
  for (int index = 0; index <= max_index; ++index) {
    const int segment_id = ::shmctl(index, SHM_STAT, &status);
    if (segment_id >= 0 && status.shm_nattch == 0 && has_marker_size_and_owner(status)) {
      detached.emplace_back(std::max(status.shm_dtime, status.shm_ctime), segment_id);
    }
  }
  std::ranges::sort(detached, std::greater());
  while (detached.size() > max_count && remove_if_marker(detached.back().second)) {
    detached.pop_back();
  }
}

}  // namespace slotkv
