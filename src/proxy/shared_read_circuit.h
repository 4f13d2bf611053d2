#pragma once

#include <deque>
#include <map>

#include "proxy/hot_read_table.h"
#include "proxy/resp_text.h"
#include "proxy/routing_table.h"
#include "util/auto_unlink_list.h"
#include "util/shared_bytes.h"

namespace slotkv {

class RequestPipeline;
struct PendingRequest;
struct ProxyServices;

// The part of a PendingRequest that awaits or has a shared reply.
struct SharedReadMember : AutoUnlinkHook {
  SharedReadMember(RequestPipeline& owner, PendingRequest& member, size_t expected_bytes)
      : pipeline(owner), request(member), charged_bytes(expected_bytes) {}

  RequestPipeline& pipeline;
  PendingRequest& request;
  size_t charged_bytes;  // Of ClientConnection::forwarded_bytes.
  SharedBytes reply;     // Without its last line end.
};

// All that a node's reply depends on, apart from the request and the position.
struct SharedReadContext {
  LinkId link_id;
  ShardId shard_id;
  size_t user_index = 0;  // Of the link, which never reuses one.
  bool is_resp3 = false;
  bool allows_replica_reads = false;

  friend auto operator<=>(const SharedReadContext&, const SharedReadContext&) = default;
};

// A circuit on which one request answers the identical reads of several clients. See
// journal/shared-reads.md.
//
// A read joins only a request that is still in the proxy, and whose position covers its own. So it
// gets a reply that its own request could have got. The node answers in order, and a client never
// joins a request before its previous one. After any failure, each read is sent by itself.
class SharedReadCircuit final : private CircuitReceiver {
 public:
  SharedReadCircuit(ProxyServices& proxy, ShardLinks& shard, NodeLink& link);
  SharedReadCircuit(const SharedReadCircuit&) = delete;
  SharedReadCircuit& operator=(const SharedReadCircuit&) = delete;
  ~SharedReadCircuit();

  // See ShardCircuit::number.
  uint64_t get_number() const { return number_; }
  // A finished circuit has no requests, and takes no more.
  bool is_finished() const { return circuit_ == nullptr; }
  // `header.value` is the client's position. Returns the number of the request that answers
  // `member`, which is at least `min_request_number`.
  uint64_t add_read(SharedReadMember& member, FrameHeader header, std::string_view bytes,
                    uint64_t min_request_number);
  // Returns the reads to their pipelines if the node is silent, late or replaced.
  void check_progress();

 private:
  struct SharedRequest {
    std::string bytes;
    uint64_t number = 0;
    ReadPosition position;
    uint64_t flush_count = 0;  // See NodeLink::count_flushes.
    MonotonicTime send_time;
    size_t max_reply_bytes = 0;  // Bounds the memory that its members are charged with.
    size_t member_count = 0;
    AutoUnlinkList<SharedReadMember> members;
  };

  SharedRequest* find_unsent_request(std::string_view bytes, ReadPosition position,
                                     uint64_t min_request_number);
  void handle_circuit_data(LinkCircuit& circuit, std::string_view bytes,
                           ReadPosition position) override;
  void handle_circuit_closed(bool is_clean) override;
  void deliver_reply(ReadPosition position);
  void return_reads(bool may_share_again);

  ProxyServices& proxy_;
  ShardLinks& shard_;
  NodeLink& link_;
  const uint64_t number_;
  const bool was_primary_;
  LinkCircuit* circuit_;
  uint64_t last_request_number_ = 0;
  ReadPosition position_;  // Of the last reply, which covers most clients of this circuit.
  std::deque<SharedRequest> requests_;
  ReplyScanner scanner_;
  std::string reply_;
};

// A proxy's state for sharing reads.
struct SharedReads {
  void run_timers(MonotonicTime now);

  HotReadTable hot_reads;
  std::map<SharedReadContext, std::unique_ptr<SharedReadCircuit>> circuits;
};

}  // namespace slotkv
