#include "agent/host_agent.h"

#include <algorithm>

#include "agent/core_allocator.h"
#include "util/log.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

// After a write of this duration, the nodes use their own logs. At 500 ms, every primary on the
// host would give up its leadership.
constexpr Duration kWriteStallTimeout = 300ms;
// Records that no node waits for are written once they have this size.
constexpr size_t kMaxUnwrittenBytes = 64 * kKiB;
// Limits what one faulty node adds to the measured load.
constexpr uint64_t kMaxRequestsPerSample = 100'000;
constexpr uint64_t kMaxCommitDurationUs = 1'000'000;
constexpr uint32_t kMaxTransfersPerNode = 2;

double read_node_load(const NodeMemory& memory) {
  return std::min<uint32_t>(memory.load_per_mille, 1000) / 1000.0;
}

}  // namespace

void HostAgent::attach_node(uint16_t port, NodeMemory& memory) {
  SLOTKV_CHECK(find_node(port) == nullptr);
  nodes_.push_back({port, memory});
  relay_.attach_node(port, memory);
}

// The last request of a node that has stopped closes its partition.
void HostAgent::detach_node(uint16_t port) {
  if (AttachedNode* node = find_node(port)) {
    read_requests(*node);
    remove_node(port);
  }
}

// The node has not learned of its unread or unwritten records, and no message depends on them yet.
void HostAgent::remove_node(uint16_t port) {
  if (nodes_.remove_if([&](const AttachedNode& node) { return node.port == port; }) > 0) {
    relay_.detach_node(port);
    signals_.disconnect_node(port);
  }
}

const SharedPartition* HostAgent::recover_partition(SharedPartitionId id) {
  if (const auto owner = std::ranges::find(nodes_, id, &AttachedNode::partition_id);
      id && owner != nodes_.end()) {
    detach_node(owner->port);
  }
  return log_.get_partitions().find_partition(id);
}

HostAgent::AttachedNode* HostAgent::find_node(uint16_t port) {
  const auto node = std::ranges::find(nodes_, port, &AttachedNode::port);
  return node == nodes_.end() ? nullptr : &*node;
}

void HostAgent::handle_bundle(std::string_view bundle, MonotonicTime now) {
  const bool is_tick_bundle =
      PeerRouter::split_bundle(bundle, [this](uint16_t port, std::string_view message) {
        if (AttachedNode* node = find_node(port)) {
          node->output.write_message({&message, 1});  // A node that reads nothing loses messages.
        }
      });
  if (is_tick_bundle) {
    ++(now - tick_time_ < ticker_.get_tick_duration() / 2 ? tick_bundle_count_
                                                          : early_bundle_count_);
  }
}

void HostAgent::run_iteration(MonotonicTime now, Duration wall_time) {
  now_ = now;
  memory_.is_agent_sleeping.store(0, std::memory_order_relaxed);
  if (const std::optional<Status> status = log_.take_write_result()) {
    finish_write(*status);
  }
  if (now >= ticker_.get_next_time()) {
    begin_tick(wall_time);
  }
  advance_phase();
}

void HostAgent::advance_phase() {
  bool have_nodes_finished = memory_.running_node_count <= 0;  // Before their requests are read.
  for (auto next = nodes_.begin(); next != nodes_.end();) {
    if (AttachedNode& node = *next++; !read_requests(node)) [[unlikely]] {
      remove_node(node.port);
    }
  }
  if (phase_ == Phase::kPrimaries && (have_nodes_finished || now_ >= get_phase_deadline())) {
    router_.send_bundles(/*is_tick_bundle=*/true);
    phase_ = Phase::kGathering;
  }
  // Waking all replicas together makes the last of them wake the agent only once.
  if (phase_ != Phase::kGathering || tick_bundle_count_ >= expected_bundle_count_) {
    have_nodes_finished &= !wake_nodes();
  }
  is_waiting_for_nodes_ = !have_nodes_finished;
  if (phase_ == Phase::kOpen) {
    flush_output();
  } else if (phase_ == Phase::kGathering &&
             ((have_nodes_finished && tick_bundle_count_ >= expected_bundle_count_) ||
              now_ >= get_phase_deadline())) {
    flush_output();
    phase_ = Phase::kOpen;
    memory_.is_gathering = 0;
    wake_nodes();
  }
}

