#include "wal/marker_store.h"

#include <fcntl.h>
#include <xxhash.h>

#include "util/file_descriptor.h"
#include "util/log.h"
#include "wal/marker_segment.h"
#include "wal/posix_file_system.h"

namespace slotkv {
namespace {

// Stopped nodes hold at most a quarter of the kernel's default limit, kernel.shmmni.
constexpr size_t kMaxDetachedSegmentCount = 1024;

uint64_t hash_text(std::string_view text, uint64_t seed = 0) {
  return XXH64(text.data(), text.size(), seed);
}

class SharedMemoryMarkerStore final : public MarkerStore {
 public:
  SharedMemoryMarkerStore(std::string path, uint32_t path_hash, key_t key)
      : path_(std::move(path)), path_hash_(path_hash), key_(key) {}

  Result<std::optional<Marker>> read_marker() override {
    segment_ = attach_marker_segment(key_);
    if (!segment_ || segment_->path_hash != path_hash_ || ::access(path_.c_str(), F_OK) != 0) {
      segment_.reset();
      return {std::nullopt};
    }
    return {Marker{segment_->run_id, segment_->state_generation, segment_->batch_count,
                   segment_->owner_hash}};
  }

  Status write_marker(const Marker& marker) override {
    if (!segment_ && !is_disabled_) {
      SLOTKV_RETURN_IF_ERROR(create_marker());
    }
    if (segment_) {
      segment_->state_generation.store(marker.state_generation, std::memory_order_release);
      segment_->batch_count.store(marker.batch_count, std::memory_order_release);
      segment_->run_id.store(marker.run_id, std::memory_order_release);
      segment_->owner_hash.store(marker.owner_hash, std::memory_order_release);
      segment_->path_hash.store(path_hash_, std::memory_order_release);
    }
    return {};
  }

  Status remove_marker() override {
    segment_.reset();
    SLOTKV_RETURN_IF_ERROR(remove_marker_segment(key_));
    if (::unlink(path_.c_str()) != 0 && errno != ENOENT) {
      return make_system_error("cannot remove marker file " + path_);
    }
    return {};
  }

 private:
  // A node without a marker is safe, so a lack of segments must not fail its log writes.
  Status create_marker() {
    if (!FileDescriptor(::open(path_.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600))) {
      return make_system_error("cannot create marker file " + path_);
    }
    Result<AttachedSegment> segment = create_marker_segment(key_);
    if (segment) {
      segment_ = *std::move(segment);
      return {};
    }
    log_warning("the next start will count as a reboot: {}", segment.get_error().message);
    is_disabled_ = true;
    return remove_marker();
  }

  std::string path_;
  uint32_t path_hash_;
  key_t key_;
  AttachedSegment segment_;
  bool is_disabled_ = false;
};

}  // namespace

Result<std::unique_ptr<MarkerStore>> open_marker_store(const std::string& marker_directory,
                                                       const std::string& data_directory,
                                                       const Endpoint& peer_endpoint) {
  if (::access(marker_directory.c_str(), W_OK | X_OK) != 0) {
    return make_system_error("cannot write to marker-dir " + marker_directory);
  }
  SLOTKV_ASSIGN_OR_RETURN(const std::string canonical_path, resolve_directory_path(data_directory));
  trim_detached_segments(kMaxDetachedSegmentCount);
  // A run at this address from any other path replaces this marker too.
  const auto key = static_cast<key_t>(hash_text(format_endpoint(peer_endpoint), ::geteuid()) | 1);
  const uint64_t path_hash = hash_text(canonical_path);
  return {std::make_unique<SharedMemoryMarkerStore>(
      format_text("{}/slotkv-{:016x}.marker", marker_directory, path_hash),
      static_cast<uint32_t>(path_hash), key)};
}

}  // namespace slotkv
