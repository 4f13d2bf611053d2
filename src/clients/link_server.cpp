#include "clients/link_server.h"

#include <algorithm>

#include "topology/map_update.h"
#include "util/log.h"
#include "util/partial_input.h"
#include "util/prefetch.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

// A circuit's ClientId is this bit, a sequence number, the link's index and the circuit's index.
constexpr uint64_t kCircuitIdBit = uint64_t{1} << 62;
constexpr int kIndexBits = 16;
constexpr size_t kMaxLinkCount = size_t{1} << kIndexBits;

// Circuits take turns above this, which bounds what a small reply waits for.
constexpr size_t kMaxLinkOutputBytes = 512 * kKiB;
// The same for a TrackingChannel, whose invalidations must precede the replies on other circuits.
constexpr size_t kMaxChannelLinkOutputBytes = 16 * kMaxLinkOutputBytes;

bool is_circuit_id(ClientId id) { return (id.value & kCircuitIdBit) != 0; }

}  // namespace

void LinkServer::receive_input(ClientId id, std::string_view bytes) {
  ClientConnection& connection = clients_.get_connection(id);
  const Session& session = connection.session;
  if (!session.is_link) [[likely]] {
    return clients_.receive_input(connection, bytes);
  }
  if (session.is_closing) {
    return;
  }
  Link& link = get_link(session);
  link.last_input_time = state_.now;
  const bool is_valid = link.index < kMaxLinkCount &&
                        consume_input(
                            link.input, bytes,
                            [&](std::string_view& input) {
                              prefetch_circuits(link, input);
                              while (const std::optional<Frame> frame = take_frame(input)) {
                                if (!handle_frame(link, *frame)) [[unlikely]] {
                                  return false;
                                }
                              }
                              return input.size() < sizeof(FrameHeader) + kCircuitWindowBytes;
                            });
  // Only the answers to pings and closes can take the output this far.
  if (!is_valid || link.output.size() >= 32 * kMaxLinkOutputBytes) [[unlikely]] {
    log_warning("closing the link of the proxy at {}: it sent an invalid frame",
                link.remote_address);
    abort_link(link);
  }
}

// A circuit has about one request in a batch, and leaves the cache before its next one. This
// overlaps the misses of all circuits in `input`. See journal/tick-cost.md.
void LinkServer::prefetch_circuits(const Link& link, std::string_view input) {
  constexpr size_t kMaxFrameCount = 32;
  for (size_t frame_count = 0; frame_count < kMaxFrameCount; ++frame_count) {
    const std::optional<Frame> frame = take_frame(input);
    if (!frame || frame->header.circuit_index >= link.circuits.size()) {
      break;
    }
    if (const ClientConnection* connection =
            link.circuits[frame->header.circuit_index].connection) {
      prefetch_object(*connection);
    }
  }
}

void LinkServer::abort_link(Link& link) {
  clients_.abort_connection(link.socket_id);
  abort_circuits(link);
}

void LinkServer::abort_circuits(const Link& link) {
  for (const Circuit& circuit : link.circuits) {
    if (circuit.connection != nullptr) {
      clients_.abort_connection(circuit.connection->session.id);
    }
  }
}

// The proxy has given up the requests of its earlier links, which the network may still deliver.
bool LinkServer::identify_link(Link& link, std::string_view encoded_identity) {
  const std::optional<LinkIdentity> identity = decode_value<LinkIdentity>(encoded_identity);
  if (!identity || link.identity.is_valid()) {
    return false;
  }
  for (const std::unique_ptr<Link>& other : links_) {
    if (other && !other->is_closed && other->identity.series_id == identity->series_id) {
      if (other->identity.generation >= identity->generation) {
        return false;
      }
      abort_link(*other);
    }
  }
  link.identity = *identity;
  send_frame(link, {.kind = FrameKind::kEndpoint},
             encode_value(settings_.address.get_client_endpoint()));
  link.needs_departures = true;
  schedule_flush(link);
  return true;
}

