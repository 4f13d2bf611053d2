#include "unit/replication/test_node.h"

#include <algorithm>

#include "unit/replication/test_shard.h"

namespace slotkv {
namespace {

// The time that an iteration takes if it asks for another at once.
constexpr Duration kIterationTime = 20us;

}  // namespace

TestNode::Process::Process(TestNode& node)
    : state([&node](const LogEntry& entry) { node.shard_.get_checker().record_commit(entry); }),
      common_log(node.disk_, "/data", {}, {.min_segment_bytes = 2048, .max_segment_bytes = 8192},
                 node.shard_.get_random()()),
      directory(node.disk_, "/data", node.marker_, common_log, node.shard_.get_random()()),
      log(node.shard_.get_options().config, node.get_address(), state, node, node,
          node.read_clocks(), node.shard_.get_random()()) {}

TestNode::TestNode(TestShard& shard, size_t index)
    : shard_(shard), index_(index), disk_(shard.get_random()()) {
  start_process();
}

NodeAddress TestNode::get_address() const {
  const auto port = static_cast<uint16_t>(address_index_);
  return {"node", port, port};
}

Duration TestNode::compute_drift(double rate) const {
  return std::chrono::floor<Duration>((shard_.get_time() - rate_change_time_) * (rate - 1));
}

void TestNode::set_clock_rates(double monotonic_rate, double wall_rate) {
  monotonic_clock_offset_ += compute_drift(std::exchange(monotonic_clock_rate_, monotonic_rate));
  wall_clock_offset_ += compute_drift(std::exchange(wall_clock_rate_, wall_rate));
  rate_change_time_ = shard_.get_time();
}

ClockReading TestNode::read_clocks() const {
  const Duration wall_error = wall_clock_offset_ + compute_drift(wall_clock_rate_);
  return {shard_.get_time() + monotonic_clock_offset_ + compute_drift(monotonic_clock_rate_),
          shard_.get_wall_time() + std::chrono::floor<Milliseconds>(wall_error)};
}

bool TestNode::is_paused() const { return process_->resume_time > shard_.get_time(); }

void TestNode::start_process() {
  SLOTKV_CHECK(!process_);
  shard_.set_trace_source(*this);
  disk_.get_faults() = {};
  inbox_.erase(inbox_.begin(), inbox_.upper_bound(shard_.get_time()));
  process_ = std::make_unique<Process>(*this);
  SLOTKV_CHECK(*process_->directory.load_contents(process_->log) == LoadOutcome::kLoaded);
}

// The request in progress on each lane is executed in part, in whole or not at all.
void TestNode::stop_process() {
  if (!process_) {
    return;
  }
  disk_.get_faults().remaining_operation_count = shard_.get_random().draw_below(8);
  for (const std::deque<PendingRequest>& lane : process_->lanes) {
    if (!lane.empty() && stall_end_time_ <= shard_.get_time()) {
      process_->directory.execute_request(lane.front().request);
    }
  }
  process_.reset();
  shard_.get_checker().forget_process(index_);
}

void TestNode::kill_process() {
  stop_process();
  for (TestNode& peer : shard_.get_nodes()) {
    shard_.transmit_message(*this, peer, {});
  }
}

void TestNode::lose_power() {
  stop_process();
  disk_.lose_power();
  marker_.lose_power();
}

void TestNode::pause_process(Duration duration) {
  process_->resume_time = shard_.get_time() + duration;
}

void TestNode::restore_disk(const MemoryFileSystem& copy) {
  SLOTKV_CHECK(!process_);
  disk_ = copy;
}

void TestNode::stall_disk(Duration duration) { stall_end_time_ = shard_.get_time() + duration; }

void TestNode::send_parts(const Endpoint& recipient, PeerChannel /*channel*/,
                          std::span<const std::string_view> parts) {
  std::string message;
  for (const std::string_view part : parts) {
    message += part;
  }
  for (TestNode& node : shard_.get_nodes()) {
    if (node.address_index_ == recipient.port) {
      shard_.transmit_message(*this, node, message);
    }
  }
}

// A shard keeps the format version with which it was founded.
std::optional<FormatVersion> TestNode::find_peer_version(const Endpoint& /*peer*/) const {
  return shard_.get_options().config.initial_format_version;
}

void TestNode::submit_request(DiskRequest request) {
  checkpoint_start_count_ += std::holds_alternative<BeginCheckpoint>(request) ? 1 : 0;
  const DiskLane lane = get_lane(request);
  std::deque<PendingRequest>& queue = process_->lanes[static_cast<size_t>(lane)];
  SLOTKV_CHECK(queue.size() < (lane == DiskLane::kLog ? 1 : 64));
  log_write_count_ += std::holds_alternative<WriteLog>(request) ? 1 : 0;
  const Duration latency = disk_latency_.value_or(shard_.get_options().disk_latency);
  queue.push_back(
      {shard_.get_time() + latency / 2 + shard_.draw_duration(latency), std::move(request)});
}

void TestNode::deliver_partial_message(const TestNode& sender) {
  process_->log.set_time(read_clocks());
  process_->log.handle_peer_progress(sender.get_address().get_peer_endpoint());
  run_iteration();
}

void TestNode::enqueue_message(MonotonicTime arrival_time, const TestNode& sender,
                               std::string message) {
  inbox_.emplace(arrival_time,
                 IncomingMessage{sender.get_address().get_peer_endpoint(), std::move(message)});
}

MonotonicTime TestNode::get_next_event_time() const {
  if (!process_) {
    return MonotonicTime::max();
  }
  MonotonicTime time = process_->wakeup_time;
  if (!inbox_.empty()) {
    time = std::min(time, inbox_.begin()->first);
  }
  for (const std::deque<PendingRequest>& lane : process_->lanes) {
    if (!lane.empty()) {
      time = std::min(time, std::max(lane.front().completion_time, stall_end_time_));
    }
  }
  return std::max(time, process_->resume_time);
}

void TestNode::deliver_inputs() {
  const MonotonicTime now = shard_.get_time();
  ReplicatedLog& log = process_->log;
  while (!inbox_.empty() && inbox_.begin()->first <= now) {
    const IncomingMessage message = std::move(inbox_.extract(inbox_.begin()).mapped());
    if (message.bytes.empty()) {
      log.handle_peer_disconnect(message.sender);
    } else {
      log.handle_message(message.sender, message.bytes);
    }
  }
  for (std::deque<PendingRequest>& lane : process_->lanes) {
    while (!lane.empty() && std::max(lane.front().completion_time, stall_end_time_) <= now) {
      const DiskRequest& request = lane.front().request;
      const DiskCompletion completion =
          are_log_writes_failing_ && std::holds_alternative<WriteLog>(request)
              ? DiskCompletion{.status = make_error("simulated failure of a log write")}
              : process_->directory.execute_request(request);
      lane.pop_front();
      log.handle_disk_completion(completion);
    }
  }
}

void TestNode::check_safety() {
  shard_.get_checker().check_node(index_, get_log(), get_state(), shard_.get_wall_time());
}

void TestNode::run_iteration(const std::function<void(ReplicatedLog&)>& make_requests) {
  shard_.set_trace_source(*this);
  ++iteration_count_;
  ReplicatedLog& log = process_->log;
  log.set_time(read_clocks());
  // A process can be paused after it has polled its sockets, so its timers run before any input.
  if (std::exchange(process_->resume_time, {}) == MonotonicTime{}) {
    deliver_inputs();
  }
  log.run_timers();
  check_safety();
  if (make_requests) {
    const ServingRole role = log.get_serving_role();
    const LogIndex commit_index = log.get_commit_index();
    make_requests(log);
    SLOTKV_CHECK(log.get_serving_role() == role && log.get_commit_index() == commit_index);
  }
  log.flush_output();
  check_safety();
  const auto sleep_time =
      (log.get_next_wakeup() - read_clocks().monotonic) / std::max(monotonic_clock_rate_, 1e-6);
  process_->wakeup_time =
      shard_.get_time() + std::max(kIterationTime, std::chrono::ceil<Duration>(sleep_time));
}

std::string TestNode::run_request(const std::function<Status(ReplicatedLog&)>& request) {
  Status status;
  run_iteration([&](ReplicatedLog& log) { status = request(log); });
  return status ? "OK" : status.get_error().message;
}

LogPosition TestNode::propose_write(size_t padding_bytes) {
  LogPosition position;
  run_iteration([&](ReplicatedLog& log) {
    if (has_role(ServingRole::kPrimary) && log.has_proposal_capacity()) {
      const std::string effects = encode_register_write(shard_.get_random()(), padding_bytes);
      process_->state.execute_effects(effects);
      position = log.propose_effects(effects);
    }
  });
  return position;
}

QuorumRound TestNode::request_read() {
  QuorumRound round;
  run_iteration([&](ReplicatedLog& log) {
    if (has_role(ServingRole::kPrimary)) {
      round = log.request_quorum_round();
      shard_.get_checker().record_read(index_, log, round);
    }
  });
  return round;
}

BarrierId TestNode::request_barrier(BarrierKind kind) {
  BarrierId barrier;
  run_iteration([&](ReplicatedLog& log) {
    if (has_role(ServingRole::kReplica)) {
      barrier = log.request_barrier(kind);
      shard_.get_checker().record_barrier(index_, barrier, shard_.get_wall_time());
    }
  });
  return barrier;
}

}  // namespace slotkv
