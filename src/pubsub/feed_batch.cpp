#include "pubsub/feed_batch.h"

#include <sstream>

#include "storage/effects/effect.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

std::string_view get_end_effect() {
  static const ByteBuffer kEffect = [] {
    ByteBuffer output;
    encode_effect({.kind = EffectKind::kSetRecord, .name = "pubsub/feed-end"}, output);
    return output;
  }();
  return kEffect.get_view();
}

}  // namespace

bool FeedBatch::is_end() const { return effects == get_end_effect(); }

std::string encode_feed_end(ShardId shard_id, LogPosition position) {
  return encode_value(FeedBatch{{shard_id, position, /*is_logged=*/true}, get_end_effect()});
}

std::string format_feed_reply(const FeedReply& reply) {
  const MessageOrigin& origin = reply.origin;
  return format_text("OK {} {} {} {}{}", origin.shard_id.value, origin.position.term.value,
                     origin.position.index.value, reply.unlogged_count,
                     reply.omission_age ? format_text(" {}", reply.omission_age->count()) : "");
}

std::optional<FeedReply> parse_feed_reply(std::string_view reply) {
  MessageOrigin origin{.is_logged = true};
  uint64_t unlogged_count = 0;
  std::string status;
  std::istringstream fields{std::string(reply)};
  fields >> status >> origin.shard_id.value >> origin.position.term.value >>
      origin.position.index.value >> unlogged_count;
  if (!fields) {
    return std::nullopt;
  }
  FeedReply result{origin, unlogged_count};
  if (int64_t age_us = 0; fields >> age_us) {
    result.omission_age = Duration(age_us);
  }
  return result;
}

}  // namespace slotkv
