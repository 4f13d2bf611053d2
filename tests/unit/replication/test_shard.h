#pragma once

#include <deque>
#include <functional>
#include <set>
#include <vector>

#include "replication/messages.h"
#include "unit/replication/safety_checker.h"
#include "unit/replication/test_node.h"

namespace slotkv {

inline constexpr ShardId kTestShardId{77};

struct TestShardOptions {
  size_t node_count = 3;
  uint64_t random_seed = 1;
  ReplicationConfig config;
  Duration disk_latency = 1ms;  // The mean.
  Duration network_delay = 100us;
  Duration network_jitter{};  // A random additional delay, which reorders messages.
  double loss_probability = 0;
  double duplication_probability = 0;  // The duplicate arrives up to two seconds later.
};

// Limits so small that a few dozen writes cause checkpoints, trimming and snapshots.
ReplicationConfig make_small_config();

// Simulated nodes, their network and their time. A violation of safety fails the running test. With
// the environment variable SLOTKV_TRACE set, the nodes' log lines are printed.
class TestShard {
 public:
  // Returns whether to deliver the message. `bytes` is its encoding.
  using MessageFilter =
      std::function<bool(const TestNode& sender, const TestNode& recipient,
                         const ReplicationMessage& message, std::string_view bytes)>;

  // The nodes start unconfigured.
  explicit TestShard(const TestShardOptions& options = {});
  TestShard(const TestShard&) = delete;
  ~TestShard();

  TestShardOptions& get_options() { return options_; }
  Random& get_random() { return random_; }
  SafetyChecker& get_checker() { return checker_; }
  std::deque<TestNode>& get_nodes() { return nodes_; }
  TestNode& get_node(size_t index) { return nodes_.at(index); }
  MonotonicTime get_time() const { return time_; }
  UnixTime get_wall_time() const;
  uint64_t get_message_count() const { return message_count_; }
  Duration draw_duration(Duration bound) { return Duration(random_.draw_below(bound.count())); }

  std::vector<Member> list_first_nodes(size_t count);
  // Founds a shard of the first `member_count` nodes on node 0, and runs until they have converged.
  void bootstrap_shard(size_t member_count = 3);
  // The kPrimary with the highest term, or null.
  TestNode* find_primary();
  // Runs until there is a primary in a term after `term`.
  TestNode& wait_for_primary(Term term = {});
  // Proposes writes on the primary, and waits for the commit of each.
  void commit_writes(int count);
  // Whether there is a primary, and every running member serves its whole log.
  bool has_converged();
  bool wait_until_converged(Duration timeout = 10s);
  std::string describe_nodes();

  void run_for(Duration duration);
  // Runs for `duration`, and removes the message filter.
  uint64_t count_health_reports_in(Duration duration);
  bool run_until(const std::function<bool()>& condition, Duration timeout = 10s);

  void cut_link(const TestNode& sender, const TestNode& recipient);
  void isolate_node(const TestNode& node);
  void heal_links() { cut_links_.clear(); }
  void set_message_filter(MessageFilter filter) { filter_ = std::move(filter); }

  // For TestNode.
  void transmit_message(const TestNode& sender, TestNode& recipient, const std::string& message);
  void set_trace_source(const TestNode& node) const;

 private:
  TestShardOptions options_;
  Random random_;
  MonotonicTime time_{1s};
  SafetyChecker checker_;
  std::set<std::pair<size_t, size_t>> cut_links_;
  MessageFilter filter_;
  uint64_t message_count_ = 0;
  std::deque<TestNode> nodes_;
};

}  // namespace slotkv
