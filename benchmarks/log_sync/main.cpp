// Measures one log write and its fdatasync, appended or prewritten, buffered or direct.
// Usage: slotkv-log-sync-bench DIRECTORY

#include <sys/resource.h>

#include <algorithm>
#include <cstdio>
#include <ctime>

#include "util/byte_size.h"
#include "util/clock.h"
#include "wal/posix_file_system.h"

namespace slotkv {
namespace {

constexpr const char* kFileName = "slotkv-log-sync-bench.tmp";
constexpr size_t kFileBytes = 32 * kMiB;

struct WriteMode {
  size_t batch_bytes = 0;
  bool is_prewritten = false;
  bool is_direct = false;
};

uint64_t read_output_bytes() {
  rusage usage = {};
  ::getrusage(RUSAGE_SELF, &usage);
  return static_cast<uint64_t>(usage.ru_oublock) * 512;
}

Status measure_writes(FileSystem& file_system, const WriteMode& mode) {
  SLOTKV_ASSIGN_OR_RETURN(
      const std::unique_ptr<File> file,
      file_system.open_file(kFileName, {.should_create = true, .is_direct = mode.is_direct}));
  const std::string zeros(256 * kKiB, '\0');
  for (size_t offset = 0; mode.is_prewritten && offset < kFileBytes; offset += zeros.size()) {
    SLOTKV_RETURN_IF_ERROR(file->write_at(offset, zeros));
  }
  SLOTKV_RETURN_IF_ERROR(file->sync_data());

  const std::string batch(mode.batch_bytes, 'x');
  const size_t batch_count = std::min<size_t>(1000, kFileBytes / batch.size());
  std::vector<Duration> latencies;
  const std::clock_t start_cpu_time = std::clock();
  const uint64_t start_output_bytes = read_output_bytes();
  for (size_t index = 0; index < batch_count; ++index) {
    const MonotonicTime start_time = read_monotonic_clock();
    SLOTKV_RETURN_IF_ERROR(file->write_at(index * batch.size(), batch));
    SLOTKV_RETURN_IF_ERROR(file->sync_data());
    latencies.push_back(read_monotonic_clock() - start_time);
  }
  std::ranges::sort(latencies);
  std::puts(format_text("batch_bytes={} {} {} p50_us={} p99_us={} cpu_us={} output_bytes={}",
                        batch.size(), mode.is_prewritten ? "prewritten" : "appended",
                        mode.is_direct ? "direct" : "buffered", latencies[batch_count / 2].count(),
                        latencies[batch_count * 99 / 100].count(),
                        (std::clock() - start_cpu_time) / batch_count,
                        (read_output_bytes() - start_output_bytes) / batch_count)
                .c_str());
  return file_system.remove_file(kFileName);
}

Status run_benchmark(const std::string& directory) {
  SLOTKV_ASSIGN_OR_RETURN(const std::unique_ptr<FileSystem> file_system,
                          open_posix_file_system(directory));
  for (const size_t batch_bytes : {500, 16'000, 250'000}) {
    for (const bool is_prewritten : {false, true}) {
      for (const bool is_direct : {false, true}) {
        SLOTKV_RETURN_IF_ERROR(
            measure_writes(*file_system, {batch_bytes, is_prewritten, is_direct}));
      }
    }
  }
  return {};
}

}  // namespace
}  // namespace slotkv

int main(int argc, char** argv) {
  const slotkv::Status status = argc == 2 ? slotkv::run_benchmark(argv[1])
                                          : slotkv::Error{"usage: slotkv-log-sync-bench DIRECTORY"};
  if (!status) {
    std::fprintf(stderr, "%s\n", status.get_error().message.c_str());
  }
  return status ? EXIT_SUCCESS : EXIT_FAILURE;
}
