#pragma once

#include "proxy/request_pipeline.h"

namespace slotkv {

// A command that needs several shards. It runs in rounds, while its client has no other request.
class ClusterOperation {
 public:
  struct Round {
    std::vector<std::string> commands;      // Several form a transaction.
    std::vector<Slot> slots;                // The owner of each runs them.
    bool is_repetition = false;             // It waits briefly for the map to change.
    std::vector<std::string> own_commands;  // If any, one for each slot. It precedes `commands`.
    bool is_fence = false;                  // It needs the primaries, and has no effect on keys.
    // Only for a round that starts or precedes an attempt. It discards all earlier replies.
    std::optional<MonotonicTime> attempt_time;
    bool leaves_queue = false;  // The operation then enters the queue of large replies again.
  };

  virtual ~ClusterOperation() = default;

  // Takes the replies of the previous round, whose errors all pass can_repeat_after_error. Either
  // returns the next round or writes the reply.
  virtual std::optional<Round> plan_round(std::vector<ShardReply> replies, ReplyWriter& reply) = 0;
  virtual bool can_repeat_after_error(std::string_view /*error*/) const { return false; }
  // Whether its rounds change anything.
  virtual bool has_effects() const { return false; }
  // Whether its replies can take a large share of max-output-memory.
  virtual bool has_large_replies() const { return false; }
};

// Whether `arguments` has nothing, or only ASYNC or SYNC, from `option_index` on.
bool has_valid_flush_options(Arguments arguments, size_t option_index);

bool is_cluster_operation(const CommandSpec& command);
std::unique_ptr<ClusterOperation> create_cluster_operation(const Request& request,
                                                           ProxyServices& proxy,
                                                           const RequestPipeline& pipeline);

}  // namespace slotkv
