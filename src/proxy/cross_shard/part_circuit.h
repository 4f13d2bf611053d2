#pragma once

#include "proxy/resp_text.h"
#include "proxy/routing_table.h"

namespace slotkv {

class PartCircuit;
class ShardCircuit;

class PartObserver {
 public:
  // Returns false if the reply must be dropped instead of growing by `byte_count`. It then
  // does so for the rest of that reply.
  virtual bool admit_reply_bytes(size_t byte_count) = 0;
  // The request has been answered, or its circuit is lost. It may destroy the PartCircuit.
  virtual void handle_part_end() = 0;

 protected:
  ~PartObserver() = default;
};

// Carries one request at a time to a shard's primary. It must not be moved while it is open.
class PartCircuit final : public CircuitReceiver {
 public:
  PartCircuit(PartObserver& observer, ShardLinks& shard) : observer_(&observer), shard_(&shard) {}
  PartCircuit(PartCircuit&&) = default;
  PartCircuit& operator=(PartCircuit&&) = default;
  ~PartCircuit() { close_circuit(); }

  ShardLinks& get_shard() const { return *shard_; }
  bool is_awaiting_reply() const { return missing_reply_count_ > 0; }
  // Of the last request. It is empty if the circuit was lost, or if the observer dropped it.
  std::string_view get_reply() const { return reply_.get_view(); }
  ReadPosition get_position() const { return position_; }

  // Opens a circuit unless one is open. If `watch_circuit` is not null, it uses that idle circuit
  // instead. Returns the link, or null if the primary is unusable.
  NodeLink* open_circuit(const RoutingTable& routes, ShardCircuit* watch_circuit = nullptr);
  // Requires an open circuit. Of several unanswered requests, only the last reply is kept.
  void send_request(const FrameHeader& header, std::string_view request);
  // The observer gets no call for an unanswered request.
  void close_circuit();
  void clear_reply() { reply_.clear(); }
  void release_reply() { reply_ = {}; }
  // Ends an unanswered request as lost if its node is no longer the primary.
  void check_primary();
  // For how long the node of an unanswered request has been silent.
  Duration get_silence() const;
  void fail_request();  // Ends an unanswered request as lost.

  void handle_circuit_data(LinkCircuit& circuit, std::string_view bytes,
                           ReadPosition position) override;
  void handle_circuit_closed(bool is_clean) override;

 private:
  PartObserver* observer_;
  ShardLinks* shard_;
  LinkCircuit* circuit_ = nullptr;
  ShardCircuit* watch_circuit_ = nullptr;  // The owner of `circuit_`, unless that is this object.
  uint32_t missing_reply_count_ = 0;
  ReplyScanner scanner_;
  ByteBuffer reply_;
  ReadPosition position_;
};

}  // namespace slotkv