LinkServer::Link& LinkServer::get_link(const Session& session) {
  Link*& link = links_by_socket_[session.id];
  if (link == nullptr) [[unlikely]] {
    const size_t index = std::ranges::find_if(links_, std::logical_not()) - links_.begin();
    links_.resize(std::max(links_.size(), index + 1));
    links_[index] = std::make_unique<Link>(Link{session.id, index, session.remote_address});
    link = links_[index].get();
    schedule_flush(*link);
  }
  return *link;
}

LinkServer::CircuitAddress LinkServer::get_address(ClientId circuit_id) {
  return {*links_[static_cast<uint16_t>(circuit_id.value >> kIndexBits)],
          static_cast<uint16_t>(circuit_id.value)};
}

bool LinkServer::handle_frame(Link& link, const Frame& frame) {
  const FrameHeader& header = frame.header;
  if (header.circuit_index >= link.circuits.size()) [[unlikely]] {
    if (header.circuit_index > link.circuits.size()) {
      return false;
    }
    link.circuits.emplace_back();
  }
  const CircuitAddress address{link, header.circuit_index};
  switch (header.kind) {
    case FrameKind::kData:
      return handle_data(address, frame);
    case FrameKind::kCredit:
      if (Circuit& circuit = address.get_circuit(); circuit.connection != nullptr) {
        circuit.send_credit += std::min(header.value, kCircuitWindowBytes - circuit.send_credit);
        const ClientId id = circuit.connection->session.id;
        header.value == kHangupCredit ? clients_.record_hangup(id) : clients_.resume_sending(id);
      }
      return true;
    case FrameKind::kClose:
      handle_close(address);
      return true;
    case FrameKind::kPing:
      send_frame(link, {.kind = FrameKind::kPing, .value = header.value});
      link.needs_log_announcement |= link.logs_replies;
      return true;
    case FrameKind::kLogReplies:
      link.needs_log_announcement = true;
      schedule_flush(link);
      return link.identity.is_valid();
    case FrameKind::kUser:
      return add_user(link, frame.payload);
    case FrameKind::kSubscribe:
      link.subscribed_digest = header.value != 0 ? std::optional(MapDigest()) : std::nullopt;
      schedule_flush(link);
      return true;
    case FrameKind::kToken:
      return true;
    case FrameKind::kIdentity:
      return identify_link(link, frame.payload);
    case FrameKind::kView:
      if (std::optional<ProxyView> view = decode_value<ProxyView>(frame.payload)) {
        link.view = std::make_shared<const ProxyView>(*std::move(view));
        return true;
      }
      return false;
    case FrameKind::kDepartures:
    case FrameKind::kUserAccess:
    case FrameKind::kEndpoint:
    case FrameKind::kMap:
    case FrameKind::kSchedule:
      break;
  }
  return false;
}

bool LinkServer::handle_data(CircuitAddress address, const Frame& frame) {
  const FrameHeader& header = frame.header;
  Circuit& circuit = address.get_circuit();
  const uint64_t offset =
      std::exchange(circuit.received_bytes, circuit.received_bytes + frame.payload.size());
  if (circuit.connection == nullptr) [[unlikely]] {
    if (circuit.awaits_close) {
      return true;
    }
    const uint64_t sequence_bits = (++opened_circuit_count_ << 2 * kIndexBits) % kCircuitIdBit;
    const ClientId id{kCircuitIdBit | sequence_bits | address.link.index << kIndexBits |
                      address.index};
    circuit.connection = &clients_.open_circuit(id, address.link.remote_address);
    circuit.write_id_base = address.link.identity.derive_write_id_base(address.index) + offset;
  }
  Session& session = circuit.connection->session;
  if (circuit.user_index != header.user_index) [[unlikely]] {
    if (header.user_index >= address.link.users.size()) {
      return false;
    }
    circuit.user_index = header.user_index;
    session.user_name = address.link.users[header.user_index].name;
    session.permissions = address.link.users[header.user_index].permissions;
  }
  session.write_id_base = address.link.logs_replies ? circuit.write_id_base : 0;
  session.resp_version = header.is_resp3 ? RespVersion::kResp3 : RespVersion::kResp2;
  session.allows_replica_reads = header.allows_replica_reads;
  // Requests that have yet to run keep their requirement and their view.
  session.has_unordered_script =
      header.value == kUnorderedScriptValue ||
      (session.has_unordered_script && !circuit.connection->input.empty());
  session.min_read_position =
      std::max(ReadPosition{header.value},
               circuit.connection->input.empty() ? ReadPosition{} : session.min_read_position);
  if (session.proxy_view != address.link.view && circuit.connection->input.empty() &&
      !session.transaction.is_open()) [[unlikely]] {
    session.proxy_view = address.link.view;
  }
  // Successive clients of one circuit would look like one client in lockstep.
  circuit.connection->lockstep = {};
  statistics_.lockstep_request_count += header.is_in_lockstep ? 1 : 0;
  clients_.receive_input(*circuit.connection, frame.payload);
  circuit.uncredited_bytes += frame.payload.size();
  return_credit(address);
  return circuit.uncredited_bytes <= kCircuitWindowBytes;
}

