#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <optional>
#include <set>
#include <vector>

#include "protocol/link_records.h"
#include "proxy/server_connection.h"
#include "util/auto_unlink_list.h"
#include "util/read_position.h"
#include "util/retry_backoff.h"

namespace slotkv {

struct LinkCircuit;

// The number of requests or replies whose state is prefetched together.
inline constexpr size_t kMaxPrefetchCount = 32;

// The user of a circuit. It may release or close any circuit during either call.
class CircuitReceiver {
 public:
  // `bytes` continue the output of the node's connection, and may end anywhere. `position` covers
  // all that they have observed.
  virtual void handle_circuit_data(LinkCircuit& circuit, std::string_view bytes,
                                   ReadPosition position) = 0;
  // The owner no longer has the circuit. If `is_clean`, no unanswered request has run or will run.
  virtual void handle_circuit_closed(bool is_clean) = 0;
  // A hint that handle_circuit_data is about to be called.
  virtual void prefetch_reply_state() const {}

 protected:
  ~CircuitReceiver() = default;
};

// One client connection at the node.
struct LinkCircuit {
  NodeLink& link;
  uint16_t index = 0;
  bool is_reading = true;
  bool is_closing = false;  // The node has yet to answer this proxy's kClose.
  uint32_t send_credit = kCircuitWindowBytes;
  uint32_t uncredited_bytes = 0;
  uint64_t next_write_id = 0;  // See LinkIdentity::derive_write_id_base.
  CircuitReceiver* owner = nullptr;
  FrameHeader unsent_header;
  ByteBuffer unsent;  // Beyond the window.
};

// What a proxy needs to ask for the reply of a write that it has sent.
struct WriteTicket {
  uint64_t write_id = 0;  // Zero if its reply is not logged.
  uint64_t series_id = 0;
  uint64_t term = 0;                // The last in which it can run.
  ReadPosition position;            // It precedes the write's entry.
  bool has_awaited_window = false;  // So it may have been sent under a view of a later term.
};

// Changes whenever the ProxyView of a shard does.
struct ViewVersion {
  ShardId shard_id;
  uint64_t term = 0;
  uint64_t slot_version = 0;
  bool is_shard_down = false;

  friend bool operator==(const ViewVersion&, const ViewVersion&) = default;
};

using PrefetchedCircuits = boost::container::static_vector<const LinkCircuit*, kMaxPrefetchCount>;

// The proxy's end of its link to the node at one endpoint. It reconnects by itself.
class NodeLink : public AutoUnlinkHook {
 public:
  NodeLink(const LinkEnvironment& environment, Endpoint endpoint)
      : environment_(environment), endpoint_(std::move(endpoint)) {}
  NodeLink(const NodeLink&) = delete;
  NodeLink& operator=(const NodeLink&) = delete;

  const Endpoint& get_endpoint() const { return endpoint_; }
  // Changes with each connection, and is zero between them.
  LinkId get_id() const { return id_; }
  uint64_t get_series_id() const { return series_id_; }
  // Whether the node has accepted the link.
  bool is_ready() const { return state_ == State::kReady; }
  // Whether the first attempt to connect has neither succeeded nor failed.
  bool is_starting() const { return !is_ready() && logged_reason_.empty(); }
  // Whether it is ready and answers. Requests to a silent node are held, so that they can go
  // elsewhere.
  bool is_usable() const { return !is_unresponsive_ && can_open_circuit(); }
  bool can_open_circuit() const { return is_ready() && count_open_circuits() < kMaxCircuitCount; }
  bool serves_shard(ShardId shard_id) const { return is_usable() && shard_id_ == shard_id; }
  ShardId get_shard_id() const { return shard_id_; }
  // Whether the node has said that it is no primary. The map names a former one until an election.
  bool denies_primary_role() const { return denies_primary_role_; }
  // Whether the node has announced another endpoint than that of the link.
  bool is_alias() const { return is_alias_; }
  // Whether this is the one link of a present or removed member. A seed or a member's former
  // endpoint can be a second link to the same node.
  bool is_canonical() const { return !member_ids_.empty() && !is_alias_; }
  void add_member(NodeId id) { member_ids_.insert(id); }
  void remove_member(NodeId id) { member_ids_.erase(id); }
  // For how much longer than two round trips a ping has gone unanswered.
  Duration get_silence() const;
  // What a healthy node needs for a request, with the waits for ticks.
  Duration get_expected_latency() const {
    return 2 *
           (round_trip_ + (connection_ != nullptr ? connection_->get_tick_interval() : Duration{}));
  }
  bool has_open_circuits() const { return count_open_circuits() > 0; }
  size_t count_unsent_bytes() const { return output_.size(); }
  // The Script::id of each script that the node is known to have.
  boost::unordered_flat_set<uint64_t>& get_loaded_scripts() { return loaded_scripts_; }