// A node that is slow or paused delays the others by no more than this.
MonotonicTime HostAgent::get_phase_deadline() const {
  return tick_time_ + ticker_.get_tick_duration() * (phase_ == Phase::kPrimaries ? 2 : 5) / 8;
}

void HostAgent::flush_output() {
  start_write();
  router_.send_bundles(/*is_tick_bundle=*/false);
}

MonotonicTime HostAgent::prepare_to_sleep() {
  memory_.is_agent_sleeping = 1;
  if (memory_.has_proxy_output != 0 && memory_.running_node_count <= 0) {
    return now_;
  }
  if (phase_ != Phase::kOpen) {
    return is_waiting_for_nodes_ && memory_.running_node_count <= 0
               ? now_
               : std::min(get_phase_deadline(), ticker_.get_next_time());
  }
  const bool has_requests = std::ranges::any_of(
      nodes_, [](const AttachedNode& node) { return node.input.has_messages(); });
  return has_requests ? now_ : ticker_.get_next_time();
}

bool HostAgent::awaits_bundles() const {
  return is_overloaded_ ||
         (phase_ == Phase::kOpen ? !log_.is_writing() || !is_ticking() : !is_waiting_for_nodes_);
}

bool HostAgent::read_requests(AttachedNode& node) {
  Status status;
  const bool is_valid = node.input.read_messages([&](std::string_view request) {
    // The node could change the original between its validation and its use.
    request_copy_.clear();
    request_copy_.append(request);
    status = handle_request(node, request_copy_.get_view());
    return static_cast<bool>(status);
  });
  if (!is_valid) {
    log_warning("disconnecting the node with peer-port={}: {}", node.port,
                status ? "its ring is corrupt" : status.get_error().message);
  }
  return is_valid;
}

Status HostAgent::handle_request(AttachedNode& node, std::string_view request) {
  ByteReader reader(request);
  const auto kind = static_cast<NodeRequest>(reader.read_fixed<uint8_t>());
  const std::string_view body = reader.get_remaining();
  if (kind == NodeRequest::kLogRecord) {
    return handle_log_record(node, body);
  }
  if (kind == NodeRequest::kSendAfterSync && node.durable_record_count < node.record_count) {
    ByteBuffer& messages =
        node.record_count == node.writing_record_count ? node.writing_messages : node.held_messages;
    if (messages.size() < kMaxSharedMessageBytes) {
      append_sized_bytes(messages, body);
    }
  } else if (kind > NodeRequest::kSendAfterSync || !router_.add_message(body)) {
    return make_error("it sent a malformed request");
  }
  return {};
}

Status HostAgent::handle_log_record(AttachedNode& node, std::string_view encoded_record) {
  const auto is_attached = [this](SharedPartitionId id) {
    return std::ranges::find(nodes_, id, &AttachedNode::partition_id) != nodes_.end();
  };
  ByteReader reader(encoded_record);
  PartitionRecord record;
  read_value(reader, record, kFormatVersion2);
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error("it sent a malformed log record");
  }
  const bool is_opening = record.operation == PartitionOperation::kOpen;
  if (record.partition_id != node.partition_id && !is_opening &&
      (record.operation != PartitionOperation::kClose || is_attached(record.partition_id))) {
    return make_error("partition {:x} is not its own", record.partition_id.value);
  }
  if (log_.get_partitions().has_conflicting_owner(record)) [[unlikely]] {
    node.memory.refused_partition_id = record.partition_id.value;
  } else {
    SLOTKV_RETURN_IF_ERROR(log_.add_record(record, encoded_record));
  }
  if (is_opening) {
    node.partition_id = record.partition_id;
    log_.evict_partitions(is_attached);
  }
  if (is_opening || record.operation == PartitionOperation::kAppend) {
    ++node.record_count;
  }
  needs_write_ |= record.operation != PartitionOperation::kRelease;
  return {};
}

