#include "proxy/server_connection.h"

#include "proxy/node_link.h"
#include "util/partial_input.h"
#include "util/prefetch.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr Duration kScheduleLifetime = 100ms;
// For the least delay of a schedule, the proxy's wake-up and its sends. See journal/proxy.md.
constexpr Duration kTickMargin = 300us;
// Without ticks, sends are this fraction of a request's latency apart. So a client that is alone
// never waits, and others lose little.
constexpr int kLatencyDivisor = 8;
constexpr Duration kMaxSendSpacing = 2ms;

}  // namespace

ServerConnection::ServerConnection(const LinkEnvironment& environment, NodeLink& link)
    : environment_(environment),
      id_(environment.io.open_link(link.get_endpoint())),
      last_input_time_(environment.now),
      links_{{0, &link}} {}

MonotonicTime ServerConnection::get_client_time() const {
  return is_held_until_tick() ? ticks_.get_client_time(environment_.now) : environment_.now;
}

void ServerConnection::start_multiplexing(std::string_view bytes) {
  min_round_trip_ = environment_.io.read_min_round_trip(id_);
  is_multiplexed_ = true;
  receive_input(bytes);
}

uint32_t ServerConnection::add_link(NodeLink& link, uint64_t node_number) {
  links_[++last_link_number_] = &link;
  append_frame(output_, ChunkHeader{.kind = ChunkKind::kOpen, .link_number = last_link_number_},
               encode_value(node_number));
  return last_link_number_;
}

void ServerConnection::remove_link(NodeLink& link, uint32_t link_number) {
  std::erase(sending_links_, &link);
  links_.erase(link_number);
  if (is_closed()) {
    environment_.io.close_link(id_);
  } else if (link_number != 0) {
    append_frame(output_, ChunkHeader{.kind = ChunkKind::kClose, .link_number = link_number});
    request_immediate_flush();
  }
}

void ServerConnection::schedule_output(NodeLink& link) {
  sending_links_.push_back(&link);
  if (flush_time_ == MonotonicTime::max()) {
    schedule_flush(is_held_until_tick()
                       ? ticks_.get_next_deadline(environment_.now)
                       : last_flush_time_ + std::min(latency_ / kLatencyDivisor, kMaxSendSpacing));
  }
}

void ServerConnection::schedule_flush(MonotonicTime time) {
  if (time < flush_time_) {
    const bool is_new = std::exchange(flush_time_, time) == MonotonicTime::max();
    environment_.observer.schedule_flush(*this, is_new);
  }
}

void ServerConnection::resume_sending() {
  is_socket_full_ = false;
  request_immediate_flush();
}

void ServerConnection::flush_output() {
  flush_time_ = MonotonicTime::max();
  last_flush_time_ = environment_.now;
  ++flush_count_;
  while (!is_closed() && !is_socket_full_ && !is_output_sent()) {
    if (output_.size() < kMaxChunkPayloadBytes) {
      collect_link_output();
    }
    ++environment_.statistics.link_send_count;
    output_.consume_front(environment_.io.send_on_link(id_, output_.get_view()));
    is_socket_full_ = !output_.empty();
  }
}

// One chunk of each link, so that none starves another.
void ServerConnection::collect_link_output() {
  std::erase_if(sending_links_, [this](NodeLink* link) {
    ByteBuffer& link_output = link->get_output();
    const std::string_view payload = link_output.get_view().substr(0, kMaxChunkPayloadBytes);
    is_multiplexed_ ? append_frame(output_, ChunkHeader{.link_number = link->get_number()}, payload)
                    : output_.append(payload);
    link_output.consume_front(payload.size());
    return link_output.empty();
  });
}

void ServerConnection::receive_input(std::string_view bytes) {
  last_input_time_ = environment_.now;
  is_suspected_ = false;
  if (!is_multiplexed_) {
    return links_.at(0)->receive_input(bytes);
  }
  const Status status = consume_input(input_, bytes, [this](std::string_view& input) -> Status {
    while (size_t chunk_count = prefetch_replies(input)) {
      for (; chunk_count > 0; --chunk_count) {
        SLOTKV_RETURN_IF_ERROR(handle_chunk(*take_frame<ChunkHeader>(input)));
      }
    }
    return {};
  });
  if (!status) [[unlikely]] {
    disconnect(status.get_error().message);
  }
}