void LinkServer::handle_close(CircuitAddress address) {
  Circuit& circuit = address.get_circuit();
  if (circuit.connection != nullptr) {
    circuit.is_closed_by_proxy = true;
    return clients_.abort_connection(circuit.connection->session.id);
  }
  circuit = {.received_bytes = circuit.received_bytes};
}

void LinkServer::resume_sending(ClientId id) {
  clients_.resume_sending(id);
  if (const auto entry = links_by_socket_.find(id); entry != links_by_socket_.end()) {
    entry->second->is_socket_full = false;
    schedule_flush(*entry->second);
  }
}

size_t LinkServer::send_to_client(ClientId id, std::string_view bytes) {
  if (!is_circuit_id(id)) {
    return sockets_.send_to_client(id, bytes);
  }
  const CircuitAddress address = get_address(id);
  Circuit& circuit = address.get_circuit();
  if (address.link.output.size() >= kMaxLinkOutputBytes &&
      (circuit.connection->session.tracking_channel == nullptr ||
       address.link.output.size() >= kMaxChannelLinkOutputBytes)) [[unlikely]] {
    if (!std::exchange(circuit.is_blocked, true)) {
      address.link.blocked_circuit_indexes.push_back(address.index);
    }
    return 0;
  }
  bytes = bytes.substr(0, circuit.send_credit);
  circuit.send_credit -= bytes.size();
  if (!bytes.empty()) {
    send_frame(address.link, {.circuit_index = address.index, .value = state_.position.value},
               bytes);
  }
  return bytes.size();
}

size_t LinkServer::send_parts_to_client(ClientId id, std::span<const std::string_view> parts) {
  return is_circuit_id(id) ? send_parts_singly(id, parts)
                           : sockets_.send_parts_to_client(id, parts);
}

void LinkServer::set_client_reading(ClientId id, bool is_enabled) {
  if (!is_circuit_id(id)) {
    return sockets_.set_client_reading(id, is_enabled);
  }
  const CircuitAddress address = get_address(id);
  address.get_circuit().is_reading = is_enabled;
  return_credit(address);
}

// A proxy forwards only complete requests, so a paused circuit stalls only if its link does.
Duration LinkServer::measure_accept_delay(ClientId id) { return sockets_.measure_accept_delay(id); }

bool LinkServer::has_hung_up(ClientId id) { return !is_circuit_id(id) && sockets_.has_hung_up(id); }

size_t LinkServer::count_unread_bytes(ClientId id) {
  if (!is_circuit_id(id)) {
    return sockets_.count_unread_bytes(id);
  }
  const CircuitAddress address = get_address(id);
  const Circuit& circuit = address.get_circuit();
  const bool has_input =
      !circuit.is_reading && (circuit.uncredited_bytes >= kMinCreditBytes ||
                              state_.now - address.link.last_input_time < kClientStallTimeout);
  return has_input ? 1 : 0;
}

void LinkServer::return_credit(CircuitAddress address) {
  if (Circuit& circuit = address.get_circuit();
      circuit.uncredited_bytes >= kMinCreditBytes && circuit.is_reading) {
    send_frame(address.link, {.kind = FrameKind::kCredit,
                              .circuit_index = address.index,
                              .value = std::exchange(circuit.uncredited_bytes, 0)});
  }
}

