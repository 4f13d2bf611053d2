#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "agent/agent_client.h"
#include "support/test_agent.h"
#include "support/test_disk.h"

namespace slotkv {

// A node's data directory and its side of the agent, without Raft.
struct TestNode final : AgentSignals, DiskQueue, PeerSender {
  void wake_agent() override {}
  void set_loop_cores(const CoreSet& /*cores*/) override {}
  Duration read_loop_cpu_time() override { return {}; }
  void submit_request(DiskRequest request) override {
    directory_requests.push_back(std::move(request));
  }
  void send_parts(const Endpoint& /*recipient*/, PeerChannel /*channel*/,
                  std::span<const std::string_view> /*parts*/) override {}

  void run_iteration(MonotonicTime now) {
    if (attachment && !attachment->is_connected) {
      client->detach();
      attachment.reset();
    }
    client->begin_iteration(now, request_totals);
    std::vector<DiskCompletion> directory_completions;
    for (; !directory_requests.empty() && !is_disk_stalled; directory_requests.pop_front()) {
      directory_completions.push_back(disk.directory->execute_request(directory_requests.front()));
    }
    for (const DiskCompletion& completion :
         client->get_log().collect_completions(directory_completions, now)) {
      result = completion.status;
    }
    client->finish_iteration(0);
  }

  uint16_t port = 0;  // Also its node ID.
  std::vector<NodeId> peer_ids;
  TestDisk disk;
  bool is_disk_stalled = false;
  std::deque<DiskRequest> directory_requests;
  std::shared_ptr<TestAttachment> attachment;
  RequestTotals request_totals;
  std::optional<AgentClient> client;  // Absent while the process is dead.
  std::optional<Status> result;       // Of the last request.
};

// A ticking agent with two nodes of different shards. Each has entry 1 in its own directory, which
// names its partition.
class HostTest : public testing::Test {
 protected:
  using Payloads = std::vector<std::string>;

  HostTest() {
    start_agent();
    for (TestNode* member : {&node, &neighbor}) {
      member->port = member == &node ? 10 : 11;
      restart_node(*member);
      WriteLog write = make_write(1, {"1"});
      write.hard_state = make_hard_state(1);
      SLOTKV_CHECK(run_request(*member, write));
    }
    run_for(500ms);
  }

  void start_agent() {
    agent.emplace(*load_shared_log(file_system, marker_store), file_system, marker_store, 8 * kKiB,
                  random());
  }

  std::optional<SharedPartition> read_partition(SharedPartitionId id) {
    return agent ? copy_partition(agent->get_agent().recover_partition(id))
                 : copy_partition(
                       load_shared_log(file_system, marker_store)->partitions.find_partition(id));
  }

  void attach_node(TestNode& member) {
    member.attachment = agent->attach_node(member.port);
    member.client->attach(*member.attachment->host, member.attachment->memory, {"agent", 1});
  }

  // Returns the payloads of the loaded log.
  Payloads restart_node(TestNode& member) {
    member.directory_requests.clear();
    SharedLogClient& log =
        member.client.emplace(member, member, member, Endpoint{"node", member.port}, random())
            .get_log();
    log.set_owner_finder(
        [&member] { return PartitionOwner{NodeId{member.port}, member.peer_ids}; });
    SLOTKV_CHECK(member.disk.restart_process(
        [&](SharedPartitionId id) -> Result<std::optional<SharedPartition>> {
          log.discard_partition(id);
          return read_partition(id);
        }));
    member.attachment.reset();
    if (agent) {
      attach_node(member);
    }
    return member.disk.loaded.contents.payloads;
  }

  void lose_power() {
    agent.reset();
    file_system.lose_power();
    marker_store.lose_power();
    node.disk.lose_power();
    neighbor.client.reset();
  }

  void run_step() {
    now += 500us;
    if (agent && !is_agent_paused) {
      agent->run_iteration(now, has_load);
    }
    if (agent && !is_shared_log_stalled) {
      agent->get_device().finish_write();
    }
    for (TestNode* member : {&node, &neighbor}) {
      if (member->client) {
        member->run_iteration(now);
      }
    }
  }

  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  bool run_until(const std::function<bool()>& condition, Duration timeout = 1s) {
    for (const MonotonicTime deadline = now + timeout; !condition() && now < deadline;) {
      run_step();
    }
    return condition();
  }

  static void submit_request(TestNode& member, DiskRequest request) {
    member.result.reset();
    member.client->get_log().submit_request(std::move(request));
  }

  Status wait_for_result(TestNode& member) {
    return run_until([&] { return member.result.has_value(); }) ? *member.result
                                                                : make_error("timeout");
  }

  Status run_request(TestNode& member, DiskRequest request) {
    submit_request(member, std::move(request));
    return wait_for_result(member);
  }

  // Returns whether the entry at `index` became durable in the shared log.
  bool write_shared_entry(TestNode& member, uint64_t index) {
    const uint64_t old_count = member.client->get_statistics().shared_write_count;
    EXPECT_TRUE(run_request(member, make_write(index, {std::to_string(index)})));
    return member.client->get_statistics().shared_write_count > old_count;
  }

  Random random{1};
  MonotonicTime now{1s};
  MemoryFileSystem file_system{1};
  MemoryMarkerStore marker_store;
  std::optional<TestAgent> agent;
  bool has_load = true;
  bool is_agent_paused = false;
  bool is_shared_log_stalled = false;
  TestNode node;
  TestNode neighbor;
};

}  // namespace slotkv
