#include "pubsub/feed_batch.h"

#include <sstream>

namespace slotkv {

std::string format_feed_reply(const FeedReply& reply) {
  const MessageOrigin& origin = reply.origin;
  return format_text("OK {} {} {} {}", origin.shard_id.value, origin.position.term.value,
                     origin.position.index.value, reply.unlogged_count);
}

std::optional<FeedReply> parse_feed_reply(std::string_view reply) {
  MessageOrigin origin{.is_logged = true};
  uint64_t unlogged_count = 0;
  std::string status;
  std::istringstream fields{std::string(reply)};
  fields >> status >> origin.shard_id.value >> origin.position.term.value >>
      origin.position.index.value >> unlogged_count;
  return fields ? std::optional(FeedReply{origin, unlogged_count}) : std::nullopt;
}

}  // namespace slotkv