  // The imminent handoffs from the node's shard.
  const std::vector<SlotDeparture>& get_departures() const { return departures_; }
  // Whether the node may not know yet that `shard_id` is removed.
  bool may_lack_removal(ShardId shard_id) const { return !removed_shard_ids_.contains(shard_id); }
  const ViewVersion& get_view_version() const { return view_version_; }
  // `view` applies to the data that is sent from now on.
  void send_view(const ViewVersion& version, const ProxyView& view);

  // Requires can_open_circuit. The owner must send something on the circuit at once.
  LinkCircuit& open_circuit(CircuitReceiver& owner);
  // `header` has the client's state and position.
  void send_data(LinkCircuit& circuit, FrameHeader header, std::string_view bytes);
  // For the write that the circuit's last data has completed. If its end is never sent, a later
  // write may get the same ID.
  WriteTicket make_write_ticket(const LinkCircuit& circuit) const {
    return {.write_id = logs_replies_ ? circuit.next_write_id + circuit.unsent.size() : 0,
            .series_id = series_id_,
            .term = std::max<uint64_t>(view_version_.term, 1),
            .position = position_,
            .has_awaited_window = !circuit.unsent.empty()};
  }
  // See kHangupCredit. The circuit must not be released afterwards.
  void send_hangup(const LinkCircuit& circuit);
  // Without reading, at most a window of further data arrives.
  void set_circuit_reading(LinkCircuit& circuit, bool is_enabled);
  // For a circuit that has no unanswered request and no state at the node. Another owner reuses it.
  void release_circuit(LinkCircuit& circuit);
  // For any other circuit. Its owner gets no further call.
  void close_circuit(LinkCircuit& circuit);

  // Hints. The other two read what the first has loaded.
  void prefetch_state() const;
  void prefetch_send_state() const;
  // Adds those that have a frame in `bytes`, which are the next input, until `circuits` is full.
  void prefetch_circuits(std::string_view bytes, PrefetchedCircuits& circuits) const;

  void set_subscribed(bool is_subscribed);
  // Must follow each change of the credentials.
  void send_users();
  // Whether the node has said that this credential of the settings may not read.
  bool denies_reads(size_t credential_index) const {
    return denied_user_indexes_.contains(environment_.settings.retired_user_count +
                                         credential_index);
  }
  // Data is still in the proxy while this has the value that it had after send_data. Requires
  // is_ready.
  uint64_t count_flushes() const { return connection_->count_flushes(); }
  // A read has joined a request in the output, which counts as load. Requires is_ready.
  void record_shared_request() { connection_->record_request(); }
  // Takes the time from a request to its reply.
  void record_latency(Duration sample) { connection_->record_latency(sample); }

  // Whether the node ran 0.3.0 at the last handshake.
  bool is_legacy_node() const { return is_legacy_node_; }
  // The node is known to run release 0.4.0.
  bool is_version_4_node() const { return logs_replies_ && !script_flush_sequence_; }
  // Of the node's last SCRIPT FLUSH. A node of 0.4.0 reports none.
  std::optional<uint64_t> get_script_flush_sequence() const { return script_flush_sequence_; }

