#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/replication/test_shard.h"

namespace slotkv {

template <typename Tag>
void PrintTo(Ordinal<Tag> ordinal, std::ostream* output) {
  *output << ordinal.value;
}

template <typename Body>
bool has_message_body(const ReplicationMessage& message) {
  return std::holds_alternative<Body>(message.body);
}

// A converged shard of three voters, and unconfigured nodes. The names give the initial roles.
class ShardFixture : public testing::Test {
 protected:
  explicit ShardFixture(const ReplicationConfig& config = {}, size_t node_count = 4)
      : shard({.node_count = node_count, .config = config}) {
    shard.bootstrap_shard();
    initial_term = primary.get_log().get_term();
  }

  // Returns the error message, or "OK".
  template <typename Request, typename... Arguments>
  static std::string send_request(TestNode& node, Request request, const Arguments&... arguments) {
    return node.run_request([&](ReplicatedLog& log) { return (log.*request)(arguments...); });
  }

  testing::AssertionResult wait_until_converged() {
    if (shard.wait_until_converged()) {
      return testing::AssertionSuccess();
    }
    return testing::AssertionFailure() << shard.describe_nodes();
  }

  static void restart_with_empty_disk(TestNode& node) {
    node.kill_process();
    node.wipe_disk();
    node.start_process();
  }

  static void reboot_node(TestNode& node) {
    node.lose_power();
    node.start_process();
  }

  TestShard shard;
  TestNode& primary = shard.get_node(0);
  TestNode& replica = shard.get_node(1);
  TestNode& other_replica = shard.get_node(2);
  TestNode& spare = shard.get_node(3);
  Term initial_term;
};

}  // namespace slotkv
