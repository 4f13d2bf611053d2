// The input's first byte selects a state file, log segment or checkpoint of a valid data directory,
// and the rest replaces that file.

#include "fuzz/fuzz_target.h"
#include "support/test_disk.h"

namespace slotkv::fuzz {
namespace {

void fill_disk(TestDisk& disk) {
  SLOTKV_CHECK(disk.restart_process() && disk.run_request(WriteLog{make_hard_state(1)}));
  for (const uint64_t index : {1, 3, 5, 4}) {
    SLOTKV_CHECK(disk.run_with_maintenance(make_write(index, {std::to_string(index), "next"})));
  }
  SLOTKV_CHECK(disk.write_checkpoint(2, {"chunk", ""}) && disk.run_request(ActivateCheckpoint{}));
}

void run_input(std::string_view input) {
  TestDisk disk;
  fill_disk(disk);
  ByteReader reader(input);
  const std::vector<std::string> paths = disk.file_system.list_paths();
  const std::string& path = paths[reader.read_fixed<uint8_t>() % paths.size()];
  disk.file_system.set_contents(path, std::string(reader.get_remaining()));
  // libFuzzer can forge the checksum of a record, but not the digests that chain the batches.
  if (disk.restart_process() && disk.loaded.trust == DiskTrust::kVerified &&
      !find_file_numbers(kSegmentFile, {&path, 1}).empty()) {
    SLOTKV_CHECK(disk.loaded.contents == (LogContents{{"chunk", ""}, 2, {"3", "4", "next"}}));
  }
}

std::vector<std::string> make_corpus() {
  TestDisk disk;
  fill_disk(disk);
  std::vector<std::string> corpus = disk.file_system.list_paths();
  for (size_t index = 0; index < corpus.size(); ++index) {
    corpus[index] = static_cast<char>(index) + disk.file_system.get_contents(corpus[index]);
  }
  return corpus;
}

}  // namespace

FuzzTarget get_data_file_target() { return {"data_file", run_input, make_corpus}; }

}  // namespace slotkv::fuzz
