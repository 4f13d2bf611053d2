#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace slotkv::fuzz {

// A parser under test. `make fuzz` drives it with libFuzzer, and fuzz_test with seeded mutations.
struct FuzzTarget {
  std::string_view name;
  // Aborts if the input violates an invariant.
  void (*run_input)(std::string_view input);
  // Returns valid inputs to mutate.
  std::vector<std::string> (*make_corpus)();
  size_t test_input_count = 3000;  // For fuzz_test.
};

std::vector<FuzzTarget> list_fuzz_targets();

FuzzTarget get_request_target();
FuzzTarget get_peer_stream_target();
FuzzTarget get_peer_message_target();
FuzzTarget get_cluster_message_target();
FuzzTarget get_effects_target();
FuzzTarget get_part_target();
FuzzTarget get_data_file_target();
FuzzTarget get_common_log_target();
FuzzTarget get_rdb_target();
FuzzTarget get_restore_target();
FuzzTarget get_hyperloglog_target();
FuzzTarget get_shared_log_target();
FuzzTarget get_link_request_target();
FuzzTarget get_link_reply_target();
FuzzTarget get_link_request_chunk_target();
FuzzTarget get_link_reply_chunk_target();

}  // namespace slotkv::fuzz
