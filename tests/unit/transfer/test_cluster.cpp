#include "unit/transfer/test_cluster.h"

#include <gtest/gtest.h>

#include "transfer/transfer_scheduler.h"
#include "util/recovery_epoch.h"
#include "util/serialization.h"

namespace slotkv::transfer_test {
namespace {

constexpr UnixTime kStartTime = make_unix_time(1'800'000'000'000);

Packet make_packet(const Endpoint& sender, const Endpoint& recipient,
                   std::span<const std::string_view> parts) {
  Packet packet{sender, recipient};
  for (const std::string_view part : parts) {
    packet.bytes += part;
  }
  return packet;
}

bool is_idle(const TransferManager& transfers) {
  const ImportGauges gauges = transfers.get_import_gauges();
  return !transfers.has_unfinished_jobs() && gauges.import_jobs == 0 &&
         gauges.import_sources == 0 && gauges.importing_slots == 0 && gauges.migrating_slots == 0 &&
         gauges.import_memory_bytes == 0;
}

}  // namespace

std::string make_key(size_t slot_index, std::string_view suffix) {
  static const auto tags = [] {
    std::array<std::string, 64> found;
    for (size_t number = 0; std::ranges::count(found, "") > 0; ++number) {
      const std::string tag = std::to_string(number);
      if (const Slot slot = compute_slot(tag); slot.value < found.size()) {
        found[slot.value] = tag;
      }
    }
    return found;
  }();
  return format_text("{{{}}}{}", tags.at(slot_index), suffix);
}

SlotSet make_slots(size_t first, size_t last) { return {{{make_slot(first), make_slot(last)}}}; }

TransferMessage Packet::decode_message() const {
  return decode_value<TransferMessage>(bytes).value();
}

TestShard::Member::Member(Endpoint endpoint, const TransferConfig& config,
                          const ClusterMap& cluster_map, PeerSender& confirmed_peers,
                          PeerSender& peers, Random& random)
    : endpoint(std::move(endpoint)),
      keyspace(random()),
      transfers(config, keyspace, cluster_map, confirmed_peers, peers, random()) {}

void TestShard::Member::report_record_changes() {
  for (const std::string& name : keyspace.take_changed_records()) {
    transfers.handle_record_change(name);
  }
}

TestShard::TestShard(size_t index, const TransferConfig& config, ClusterMap& cluster_map,
                     Random& random)
    : index_(index), cluster_map_(cluster_map) {
  ShardRecord record{.id = get_id(), .term = term_, .primary_id = {2 * index + 1}};
  PeerSender& peers = *this;
  for (std::unique_ptr<Member>* member : {&primary_, &replica_}) {
    const auto port = static_cast<uint16_t>(2 * index + record.nodes.size() + 1);
    record.nodes.push_back({.id = {port}, .address = {"node", port, port}});
    *member = std::make_unique<Member>(Endpoint{"node", port}, config, cluster_map, peers,
                                       speculative_sender_, random);
  }
  cluster_map.merge_shard(record);
  begin_batch();
  for (size_t offset = 0; offset < kSlotsPerShard; ++offset) {
    get_keyspace().set_slot_status(make_slot(index * kSlotsPerShard + offset),
                                   {SlotState::kStable, {1}, get_id()});
  }
  seal_batch();
  commit_batch();
}

SlotState TestShard::get_slot_state(size_t slot_index) {
  return get_keyspace().get_slot_status(make_slot(slot_index)).state;
}

void TestShard::set_string(std::string_view key, std::string_view value, UnixTime deadline) {
  KeyWriter(get_keyspace(), shard_time_)
      .set_string(get_keyspace().get_hasher().make_key(key), value, deadline);
}

void TestShard::delete_key(std::string_view key) {
  KeyWriter(get_keyspace(), shard_time_).delete_key(get_keyspace().get_hasher().make_key(key));
}

std::optional<std::string> TestShard::find_string(std::string_view key) {
  const Entry* entry =
      KeyReader(get_keyspace(), shard_time_).find_key(get_keyspace().get_hasher().make_key(key));
  return entry ? std::optional(std::string(entry->get_string())) : std::nullopt;
}

Status TestShard::apply_append(ClientId client_id, std::string_view job_id, uint64_t sequence,
                               std::string_view key, std::string_view value,
                               std::string_view source_name) {
  const SlotKey slot_key = get_keyspace().get_hasher().make_key(key);
  const auto execute_append = [&](KeyWriter& writer, UnixTime, Random&) {
    const Entry* entry = writer.find_key(slot_key);
    writer.set_string(slot_key, std::string(entry ? entry->get_string() : "").append(value),
                      kNoDeadline);
    return Status{};
  };
  return get_imports().apply_command(
      client_id, {job_id, source_name, sequence, {&slot_key, 1}, execute_append});
}

void TestShard::add_commit_callback(std::function<void()> callback) {
  open_batch_.callbacks.push_back(std::move(callback));
}

std::vector<Packet> TestShard::run_iteration(MonotonicTime now) {
  get_transfers().finish_client_batch();
  // Running the jobs only when a real node must do so exposes a missing wakeup.
  const bool is_awake =
      !get_keyspace().get_open_effects().empty() || get_transfers().get_next_wakeup() <= now_;
  seal_batch();
  if (is_awake) {
    get_transfers().run_jobs(get_next_log_index());
  }
  get_replica_transfers().run_jobs(get_next_log_index());
  get_keyspace().reclaim_expired_keys(shard_time_, 4);
  seal_batch();
  primary_->keyspace.run_maintenance(64);
  replica_->keyspace.run_maintenance(16);
  now_ = now;
  request_count_ += requests_per_iteration;
  if (scheduler != nullptr) {
    scheduler->begin_iteration(now, /*node_count=*/2);
  }
  begin_batch();
  for (Packet& packet : speculative_sender_.packets) {
    packet.sender = primary_->endpoint;
  }
  return std::exchange(speculative_sender_.packets, {});
}

void TestShard::begin_batch() {
  shard_time_ =
      kStartTime + std::chrono::floor<Milliseconds>(now_.time_since_epoch()) + clock_offset;
  for (Member* member : {primary_.get(), replica_.get()}) {
    member->report_record_changes();
    member->transfers.begin_batch({.now = now_,
                                   .shard_time = shard_time_,
                                   .shard_id = get_id(),
                                   .node_id = {member->endpoint.port},
                                   .primary_term = member == primary_.get() ? term_ : 0,
                                   .has_proposal_capacity = pending_batches_.size() < 32,
                                   .memory_limits = memory_limits,
                                   .client_request_count = request_count_,
                                   .format_version = format_version,
                                   .scheduler = member == primary_.get() ? scheduler : nullptr,
                                   .next_log_index = get_next_log_index(),
                                   .commit_index = commit_index_});
    EXPECT_LE(member->transfers.get_import_gauges().import_memory_bytes,
              memory_limits.import_budget_bytes);
  }
}

void TestShard::seal_batch() {
  open_batch_.effects = get_keyspace().get_open_effects();
  max_batch_bytes = std::max(max_batch_bytes, open_batch_.effects.size());
  if (!open_batch_.effects.empty() || !open_batch_.held_packets.empty() ||
      !open_batch_.callbacks.empty()) {
    get_keyspace().seal_batch();
    pending_batches_.push_back(std::exchange(open_batch_, {}));
  }
}

std::vector<Packet> TestShard::commit_batch() {
  Batch batch = std::move(pending_batches_.front());
  pending_batches_.pop_front();
  ++commit_index_;
  get_keyspace().confirm_oldest_batch();
  EXPECT_EQ(describe_result(replica_->keyspace.apply_effects(batch.effects)), "OK");
  replica_->report_record_changes();
  for (const Slot slot : replica_->keyspace.take_changed_slots()) {
    const SlotStatus& status = replica_->keyspace.get_slot_status(slot);
    cluster_map_.merge_assignment({slot, slot}, {status.epoch, status.owner});
  }
  for (const auto& callback : batch.callbacks) {
    callback();
  }
  return std::move(batch.held_packets);
}

void TestShard::fail_over(size_t surviving_batch_count) {
  for (; surviving_batch_count > 0; --surviving_batch_count) {
    commit_batch();
  }
  seal_batch();
  pending_batches_.clear();
  get_keyspace().roll_back_batches();
  std::swap(primary_, replica_);
  ++term_;
  begin_batch();
}

void TestShard::begin_recovery_epoch() {
  seal_batch();
  while (!pending_batches_.empty()) {
    commit_batch();
  }
  term_ = get_first_term(get_recovery_epoch(term_) + 1);
  begin_batch();
}

void TestShard::receive_packet(const Packet& packet) {
  Member& member = packet.recipient == primary_->endpoint ? *primary_ : *replica_;
  member.transfers.handle_message(packet.sender, packet.bytes);
}

void TestShard::send_parts(const Endpoint& recipient, PeerChannel,
                           std::span<const std::string_view> parts) {
  open_batch_.held_packets.push_back(make_packet(primary_->endpoint, recipient, parts));
}

void TestShard::SpeculativeSender::send_parts(const Endpoint& recipient, PeerChannel,
                                              std::span<const std::string_view> parts) {
  const Packet packet = make_packet({}, recipient, parts);
  if (const TransferMessage message = packet.decode_message();
      !message.origin && !std::holds_alternative<RouteProbe>(message.body)) {
    packets.push_back(packet);
  }
}

TestCluster::TestCluster(size_t shard_count, uint64_t random_seed) : random_(random_seed) {
  for (size_t index = 0; index < shard_count; ++index) {
    shards_.push_back(std::make_unique<TestShard>(index, config, cluster_map_, random_));
  }
}

void TestCluster::run_step() {
  now_ += 1ms;
  for (const auto& shard : shards_) {
    for (const Packet& packet : shard->run_iteration(now_)) {
      send_packet(packet);
    }
    while (shard->count_pending_batches() > 0 && random_.draw_boolean(faults.commit_probability)) {
      for (const Packet& packet : shard->commit_batch()) {
        send_packet(packet);
      }
    }
  }
  while (!packets_by_arrival_.empty() && packets_by_arrival_.begin()->first <= now_) {
    deliver_packet(packets_by_arrival_.extract(packets_by_arrival_.begin()).mapped());
  }
}

void TestCluster::run_for(Duration duration) {
  for (const MonotonicTime deadline = now_ + duration; now_ < deadline;) {
    run_step();
  }
}

bool TestCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  for (const MonotonicTime deadline = now_ + timeout; !condition(); run_step()) {
    if (now_ >= deadline) {
      return false;
    }
  }
  return true;
}