void HostAgent::start_write() {
  if (!log_.can_start_write() ||
      (!needs_write_ && log_.count_unwritten_bytes() < kMaxUnwrittenBytes)) {
    return;
  }
  for (AttachedNode& node : nodes_) {
    node.writing_record_count = node.record_count;
    node.writing_messages.swap(node.held_messages);
  }
  needs_write_ = false;
  write_start_time_ = now_;
  log_.start_write();
}

void HostAgent::finish_write(const Status& status) {
  memory_.has_log_failed.store(status ? 0 : 1, std::memory_order_relaxed);
  if (!status) [[unlikely]] {
    log_error("the nodes use their own logs, because a shared log write failed: {}",
              status.get_error().message);
    ticker_.suspend_ticks(now_);
    while (!nodes_.empty()) {
      remove_node(nodes_.front().port);
    }
    needs_write_ = false;
    return;
  }
  for (AttachedNode& node : nodes_) {
    if (std::exchange(node.durable_record_count, node.writing_record_count) !=
        node.writing_record_count) {
      node.memory.durable_record_count = node.durable_record_count;
    }
    for (ByteReader reader(node.writing_messages.get_view()); !reader.is_at_end();) {
      router_.add_message(reader.read_sized_bytes());
    }
    node.writing_messages.clear();
  }
  router_.send_bundles(/*is_tick_bundle=*/false);
}

CommitTotals HostAgent::collect_commits() {
  const auto take_increase = [](const std::atomic<uint64_t>& counter, uint64_t& last_value) {
    const uint64_t value = counter.load(std::memory_order_relaxed);
    return subtract_saturating(value, std::exchange(last_value, value));
  };
  CommitTotals commits;
  for (AttachedNode& node : nodes_) {
    const uint64_t count =
        std::min(take_increase(node.memory.commit_count, node.commit_count), kMaxRequestsPerSample);
    commits.count += count;
    commits.duration +=
        Duration(std::min(take_increase(node.memory.commit_duration_us, node.commit_duration_us),
                          count * kMaxCommitDurationUs));
  }
  return commits;
}

void HostAgent::begin_tick(Duration wall_time) {
  uint64_t request_count = 0;
  size_t node_count = 0;
  for (AttachedNode& node : nodes_) {
    const uint64_t total = node.memory.request_count.load(std::memory_order_relaxed);
    node_count += total != node.request_count ? 1 : 0;
    request_count +=
        std::min(total - std::exchange(node.request_count, total), kMaxRequestsPerSample);
  }
  const bool was_ticking = is_ticking();
  ticker_.advance(now_, wall_time, request_count, node_count, collect_commits());
  if (log_.is_writing() && now_ - write_start_time_ >= kWriteStallTimeout) {
    memory_.has_log_failed = 1;
    ticker_.suspend_ticks(now_);
  }
  if (const Status status = is_ticking() && !was_ticking ? log_.prepare_files() : Status();
      !status) {
    log_error("the nodes use their own logs: {}", status.get_error().message);
    memory_.has_log_failed = 1;
    ticker_.suspend_ticks(now_);
  }
  if (!is_ticking() && !was_ticking) {
    return;
  }
  tick_time_ = now_;
  ++tick_number_;
  publish_tick();
  expected_bundle_count_ = std::exchange(tick_bundle_count_, std::exchange(early_bundle_count_, 0));
  is_overloaded_ = phase_ != Phase::kOpen || log_.is_writing();
  flush_output();
  phase_ = Phase::kPrimaries;
  memory_.is_gathering = 1;
  wake_nodes();
}

