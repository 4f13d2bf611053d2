#include "support/test_disk.h"

namespace slotkv {

Status RecordingLoader::load_checkpoint_chunk(std::string_view chunk) {
  contents.checkpoint_chunks.emplace_back(chunk);
  return {};
}

Status RecordingLoader::load_checkpoint_metadata(const CheckpointMetadata& metadata) {
  contents.checkpoint_index = metadata.position.index.value;
  return {};
}

Status RecordingLoader::load_entry(LogEntry entry) {
  if (entry.get_position().index.value != contents.get_last_index() + 1) {
    return make_error("the entry does not follow index {}", contents.get_last_index());
  }
  contents.payloads.emplace_back(entry.get_payload());
  return {};
}

void RecordingLoader::finish_loading(const HardState& loaded_state, DiskTrust loaded_trust) {
  hard_state = loaded_state;
  trust = loaded_trust;
}

HardState make_hard_state(uint64_t term, MemberLifecycle lifecycle) {
  return {ShardId{1}, NodeId{2}, Term{term}, NodeId{3}, std::move(lifecycle)};
}

WriteLog make_write(uint64_t first_index, const std::vector<std::string>& payloads) {
  WriteLog request;
  for (const std::string& payload : payloads) {
    request.entries.emplace_back(LogEntryHeader{.position = {Term{1}, LogIndex{first_index++}}},
                                 payload);
  }
  return request;
}

Status TestDisk::restart_process(const SharedPartitionReader& read_partition) {
  stop_process();
  log.emplace(file_system, "/data", DirectoryOpener{}, options, random());
  directory.emplace(file_system, "/data", marker_store, *log, random());
  while (true) {
    loaded = {};
    SLOTKV_ASSIGN_OR_RETURN(const LoadOutcome outcome,
                            directory->load_contents(loaded, read_partition));
    if (outcome == LoadOutcome::kLoaded) {
      return {};
    }
    ++quarantine_count;
  }
}

void TestDisk::stop_process() {
  directory.reset();
  log.reset();
}

void TestDisk::lose_power() {
  stop_process();
  file_system.lose_power();
  marker_store.lose_power();
}

Status TestDisk::run_request(const DiskRequest& request) {
  return directory->execute_request(request).status;
}

Status TestDisk::run_with_maintenance(const DiskRequest& request) {
  const DiskCompletion completion = directory->execute_request(request);
  return completion.needs_maintenance ? run_request(MaintainFiles{}) : completion.status;
}

Status TestDisk::write_checkpoint(uint64_t index, const std::vector<std::string>& chunks) {
  SLOTKV_RETURN_IF_ERROR(run_request(BeginCheckpoint{}));
  for (const std::string& chunk : chunks) {
    AppendCheckpoint request;
    request.chunk.append(chunk);
    SLOTKV_RETURN_IF_ERROR(run_request(std::move(request)));
  }
  return run_request(FinishCheckpoint{{.position = {Term{1}, LogIndex{index}}}});
}

}  // namespace slotkv
