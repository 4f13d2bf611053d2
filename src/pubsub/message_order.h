#pragma once

// The messages of one proxy connection can be in the logs of several shards. Before a message for
// another shard, the proxy sends PUBSUB FOLLOW, which logs where the earlier ones have committed. A
// consumer delivers that entry only after those positions.
//
// The positions have committed before the entry is proposed, so they form no cycle. A feed carries
// them whatever its filter, so the order also holds across messages that it omits.
// A consumer still lacks the entries of a shard that it has given up. So an entry also repeats the
// positions of the connection's last few other shards. A consumer that has given up all of those
// cannot know the earlier ones, and closes its subscribers.
//
// A cross-shard script can publish to a participant's shard channel. That message is logged with
// the outcome, behind the position of the decision. The decision's reply names it, and the proxy
// learns its position before the connection's next message.

#include <string>
#include <vector>

#include "util/identifiers.h"
#include "util/read_position.h"

namespace slotkv {

struct MessagePredecessor {
  ShardId shard_id;
  ReadPosition position;

  bool is_valid() const { return static_cast<bool>(shard_id); }
};

// The encoded argument of PUBSUB FOLLOW, and the value of a kMessageOrder effect.
using MessagePredecessors = std::vector<MessagePredecessor>;

// A list of this size or more may omit earlier positions of its connection.
inline constexpr size_t kMaxFollowedPositionCount = 8;

struct ReturnedMessage {
  ShardId participant_id;
  std::string channel;  // It is locked until the participant has logged the message.
};

// Encoded in the last element of a decision's reply, which is otherwise empty.
struct ReturnedMessages {
  std::vector<ReturnedMessage> messages;  // One for each such participant.
  bool is_last_field = true;  // So no channel can make the reply end like one without messages.
};

}  // namespace slotkv
