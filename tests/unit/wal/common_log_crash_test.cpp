// Nodes write, move between servers and crash in a random order. A model of each knows which
// contents its next start may find.

#include <gtest/gtest.h>

#include "support/test_host.h"

namespace slotkv {
namespace {

constexpr size_t kNodeCount = 4;
constexpr size_t kSharedServerCount = 2;  // Besides one for each node to run alone.

struct NodeModel {
  std::string path;
  TestServer* server = nullptr;
  bool is_leaving = false;
  bool has_marker = false;
  uint64_t term = 0;
  uint64_t durable_term = 0;
  LogContents contents;      // After the last successful request.
  uint64_t valid_index = 0;  // No failed write has tried to replace the entries through it.
  std::set<LogContents> possible_contents = {LogContents{}};
  std::set<LogContents> unsynced_contents;  // Possible only after a power loss.

  // The request that is in progress on the log lane.
  std::optional<LogContents> pending_contents;
  std::set<LogContents> rebased_contents;
  uint64_t pending_valid_index = 0;
  bool has_pending_hard_state = false;
  // A checkpoint that is being written, and whether it discards the log.
  std::optional<std::pair<uint64_t, bool>> checkpoint;
};

class HostWorkload {
 public:
  HostWorkload(uint64_t seed, Durability durability) : random_(seed), host_(random_()) {
    host_.options.durability = durability;
    host_.options.max_segment_bytes = 512;
    host_.options.min_prewrite_step_bytes = 64;
    for (size_t index = 0; index < kNodeCount; ++index) {
      nodes_[index].path = format_text("/host/node-{}", index);
    }
  }

  TestHost& get_host() { return host_; }
  size_t count_exports() const { return export_count_; }

  Status run_steps(size_t step_count) {
    for (; step_count > 0; --step_count) {
      // The first node is much busier than the last, whose entries then pin the log.
      const size_t index = random_.draw_below(1 + random_.draw_below(kNodeCount));
      SLOTKV_RETURN_IF_ERROR(run_step(index));
    }
    return {};
  }

  void lose_power() {
    for (size_t index = 0; index < servers_.size(); ++index) {
      kill_server(index);
    }
    host_.lose_power();
    for (NodeModel& node : nodes_) {
      node.has_marker = false;
      node.possible_contents.merge(node.unsynced_contents);
    }
  }

  Status start_all_nodes() {
    set_faults({});
    for (size_t index = 0; index < kNodeCount; ++index) {
      SLOTKV_RETURN_IF_ERROR(start_node(index));
    }
    return {};
  }

 private:
  bool is_synced() const { return host_.options.durability == Durability::kFsync; }

  Status run_step(size_t index) {
    NodeModel& node = nodes_[index];
    const uint64_t choice = random_.draw_below(1000);
    if (choice < 1) {
      lose_power();
    } else if (choice < 5) {
      kill_server(random_.draw_below(servers_.size()));
    } else if (choice < 15) {
      change_faults();
    } else if (node.server == nullptr) {
      return random_.draw_boolean(index == 0 ? 0.5 : 0.03) ? start_node(index) : Status();
    } else if (choice < 17 && !node.is_leaving) {
      node.is_leaving = true;
      node.server->remove_node(node.path);
    } else if (choice < 300 && !node.is_leaving && !node.pending_contents) {
      submit_request(node, /*may_checkpoint=*/index == 0 || random_.draw_boolean(0.1));
    } else if (choice < 500) {
      node.server->get_scheduler().start_log_write();
    } else {
      node.server->run_step();
      node.server->run_step();
      for (NodeModel& other : nodes_) {
        take_completions(other);
      }
    }
    return {};
  }

  void set_faults(const DiskFaults& faults) {
    for (auto& [path, directory] : host_.directories) {
      directory.get_faults() = faults;
    }
  }

  // Without syncs, a failed one may lose what was acknowledged (crash_recovery_test.cpp).
  void change_faults() {
    set_faults({});
    if (!host_.directories.empty() && random_.draw_boolean(0.4)) {
      std::next(host_.directories.begin(),
                static_cast<ptrdiff_t>(random_.draw_below(host_.directories.size())))
          ->second.get_faults() = {
          .is_full = random_.draw_boolean(0.3),
          .error_probability = is_synced() ? random_.draw_fraction() / 3 : 0};
    }
  }

