#pragma once

#include <list>

#include "proxy/cross_shard/part_circuit.h"
#include "util/transaction_id.h"

namespace slotkv {

// Delivers the kRelease of aborted attempts, also after their client has left or the participant's
// primary has changed. A lost one only keeps the locks until the timeout of the prepare.
class ReleaseSender {
 public:
  ReleaseSender(const RoutingTable& routes, const MonotonicTime& now)
      : routes_(routes), now_(now) {}

  // `header` names the user.
  void send_release(ShardLinks& shard, TransactionId id, const FrameHeader& header);
  // Repeats those that have failed, and forgets those that are answered or too old.
  void run_timers();
  bool is_idle() const { return releases_.empty(); }

 private:
  struct Release final : PartObserver {
    Release(ShardLinks& shard, TransactionId transaction_id, const FrameHeader& frame_header,
            MonotonicTime end_time)
        : circuit(*this, shard), id(transaction_id), header(frame_header), deadline(end_time) {}

    bool admit_reply_bytes(size_t /*byte_count*/) override { return true; }
    void handle_part_end() override { circuit.close_circuit(); }
    void send_request(const RoutingTable& routes);

    PartCircuit circuit;
    TransactionId id;
    FrameHeader header;
    MonotonicTime deadline;
  };

  const RoutingTable& routes_;
  const MonotonicTime& now_;
  std::list<Release> releases_;
};

}  // namespace slotkv