  void connect_if_due();
  // The node is known to run, so the next attempt need not wait.
  void clear_backoff() { backoff_.clear_failures(); }
  // Whether a timer of milliseconds may be running. Those of an idle link take seconds.
  bool needs_timers() const { return !is_ready() || ping_time_ || has_open_circuits(); }
  void run_timers();
  // Closes the link and its circuits.
  void disconnect(std::string_view reason);

  // For its ServerConnection.

  uint32_t get_number() const { return number_; }
  ByteBuffer& get_output() { return output_; }
  void receive_input(std::string_view bytes);
  // Repeats the handshake, as a link among those of `connection`.
  void move_to_connection(ServerConnection& connection, uint64_t node_number);
  void mark_as_unresponsive() { is_unresponsive_ = true; }

 private:
  // kDialing requests kMultiplexedLinkVersion, and kAuthenticating requests kLinkVersion.
  enum class State : uint8_t { kDisconnected, kDialing, kAuthenticating, kAwaitingMap, kReady };

  void send_handshake(State state);
  void receive_handshake_input(std::string_view bytes);
  // Returns the reply to CLIENT LINK, once `bytes` has it.
  Result<std::optional<std::string>> take_handshake_reply(std::string_view& bytes);
  void identify_link();
  void disconnect_after_timeout();
  Status handle_frame(const Frame& frame);
  Status handle_control_frame(const Frame& frame);
  void handle_circuit_frame(LinkCircuit& circuit, const Frame& frame);
  Status handle_map_frame(std::string_view payload);
  Status handle_departures(std::string_view payload);
  void handle_close(LinkCircuit& circuit, bool is_clean);
  void send_unsent(LinkCircuit& circuit);
  void return_credit(LinkCircuit& circuit);
  void send_frame(FrameHeader header, std::string_view payload = {});
  void send_ping();
  void request_timers();
  void close_unused_circuits();
  size_t count_open_circuits() const {
    return circuits_.size() - idle_circuits_.size() - closed_circuits_.size();
  }

  const LinkEnvironment& environment_;
  State state_ = State::kDisconnected;
  bool is_unresponsive_ = false;
  bool is_alias_ = false;
  bool denies_primary_role_ = false;
  bool is_legacy_node_ = false;
  bool logs_replies_ = false;
  ReadPosition position_;  // The latest that the node has reported.
  ShardId shard_id_;
  LinkId id_;
  ViewVersion view_version_;  // Of the last view sent on this connection.
  std::vector<SlotDeparture> departures_;
  ServerConnection* connection_ = nullptr;  // Null while it is disconnected.
  uint32_t number_ = 0;                     // Within that.
  ByteBuffer output_;
  ByteBuffer input_;  // An incomplete frame, or reply of the handshake.
  std::deque<LinkCircuit> circuits_;
  std::vector<LinkCircuit*> idle_circuits_;    // The most recently used is last.
  std::vector<LinkCircuit*> closed_circuits_;  // The node has no connection for them.
  size_t min_idle_count_ = 0;                  // Since `trim_time_`.
  MonotonicTime trim_time_;

  MonotonicTime last_input_time_;
  std::optional<MonotonicTime> first_send_time_;  // Since the last input.
  std::optional<MonotonicTime> ping_time_;        // Likewise.
  MonotonicTime last_request_time_;
  Duration round_trip_{};  // With the delays of the node.

  uint64_t series_id_ = 0;  // See LinkIdentity.
  Endpoint endpoint_;
  std::set<ShardId> removed_shard_ids_;  // That the node has named on this connection.
  std::set<NodeId> member_ids_;          // That the map has last listed at `endpoint_`.
  size_t missing_reply_count_ = 0;       // Of the handshake.
  RetryBackoff backoff_{10ms, 500ms};
  std::string logged_reason_;
  boost::unordered_flat_set<size_t> denied_user_indexes_;
  boost::unordered_flat_set<uint64_t> loaded_scripts_;
  std::optional<uint64_t> script_flush_sequence_;
};

}  // namespace slotkv
