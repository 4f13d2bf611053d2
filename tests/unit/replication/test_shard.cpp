#include "unit/replication/test_shard.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <iostream>

#include "util/log.h"

namespace slotkv {
namespace {

constexpr UnixTime kWallClockOrigin = make_unix_time(1'800'000'000'000);

// A LogHandler has no context parameter.
MonotonicTime trace_time;
size_t trace_node_index = 0;

void print_trace_line(LogLevel /*level*/, std::string_view message) {
  std::cerr << format_text("{:9.4f} node {}: {}\n",
                           std::chrono::duration<double>(trace_time.time_since_epoch()).count(),
                           trace_node_index, message);
}

}  // namespace

ReplicationConfig make_small_config() {
  return {.max_inflight_bytes = 1024,
          .max_append_bytes = 256,
          .max_uncommitted_bytes = 4096,
          .max_backlog_bytes = 2048,
          .checkpoint_log_bytes = 2048,
          .snapshot_chunk_bytes = 24};
}

TestShard::TestShard(const TestShardOptions& options)
    : options_(options), random_(options.random_seed) {
  set_log_handler(std::getenv("SLOTKV_TRACE") != nullptr ? print_trace_line : nullptr);
  for (size_t index = 0; index < options.node_count; ++index) {
    nodes_.emplace_back(*this, index);
  }
}

TestShard::~TestShard() {
  EXPECT_EQ(checker_.get_violation(), "") << "seed=" << options_.random_seed;
}

void TestShard::set_trace_source(const TestNode& node) const {
  trace_time = time_;
  trace_node_index = node.get_index();
}

UnixTime TestShard::get_wall_time() const {
  return kWallClockOrigin + std::chrono::floor<Milliseconds>(time_.time_since_epoch());
}

std::vector<Member> TestShard::list_first_nodes(size_t count) {
  std::vector<Member> members(count);
  for (size_t index = 0; index < count; ++index) {
    members[index] = {nodes_[index].get_id(), nodes_[index].get_address()};
  }
  return members;
}

void TestShard::bootstrap_shard(size_t member_count) {
  EXPECT_EQ(nodes_[0].run_request([&](ReplicatedLog& log) {
    return log.bootstrap_shard(kTestShardId, list_first_nodes(member_count),
                               encode_register_write(1));
  }),
            "OK");
  EXPECT_TRUE(wait_until_converged()) << describe_nodes();
}

TestNode* TestShard::find_primary() {
  TestNode* primary = nullptr;
  for (TestNode& node : nodes_) {
    if (node.has_role(ServingRole::kPrimary) &&
        (primary == nullptr || node.get_log().get_term() > primary->get_log().get_term())) {
      primary = &node;
    }
  }
  return primary;
}

TestNode& TestShard::wait_for_primary(Term term) {
  const bool has_primary =
      run_until([&] { return find_primary() && find_primary()->get_log().get_term() > term; });
  EXPECT_TRUE(has_primary) << describe_nodes();
  SLOTKV_CHECK(has_primary);
  return *find_primary();
}

void TestShard::commit_writes(int count) {
  TestNode& primary = wait_for_primary();
  for (int write = 0; write < count; ++write) {
    const LogIndex index = primary.propose_write().index;
    ASSERT_NE(index, LogIndex{});
    ASSERT_TRUE(run_until([&] { return primary.get_log().get_commit_index() >= index; }))
        << describe_nodes();
  }
}

bool TestShard::has_converged() {
  const TestNode* primary = find_primary();
  if (primary == nullptr) {
    return false;
  }
  const ReplicatedLog& log = primary->get_log();
  return std::ranges::all_of(log.get_committed_membership().members, [&](const Member& member) {
    const TestNode& node = nodes_[member.address.peer_port];
    return !node.is_running() ||
           (node.is_serving() && node.get_log().get_term() == log.get_term() &&
            node.get_log().get_commit_index() == log.get_last_position().index);
  });
}

bool TestShard::wait_until_converged(Duration timeout) {
  return run_until([&] { return has_converged(); }, timeout);
}

std::string TestShard::describe_nodes() {
  std::string text = format_text("seed={}\n", options_.random_seed);
  for (const TestNode& node : nodes_) {
    if (!node.is_running()) {
      continue;
    }
    const ReplicatedLog& log = node.get_log();
    text += format_text("node {}: role={} term={} last={}/{} commit={} members=", node.get_index(),
                        static_cast<int>(log.get_serving_role()), log.get_term().value,
                        log.get_last_position().term.value, log.get_last_position().index.value,
                        log.get_commit_index().value);
    for (const Member& member : log.get_committed_membership().members) {
      text += format_text("{}{} ", member.address.peer_port, member.is_voter ? "" : "(learner)");
    }
    text += log.describe_unavailability() + "\n";
  }
  return text;
}

uint64_t TestShard::count_health_reports_in(Duration duration) {
  uint64_t report_count = 0;
  filter_ = [&](const auto&, const auto&, const ReplicationMessage& message, auto) {
    report_count += std::holds_alternative<HealthReport>(message.body) ? 1 : 0;
    return true;
  };
  run_for(duration);
  filter_ = {};
  return report_count;
}

void TestShard::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool TestShard::run_until(const std::function<bool()>& condition, Duration timeout) {
  const MonotonicTime deadline = time_ + timeout;
  while (!condition()) {
    TestNode& next = *std::ranges::min_element(nodes_, {}, &TestNode::get_next_event_time);
    const MonotonicTime event_time = next.get_next_event_time();
    time_ = std::clamp(event_time, time_, deadline);
    if (event_time > deadline) {
      return false;
    }
    next.run_iteration();
  }
  return true;
}

void TestShard::cut_link(const TestNode& sender, const TestNode& recipient) {
  cut_links_.emplace(sender.get_index(), recipient.get_index());
}

void TestShard::isolate_node(const TestNode& node) {
  for (const TestNode& peer : nodes_) {
    cut_link(node, peer);
    cut_link(peer, node);
  }
}

void TestShard::transmit_message(const TestNode& sender, TestNode& recipient,
                                 const std::string& message) {
  ++message_count_;
  if (filter_ && !message.empty() &&
      !filter_(sender, recipient, *decode_replication_message(message), message)) {
    return;
  }
  if (cut_links_.contains({sender.get_index(), recipient.get_index()}) ||
      random_.draw_boolean(options_.loss_probability)) {
    return;
  }
  if (random_.draw_boolean(options_.duplication_probability)) {
    recipient.enqueue_message(time_ + draw_duration(2s), sender, message);
  }
  recipient.enqueue_message(time_ + options_.network_delay + draw_duration(options_.network_jitter),
                            sender, message);
}

}  // namespace slotkv
