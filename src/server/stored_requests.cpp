#include "server/stored_requests.h"

#include <algorithm>

#include "launch/local_node.h"
#include "util/log.h"
#include "util/text_file.h"
#include "wal/file_format.h"

namespace slotkv {
namespace {

namespace fs = std::filesystem;

// Release 0.3.0 stores the name of the drain reason in this file.
constexpr std::string_view kLegacyDrainFileName = "drain-reason";
constexpr std::string_view kEraseFileName = "erase-request";

constexpr std::array kStoredDrainReasons{DrainReason::kRestart, DrainReason::kOperator};

// The file is empty, so it needs no data block on a full disk.
std::string format_drain_file_name(DrainReason reason) {
  return format_text("drain-{}", get_drain_reason_name(reason));
}

Status delete_file_if_present(const std::string& path) {
  return ::unlink(path.c_str()) == 0 || errno == ENOENT
             ? Status()
             : make_system_error("cannot delete " + path);
}

bool is_data_file_name(const std::string& name) {
  return std::ranges::any_of(
      kDataFileKinds, [&](const FileKind& kind) { return name.starts_with(kind.name_prefix); });
}

}  // namespace

std::string StoredRequests::get_file_path(std::string_view name) const {
  return format_text("{}/{}", data_directory_, name);
}

// The request is deleted last, so that the next process completes an interrupted erasure.
Status StoredRequests::erase_data() const {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(data_directory_, error)) {
    if (is_data_file_name(entry.path().filename()) && ::unlink(entry.path().c_str()) != 0) {
      return make_system_error("cannot delete " + entry.path().native());
    }
  }
  if (error || !fs::remove(get_file_path(kEraseFileName), error)) {
    return make_error("cannot erase {}: {}", data_directory_, error.message());
  }
  log_info("erased the data of this node's former shard");
  return {};
}

Status StoredRequests::load_requests() {
  // A power loss can keep the file's name without its text.
  if (const Result<std::string> name = read_text_file(get_file_path(kLegacyDrainFileName));
      name && !name->empty()) {
    drain_reason_ = *name == get_drain_reason_name(DrainReason::kRestart) ? DrainReason::kRestart
                                                                          : DrainReason::kOperator;
  }
  for (const DrainReason reason : kStoredDrainReasons) {
    if (!is_absent(get_file_path(format_drain_file_name(reason)))) {
      drain_reason_ = std::max(drain_reason_, reason);
    }
  }
  return is_absent(get_file_path(kEraseFileName)) ? Status() : erase_data();
}

// The state file is open, so its path is cached and this does not wait for the disk.
bool StoredRequests::is_data_directory_deleted() const {
  return is_absent(get_file_path(format_file_name(kStateFile, 0)));
}

// The caller syncs the directory on another thread, because that would stall the event loop.
Status StoredRequests::store_drain_reason(DrainReason reason) {
  if (reason != DrainReason::kNone) {
    SLOTKV_RETURN_IF_ERROR(replace_text_file(get_file_path(format_drain_file_name(reason)), {},
                                             /*should_sync=*/false));
  }
  SLOTKV_RETURN_IF_ERROR(delete_file_if_present(get_file_path(kLegacyDrainFileName)));
  for (const DrainReason other_reason : kStoredDrainReasons) {
    if (other_reason != reason) {
      SLOTKV_RETURN_IF_ERROR(
          delete_file_if_present(get_file_path(format_drain_file_name(other_reason))));
    }
  }
  drain_reason_ = reason;
  return {};
}

Status StoredRequests::store_erase_request() {
  return replace_text_file(get_file_path(kEraseFileName), {}, /*should_sync=*/false);
}

}  // namespace slotkv
