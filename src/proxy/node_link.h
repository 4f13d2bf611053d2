#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <optional>
#include <set>
#include <vector>

#include "protocol/link_channel.h"
#include "protocol/link_records.h"
#include "proxy/host_link.h"
#include "proxy/proxy_settings.h"
#include "proxy/tick_tracker.h"
#include "topology/map_update.h"
#include "util/read_position.h"
#include "util/retry_backoff.h"

namespace slotkv {

class NodeLink;
struct LinkCircuit;

// The user of a circuit. It may release or close any circuit during either call.
class CircuitReceiver {
 public:
  // `bytes` continue the output of the node's connection, and may end anywhere. `position` covers
  // all that they have observed.
  virtual void handle_circuit_data(LinkCircuit& circuit, std::string_view bytes,
                                   ReadPosition position) = 0;
  // The owner no longer has the circuit. If `is_clean`, no unanswered request has run or will run.
  virtual void handle_circuit_closed(bool is_clean) = 0;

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
  CircuitReceiver* owner = nullptr;
  FrameHeader unsent_header;
  ByteBuffer unsent;  // Beyond the window.
};

// Changes whenever the ProxyView of a shard does.
struct ViewVersion {
  ShardId shard_id;
  uint64_t term = 0;
  uint64_t slot_version = 0;
  bool is_shard_down = false;

  friend bool operator==(const ViewVersion&, const ViewVersion&) = default;
};

class LinkObserver {
 public:
  // The result of get_flush_time has decreased. `is_new` says that there was no output before.
  virtual void schedule_flush(NodeLink& link, bool is_new) = 0;
  virtual std::shared_ptr<HostLink> get_host_link(const Endpoint& endpoint) = 0;
  // The result of is_usable has changed.
  virtual void handle_usability_change(NodeLink& link) = 0;
  // The result of get_departures has changed.
  virtual void handle_departure_change() = 0;
  // The result of denies_reads has become true.
  virtual void handle_denied_user() = 0;
  // An error closes the link.
  virtual Status handle_map_update(const MapUpdate& update) = 0;

 protected:
  ~LinkObserver() = default;
};

// What all links of a proxy share.
struct LinkEnvironment {
  const ProxySettings& settings;
  ProxyStatistics& statistics;
  LinkIo& io;
  LinkObserver& observer;
  TickTracker& ticks;
  const MonotonicTime& now;
};

// The proxy's end of its link to the node at one endpoint. It reconnects by itself.
class NodeLink {
 public:
  NodeLink(const LinkEnvironment& environment, Endpoint endpoint)
      : environment_(environment), endpoint_(std::move(endpoint)) {}
  NodeLink(const NodeLink&) = delete;
  NodeLink& operator=(const NodeLink&) = delete;

  const Endpoint& get_endpoint() const { return endpoint_; }
  // Changes with each connection, and is zero between them.
  LinkId get_id() const { return id_; }
  uint64_t get_token() const { return token_; }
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
  Duration get_expected_latency() const { return 2 * (round_trip_ + tick_interval_); }
  bool has_open_copiers() const { return count_open_circuits() > 0; }
  size_t count_unsent_bytes() const { return channel_.count_unsent_bytes(); }
  // The Script::id of each script that the node is known to have.
  boost::unordered_flat_set<uint64_t>& get_loaded_scripts() { return loaded_scripts_; }

  // The running migrations from the node's shard.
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
  // See kHangupCredit. The circuit must not be released afterwards.
  void send_hangup(const LinkCircuit& circuit);
  // Without reading, at most a window of further data arrives.
  void set_circuit_reading(LinkCircuit& circuit, bool is_enabled);
  // For a circuit that has no unanswered request and no state at the node. Another owner reuses it.
  void release_circuit(LinkCircuit& circuit);
  // For any other circuit. Its owner gets no further call.
  void close_circuit(LinkCircuit& circuit);

