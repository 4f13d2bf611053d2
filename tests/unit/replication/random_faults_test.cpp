// Runs a shard under random faults while the SafetyChecker observes it, then ends the faults and
// requires that it recovers by itself. SLOTKV_SEED and SLOTKV_SEED_COUNT select the seeds.

#include <gtest/gtest.h>

#include <cstdlib>
#include <optional>

#include "unit/replication/test_shard.h"
#include "unit/replication/test_witness.h"
#include "util/log.h"

namespace slotkv {
namespace {

constexpr int kStepCount = 1500;
#ifdef SLOTKV_SANITIZE
constexpr uint64_t kDefaultSeedCount = 100;
#else
constexpr uint64_t kDefaultSeedCount = 500;
#endif

TestShardOptions draw_options(uint64_t seed) {
  Random random(~seed);
  TestShardOptions options{.node_count = 3 + random.draw_below(3), .random_seed = seed};
  options.config = make_small_config();
  options.config.max_backlog_bytes <<= 2 * random.draw_below(4);
  options.config.checkpoint_log_bytes = size_t{256} << random.draw_below(8);
  options.disk_latency = Duration(100 << random.draw_below(9));
  options.network_delay = Duration(50 << random.draw_below(8));
  return options;
}

class RandomFaultRun {
 public:
  explicit RandomFaultRun(uint64_t seed)
      : shard_(draw_options(seed)), random_(shard_.get_random()), witness_(seed % 3) {
    disk_copies_.resize(shard_.get_nodes().size());
    // Each run enables only some kinds of fault, so that rare ones are not drowned out.
    for (const Fault fault : kFaults) {
      if (random_.draw_boolean(0.5)) {
        enabled_faults_.push_back(fault);
      }
    }
  }

  void run_faults() {
    shard_.bootstrap_shard(3 + random_.draw_below(shard_.get_nodes().size() - 2));
    const double fault_probability = 0.01 * static_cast<double>(1 << random_.draw_below(5));
    const Duration max_step = Duration(2000 << random_.draw_below(6));
    for (int step = 0; step < kStepCount && shard_.get_checker().get_violation().empty(); ++step) {
      shard_.run_for(shard_.draw_duration(max_step));
      if (damaged_node_ != nullptr && damaged_node_->is_serving()) {
        damaged_node_ = nullptr;
      }
      send_request(draw_node());
      const size_t node_count = shard_.get_nodes().size();
      witness_.serve_node(shard_.get_node(step % node_count), step / node_count % 2);
      if (!enabled_faults_.empty() && random_.draw_boolean(fault_probability)) {
        const Fault fault = enabled_faults_[random_.draw_below(enabled_faults_.size())];
        (this->*fault)(draw_node());
      }
      if (random_.draw_boolean(0.03)) {
        repair_node(shard_.get_node(random_.draw_below(shard_.get_nodes().size())));
      }
      if (random_.draw_boolean(0.01)) {
        repair_network();
      }
    }
  }

  void check_liveness() {
    log_info("ending all faults");
    repair_network();
    for (TestNode& node : shard_.get_nodes()) {
      repair_node(node);
      node.set_wall_clock_offset({});
    }
    shard_.run_for(5s);  // Pauses, stalls and delayed duplicates end.
    // A node that was refused as a copy asks for the operator only after its next attempt.
    Duration timeout = 30s;
    while (!confirm_membership() && timeout > 1s && !shard_.wait_until_converged(1s)) {
      timeout -= 1s;
    }
    ASSERT_TRUE(shard_.wait_until_converged(timeout)) << shard_.describe_nodes();
    shard_.run_for(1s);
    TestNode& primary = shard_.wait_for_primary();
    const Term term = primary.get_log().get_term();
    shard_.commit_writes(3);
    const QuorumRound round = primary.request_read();
    EXPECT_TRUE(shard_.run_until([&] { return primary.get_log().get_confirmed_round() >= round; }));
    for (const MemberProgress& progress : primary.get_log().list_member_progress()) {
      TestNode& node = shard_.get_node(progress.member.address.peer_port);
      for (const BarrierKind kind : {BarrierKind::kReadIndex, BarrierKind::kLogEntry}) {
        const BarrierId barrier = node.request_barrier(kind);
        EXPECT_TRUE(shard_.run_until(
            [&] { return node.get_log().get_completed_barrier(kind) >= barrier; }));
      }
    }
    const uint64_t message_count = shard_.get_message_count();
    const uint64_t report_count = shard_.count_health_reports_in(2s);
    EXPECT_LE(report_count, 5 * 4 * 41);  // Every 50 ms between all nodes.
    EXPECT_LT(shard_.get_message_count() - message_count - report_count, 600)
        << shard_.describe_nodes();
    EXPECT_TRUE(shard_.has_converged()) << shard_.describe_nodes();
    EXPECT_EQ(primary.get_log().get_term(), term) << shard_.describe_nodes();
  }

