#include "pubsub/feed_batch.h"

#include <sstream>

namespace slotkv {

std::string format_feed_reply(ShardId shard_id, LogPosition position) {
  return format_text("OK {} {} {}", shard_id.value, position.term.value, position.index.value);
}

std::optional<MessageOrigin> parse_feed_reply(std::string_view reply) {
  MessageOrigin origin{.is_logged = true};
  std::string status;
  std::istringstream fields{std::string(reply)};
  fields >> status >> origin.shard_id.value >> origin.position.term.value >>
      origin.position.index.value;
  return fields ? std::optional(origin) : std::nullopt;
}

}  // namespace slotkv
