#pragma once

// A marker in System V shared memory. Unlike a file on tmpfs, a segment cannot be copied, linked,
// renamed or restored by a backup tool. An update needs no system call.

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <memory>

#include "util/result.h"

namespace slotkv {

// The fields are stored in this order, so that a process that dies between two stores leaves a
// marker that is either invalid or not ahead of the disk.
struct MarkerSegment {
  std::atomic<uint64_t> magic;
  std::atomic<uint64_t> state_generation;
  std::atomic<uint64_t> batch_count;
  std::atomic<uint64_t> run_id;
  std::atomic<uint32_t> owner_hash;
  std::atomic<uint32_t> path_hash;  // Of the data directory.
};

struct SegmentDetacher {
  void operator()(MarkerSegment* segment) const;
};
using AttachedSegment = std::unique_ptr<MarkerSegment, SegmentDetacher>;

// Returns null unless this user has a marker segment under `key`.
AttachedSegment attach_marker_segment(key_t key);
// Replaces this user's marker segment under `key`, if there is one, by a new one.
Result<AttachedSegment> create_marker_segment(key_t key);
// Succeeds if there is none.
Status remove_marker_segment(key_t key);
// Removes this user's oldest marker segments that no process has attached, until at most
// `max_count` remain. Their nodes then start as after a reboot.
void trim_detached_segments(size_t max_count);

}  // namespace slotkv