// Each pass follows one pointer that the previous one has loaded, so that the cache misses of the
// replies overlap. See journal/proxy-cpu.md.
size_t ServerConnection::prefetch_replies(std::string_view input) const {
  constexpr size_t kMaxChunkCount = kMaxPrefetchCount / 2;
  boost::container::static_vector<std::pair<const NodeLink*, std::string_view>, kMaxChunkCount>
      payloads;
  size_t chunk_count = 0;
  for (std::optional<Chunk> chunk;
       chunk_count < kMaxChunkCount && (chunk = take_frame<ChunkHeader>(input)); ++chunk_count) {
    if (const auto entry = links_.find(chunk->header.link_number); entry != links_.end()) {
      entry->second->prefetch_state();
      payloads.emplace_back(entry->second, chunk->payload);
    }
  }
  PrefetchedCircuits circuits;
  for (const auto& [link, payload] : payloads) {
    link->prefetch_circuits(payload, circuits);
  }
  for (const LinkCircuit* circuit : circuits) {
    constexpr size_t kOwnerBytes = 4 * kCacheLineBytes;  // They cover a ShardCircuit.
    for (size_t offset = 0; circuit->owner != nullptr && offset < kOwnerBytes;
         offset += kCacheLineBytes) {
      prefetch_object(reinterpret_cast<const char*>(circuit->owner)[offset]);
    }
  }
  for (const LinkCircuit* circuit : circuits) {
    if (circuit->owner != nullptr) {
      circuit->owner->prefetch_reply_state();
    }
  }
  return chunk_count;
}

Status ServerConnection::handle_chunk(const Chunk& chunk) {
  const ChunkKind kind = chunk.header.kind;
  if (kind == ChunkKind::kSchedule) {
    return handle_schedule(chunk.payload);
  }
  if (kind == ChunkKind::kGreeting) [[unlikely]] {
    return handle_greeting(chunk.payload);
  }
  if ((kind != ChunkKind::kData && kind != ChunkKind::kClose) || chunk.header.link_number == 0)
      [[unlikely]] {
    return make_error("it sent a chunk of kind {} for link {}", static_cast<int>(kind),
                      chunk.header.link_number);
  }
  if (const auto entry = links_.find(chunk.header.link_number); entry != links_.end()) [[likely]] {
    kind == ChunkKind::kData ? entry->second->receive_input(chunk.payload)
                             : entry->second->disconnect("it closed the connection");
  }
  return {};
}

Status ServerConnection::handle_greeting(std::string_view payload) {
  const std::optional<MultiplexerGreeting> greeting = decode_value<MultiplexerGreeting>(payload);
  const auto entry = links_.find(0);
  if (!greeting || entry == links_.end()) {
    return make_error("it sent a malformed or second greeting");
  }
  entry->second->move_to_connection(
      environment_.observer.select_shared_connection(*this, greeting->server_id),
      greeting->node_number);
  return {};
}

Status ServerConnection::handle_schedule(std::string_view payload) {
  ScheduleAnnouncement schedule;
  if (payload.size() != sizeof(schedule)) {
    return make_error("it sent a schedule of {} bytes", payload.size());
  }
  std::memcpy(&schedule, payload.data(), sizeof(schedule));
  tick_interval_ = Duration(schedule.interval_us);
  if (schedule.interval_us == 0) {
    ticked_until_ = {};
    request_immediate_flush();
    return {};
  }
  ticked_until_ = environment_.now + kScheduleLifetime;
  ticks_.record_deadline(
      environment_.now + Duration(schedule.next_tick_delay_us) - min_round_trip_ - kTickMargin,
      tick_interval_);
  return {};
}

// The requests of one link must not be retried on the next, where their outcome would be unknown.
void ServerConnection::disconnect(std::string_view reason) {
  for (const auto& [number, link] : links_) {
    link->mark_as_unresponsive();
  }
  while (!links_.empty()) {
    links_.begin()->second->disconnect(reason);
  }
}

}  // namespace slotkv