  void kill_server(size_t index) {
    std::optional<TestServer>& server = servers_[index];
    if (!server) {
      return;
    }
    if (is_synced()) {  // The tasks in progress stop after a random number of system calls.
      set_faults({.remaining_operation_count = random_.draw_below(8)});
      server->run_step();
      set_faults({});
    }
    export_count_ += server->count_started_tasks(DiskTaskKind::kExport);
    for (NodeModel& node : nodes_) {
      if (node.server == &*server) {
        node.server = nullptr;
      }
    }
    server.reset();
  }

  Status start_node(size_t index) {
    NodeModel& node = nodes_[index];
    const bool is_alone = random_.draw_boolean(0.1);
    const size_t server_index =
        is_alone ? kSharedServerCount + index : static_cast<size_t>(random_.draw_boolean(0.2));
    kill_server(kSharedServerCount + index);
    std::optional<TestServer>& server = servers_[server_index];
    if (!server) {
      server.emplace(host_, is_alone ? node.path : format_text("/host/log-{}", server_index));
    }
    const Result<TestServer::Node*> started = server->add_node(node.path);
    if (!started) {
      const bool is_injected = started.get_error().message.find("simulated") != std::string::npos;
      return is_injected ? Status() : started.get_error();
    }
    const RecordingLoader& loaded = (*started)->loaded;
    if (!node.possible_contents.contains(loaded.contents)) {
      return make_error("unexpected log of {}", node.path);
    }
    const uint64_t term = loaded.hard_state.term.value;
    if (term < node.durable_term || term > node.term) {
      return make_error("unexpected term={} of {}", term, node.path);
    }
    if (loaded.trust == DiskTrust::kDamaged ||
        (node.has_marker && loaded.trust != DiskTrust::kVerified)) {
      return make_error("unexpected trust={} of {}", static_cast<int>(*loaded.trust), node.path);
    }
    node = {.path = node.path,
            .server = &*server,
            .has_marker = node.has_marker,
            .term = term,
            .durable_term = term,
            .contents = loaded.contents,
            .valid_index = loaded.contents.get_last_index(),
            .possible_contents = {loaded.contents}};
    record_contents(node, loaded.contents);
    return {};
  }

  void record_contents(NodeModel& node, const LogContents& contents) const {
    node.possible_contents.insert(contents);
    if (!is_synced()) {
      node.unsynced_contents.insert(contents);
    }
  }

  void submit_request(NodeModel& node, bool may_checkpoint) {
    NodeDiskQueue& queue = node.server->find_node(node.path)->queue;
    if (node.checkpoint) {
      activate_checkpoint(node, queue);
    } else if (may_checkpoint && node.durable_term > 0 && random_.draw_boolean(0.15)) {
      const bool discards_log = random_.draw_boolean(0.2);
      const uint64_t index =
          discards_log ? node.valid_index + 2
                       : std::max(node.contents.checkpoint_index + 2, node.valid_index) - 2;
      write_checkpoint(node, index, discards_log);
    } else {
      write_entries(node, queue);
    }
  }

  // Uses the bulk lane's functions directly, which no other request of the node competes for.
  static void write_checkpoint(NodeModel& node, uint64_t index, bool discards_log) {
    DataDirectory& directory = node.server->find_node(node.path)->directory;
    directory.execute_request(BeginCheckpoint{});
    if (directory.execute_request(FinishCheckpoint{{{Term{1}, LogIndex{index}}}}).status) {
      node.checkpoint = {index, discards_log};
    }
  }

