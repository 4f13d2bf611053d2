#include "proxy/shared_read_circuit.h"

#include <ranges>

#include "proxy/request_pipeline.h"

namespace slotkv {
namespace {

// A read's own circuit has the rules for a node that keeps a request for longer.
constexpr Duration kMaxSharedDuration = 1s;
// Bounds the search for a request to join.
constexpr size_t kMaxSearchedRequestCount = 16;

class ReplySnapshot final : public ByteSnapshot {
 public:
  explicit ReplySnapshot(std::string bytes)
      : ByteSnapshot(bytes.size()), bytes_(std::move(bytes)) {}

  std::string_view get_part(size_t offset) const override {
    return std::string_view(bytes_).substr(offset);
  }

 private:
  std::string bytes_;
};

}  // namespace

SharedReadCircuit::SharedReadCircuit(ProxyServices& proxy, ShardLinks& shard, NodeLink& link)
    : proxy_(proxy),
      shard_(shard),
      link_(link),
      number_(++proxy.last_circuit_number),
      was_primary_(&link == shard.primary),
      circuit_(&link.open_circuit(*this)) {}

SharedReadCircuit::~SharedReadCircuit() {
  if (circuit_ != nullptr) {
    link_.close_circuit(*circuit_);
  }
}

SharedReadCircuit::SharedRequest* SharedReadCircuit::find_unsent_request(
    std::string_view bytes, ReadPosition position, uint64_t min_request_number) {
  for (SharedRequest& request :
       requests_ | std::views::reverse | std::views::take(kMaxSearchedRequestCount)) {
    if (request.flush_count != link_.count_flushes() || request.number < min_request_number) {
      break;
    }
    if (request.position >= position && request.bytes == bytes) {
      return &request;
    }
  }
  return nullptr;
}

uint64_t SharedReadCircuit::add_read(SharedReadMember& member, FrameHeader header,
                                     std::string_view bytes, uint64_t min_request_number) {
  SharedRequest* request = find_unsent_request(bytes, {header.value}, min_request_number);
  if (request != nullptr) {
    link_.record_shared_request();
    ++proxy_.statistics.shared_read_count;
  } else {
    position_ = std::max(position_, ReadPosition{header.value});
    header.value = position_.value;
    proxy_.routes.send_view(shard_, link_);
    link_.send_data(*circuit_, header, bytes);
    request = &requests_.emplace_back(SharedRequest{.bytes = std::string(bytes),
                                                    .number = ++last_request_number_,
                                                    .position = position_,
                                                    .flush_count = link_.count_flushes(),
                                                    .send_time = proxy_.now,
                                                    .max_reply_bytes = 2 * member.charged_bytes});
    ++(was_primary_ ? proxy_.statistics.primary_request_count
                    : proxy_.statistics.replica_request_count);
  }
  request->members.push_back(member);
  ++request->member_count;
  return request->number;
}

void SharedReadCircuit::handle_circuit_data(LinkCircuit& /*circuit*/, std::string_view bytes,
                                            ReadPosition position) {
  while (!bytes.empty() && !requests_.empty()) {
    const size_t byte_count = scanner_.scan_reply(bytes);
    reply_.append(bytes.substr(0, byte_count));
    bytes.remove_prefix(byte_count);
    if (reply_.size() > requests_.front().max_reply_bytes) {
      proxy_.shared_reads.hot_reads.remove_read(
          HotReadTable::hash_request(requests_.front().bytes));
      return return_reads(/*may_share_again=*/false);
    }
    if (reply_.front() == '-' || reply_.front() == kRefusalMarker) {
      return return_reads(/*may_share_again=*/false);
    }
    if (scanner_.is_between_replies()) {
      deliver_reply(position);
    }
  }
  if (requests_.empty()) {
    link_.release_circuit(*std::exchange(circuit_, nullptr));
  }
}

void SharedReadCircuit::deliver_reply(ReadPosition position) {
  SharedRequest& request = requests_.front();
  if (request.member_count > 1 && reply_.size() >= HotReadTable::kMinReplyBytes &&
      reply_.size() <= HotReadTable::kMaxReplyBytes) {
    proxy_.shared_reads.hot_reads.mark_as_hot(HotReadTable::hash_request(request.bytes),
                                              reply_.size(), proxy_.now);
  }
  link_.record_latency(proxy_.now - request.send_time);
  position_ = std::max(position_, position);
  reply_.resize(reply_.size() - std::string_view("\r\n").size());
  const SharedBytes reply = std::make_shared<ReplySnapshot>(std::exchange(reply_, {}));
  for (SharedReadMember& member : request.members) {
    member.pipeline.handle_shared_reply(member.request, reply, position);
  }
  requests_.pop_front();
}

void SharedReadCircuit::handle_circuit_closed(bool /*is_clean*/) {
  circuit_ = nullptr;
  return_reads(/*may_share_again=*/false);
}

void SharedReadCircuit::check_progress() {
  const Duration age = proxy_.now - requests_.front().send_time;
  const Duration hedge_delay = proxy_.settings.hedge_delay;
  const auto can_avoid_replica = [&] {
    return RoutingTable::avoid_replica(shard_, link_, proxy_.now) &&
           RoutingTable::select_reader(shard_, proxy_.now) != &link_;
  };
  if (age >= kMaxSharedDuration) {
    return_reads(/*may_share_again=*/false);
  } else if (was_primary_ && &link_ != shard_.primary) {
    return_reads(/*may_share_again=*/true);
  } else if (!was_primary_ && hedge_delay > Duration{} &&
             age >= hedge_delay + link_.get_expected_latency() && can_avoid_replica()) {
    proxy_.statistics.hedged_request_count += requests_.size();
    return_reads(/*may_share_again=*/true);
  }
}

void SharedReadCircuit::return_reads(bool may_share_again) {
  if (circuit_ != nullptr) {
    link_.close_circuit(*std::exchange(circuit_, nullptr));
  }
  for (SharedRequest& request : requests_) {
    while (!request.members.empty()) {
      SharedReadMember& member = request.members.front();
      member.pipeline.requeue_shared_read(member.request, may_share_again);  // Destroys `member`.
    }
  }
  requests_.clear();
}

void SharedReads::run_timers(MonotonicTime now) {
  hot_reads.remove_expired_reads(now);
  std::erase_if(circuits, [](const auto& entry) { return entry.second->is_finished(); });
  for (const auto& [context, circuit] : circuits) {
    circuit->check_progress();
  }
}

}  // namespace slotkv
