#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "transfer/import_jobs.h"
#include "transfer/migration_control.h"
#include "transfer/transfer_manager.h"

namespace slotkv::transfer_test {

// Shard i starts with the slots from i * kSlotsPerShard.
inline constexpr size_t kSlotsPerShard = 4;

// Returns a key in slot `slot_index`, which must be below 64.
std::string make_key(size_t slot_index, std::string_view suffix);
SlotSet make_slots(size_t first, size_t last);

// Returns "OK" or the error message.
template <typename Value>
std::string describe_result(const Result<Value>& result) {
  return result ? "OK" : result.get_error().message;
}

struct Packet {
  Endpoint sender;
  Endpoint recipient;
  std::string bytes;

  // The result's views point into `bytes`.
  TransferMessage decode_message() const;
};

// A primary and a replica, joined by a commit pipeline in place of the replicated log.
class TestShard : private PeerSender {
 public:
  TestShard(size_t index, const TransferConfig& config, ClusterMap& cluster_map, Random& random);

  ShardId get_id() const { return ShardId{index_ + 1}; }
  Keyspace& get_keyspace() { return primary_->keyspace; }
  TransferManager& get_transfers() { return primary_->transfers; }
  ImportJobs& get_imports() { return get_transfers().get_imports(); }
  MigrationControl& get_migrations() { return get_transfers().get_migrations(); }
  // The replica holds exactly the committed state.
  Keyspace& get_replica_keyspace() { return replica_->keyspace; }
  TransferManager& get_replica_transfers() { return replica_->transfers; }
  UnixTime get_shard_time() const { return shard_time_; }
  SlotState get_slot_state(size_t slot_index);

  void set_string(std::string_view key, std::string_view value, UnixTime deadline = kNoDeadline);
  void delete_key(std::string_view key);
  std::optional<std::string> find_string(std::string_view key);
  // IMPORT APPLY `job_id` `source_name` `sequence` APPEND `key` `value`
  Status apply_append(ClientId client_id, std::string_view job_id, uint64_t sequence,
                      std::string_view key, std::string_view value,
                      std::string_view source_name = "source");
  // Calls `callback` if the open batch commits.
  void add_commit_callback(std::function<void()> callback);

  // Ends the client batch, runs the jobs and begins the next batch at `now`.
  // Returns the messages that wait for no commit.
  std::vector<Packet> run_iteration(MonotonicTime now);
  size_t count_pending_batches() const { return pending_batches_.size(); }
  // Commits the oldest pending batch and returns the messages that it held.
  std::vector<Packet> commit_batch();
  // Commits the first `surviving_batch_count` pending batches without sending their messages, loses
  // the others, and swaps the roles. The cluster map keeps naming the first primary.
  void fail_over(size_t surviving_batch_count = 0);
  // Commits all batches without sending their messages. The primary then continues in the first
  // term of the next recovery epoch.
  void begin_recovery_epoch();
  void receive_packet(const Packet& packet);

  MemoryLimits memory_limits;
  Milliseconds clock_offset{};
  FormatVersion format_version = kLatestFormatVersion;
  TransferScheduler* scheduler = nullptr;  // Of the primary's server.
  uint64_t requests_per_iteration = 0;
  size_t max_batch_bytes = 0;  // Of the effects of any batch so far.

 private:
  struct Member {
    Member(Endpoint endpoint, const TransferConfig& config, const ClusterMap& cluster_map,
           PeerSender& confirmed_peers, PeerSender& peers, Random& random);

    void report_record_changes();

    Endpoint endpoint;
    Keyspace keyspace;
    TransferManager transfers;
  };
  // Drops probes and relayed messages. tests/unit/node/broken_link_test.cpp covers those.
  struct SpeculativeSender : PeerSender {
    void send_parts(const Endpoint& recipient, PeerChannel channel,
                    std::span<const std::string_view> parts) override;

    std::vector<Packet> packets;
  };
  struct Batch {
    std::string effects;
    std::vector<Packet> held_packets;
    std::vector<std::function<void()>> callbacks;
  };

  void send_parts(const Endpoint& recipient, PeerChannel channel,
                  std::span<const std::string_view> parts) override;
  uint64_t get_next_log_index() const { return commit_index_ + pending_batches_.size() + 1; }
  void begin_batch();
  void seal_batch();

  size_t index_;
  ClusterMap& cluster_map_;
  SpeculativeSender speculative_sender_;
  std::unique_ptr<Member> primary_;
  std::unique_ptr<Member> replica_;
  uint64_t term_ = 1;
  uint64_t commit_index_ = 0;
  uint64_t request_count_ = 0;
  MonotonicTime now_;
  UnixTime shard_time_;
  Batch open_batch_;
  std::deque<Batch> pending_batches_;
};

struct NetworkFaults {
  double loss_probability = 0;
  double duplicate_probability = 0;  // A duplicate arrives up to 100 times as late.
  Milliseconds max_delay = 0ms;
  double commit_probability = 1;  // Of each pending batch in each step.
};

// Shards on a simulated network. Time advances in steps of one millisecond.
class TestCluster {
 public:
  explicit TestCluster(size_t shard_count, uint64_t random_seed = 1);

  TestShard& get_shard(size_t index) { return *shards_[index]; }
  size_t count_shards() const { return shards_.size(); }
  ClusterMap& get_cluster_map() { return cluster_map_; }
  MonotonicTime get_time() const { return now_; }

  void run_step();
  void run_for(Duration duration);
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout = 60s);
  // Runs until no job, uncommitted change or transfer memory remains on any node.
  [[nodiscard]] bool run_until_idle();
  // Repeats `step` as the executor does while it is pending, and returns "OK" or its error.
  std::string run_waiting_command(
      const std::function<Result<StepProgress>(MigrationControl::WaitTime)>& step);

  // Each returns "OK" or the error. The first only starts the job.
  static std::string start_migration(TestShard& source, SlotSet slots, const TestShard& target);
  // Begins and commits an import that appends "x" to make_key(first slot of `slots`, "imported").
  std::string run_import(TestShard& shard, std::string_view id, const SlotSet& slots);

  TransferConfig config;
  NetworkFaults faults;
  bool ignores_target_windows = false;  // Each MigrationProgress arrives with a window of 1 GiB.
  // Sees each message when its batch commits, and returns whether the network carries it.
  std::function<bool(const Packet&)> packet_filter;

  void deliver_packet(const Packet& packet);

 private:
  void send_packet(Packet packet);

  Random random_;
  MonotonicTime now_;
  ClusterMap cluster_map_;
  std::vector<std::unique_ptr<TestShard>> shards_;
  std::multimap<MonotonicTime, Packet> packets_by_arrival_;
};

// Returns a packet filter that drops the messages of type Body.
template <typename Body>
std::function<bool(const Packet&)> make_drop_filter() {
  return [](const Packet& packet) {
    return !std::holds_alternative<Body>(packet.decode_message().body);
  };
}

}  // namespace slotkv::transfer_test