  void activate_checkpoint(NodeModel& node, NodeDiskQueue& queue) {
    const auto [index, discards_log] = *std::exchange(node.checkpoint, std::nullopt);
    const auto rebase_contents = [index = index,
                                  discards_log = discards_log](const LogContents& old) {
      LogContents result{.checkpoint_index = index};
      for (size_t offset = index - old.checkpoint_index;
           !discards_log && offset < old.payloads.size(); ++offset) {
        result.payloads.push_back(old.payloads[offset]);
      }
      return result;
    };
    // A failed write that has not been overwritten may still follow the checkpoint.
    for (const LogContents& contents : node.possible_contents) {
      node.rebased_contents.insert(rebase_contents(contents));
    }
    for (const LogContents& contents : node.rebased_contents) {
      record_contents(node, contents);
    }
    if (!is_synced()) {
      node.unsynced_contents.insert({.checkpoint_index = index});
    }
    node.pending_contents = rebase_contents(node.contents);
    node.pending_valid_index = discards_log ? index : node.valid_index;
    queue.submit_request(ActivateCheckpoint{discards_log});
  }

  void write_entries(NodeModel& node, NodeDiskQueue& queue) {
    if (random_.draw_boolean(0.1)) {
      node.valid_index -= random_.draw_below(node.valid_index - node.contents.checkpoint_index + 1);
    }
    const std::vector<std::string> payloads(1 + random_.draw_below(2),
                                            format_text("{}:{}", node.path, random_.draw_below(3)));
    WriteLog request = make_write(node.valid_index + 1, payloads);
    node.has_pending_hard_state = node.durable_term == 0 || random_.draw_boolean(0.1);
    if (node.has_pending_hard_state) {
      request.hard_state = make_hard_state(++node.term);
    }
    LogContents result = node.contents;
    result.payloads.resize(node.valid_index - result.checkpoint_index);
    result.payloads.insert(result.payloads.end(), payloads.begin(), payloads.end());
    record_contents(node, result);
    node.pending_valid_index = result.get_last_index();
    node.pending_contents = std::move(result);
    queue.submit_request(std::move(request));
  }

  static void take_completions(NodeModel& node) {
    TestServer::Node* running =
        node.server != nullptr ? node.server->find_node(node.path) : nullptr;
    if (running == nullptr) {
      node.server = nullptr;
      return;
    }
    for (const DiskCompletion& completion : std::exchange(running->completions, {})) {
      if (completion.lane != DiskLane::kLog) {
        continue;
      }
      if (std::exchange(node.has_pending_hard_state, false) &&
          (completion.status || completion.is_hard_state_stored)) {
        node.durable_term = node.term;
        node.has_marker = true;
      }
      if (completion.status) {
        node.contents = *node.pending_contents;
        node.valid_index = node.pending_valid_index;
        node.possible_contents = node.rebased_contents;
        node.possible_contents.insert(node.contents);
      }
      node.pending_contents.reset();
      node.rebased_contents.clear();
    }
  }

  Random random_;
  TestHost host_;
  std::array<std::optional<TestServer>, kSharedServerCount + kNodeCount> servers_;
  std::array<NodeModel, kNodeCount> nodes_;
  size_t export_count_ = 0;
};

class CommonLogCrashTest : public testing::TestWithParam<Durability> {};

TEST_P(CommonLogCrashTest, NodesKeepTheirEntriesAcrossCrashesMovesAndDiskFaults) {
  constexpr size_t kSeedCount = 300;
  size_t export_count = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    HostWorkload workload(seed, GetParam());
    Status status = workload.run_steps(10'000);
    if (status) {
      workload.lose_power();
      status = workload.start_all_nodes();
    }
    ASSERT_TRUE(status) << "seed=" << seed << ": " << status.get_error().message;
    export_count += workload.count_exports();
  }
  EXPECT_GT(export_count, 20 * kSeedCount);
}

INSTANTIATE_TEST_SUITE_P(Modes, CommonLogCrashTest,
                         testing::Values(Durability::kFsync, Durability::kReplicated));

TEST(CommonLogCrashModelTest, DetectsAnOldCopyOfTheHost) {
  HostWorkload workload(1, Durability::kFsync);
  ASSERT_TRUE(workload.run_steps(1000));
  workload.lose_power();
  const auto old_directories = workload.get_host().directories;
  ASSERT_TRUE(workload.run_steps(1000));
  workload.lose_power();
  workload.get_host().directories = old_directories;
  EXPECT_EQ(workload.start_all_nodes().get_error().message, "unexpected log of /host/node-0");
}

}  // namespace
}  // namespace slotkv
