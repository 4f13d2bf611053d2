// The input is the body of a batch that follows those of a valid common log, with a valid digest.

#include "fuzz/fuzz_target.h"
#include "support/test_host.h"

namespace slotkv::fuzz {
namespace {

constexpr const char* kLogPath = "/host/log";
constexpr std::array kNodePaths = {"/host/first", "/host/second"};

void write_valid_log(TestHost& host) {
  TestServer server(host, kLogPath);
  for (const char* path : kNodePaths) {
    SLOTKV_CHECK(server.add_node(path));
    SLOTKV_CHECK(
        server.run_request(path, WriteLog{make_hard_state(1), make_write(1, {"1", "2"}).entries}));
  }
}

void append_batch(FileSystem& file_system, std::string_view body) {
  StateStore<CommonLogState> state_store(file_system);
  SLOTKV_CHECK(state_store.load_state());
  const uint64_t run_id = state_store.get_state().run_id;
  const ScannedLog log =
      index_log(file_system, state_store.get_state(), UINT64_MAX, /*reads_ahead=*/false)->segments;
  ByteBuffer batch;
  append_batch_header(batch, {log.last_segment_salt, run_id, log.end.batch_count, body.size(),
                              compute_batch_digest(log.end.digest, run_id, {&body, 1})});
  batch.append(body);
  SLOTKV_CHECK((*file_system.open_file(format_file_name(kSegmentFile, log.end.segment_number), {}))
                   ->write_at(log.end.offset, batch.get_view()));
}

// One node loads from another server's log, and one from its own. RecordingLoader fails on a gap.
void run_input(std::string_view input) {
  TestHost host;
  write_valid_log(host);
  append_batch(host.get_directory(kLogPath), input);
  for (const auto& [path, log_path] :
       {std::pair(kNodePaths[0], "/host/other-log"), std::pair(kNodePaths[1], kLogPath)}) {
    TestServer server(host, log_path);
    const LogContents contents = (*server.add_node(path))->loaded.contents;
    server.remove_node(path);
    server.run_until_idle();
    TestServer own_server(host, path);
    SLOTKV_CHECK((*own_server.add_node(path))->loaded.contents == contents);
  }
}

std::vector<std::string> make_corpus() {
  std::vector<std::string> corpus;
  for (const uint64_t first_index : {1, 3, 4}) {
    ByteBuffer body;
    for (const uint64_t tag : {1, 2}) {
      const LogEntry entry = make_write(first_index, {"payload"}).entries.front();
      append_write_header(body, {tag, 1, 1, entry.get_encoded().size()});
      body.append(entry.get_encoded());
    }
    corpus.emplace_back(body.get_view());
  }
  return corpus;
}

}  // namespace

FuzzTarget get_common_log_target() { return {"common_log", run_input, make_corpus}; }

}  // namespace slotkv::fuzz
