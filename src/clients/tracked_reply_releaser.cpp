#include "clients/tracked_reply_releaser.h"

#include <algorithm>

#include "clients/invalidation_sender.h"
#include "util/byte_parts.h"

namespace slotkv {
namespace {

// The output that may separate the reply to a write from its invalidations. If those are larger,
// their size is the limit, so that the copies at most double the output.
constexpr size_t kMaxGapBytes = kKiB;

// Includes the shared values.
size_t count_output_bytes(const ClientConnection& connection) {
  return connection.shared_values.empty() ? connection.output.size()
                                          : count_part_bytes(connection.shared_values.list_parts(
                                                connection.output.get_view(), SIZE_MAX));
}

void insert_push(ClientConnection& connection, size_t offset, std::string_view push) {
  ByteBuffer& output = connection.output;
  connection.shared_values.replace_range(offset, 0, push.size());
  output.append(push);
  char* const end = output.data() + output.size();
  std::rotate(output.data() + offset, end - push.size(), end);
}

}  // namespace

void TrackedReplyReleaser::release_reply(ClientConnection& connection, size_t byte_count,
                                         bool is_write) {
  ConnectionState& state = states_[connection.session.id];
  const size_t offset = connection.output.size();
  const size_t old_output_bytes = state.gap_bytes ? count_output_bytes(connection) : 0;
  clients_.release_replies(connection, byte_count);
  if (state.gap_bytes) {
    *state.gap_bytes += count_output_bytes(connection) - old_output_bytes;
    if (*state.gap_bytes > kMaxGapBytes && state.push.empty()) {
      TrackedClient& client = *connection.session.tracking;
      write_invalidations(client, client.get_pending_invalidations().keys, RespVersion::kResp3,
                          state.push);
    }
    if (*state.gap_bytes > std::max(kMaxGapBytes, state.push.size())) {
      insert_push(connection, offset, state.push.get_view());
      state.gap_bytes.reset();
      state.has_read_since_copy = false;
    }
  }
  state.has_read_since_copy |= !is_write;
  if (is_write && state.has_read_since_copy && !state.gap_bytes) {
    state.gap_bytes = 0;
  }
}

}  // namespace slotkv