bool TestCluster::run_until_idle() {
  return run_until([this] {
    return std::ranges::all_of(shards_, [](const auto& shard) {
      return shard->count_pending_batches() == 0 &&
             shard->get_keyspace().get_open_effects().empty() && is_idle(shard->get_transfers()) &&
             is_idle(shard->get_replica_transfers());
    });
  });
}

std::string TestCluster::run_waiting_command(
    const std::function<Result<StepProgress>(MigrationControl::WaitTime)>& step) {
  const MonotonicTime start_time = now_;
  Result<StepProgress> result;
  const bool has_ended = run_until([&] {
    result = step(now_ == start_time ? std::nullopt : std::optional(now_ - start_time));
    return !result || *result == StepProgress::kDone;
  });
  return has_ended ? describe_result(result) : "timeout";
}

std::string TestCluster::start_migration(TestShard& source, SlotSet slots,
                                         const TestShard& target) {
  const MigrationRequest request{std::move(slots), target.get_id()};
  return describe_result(source.get_migrations().start_migrations({&request, 1}));
}

std::string TestCluster::run_import(TestShard& shard, std::string_view id, const SlotSet& slots) {
  constexpr ClientId kClient{1};
  Status status =
      shard.get_imports().begin_import(kClient, id, slots, MergePolicy::kReplaceLiveKeys);
  if (status) {
    status = shard.apply_append(kClient, id, 1,
                                make_key(slots.ranges.front().first.value, "imported"), "x");
  }
  return status
             ? run_waiting_command([&](auto) { return shard.get_imports().commit_import(id, 1); })
             : describe_result(status);
}

void TestCluster::deliver_packet(const Packet& packet) {
  get_shard((packet.recipient.port - 1) / 2).receive_packet(packet);
}

void TestCluster::send_packet(Packet packet) {
  if (TransferMessage message = packet.decode_message();
      ignores_target_windows && std::holds_alternative<MigrationProgress>(message.body)) {
    std::get<MigrationProgress>(message.body).max_window_bytes = kGiB;
    packet.bytes = encode_value(message);
  }
  if ((packet_filter && !packet_filter(packet)) || random_.draw_boolean(faults.loss_probability)) {
    return;
  }
  const auto schedule_arrival = [&](Milliseconds max_delay) {
    packets_by_arrival_.emplace(now_ + Milliseconds(random_.draw_below(max_delay.count() + 1)),
                                packet);
  };
  schedule_arrival(faults.max_delay);
  if (random_.draw_boolean(faults.duplicate_probability)) {
    schedule_arrival(100 * faults.max_delay);
  }
}

}  // namespace slotkv::transfer_test
