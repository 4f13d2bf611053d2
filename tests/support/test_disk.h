#pragma once

#include <optional>
#include <string>
#include <vector>

#include "support/memory_file_system.h"
#include "wal/data_directory.h"

namespace slotkv {

// The logical contents of a data directory, apart from the hard state.
struct LogContents {
  std::vector<std::string> checkpoint_chunks;
  uint64_t checkpoint_index = 0;
  std::vector<std::string> payloads;  // Of the entries after the checkpoint.

  uint64_t get_last_index() const { return checkpoint_index + payloads.size(); }
  friend auto operator<=>(const LogContents&, const LogContents&) = default;
};

struct RecordingLoader final : StoredStateLoader {
  Status load_checkpoint_chunk(std::string_view chunk) override;
  Status load_checkpoint_metadata(const CheckpointMetadata& metadata) override;
  Status load_entry(LogEntry entry) override;
  void finish_loading(const HardState& loaded_state, DiskTrust loaded_trust) override;

  LogContents contents;
  HardState hard_state;
  std::optional<DiskTrust> trust;
};

HardState make_hard_state(uint64_t term, MemberLifecycle lifecycle = {});
WriteLog make_write(uint64_t first_index, const std::vector<std::string>& payloads);

// A DataDirectory with a log of its own, which has small segments, on a simulated machine.
struct TestDisk {
  explicit TestDisk(uint64_t seed = 1) : random(seed), file_system(random()) {}

  // Starts a new process, which loads a second time after a quarantine.
  Status restart_process(const SharedPartitionReader& read_partition = {});
  void stop_process();
  void lose_power();
  Status run_request(const DiskRequest& request);
  // Also performs the maintenance that the request asks for.
  Status run_with_maintenance(const DiskRequest& request);
  // Begins and finishes a checkpoint, but does not activate it.
  Status write_checkpoint(uint64_t index, const std::vector<std::string>& chunks);

  Random random;
  MemoryFileSystem file_system;
  MemoryMarkerStore marker_store;
  LogOptions options = {
      .min_segment_bytes = 256, .max_segment_bytes = 1024, .max_recycled_segment_count = 2};
  std::optional<CommonLog> log;
  std::optional<DataDirectory> directory;
  RecordingLoader loaded;
  size_t quarantine_count = 0;
};

}  // namespace slotkv
