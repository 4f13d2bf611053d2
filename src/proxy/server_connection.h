#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "proxy/link_environment.h"
#include "proxy/tick_tracker.h"

namespace slotkv {

// One TCP connection of a proxy. It decides when the output of its links is sent.
//
// It starts with the plain bytes of the link that has dialed it. A server then switches it to
// chunks, and names itself. If the proxy already has a connection to that server, the link moves
// there. A connection to a node of 0.3.0 stays plain. It closes with its last link.
class ServerConnection {
 public:
  ServerConnection(const LinkEnvironment& environment, NodeLink& link);
  ServerConnection(const ServerConnection&) = delete;
  ServerConnection& operator=(const ServerConnection&) = delete;

  LinkId get_id() const { return id_; }
  bool is_closed() const { return links_.empty(); }
  // Whether further links may move here.
  bool is_shareable() const { return !is_closed() && !is_suspected_; }
  uint64_t count_flushes() const { return flush_count_; }
  bool is_output_sent() const { return output_.empty() && sending_links_.empty(); }
  // Zero unless the server reads only at ticks.
  Duration get_tick_interval() const { return tick_interval_; }
  bool is_held_until_tick() const {
    return environment_.now < ticked_until_ && ticks_.is_loaded(environment_.now);
  }
  // See TickTracker::get_client_time.
  MonotonicTime get_client_time() const;

  // For the links.

  // The server has switched to chunks, of which `bytes` are the start.
  void start_multiplexing(std::string_view bytes);
  // Returns the link's number. That of the link that has dialed is zero until it is added.
  uint32_t add_link(NodeLink& link, uint64_t node_number);
  // Discards the link's unsent output.
  void remove_link(NodeLink& link, uint32_t link_number);
  // `link` has output, and had none before.
  void schedule_output(NodeLink& link);
  void request_immediate_flush() { schedule_flush(environment_.now); }
  void record_request() { ticks_.record_request(environment_.now); }
  // Takes the time from a request to its reply.
  void record_latency(Duration sample) {
    latency_ = std::min(sample, latency_ + latency_ / 16 + 1us);
  }
  // A link has had no answer for `timeout`. If no other has either, the connection may be broken.
  void record_timeout(Duration timeout) {
    is_suspected_ |= environment_.now - last_input_time_ >= timeout;
  }

  // For the LinkTable.

  void receive_input(std::string_view bytes);
  void resume_sending();
  // The maximum while there is no output.
  MonotonicTime get_flush_time() const { return flush_time_; }
  void flush_output();
  // Disconnects all links.
  void disconnect(std::string_view reason);

 private:
  // Returns the number of complete chunks at the start of `input` that it has covered.
  size_t prefetch_replies(std::string_view input) const;
  Status handle_chunk(const Chunk& chunk);
  Status handle_greeting(std::string_view payload);
  Status handle_schedule(std::string_view payload);
  void schedule_flush(MonotonicTime time);
  void collect_link_output();

  const LinkEnvironment& environment_;
  LinkId id_;
  bool is_multiplexed_ = false;
  bool is_socket_full_ = false;
  bool is_suspected_ = false;
  uint32_t last_link_number_ = 0;
  uint64_t flush_count_ = 0;
  MonotonicTime flush_time_ = MonotonicTime::max();
  MonotonicTime last_flush_time_;
  MonotonicTime last_input_time_;
  MonotonicTime ticked_until_;  // The server has recently said that it reads only at ticks.
  Duration tick_interval_{};
  Duration latency_{};
  Duration min_round_trip_{};  // Of the network alone.
  TickTracker ticks_;
  std::vector<NodeLink*> sending_links_;  // They have output.
  boost::unordered_flat_map<uint32_t, NodeLink*> links_;
  ByteBuffer output_;
  ByteBuffer input_;  // An incomplete chunk.
};

}  // namespace slotkv