void LinkServer::close_client(ClientId id) {
  if (is_circuit_id(id)) {
    return close_circuit(get_address(id));
  }
  const ClientConnection& connection = clients_.get_connection(id);
  connection.session.is_multiplexed && !connection.is_aborted && !connection.has_hung_up
      ? sockets_.multiplex_client(id, connection.session.remote_address)
      : sockets_.close_client(id);
  const auto entry = links_by_socket_.find(id);
  if (entry == links_by_socket_.end()) {
    return;
  }
  Link& link = *entry->second;
  links_by_socket_.erase(entry);
  link.is_closed = true;
  schedule_flush(link);
  abort_circuits(link);
}

void LinkServer::close_circuit(CircuitAddress address) {
  Circuit& circuit = address.get_circuit();
  const ClientConnection& connection = *circuit.connection;
  if (!connection.session.refused_slots.is_empty() && !connection.is_aborted) {
    push_slot_owners(address.link, connection.session.refused_slots);
  }
  send_frame(address.link, {.kind = FrameKind::kClose,
                            .circuit_index = address.index,
                            .value = connection.is_aborted ? 0U : 1U});
  circuit = {.received_bytes = circuit.received_bytes, .awaits_close = !circuit.is_closed_by_proxy};
}

void LinkServer::send_frame(Link& link, FrameHeader header, std::string_view payload) {
  append_frame(link.output, header, payload);
  schedule_flush(link);
}

void LinkServer::schedule_flush(Link& link) {
  if (!std::exchange(link.is_scheduled, true)) {
    scheduled_links_.push_back(&link);
  }
}

std::vector<ClientId> LinkServer::flush_connections(const LinkedNodeState& state) {
  if (announced_flush_sequence_ != statistics_.script_flush_sequence) [[unlikely]] {
    announced_flush_sequence_ = statistics_.script_flush_sequence;
    for (const auto& [socket_id, link] : links_by_socket_) {
      link->needs_log_announcement |= link->logs_replies;
      schedule_flush(*link);
    }
  }
  state_ = state;
  has_resumed_circuits_ = false;
  if (pushed_map_version_ != map_.get_version() || pushed_shard_id_ != state.shard_id ||
      has_pushed_primary_role_ != state.is_primary) [[unlikely]] {
    push_map_changes();
  }
  if (!links_by_socket_.empty()) {
    update_departures();
  }
  std::vector<ClientId> closed_sources = clients_.flush_connections();
  for (Link* link : scheduled_links_) {
    link->is_closed ? links_[link->index].reset() : flush_link(*link);
  }
  scheduled_links_.clear();
  return closed_sources;
}

void LinkServer::flush_link(Link& link) {
  if (!link.is_socket_full) {
    // A proxy that reads nothing gets only the latest map afterwards.
    if (std::exchange(link.needs_own_shard, false)) [[unlikely]] {
      push_own_shard(link);
    }
    if (state_.can_log_replies && std::exchange(link.needs_log_announcement, false)) [[unlikely]] {
      link.logs_replies = true;
      send_frame(link, {.kind = FrameKind::kLogReplies, .value = state_.position.value},
                 encode_value(announced_flush_sequence_));
    }
    if (std::exchange(link.needs_departures, false)) [[unlikely]] {
      push_departures(link);
    }
    if (link.subscribed_digest &&
        link.subscribed_digest->get_root() != map_.get_digest().get_root()) [[unlikely]] {
      push_changed_buckets(link);
    }
    if (!link.output.empty()) {
      link.output.consume_front(sockets_.send_to_client(link.socket_id, link.output.get_view()));
      link.is_socket_full = !link.output.empty();
    }
  }
  link.is_scheduled = false;
  if (link.output.size() >= kMaxLinkOutputBytes) {
    return;
  }
  for (const uint16_t index : link.blocked_circuit_indexes) {
    if (Circuit& circuit = link.circuits[index]; std::exchange(circuit.is_blocked, false)) {
      clients_.resume_sending(circuit.connection->session.id);
      has_resumed_circuits_ = true;
    }
  }
  link.blocked_circuit_indexes.clear();
}

