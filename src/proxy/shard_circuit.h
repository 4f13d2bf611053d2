#pragma once

#include "proxy/pending_request.h"
#include "proxy/resp_text.h"
#include "proxy/size_probe.h"
#include "util/auto_unlink_list.h"

namespace slotkv {

class RequestPipeline;

// One client's use of a circuit, while it has unanswered requests or watched keys in a shard. It
// divides the node's output among those requests.
class ShardCircuit final : public AutoUnlinkHook, private CircuitReceiver {
 public:
  ShardCircuit(RequestPipeline& owner, ShardLinks& shard_links, NodeLink& node_link,
               uint64_t unique_number, bool is_for_operation);
  ShardCircuit(const ShardCircuit&) = delete;
  ShardCircuit& operator=(const ShardCircuit&) = delete;
  // Releases the circuit, or closes it if it has any state at the node.
  ~ShardCircuit();

  void send_bytes(const FrameHeader& header, std::string_view bytes) {
    link.send_data(*circuit_, header, bytes);
  }
  WriteTicket make_write_ticket() const { return link.make_write_ticket(*circuit_); }
  // False if the end of the write is beyond the window, so that the node cannot have run it.
  bool may_have_sent(const WriteTicket& ticket) const {
    return ticket.write_id <= (circuit_ != nullptr ? circuit_->next_write_id : final_write_id_);
  }
  void send_hangup() {
    has_hung_up_ = true;
    link.send_hangup(*circuit_);
  }
  bool has_hung_up() const { return has_hung_up_; }
  // `borrower` gets the events of the idle circuit until end_loan, or until it is closed.
  LinkCircuit& lend_circuit(CircuitReceiver& borrower) {
    borrower_ = &borrower;
    return *circuit_;
  }
  void end_loan(bool is_reusable) {
    borrower_ = nullptr;
    has_stale_watch |= !is_reusable;
  }
  void await_reply(PendingRequest& request);
  void forget_requests() { first_request_ = nullptr; }
  // Returns the oldest unanswered request, or null.
  const PendingRequest* find_first_request() const { return first_request_; }
  bool is_reading() const { return circuit_->is_reading; }
  void set_reading(bool is_enabled) { link.set_circuit_reading(*circuit_, is_enabled); }

  RequestPipeline& pipeline;
  ShardLinks& shard;
  NodeLink& link;
  const LinkId link_id;
  const uint64_t number;
  const bool is_internal;    // It carries the rounds of a ClusterOperation, or a blocking command.
  const bool was_primary;    // When it was opened.
  bool is_refusing = false;  // The node is about to close it.
  bool has_stale_watch = false;
  bool is_awaited = false;      // A request waits for its replies, so it is read in any case.
  uint32_t hot_read_count = 0;  // Of its last requests. See HotReadTable.
  MonotonicTime sticky_until;   // Until then, reads follow the earlier requests to this node.
  MonotonicTime last_progress_time;
  MonotonicTime last_answer_time;  // Of the last reply that was no refusal.
  MonotonicTime resume_time;       // When the proxy's backpressure last ended.
  std::shared_ptr<WatchState> watch;
  std::unique_ptr<SizeProbe> size_probe;  // Of the keys of its late requests.

 private:
  void handle_circuit_data(LinkCircuit& circuit, std::string_view bytes,
                           ReadPosition position) override;
  void handle_circuit_closed(bool is_clean) override;
  void prefetch_reply_state() const override;

  LinkCircuit* circuit_;         // Null once the node has closed it.
  uint64_t final_write_id_ = 0;  // Its `next_write_id` at that time.
  CircuitReceiver* borrower_ = nullptr;
  PendingRequest* first_request_ = nullptr;
  PendingRequest* last_request_ = nullptr;
  ReplyScanner scanner_;
  bool has_hung_up_ = false;
};

}  // namespace slotkv