 private:
  using Fault = void (RandomFaultRun::*)(TestNode&);

  // A shard waits for an operator if one voter has lost data and another has rebooted. The
  // SafetyChecker still requires that the forced recovery loses nothing. Returns whether it has
  // requested one.
  bool confirm_membership() {
    const auto newest = std::ranges::max_element(shard_.get_nodes(), {}, [](const TestNode& node) {
      return node.get_log().get_commit_index();
    });
    const bool is_small = newest->get_log().get_committed_membership().count_voters() <= 2;
    TestNode* selected = nullptr;
    for (TestNode& node : shard_.get_nodes()) {
      const ReplicatedLog& log = node.get_log();
      const auto has_reason = [&](std::string_view text) {
        return log.describe_unavailability().find(text) != std::string::npos;
      };
      if (((is_small && has_reason("only one voter has a log")) ||
           (damaged_node_ != nullptr && has_reason("may be former members"))) &&
          log.get_last_position() >
              (selected ? selected->get_log().get_last_position() : LogPosition{})) {
        selected = &node;
      }
    }
    if (selected != nullptr) {
      selected->run_request([](ReplicatedLog& log) { return log.force_recovery({}); });
    }
    return selected != nullptr;
  }

  // The primary is drawn more often than the other nodes.
  TestNode& draw_node() {
    TestNode* primary = shard_.find_primary();
    return primary != nullptr && random_.draw_boolean(0.3)
               ? *primary
               : shard_.get_node(random_.draw_below(shard_.get_nodes().size()));
  }

  static bool is_active(const TestNode& node) { return node.is_running() && !node.is_paused(); }

  void send_request(TestNode& node) {
    if (!is_active(node)) {
      return;
    }
    if (!node.has_role(ServingRole::kPrimary)) {
      node.request_barrier(random_.draw_boolean(0.8) ? BarrierKind::kReadIndex
                                                     : BarrierKind::kLogEntry);
    } else if (random_.draw_boolean(0.3)) {
      node.request_read();
    } else {
      for (uint64_t count = 1 + random_.draw_below(3); count > 0; --count) {
        node.propose_write(random_.draw_boolean(0.05) ? random_.draw_below(1500) : 0);
      }
    }
  }

  static void repair_node(TestNode& node) {
    node.get_disk().get_faults() = {};
    if (!node.is_running()) {
      log_info("starting node {}", node.get_index());
      node.start_process();
    }
  }

  void repair_network() {
    shard_.heal_links();
    TestShardOptions& options = shard_.get_options();
    options.loss_probability = options.duplication_probability = 0;
    options.network_jitter = {};
  }

  void stop_node(TestNode& node, bool loses_power) {
    log_info("stopping node {}: loses_power={}", node.get_index(), loses_power);
    if (loses_power) {
      node.lose_power();
    } else {
      node.kill_process();
    }
  }

  void crash_node(TestNode& node) {
    stop_node(node, random_.draw_boolean(0.5));
    if (random_.draw_boolean(0.5)) {
      repair_node(node);
    }
  }

  void reboot_all_nodes(TestNode& /*node*/) {
    if (random_.draw_boolean(0.2)) {
      for (TestNode& node : shard_.get_nodes()) {
        stop_node(node, /*loses_power=*/true);
        repair_node(node);
      }
    }
  }

  // The restart protocol tolerates one node at a time that has lost durable data.
  void damage_disk(TestNode& node) {
    std::optional<MemoryFileSystem>& disk_copy = disk_copies_[node.get_index()];
    if (!disk_copy || (damaged_node_ != nullptr && damaged_node_ != &node)) {
      disk_copy = node.get_disk();
      return;
    }
    damaged_node_ = &node;
    stop_node(node, random_.draw_boolean(0.5));
    log_info("damaging the disk of node {}", node.get_index());
    if (random_.draw_boolean(0.6)) {
      node.restore_disk(*disk_copy);
    } else {
      node.wipe_disk();
    }
    if (random_.draw_boolean(0.7)) {
      repair_node(node);
    }
  }

  void fail_disk(TestNode& node) {
    log_info("failing the disk of node {}", node.get_index());
    DiskFaults& faults = node.get_disk().get_faults();
    faults.is_full = random_.draw_boolean(0.3);
    faults.error_probability =
        faults.is_full ? 0 : random_.draw_fraction() * random_.draw_fraction();
  }

  void stall_disk(TestNode& node) { node.stall_disk(shard_.draw_duration(2s)); }

  void pause_node(TestNode& node) {
    if (node.is_running()) {
      node.pause_process(shard_.draw_duration(1500ms));
    }
  }

  void isolate_node(TestNode& node) {
    shard_.heal_links();
    shard_.isolate_node(node);
  }

