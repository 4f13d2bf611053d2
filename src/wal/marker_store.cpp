#include "wal/marker_store.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <atomic>
#include <filesystem>
#include <fstream>

#include "util/file_descriptor.h"

namespace slotkv {
namespace {

constexpr const char* kBootIdPath = "/proc/sys/kernel/random/boot_id";
constexpr uint64_t kMarkerVersion = 1;

// The fields are stored in this order, so that a process that dies between two stores leaves a
// marker that is either invalid or not ahead of the disk.
struct MappedMarker {
  std::atomic<uint64_t> state_generation;
  std::atomic<uint64_t> batch_count;
  std::atomic<uint64_t> run_id;
  // A hash of the boot ID and kMarkerVersion. The file is never synced, so if it is not on tmpfs
  // and survives a reboot, it is stale.
  std::atomic<uint64_t> boot_tag;
};

class MarkerFile final : public MarkerStore {
 public:
  MarkerFile(std::string path, uint64_t boot_tag) : path_(std::move(path)), boot_tag_(boot_tag) {}

  Result<std::optional<Marker>> read_marker() override {
    if (::access(path_.c_str(), F_OK) == 0) {
      SLOTKV_RETURN_IF_ERROR(map_file());
    }
    if (!mapping_ || mapping_->boot_tag != boot_tag_) {
      return {std::nullopt};
    }
    return {Marker{mapping_->run_id, mapping_->state_generation, mapping_->batch_count}};
  }

  Status write_marker(const Marker& marker) override {
    if (!mapping_) {
      SLOTKV_RETURN_IF_ERROR(map_file());
    }
    mapping_->state_generation.store(marker.state_generation, std::memory_order_release);
    mapping_->batch_count.store(marker.batch_count, std::memory_order_release);
    mapping_->run_id.store(marker.run_id, std::memory_order_release);
    mapping_->boot_tag.store(boot_tag_, std::memory_order_release);
    return {};
  }

  Status remove_marker() override {
    mapping_.reset();
    if (::unlink(path_.c_str()) != 0 && errno != ENOENT) {
      return make_marker_error("remove");
    }
    return {};
  }

 private:
  struct MappingDeleter {
    void operator()(MappedMarker* mapping) const { ::munmap(mapping, sizeof(MappedMarker)); }
  };

  Error make_marker_error(std::string_view action, int error_number = errno) const {
    return make_system_error(format_text("cannot {} marker file {}", action, path_), error_number);
  }

  Status map_file() {
    const FileDescriptor file(
        ::open(path_.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
    struct stat status = {};
    if (!file || ::fstat(file.get(), &status) != 0) {
      return make_marker_error("open");
    }
    if (status.st_uid != ::geteuid()) {  // Every user can create files in /dev/shm.
      return make_error("marker file {} belongs to another user, uid={}", path_, status.st_uid);
    }
    // A store to an unallocated page of a full file system would raise SIGBUS.
    if (const int error_number = ::posix_fallocate(file.get(), 0, sizeof(MappedMarker))) {
      return make_marker_error("allocate", error_number);
    }
    void* address =
        ::mmap(nullptr, sizeof(MappedMarker), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    if (address == MAP_FAILED) {
      return make_marker_error("map");
    }
    mapping_.reset(static_cast<MappedMarker*>(address));
    return {};
  }

  std::string path_;
  uint64_t boot_tag_;
  std::unique_ptr<MappedMarker, MappingDeleter> mapping_;
};

}  // namespace

Result<std::unique_ptr<MarkerStore>> open_marker_file(const std::string& marker_directory,
                                                      const std::string& data_directory) {
  if (::access(marker_directory.c_str(), W_OK | X_OK) != 0) {
    return make_system_error("cannot write to marker-dir " + marker_directory);
  }
  std::error_code error;
  const std::string canonical_path = std::filesystem::canonical(data_directory, error);
  if (error) {
    return make_system_error("cannot resolve data directory " + data_directory, error.value());
  }
  std::string boot_id;
  if (!(std::ifstream(kBootIdPath) >> boot_id)) {
    return make_error("cannot read {}", kBootIdPath);
  }
  return {std::make_unique<MarkerFile>(
      format_text("{}/slotkv-{:016x}.marker", marker_directory,
                  XXH64(canonical_path.data(), canonical_path.size(), 0)),
      XXH64(boot_id.data(), boot_id.size(), kMarkerVersion))};
}

}  // namespace slotkv
