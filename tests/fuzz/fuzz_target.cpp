#include "fuzz/fuzz_target.h"

namespace slotkv::fuzz {

std::vector<FuzzTarget> list_fuzz_targets() {
  return {get_request_target(),          get_peer_stream_target(),
          get_peer_message_target(),     get_cluster_message_target(),
          get_effects_target(),          get_data_file_target(),
          get_common_log_target(),       get_rdb_target(),
          get_restore_target(),          get_shared_log_target(),
          get_hyperloglog_target(),      get_link_request_target(),
          get_link_reply_target(),       get_link_request_chunk_target(),
          get_link_reply_chunk_target(), get_part_target()};
}

}  // namespace slotkv::fuzz