void LinkServer::push_map_changes() {
  pushed_map_version_ = map_.get_version();
  const ShardRecord* record = map_.find_shard(state_.shard_id);
  bool has_own_change = std::exchange(pushed_shard_id_, state_.shard_id) != state_.shard_id;
  has_own_change |= std::exchange(has_pushed_primary_role_, state_.is_primary) != state_.is_primary;
  if (record != nullptr && *record != pushed_record_) {
    pushed_record_ = *record;
    has_own_change = true;
  }
  const std::set<ShardId>& removed_ids = map_.get_removed_shard_ids();
  const bool has_removal = removed_ids.size() != pushed_removed_ids_.size();
  pushed_removed_ids_.assign(removed_ids.begin(), removed_ids.end());
  for (const std::unique_ptr<Link>& link : links_) {
    if (link && has_removal) {  // Publishers await it. See NodeLink::may_lack_removal.
      push_own_shard(*link);
    }
    if (link && (has_own_change || link->subscribed_digest)) {
      link->needs_own_shard |= has_own_change;
      schedule_flush(*link);
    }
  }
}

void LinkServer::update_departures() {
  std::vector<SlotDeparture> departures = state_.transfers->list_departures();
  if (departures == departures_) [[likely]] {
    return;
  }
  departures_ = std::move(departures);
  for (const std::unique_ptr<Link>& link : links_) {
    if (link && link->identity.is_valid()) {
      link->needs_departures = true;
      schedule_flush(*link);
    }
  }
}

// The proxy learns the new owner of a slot before it stops expecting the slot to move.
void LinkServer::push_departures(Link& link) {
  SlotSet settled_slots = std::exchange(link.announced_slots, {});
  for (const SlotDeparture& departure : departures_) {
    link.announced_slots.insert_set(departure.slots);
  }
  settled_slots.erase_set(link.announced_slots);
  push_slot_owners(link, settled_slots);
  send_frame(link, {.kind = FrameKind::kDepartures}, encode_value(departures_));
}

void LinkServer::push_own_shard(Link& link) {
  const ShardRecord* record = map_.find_shard(state_.shard_id);
  MapDelta delta{.removed_shard_ids = pushed_removed_ids_};
  if (record != nullptr) {
    delta.shards.push_back(*record);
  }
  push_delta(link, std::move(delta));
}

void LinkServer::push_changed_buckets(Link& link) {
  const MapDigest previous = *std::exchange(link.subscribed_digest, map_.get_digest());
  MapBucketSet buckets;
  for (size_t index = 0; index < kMapBucketCount; ++index) {
    buckets[index] = previous.get_bucket(index) != map_.get_digest().get_bucket(index);
  }
  push_delta(link, map_.export_buckets(buckets), /*is_complete=*/previous.get_root() == 0);
}

// Sends all slots of each owner. A proxy that knew only a part of a handoff would send requests for
// one shard to two, and so reorder them.
void LinkServer::push_slot_owners(Link& link, const SlotSet& slots) {
  MapDelta delta;
  std::set<ShardId> owners;
  for (const Slot slot : slots.list_slots()) {
    const ShardRecord* owner = map_.find_shard(map_.get_assignment(slot).owner);
    if (owner != nullptr && std::exchange(link.pushed_map_versions[owner->id],
                                          map_.get_version()) != map_.get_version()) {
      owners.insert(owner->id);
      delta.shards.push_back(*owner);
    }
  }
  if (owners.empty()) {
    return;
  }
  std::ranges::copy_if(
      map_.get_assigned_ranges(), std::back_inserter(delta.assignments),
      [&](const AssignedRange& range) { return owners.contains(range.assignment.owner); });
  push_delta(link, std::move(delta));
}

void LinkServer::push_delta(Link& link, MapDelta delta, bool is_complete) {
  send_frame(link, {.kind = FrameKind::kMap, .value = state_.is_primary ? 0U : 1U},
             encode_value(
                 MapUpdate{map_.get_cluster_id(), state_.shard_id, is_complete, std::move(delta)}));
}

}  // namespace slotkv
