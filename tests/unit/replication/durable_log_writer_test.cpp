#include "replication/durable_log_writer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/test_host.h"
#include "unit/replication/register_state_machine.h"

namespace slotkv {
namespace {

using testing::ElementsAre;

// The writer has submitted the entry "1", whose group commit has not started.
class DurableLogWriterTest : public testing::Test {
 protected:
  DurableLogWriterTest() {
    writer.modify_hard_state() = make_hard_state(1);
    writer.submit_next_request({});
    finish_write();
    append_entry("1");
  }

  void append_entry(const std::string& payload) {
    entries.append_entry(make_write(entries.get_last().index.value + 1, {payload}).entries.front());
    writer.submit_next_request({});
  }
  // Returns the durable index.
  uint64_t finish_write() {
    server->run_until_idle();
    EXPECT_EQ(std::ranges::count(node.completions, DiskLane::kLog, &DiskCompletion::lane), 1);
    writer.handle_completion(node.completions.front().status, /*is_hard_state_stored=*/false, {});
    node.completions.clear();
    writer.submit_next_request({});
    return writer.get_durable_index().value;
  }
  std::vector<std::string> load_after_power_loss() {
    server.reset();
    host.lose_power();
    return (*server.emplace(host, "/log").add_node("/node"))->loaded.contents.payloads;
  }

  TestHost host;
  std::optional<TestServer> server{std::in_place, host, "/log"};
  TestServer::Node& node = **server->add_node("/node");
  MemoryLog entries;
  RegisterStateMachine state_machine{{}};
  DurableLogWriter writer{entries, state_machine, node.queue};
};

TEST_F(DurableLogWriterTest, EntriesJoinAWriteUntilItsGroupCommitStarts) {
  append_entry("2");
  append_entry("3");
  server->get_scheduler().start_log_write();
  append_entry("4");
  EXPECT_EQ(finish_write(), 3);
  EXPECT_THAT(load_after_power_loss(), ElementsAre("1", "2", "3"));
}

TEST_F(DurableLogWriterTest, EntriesDoNotJoinAWriteWhoseEntriesTheyReplace) {
  entries.truncate_after(LogIndex{});
  writer.handle_truncation(LogIndex{});
  append_entry("new 1");
  append_entry("new 2");
  EXPECT_EQ(finish_write(), 0);
  EXPECT_EQ(finish_write(), 2);
  EXPECT_THAT(load_after_power_loss(), ElementsAre("new 1", "new 2"));
}

TEST_F(DurableLogWriterTest, EntriesDoNotOvertakeTheHardState) {
  writer.modify_hard_state() = make_hard_state(2);
  append_entry("2");
  EXPECT_EQ(finish_write(), 1);
  EXPECT_EQ(finish_write(), 2);
}

}  // namespace
}  // namespace slotkv
