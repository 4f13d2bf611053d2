#include "cli/mirror/mirror_state.h"

#include <fcntl.h>
#include <sys/file.h>

#include "cli/backup/checked_file.h"
#include "cli/backup/restore_time.h"
#include "util/text_file.h"

namespace slotkv::cli {
namespace {

constexpr CheckedFile kMirrorStateFile{"mirror-state", "SKVMIRR1", {"\0\0\0", 3}};
constexpr CheckedFile kCensusBaseFile{"census-base", "SKVMCEN1"};
constexpr CheckedFile kEarlyExpiryFile{"early-expiry", "SKVMEXP1"};
constexpr const char* kMirrorMetricsName = "mirror.prom";
constexpr const char* kDrainRefusalName = "drain-refusal";

std::string get_request_path(const std::filesystem::path& directory, MirrorRequest request) {
  return directory / (request == MirrorRequest::kDrain ? "drain-request" : "stop-request");
}

// Empty if it is unknown.
const std::string& get_boot_id() {
  static const Result<std::string> kBootId = read_text_file("/proc/sys/kernel/random/boot_id");
  static const std::string kUnknownId;
  return kBootId ? *kBootId : kUnknownId;
}

}  // namespace

Result<std::optional<MirrorState>> read_mirror_state(const std::filesystem::path& directory) {
  if (std::error_code error;
      !std::filesystem::exists(directory / kMirrorStateFile.name, error) && !error) {
    return std::optional<MirrorState>();
  }
  SLOTKV_ASSIGN_OR_RETURN(MirrorState state,
                          kMirrorStateFile.read_value<MirrorState>(directory, "a mirror"));
  return std::optional(std::move(state));
}

Status write_mirror_state(FileSystem& directory, const MirrorState& state) {
  return kMirrorStateFile.write_value(directory, state);
}

Result<std::vector<CensusBucket>> read_census_base(const std::filesystem::path& directory) {
  return kCensusBaseFile.read_value<std::vector<CensusBucket>>(directory, "a mirror");
}

Status write_census_base(FileSystem& directory, const std::vector<CensusBucket>& buckets) {
  return kCensusBaseFile.write_value(directory, buckets);
}

Result<UnixTime> read_early_expiry_time(const std::filesystem::path& directory) {
  if (std::error_code error;
      !std::filesystem::exists(directory / kEarlyExpiryFile.name, error) && !error) {
    return UnixTime{};
  }
  return kEarlyExpiryFile.read_value<UnixTime>(directory, "a mirror");
}

Status write_early_expiry_time(FileSystem& directory, UnixTime time) {
  return kEarlyExpiryFile.write_value(directory, time);
}

UnixTime estimate_source_time(const MirrorState& state) {
  return std::max(std::chrono::floor<Milliseconds>(read_clocks().wall),
                  state.time.value_or(UnixTime{}));
}

SourceClock make_source_clock(Duration clock_offset) {
  return {get_boot_id(), read_monotonic_clock(), compute_present_time(clock_offset)};
}

UnixTime estimate_min_source_time(const MirrorState& state) {
  constexpr int kDriftDivisor = 1000;  // The monotonic clock is not disciplined.
  const UnixTime time = estimate_source_time(state);
  if (!state.source_clock || get_boot_id().empty() ||
      state.source_clock->boot_id != get_boot_id()) {
    return time;
  }
  const auto elapsed =
      std::chrono::ceil<Milliseconds>(read_monotonic_clock() - state.source_clock->local_time);
  return std::min(time, state.source_clock->source_time + elapsed + elapsed / kDriftDivisor);
}

Status write_mirror_metrics(const std::filesystem::path& directory, UnixTime position_time) {
  return replace_text_file(
      directory / kMirrorMetricsName,
      format_text("# HELP {0} The target has all writes of the source until this time.\n"
                  "# TYPE {0} gauge\n{0} {1}\n",
                  "slotkv_mirror_position_timestamp_seconds", format_unix_seconds(position_time)),
      /*should_sync=*/false);
}

bool has_mirror_metrics(const std::filesystem::path& directory) {
  std::error_code error;
  return std::filesystem::exists(directory / kMirrorMetricsName, error);
}

Status remove_mirror_metrics(FileSystem& directory) {
  return directory.remove_file(kMirrorMetricsName);
}

Result<FileDescriptor> open_mirror_request(const std::filesystem::path& directory,
                                           MirrorRequest request, const std::string& request_id) {
  const std::string path = get_request_path(directory, request);
  if (!find_mirror_request(directory, request).empty()) {
    return make_error("another `slotkv promote` holds {}", path);
  }
  SLOTKV_RETURN_IF_ERROR(replace_text_file(path, request_id, /*should_sync=*/false));
  FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || ::flock(file.get(), LOCK_EX) != 0) {
    return make_system_error("cannot lock " + path);
  }
  return file;
}

std::string find_mirror_request(const std::filesystem::path& directory, MirrorRequest request) {
  const std::string path = get_request_path(directory, request);
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || ::flock(file.get(), LOCK_SH | LOCK_NB) == 0) {
    return "";
  }
  const Result<std::string> request_id = read_text_file(path);
  return request_id ? *request_id : "";
}

Status write_drain_refusal(const std::filesystem::path& directory, const std::string& request_id,
                           const Error& cause) {
  return replace_text_file(directory / kDrainRefusalName, request_id + " " + cause.message,
                           /*should_sync=*/false);
}

Status check_drain_refusal(const std::filesystem::path& directory, const std::string& request_id) {
  const Result<std::string> text = read_text_file(directory / kDrainRefusalName);
  if (text && text->starts_with(request_id + " ")) {
    return Error{text->substr(request_id.size() + 1)};
  }
  return {};
}

}  // namespace slotkv::cli