  void set_subscribed(bool is_subscribed);
  // Must follow each change of the credentials.
  void send_users();
  // Whether the node has said that this credential of the settings may not read.
  bool denies_reads(size_t credential_index) const {
    return denied_user_indexes_.contains(environment_.settings.retired_user_count +
                                         credential_index);
  }
  // Takes the time from a request to its reply.
  void record_latency(Duration sample) {
    latency_ = std::min(sample, latency_ + latency_ / 16 + 1us);
  }

  void connect_if_due();
  // The node is known to run, so the next attempt need not wait.
  void clear_backoff() { backoff_.clear_failures(); }
  void run_timers();
  void receive_input(std::string_view bytes);
  void receive_segment(const Segment& segment);
  void resume_sending();
  // The maximum while there is no output.
  MonotonicTime get_flush_time() const { return flush_time_; }
  // Returns the host link that has taken the output and needs a flush, or null.
  HostLink* flush_output();
  // Closes the connection and its circuits.
  void disconnect(std::string_view reason);

 private:
  enum class State : uint8_t { kDisconnected, kAuthenticating, kAwaitingMap, kReady };

  Status receive_handshake_replies(std::string_view& bytes);
  void record_input();
  bool accept_frame(const Frame& frame);
  void finish_input(bool is_valid);
  Status handle_frame(const Frame& frame);
  Status handle_schedule(std::string_view payload);
  Status handle_circuit_frame(LinkCircuit& circuit, const Frame& frame);
  Status handle_map_frame(std::string_view payload);
  Status handle_departures(std::string_view payload);
  void handle_close(LinkCircuit& circuit, bool is_clean);
  void send_unsent(LinkCircuit& circuit);
  void return_credit(LinkCircuit& circuit);
  void send_frame(FrameHeader header, std::string_view payload = {});
  MonotonicTime select_flush_time() const;
  void schedule_flush(MonotonicTime time);
  void send_ping();
  void close_unused_circuits();
  size_t count_open_circuits() const {
    return circuits_.size() - idle_circuits_.size() - closed_circuits_.size();
  }

  const LinkEnvironment& environment_;
  State state_ = State::kDisconnected;
  bool is_unresponsive_ = false;
  bool is_socket_full_ = false;
  bool is_alias_ = false;
  ShardId shard_id_;
  LinkId id_;
  ViewVersion view_version_;  // Of the last view sent on this connection.
  std::vector<SlotDeparture> departures_;
  MonotonicTime flush_time_ = MonotonicTime::max();
  MonotonicTime last_flush_time_;
  MonotonicTime ticked_until_;  // The node has recently said that it reads only at ticks.
  Duration latency_{};
  Duration tick_interval_{};
  LinkChannel channel_;
  std::deque<LinkCircuit> circuits_;
  std::vector<LinkCircuit*> idle_circuits_;    // The most recently used is last.
  std::vector<LinkCircuit*> closed_circuits_;  // The node has no connection for them.
  size_t min_idle_count_ = 0;                  // Since `trim_time_`.
  MonotonicTime trim_time_;

  MonotonicTime last_input_time_;
  std::optional<MonotonicTime> first_send_time_;  // Since the last input.
  std::optional<MonotonicTime> ping_time_;        // Likewise.
  MonotonicTime last_request_time_;
  Duration round_trip_{};      // With the delays of the node.
  Duration min_round_trip_{};  // Of the network alone.

  std::shared_ptr<HostLink> host_link_;
  uint64_t token_ = 0;
  uint64_t series_id_ = 0;  // See LinkIdentity.
  uint16_t peer_port_ = 0;
  RetryBackoff relay_backoff_{50ms, 5s};

  Endpoint endpoint_;
  ByteBuffer handshake_input_;  // An incomplete reply.
  ByteBuffer handshake_output_;
  std::string input_error_;
  std::set<ShardId> removed_shard_ids_;  // That the node has named on this connection.
  std::set<NodeId> member_ids_;          // That the map has last listed at `endpoint_`.
  size_t missing_reply_count_ = 0;       // Of the handshake.
  RetryBackoff backoff_{10ms, 500ms};
  std::string logged_reason_;
  boost::unordered_flat_set<size_t> denied_user_indexes_;
  boost::unordered_flat_set<uint64_t> loaded_scripts_;
};

}  // namespace slotkv
