#pragma once

#include "proxy/resp_text.h"
#include "proxy/routing_table.h"

namespace slotkv {

class RequestPipeline;

// Sends one read, such as AWAITKEY, to a shard's primary, on a circuit of its own. It takes no
// element, so it can be destroyed at any time. Each change of its state makes the pipeline advance.
class KeyProbe final : private CircuitReceiver {
 public:
  enum class State : uint8_t {
    kSent,
    kBlocked,
    kReady,     // The node reserves an element until the probe is destroyed, or for 100 ms.
    kAnswered,  // AWAITKEY returns the index of the first existing key, or an error.
    kLost,      // The node has refused it, or the circuit has closed.
  };

  // Requires that the primary of `shard` serves it.
  KeyProbe(RequestPipeline& pipeline, const RoutingTable& routes, const ShardLinks& shard,
           std::string_view request);
  KeyProbe(const KeyProbe&) = delete;
  KeyProbe& operator=(const KeyProbe&) = delete;
  ~KeyProbe();

  State get_state() const {
    return circuit_ == nullptr || &circuit_->link != shard_.primary ? State::kLost : state_;
  }
  std::string_view get_reply() const { return reply_; }

 private:
  void handle_circuit_data(LinkCircuit& circuit, std::string_view bytes,
                           ReadPosition position) override;
  void handle_circuit_closed(bool is_clean) override;

  RequestPipeline& pipeline_;
  const ShardLinks& shard_;
  LinkCircuit* circuit_;  // Null once the node has closed it.
  State state_ = State::kSent;
  ReplyScanner scanner_;
  std::string reply_;
};

}  // namespace slotkv
