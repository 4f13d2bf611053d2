#include "unit/bench/simulated_onsale.h"

#include <algorithm>

#include "unit/bench/slot_map_builder.h"

namespace slotkv::bench {
namespace {

constexpr uint32_t kProcessCount = 2;
constexpr uint16_t kWorkloadSlotCount = 32;

WorkloadConfig make_config(uint32_t process_index, uint64_t random_seed) {
  WorkloadConfig config;
  config.mix[static_cast<size_t>(OperationKind::kSampleKeys)] = 10;
  config.mix[static_cast<size_t>(OperationKind::kRenewHold)] = 10;
  config.random_seed = random_seed;
  config.slots = {{{Slot{0}, Slot{kWorkloadSlotCount - 1}}}};
  config.catalog_key_count = 256;
  config.cart_count = 256;
  config.contention_share = 0.5;
  config.short_hold_share = 0.3;
  config.short_hold_lifetime = 200ms;
  config.expiry_tolerance = 2ms;
  config.process_index = process_index;
  config.process_count = kProcessCount;
  config.thread_count = 1;
  return config;
}

template <typename Element>
Element take_front(std::deque<Element>& queue) {
  Element element = std::move(queue.front());
  queue.pop_front();
  return element;
}

}  // namespace

SimulatedOnsale::SimulatedOnsale(const InjectedBug& bug, uint64_t random_seed,
                                 std::optional<uint32_t> hot_key_count)
    : random_(random_seed), store_(bug, random_()), routing_(make_slot_map({{0, 16383, {1}}})) {
  for (uint32_t index = 0; index < kProcessCount; ++index) {
    Process& process = processes_.emplace_back();
    process.config = make_config(index, random_seed);
    process.config.is_cross_shard = hot_key_count.has_value();
    process.config.hot_key_count = hot_key_count.value_or(0);
    OnsaleWorkload& workload = process.workload.emplace(process.config, 0, routing_, statistics_);
    for (const Route route : {Route::kPrimary, Route::kPrimary, Route::kReplica}) {
      links_.push_back({&workload, route, {++connection_count_}});
    }
    while (const std::optional<Operation> operation = workload.prepare_preload_operation()) {
      send_operation(workload, *operation);
    }
  }
  drain_links();
  store_.catch_up_replica();
}

void SimulatedOnsale::run_load(size_t operation_count) {
  is_reliable_ = false;
  for (size_t index = 0; index < operation_count; ++index) {
    OnsaleWorkload& workload = *processes_[index % kProcessCount].workload;
    send_operation(workload, workload.prepare_load_operation(now_));
    for (int step = 0; step < 4; ++step) {
      run_network_step();
    }
  }
  is_reliable_ = true;
  drain_links();
}

void SimulatedOnsale::run_audit(std::span<const ImportedKeys> import_jobs) {
  processes_.front().workload->add_import_jobs(import_jobs, kImportValueBytes);
  for (Process& process : processes_) {
    while (const std::optional<Operation> operation = process.workload->prepare_audit_operation()) {
      send_operation(*process.workload, *operation);
    }
  }
  drain_links();
  statistics_.audit_hot_counters();
}

SimulatedOnsale::Link& SimulatedOnsale::select_link(const OnsaleWorkload& workload, Route route) {
  while (true) {
    Link& link = links_[random_.draw_below(links_.size())];
    if (link.workload == &workload && link.route == route) {
      return link;
    }
  }
}

void SimulatedOnsale::send_operation(OnsaleWorkload& workload, Operation operation) {
  operation.sent_at = now_;
  ByteBuffer request;
  workload.encode_request(operation, request);
  select_link(workload, operation.route)
      .requests.push_back({operation, std::string(request.get_view())});
}

void SimulatedOnsale::retry_operation(OnsaleWorkload& workload, const Operation& operation) {
  const bool has_timed_out = random_.draw_boolean(0.1);
  if (has_timed_out || (operation.may_have_applied && !operation.is_idempotent())) {
    statistics_[Metric::kUnknownOperations] +=
        operation.may_have_applied && operation.kind == OperationKind::kCheckout ? 1 : 0;
    return workload.finish_operation(
        operation, operation.may_have_applied ? Outcome::kUnknown : Outcome::kFailed);
  }
  send_operation(workload, operation);
}

void SimulatedOnsale::execute_next_request(Link& link) {
  Message message = take_front(link.requests);
  if (!is_reliable_ && random_.draw_boolean(0.05)) {
    store_.refuse_request(message.bytes, now_);
    return retry_operation(*link.workload, message.operation);
  }
  message.bytes = link.route == Route::kPrimary ? store_.execute_on_primary(message.bytes, now_)
                                                : store_.execute_on_replica(message.bytes, now_);
  link.replies.push_back(message);
}

void SimulatedOnsale::deliver_next_reply(Link& link) {
  auto [operation, bytes] = take_front(link.replies);
  client::ReplyParser parser;
  SLOTKV_CHECK(parser.parse_reply(bytes) == client::ReplyParseStatus::kComplete);
  const ReplyAction action =
      link.workload->handle_response(operation, {parser.get_reply(), now_, link.history});
  SLOTKV_CHECK(action != ReplyAction::kFail);
  if (action == ReplyAction::kSendNextRequest) {
    return send_operation(*link.workload, operation);
  }
  link.workload->finish_operation(operation, Outcome::kCompleted);
}

void SimulatedOnsale::break_link(Link& link) {
  std::deque<Message> unanswered = std::exchange(link.replies, {});
  for (const Message& message : std::exchange(link.requests, {})) {
    unanswered.push_back(message);
    if (random_.draw_boolean(0.7)) {
      delayed_requests_.push_back(message.bytes);
    }
  }
  link.history = {++connection_count_};
  for (auto& [operation, bytes] : unanswered) {
    operation.may_have_applied |= operation.is_write();
    retry_operation(*link.workload, operation);
  }
}

void SimulatedOnsale::run_network_step() {
  now_ += random_.draw_boolean(0.001) ? 20ms : 20us;
  Link& link = links_[random_.draw_below(links_.size())];
  if (random_.draw_boolean(0.5) && !link.requests.empty()) {
    execute_next_request(link);
  }
  if (random_.draw_boolean(0.5) && !link.replies.empty()) {
    deliver_next_reply(link);
  }
  if (random_.draw_boolean(0.02)) {
    break_link(link);
  }
  if (random_.draw_boolean(0.02) && !delayed_requests_.empty()) {
    store_.execute_on_primary(take_front(delayed_requests_), now_);
  }
  if (random_.draw_boolean(0.01)) {
    store_.catch_up_replica();
  }
  if (random_.draw_boolean(0.2)) {
    const auto port = static_cast<uint16_t>(random_.draw_boolean(0.8) ? 1 : 2);
    routing_.apply_redirect(
        {.slot = make_slot(random_.draw_below(kWorkloadSlotCount)), .endpoint = {"node", port}});
  }
}

void SimulatedOnsale::drain_links() {
  const auto is_busy = [](const Link& link) {
    return link.requests.size() + link.replies.size() > 0;
  };
  for (auto link = std::ranges::find_if(links_, is_busy); link != links_.end();
       link = std::ranges::find_if(links_, is_busy)) {
    link->replies.empty() ? execute_next_request(*link) : deliver_next_reply(*link);
  }
}

}  // namespace slotkv::bench