  void cut_one_direction(TestNode& node) { shard_.cut_link(node, draw_node()); }

  void reset_link(TestNode& node) { shard_.transmit_message(node, draw_node(), {}); }

  void degrade_network(TestNode& /*node*/) {
    TestShardOptions& options = shard_.get_options();
    options.loss_probability = 0.3 * random_.draw_fraction();
    options.duplication_probability = 0.3 * random_.draw_fraction();
    options.network_jitter = Duration(100 << random_.draw_below(11));
  }

  // Always the same node, because the shard clock tolerates one wrong wall clock.
  void step_wall_clock(TestNode& /*node*/) {
    TestNode& node = shard_.get_node(shard_.get_options().random_seed % shard_.get_nodes().size());
    node.set_wall_clock_offset(std::chrono::floor<Milliseconds>(shard_.draw_duration(2h)) - 1h);
  }

  void transfer_leadership(TestNode& node) {
    if (is_active(node)) {
      node.run_request([&](ReplicatedLog& log) {
        return log.transfer_leadership(node.has_role(ServingRole::kPrimary) ? NodeId{}
                                                                            : node.get_id());
      });
    }
  }

  void request_checkpoint(TestNode& node) {
    if (is_active(node)) {
      node.run_iteration(&ReplicatedLog::request_checkpoint);
    }
  }

  void change_membership(TestNode& node) {
    TestNode* primary = shard_.find_primary();
    if (primary == nullptr || !is_active(*primary)) {
      return;
    }
    const std::vector<Member> members = primary->get_log().get_committed_membership().members;
    const auto member = std::ranges::find(members, node.get_address(), &Member::address);
    if (member != members.end()) {
      primary->run_request([&](ReplicatedLog& log) {
        return member->is_voter || random_.draw_boolean(0.1) ? log.remove_member(member->id)
                                                             : log.promote_learner(member->id);
      });
      return;
    }
    // Otherwise the node might be a member according to an entry that this primary has not applied.
    if (primary->get_log().get_commit_index() != primary->get_log().get_last_position().index ||
        primary->get_log().get_commit_index() != shard_.get_checker().get_commit_index()) {
      return;
    }
    if (node.has_role(ServingRole::kUnconfigured)) {
      disk_copies_[node.get_index()].reset();  // It has the identity of a removed member.
      const NodeId old_id = members[random_.draw_below(members.size())].id;
      primary->run_request([&](ReplicatedLog& log) {
        return random_.draw_boolean(0.5)
                   ? log.add_learner(node.get_id(), node.get_address())
                   : log.replace_member(old_id, node.get_id(), node.get_address());
      });
    } else if (random_.draw_boolean(0.3)) {
      reinstall_node(node);
    }
  }

  // Turns a removed node into a spare one.
  void reinstall_node(TestNode& node) {
    log_info("reinstalling node {}", node.get_index());
    node.lose_power();
    node.wipe_disk();
    disk_copies_[node.get_index()] = {};
    damaged_node_ = damaged_node_ == &node ? nullptr : damaged_node_;
    node.start_process();
  }

  static constexpr std::array kFaults = {
      &RandomFaultRun::crash_node,          &RandomFaultRun::reboot_all_nodes,
      &RandomFaultRun::damage_disk,         &RandomFaultRun::damage_disk,
      &RandomFaultRun::fail_disk,           &RandomFaultRun::stall_disk,
      &RandomFaultRun::pause_node,          &RandomFaultRun::isolate_node,
      &RandomFaultRun::cut_one_direction,   &RandomFaultRun::reset_link,
      &RandomFaultRun::degrade_network,     &RandomFaultRun::step_wall_clock,
      &RandomFaultRun::transfer_leadership, &RandomFaultRun::request_checkpoint,
      &RandomFaultRun::change_membership,   &RandomFaultRun::change_membership};

  TestShard shard_;
  Random& random_;
  TestWitness witness_;
  std::vector<Fault> enabled_faults_;
  std::vector<std::optional<MemoryFileSystem>> disk_copies_;  // By node index.
  const TestNode* damaged_node_ = nullptr;
};

uint64_t read_environment_number(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

TEST(RandomFaultsTest, StaysSafeAndRecoversOnceFaultsEnd) {
  const uint64_t first_seed = read_environment_number("SLOTKV_SEED", 1);
  const uint64_t seed_count = read_environment_number("SLOTKV_SEED_COUNT", kDefaultSeedCount);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    SCOPED_TRACE(format_text("SLOTKV_SEED={}", seed));
    std::cout << "\rSLOTKV_SEED=" << seed << ' ' << std::flush;  // Survives a failed SLOTKV_CHECK.
    RandomFaultRun run(seed);
    run.run_faults();
    run.check_liveness();
  }
  std::cout << '\n';
}

}  // namespace
}  // namespace slotkv
