#include "runtime/network/peer_transport.h"

#include <algorithm>
#include <ranges>

#include "util/byte_codec.h"
#include "util/features.h"

namespace slotkv {
namespace {

// The longest time between two runs of the timers, which also free unused buffers and routes.
constexpr Duration kSweepInterval = 5s;
constexpr Duration kWithdrawalInterval = 2s;
constexpr const char* kWithdrawalReason = "its cluster secret was withdrawn";
constexpr Duration kBusySignalLifetime = 2s;

}  // namespace

// Passes the contents of a link's frames to the router and the nodes.
class PeerTransport::FrameHandler final : public SharedLinkHandler {
 public:
  FrameHandler(PeerTransport& transport, PeerLinkEntry& entry)
      : transport_(transport), router_(transport.router_), entry_(entry) {}

  void handle_greeting(const ServerGreeting& greeting) override {
    transport_.select_shared_link(entry_, greeting);
  }
  void handle_node_addition(const AnnouncedNode& node) override {
    if (!entry_.is_superseded) {
      router_.add_remote_node(entry_, node);
    }
  }
  void handle_node_removal(const Endpoint& endpoint) override {
    router_.remove_remote_node(entry_, endpoint);
  }
  void handle_message(const Endpoint& sender, PeerIndex recipient,
                      std::string_view message) override {
    if (PeerReceiver* receiver = prepare_delivery(sender, recipient)) {
      receiver->handle_peer_message(sender, entry_.get_channel(), message);
    }
  }
  void handle_progress(const Endpoint& sender, PeerIndex recipient) override {
    if (PeerReceiver* receiver = prepare_delivery(sender, recipient)) {
      receiver->handle_peer_progress(sender, entry_.get_channel());
    }
  }

 private:
  // Returns null if the recipient has left.
  PeerReceiver* prepare_delivery(const Endpoint& sender, PeerIndex recipient) {
    PeerPort* node = router_.find_node(recipient);
    if (node == nullptr) [[unlikely]] {
      return nullptr;
    }
    // The disconnect of a node's earlier run must precede the messages of its next.
    router_.report_disconnects();
    router_.use_route(*node, sender, entry_.get_channel());
    return node->receiver_;
  }