void HostAgent::publish_tick() {
  uint32_t transfer_count = 0;
  for (const AttachedNode& node : nodes_) {
    transfer_count +=
        std::min(node.memory.transfer_count.load(std::memory_order_relaxed), kMaxTransfersPerNode);
  }
  for (AttachedNode& node : nodes_) {
    node.memory.host_transfer_count.store(transfer_count, std::memory_order_relaxed);
    node.memory.tick_duration.store(ticker_.get_tick_duration(), std::memory_order_relaxed);
    node.memory.is_counted_as_running.store(0, std::memory_order_relaxed);
    node.memory.is_probing.store(ticker_.get_mode() == BatchTicker::Mode::kProbing ? 1 : 0,
                                 std::memory_order_relaxed);
    node.memory.tick_interval.store(ticker_.is_probe_near() ? Duration{} : ticker_.get_interval(),
                                    std::memory_order_relaxed);
    node.memory.next_tick_time.store(ticker_.get_next_time(), std::memory_order_relaxed);
    node.memory.tick_number = is_ticking() ? tick_number_ : 0;
  }
  memory_.running_node_count = 0;
}

bool HostAgent::needs_wakeup(const AttachedNode& node) const {
  const NodeFlags flags = node.memory.flags;
  if (flags.is_sleeping == 0 || (phase_ == Phase::kPrimaries && flags.is_primary == 0)) {
    return false;
  }
  // A replica normally reads its clients when its entries arrive.
  const bool has_new_tick = flags.is_ticked != 0 && node.memory.seen_tick_number != tick_number_ &&
                            (flags.is_primary != 0 || phase_ == Phase::kOpen);
  // A primary can commit nothing before its own write is durable.
  const bool awaits_own_write =
      flags.is_primary != 0 && node.durable_record_count < node.record_count;
  const RingMemory& segments = node.memory.from_proxies;
  return has_new_tick || (flags.is_ticked == 0 && segments.write_offset != segments.read_offset) ||
         (flags.wakes_on_message != 0 && !awaits_own_write && node.output.has_unread_messages()) ||
         (flags.wakes_on_sync != 0 && node.memory.seen_record_count != node.durable_record_count);
}

bool HostAgent::wake_nodes() {
  woken_ports_.clear();
  for (AttachedNode& node : nodes_) {
    if (needs_wakeup(node) && node.memory.is_counted_as_running.exchange(1) == 0) {
      woken_ports_.push_back(node.port);
    }
  }
  memory_.running_node_count += static_cast<int32_t>(woken_ports_.size());
  for (const uint16_t port : woken_ports_) {
    signals_.wake_node(port);
  }
  return !woken_ports_.empty();
}

double HostAgent::sum_node_loads() const {
  double sum = 0;
  for (const AttachedNode& node : nodes_) {
    sum += read_node_load(node.memory);
  }
  return sum;
}

void HostAgent::distribute_cpu_time(Duration user_time, Duration system_time) {
  for (AttachedNode& node : nodes_) {
    node.agent_user_time += user_time / std::ssize(nodes_);
    node.agent_system_time += system_time / std::ssize(nodes_);
    node.memory.agent_user_time = node.agent_user_time;
    node.memory.agent_system_time = node.agent_system_time;
  }
}

void HostAgent::assign_node_cores(const CoreSet& cores) {
  std::vector<CoreAssignment> assignments;
  assignments.reserve(nodes_.size());
  for (const AttachedNode& node : nodes_) {
    assignments.push_back({read_node_load(node.memory), node.core});
  }
  assign_cores(cores, assignments);
  for (size_t index = 0; AttachedNode & node : nodes_) {
    node.core = assignments[index++].core;
    node.memory.core_number = node.core ? *node.core + 1 : 0;
  }
}

}  // namespace slotkv