  PeerTransport& transport_;
  PeerRouter& router_;
  PeerLinkEntry& entry_;
};

PeerTransport::PeerTransport(Poller& poller, PeerTransportOptions options)
    : poller_(poller),
      options_(std::move(options)),
      router_(options_.credentials.format_version, options_.idle_timeout),
      server_id_(load_fixed<uint64_t>(generate_nonce().data())) {}

Status PeerTransport::start_node(PeerPort& node, PeerReceiver& receiver) {
  SLOTKV_RETURN_IF_ERROR(node.listener_.start_listening());
  router_.start_node(node, receiver);
  broadcast_control(AnnouncedNode{node.index_, node.endpoint_});
  return {};
}

void PeerTransport::remove_node(PeerPort& node) {
  for (auto next = links_.begin(); next != links_.end();) {
    PeerLinkEntry& entry = (next++)->second;
    if (entry.node == &node) {
      close_link(entry);
    } else if (entry.is_shared()) {
      entry.reader->discard_fragments(node.index_);
    }
  }
  if (node.receiver_ != nullptr) {
    broadcast_control(NodeRemoval{node.index_});
  }
  router_.remove_node(node);
}

void PeerTransport::handle_events(std::span<const PollEvent> events, MonotonicTime now) {
  // A longer gap is a pause or a clock step. Closing active links for it would start an election.
  if (const Duration excess = now - now_ - 2 * kSweepInterval; excess > Duration{}) [[unlikely]] {
    for (auto& [id, entry] : links_) {
      entry.activity_time += excess;
    }
    router_.skip_idle_time(excess);
  }
  now_ = now;
  router_.set_time(now);
  has_advanced_tls_handshake_ = false;
  if (has_new_secrets_.load(std::memory_order_relaxed)) [[unlikely]] {
    adopt_new_secrets();
  }
  router_.report_disconnects();
  router_.deliver_local_messages();
  for (const PollEvent& event : events) {
    if (event.token.source == EventSource::kPeerLink) {
      handle_link_event(event);
    } else if (event.token.source == EventSource::kPeerListener) {
      accept_links(event.token.id);
    }
  }
  if (events.size() == Poller::kMaxEventCount) {
    serve_replication_links();
  }
  if (now >= timer_time_) {
    run_timers();
  }
  if (router_.take_dial_request() || now >= dial_time_) {
    run_dials();
  }
  router_.report_disconnects();
}

void PeerTransport::flush_messages() {
  std::vector<uint64_t>& link_ids = router_.get_unflushed_link_ids();
  std::erase_if(link_ids, [this](uint64_t id) {
    const auto found = links_.find(id);
    if (found == links_.end()) {
      return true;
    }
    const Result<bool> is_unfinished = PeerRouter::flush_link(found->second);
    if (!is_unfinished) {
      fail_link(found->second, is_unfinished.get_error());
      return true;
    }
    found->second.is_flush_scheduled = *is_unfinished;
    return !*is_unfinished;
  });
  has_unfinished_flush_ = !link_ids.empty();
}

void PeerTransport::send_busy_signals() {
  const std::lock_guard lock(signal_mutex_);
  std::ranges::for_each(signal_links_, &PeerLink::try_send_empty_frame);
}

MonotonicTime PeerTransport::get_next_wakeup() const {
  return has_unfinished_flush_ || router_.has_pending_work() ? now_
                                                             : std::min(timer_time_, dial_time_);
}

void PeerTransport::serve_replication_links() {
  std::vector<uint64_t> link_ids;  // A link's input may change signal_links_.
  std::ranges::transform(signal_links_, std::back_inserter(link_ids), &PeerLink::get_id);
  for (const uint64_t id : link_ids) {
    handle_link_event({{EventSource::kPeerLink, id}, EPOLLIN | EPOLLOUT});
  }
}

void PeerTransport::handle_link_event(const PollEvent& event) {
  const auto found = links_.find(event.token.id);
  if (found == links_.end()) {
    return;
  }
  PeerLinkEntry& entry = found->second;
  if (entry.link.is_tls_handshake_pending() && std::exchange(has_advanced_tls_handshake_, true)) {
    return;  // The next poll reports it again.
  }
  if (event.is_readable() || event.is_broken()) {
    if (const Status status = receive_messages(entry); !status) {
      return fail_link(entry, status.get_error());
    }
  }
  if (event.is_writable()) {
    entry.link.mark_writable();
  }
  router_.schedule_flush(entry);
}

Status PeerTransport::receive_messages(PeerLinkEntry& entry) {
  PeerSession& session = entry.link.get_session();
  const size_t old_input_size = session.get_input().size();
  Status stream_status = entry.link.receive_input();
  if (!session.get_handshake().is_complete()) {
    SLOTKV_RETURN_IF_ERROR(session.advance_handshake());
    if (!session.get_handshake().is_complete()) {
      return stream_status;
    }
    complete_handshake(entry);
  }
  while (true) {
    SLOTKV_ASSIGN_OR_RETURN(const std::optional<std::string_view> frame, session.take_message());
    if (!frame) {
      if (session.get_input().size() > old_input_size) {
        report_partial_frame(entry);
      }
      return stream_status;
    }
    if (Status status = deliver_frame(entry, *frame); !status) [[unlikely]] {
      warnings_.write_warning(
          now_, format_text("peer {} sent an invalid frame: {}",
                            format_endpoint(entry.remote_address), status.get_error().message));
      return status;
    }
  }
}

Status PeerTransport::deliver_frame(PeerLinkEntry& entry, std::string_view frame) {
  FrameHandler handler(*this, entry);
  if (is_busy_signal(entry.get_channel(), frame)) [[unlikely]] {
    if (!std::exchange(entry.busy_deadline, now_ + kBusySignalLifetime)) {
      entry.link.set_peer_busy(true);
      schedule_timers(now_ + kBusySignalLifetime);
    }
    router_.deliver_busy_signal(entry);
  } else if (entry.is_shared()) {
    SLOTKV_RETURN_IF_ERROR(entry.reader->read_frame(frame, handler));
    if (!entry.is_active) [[unlikely]] {
      activate_link(entry);  // The frame was the greeting.
    }
  } else {
    handler.handle_message(entry.link.get_handshake().get_remote_endpoint(), entry.node->index_,
                           frame);
  }
  return {};
}

void PeerTransport::report_partial_frame(PeerLinkEntry& entry) {
  FrameHandler handler(*this, entry);
  if (entry.is_shared()) {
    entry.reader->report_partial_frame(entry.link.get_session().get_partial_message(), handler);
  } else {
    handler.handle_progress(entry.link.get_handshake().get_remote_endpoint(), entry.node->index_);
  }
}

void PeerTransport::complete_handshake(PeerLinkEntry& entry) {
  // A paced node handles these messages at its next tick, so waking it earlier gains nothing.
  if (entry.get_channel() == PeerChannel::kGossip ||
      entry.get_channel() == PeerChannel::kTransfer) {
    entry.link.defer_events();
  }
  entry.link.enqueue_renewal();
  if (!kSharedLinksFeature.is_enabled(entry.link.get_handshake().get_common_version())) {
    select_plain_link(entry);
    return activate_link(entry);
  }
  entry.reader.emplace();
  entry.link.limit_unsent_bytes();
  entry.rank = {++link_clock_, server_id_};
  send_control(entry, ServerGreeting{server_id_, link_clock_, router_.list_started_nodes()});
}

void PeerTransport::send_control(PeerLinkEntry& entry, const LinkControl& control) {
  const std::string frame = encode_control_frame(control);
  entry.link.send_message({}, {{std::string_view(frame)}});
  router_.schedule_flush(entry);
}

void PeerTransport::broadcast_control(const LinkControl& control) {
  for (auto& [id, entry] : links_) {
    if (entry.is_shared()) {
      send_control(entry, control);
    }
  }
}

void PeerTransport::run_timers() {
  timer_time_ = MonotonicTime::max();
  for (const auto& [index, node] : router_.get_nodes()) {
    node->listener_.run_timers(now_);
    schedule_timers(node->listener_.get_next_wakeup());
  }
  if (now_ >= sweep_time_) {
    sweep_time_ = now_ + kSweepInterval;
    router_.sweep_routes();
  }
  schedule_timers(sweep_time_);
  close_withdrawn_links();
  run_link_timers();
}

void PeerTransport::run_busy_timer(PeerLinkEntry& entry) {
  if (!entry.busy_deadline) {
    return;
  }
  if (now_ < *entry.busy_deadline) {
    return schedule_timers(*entry.busy_deadline);
  }
  entry.busy_deadline.reset();
  entry.link.set_peer_busy(false);
}

void PeerTransport::run_link_timers() {
  for (auto next = links_.begin(); next != links_.end();) {
    PeerLinkEntry& entry = (next++)->second;
    run_busy_timer(entry);
    const Duration idle_timeout =
        entry.is_superseded ? options_.handshake_timeout : options_.idle_timeout;
    const MonotonicTime deadline = entry.is_active ? entry.activity_time + idle_timeout
                                                   : entry.start_time + options_.handshake_timeout;
    if (now_ < deadline) {
      entry.link.release_memory();
      schedule_timers(deadline);
    } else if (entry.is_active) {
      close_link(entry);
    } else {
      fail_link(entry, make_error("timeout after {} ms", options_.handshake_timeout / 1ms));
    }
  }
}

void PeerTransport::replace_secrets(std::string cluster_secret, std::string accepted_secret) {
  const std::lock_guard lock(secret_mutex_);
  new_secrets_ = {std::move(cluster_secret), std::move(accepted_secret)};
  has_new_secrets_ = true;
}

void PeerTransport::adopt_new_secrets() {
  const std::lock_guard lock(secret_mutex_);
  std::tie(options_.credentials.cluster_secret, options_.credentials.accepted_secret) =
      new_secrets_;
  has_new_secrets_ = false;
  for (auto& [id, entry] : links_) {
    if (entry.link.enqueue_renewal()) {
      router_.schedule_flush(entry);
    }
  }
  withdrawal_time_ = std::min(withdrawal_time_, now_ + kWithdrawalInterval);
  schedule_timers(withdrawal_time_);
}

void PeerTransport::close_withdrawn_links() {
  constexpr size_t kClosedLinkDivisor = 4;
  if (now_ >= withdrawal_time_) {
    std::vector<PeerLinkEntry*> entries;
    for (auto next = links_.begin(); next != links_.end();) {
      PeerLinkEntry& entry = (next++)->second;
      if (entry.is_replaced) {
        fail_link(entry, Error{kWithdrawalReason});
      } else if (entry.link.get_handshake().is_secret_withdrawn()) {
        entries.push_back(&entry);
      }
    }
    // A running handshake may yet complete with the secret of its start.
    const bool is_finished = entries.empty() && std::ranges::all_of(links_, [](const auto& entry) {
                               return entry.second.link.get_handshake().is_complete();
                             });
    withdrawal_time_ = is_finished ? MonotonicTime::max() : now_ + kWithdrawalInterval;
    std::ranges::partition(entries, [](const PeerLinkEntry* entry) {
      return entry->get_channel() != PeerChannel::kReplication;
    });
    const size_t count = std::max<size_t>(entries.size() / kClosedLinkDivisor, 1);
    for (PeerLinkEntry* entry : entries | std::views::take(count)) {
      withdraw_link(*entry);
    }
  }
  schedule_timers(withdrawal_time_);
}

void PeerTransport::withdraw_link(PeerLinkEntry& entry) {
  log_info("closing the link to {}: {}", format_endpoint(entry.remote_address), kWithdrawalReason);
  if (entry.get_channel() != PeerChannel::kReplication) {
    return fail_link(entry, Error{kWithdrawalReason});
  }
  // A replica takes a disconnect for the death of its primary. Neither end reports one for a
  // superseded link.
  if (entry.routes.empty()) {
    supersede_link(entry);
  } else {
    router_.request_dial(**std::ranges::max_element(entry.routes, {}, &PeerRoute::activity_time));
    entry.activity_time = now_;
  }
  entry.is_replaced = true;
}

}  // namespace slotkv
