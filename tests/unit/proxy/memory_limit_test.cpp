#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

class ProxyMemoryTest : public ProxyTest {
 protected:
  static constexpr size_t kLimitBytes = 4 * kMiB;

  ProxyMemoryTest() : ProxyTest(make_settings()) {}

  static ProxySettings make_settings() {
    ProxySettings settings;
    settings.common.clients.max_input_bytes = kLimitBytes;
    settings.common.clients.max_output_bytes = kLimitBytes;
    return settings;
  }

  std::vector<BlockingClient> applications;
};

TEST_F(ProxyMemoryTest, WriteThatGetsAnErrorIsNotApplied) {
  const std::string value(60'000, 'x');
  for (int index = 0; index < 300; ++index) {
    applications.emplace_back(proxy.connect())
        .send_command({"SET", key + std::to_string(index), value + std::string(index, 'x')});
    world.run_for(5us);
  }
  int failure_count = 0;
  for (int index = 0; BlockingClient & connection : applications) {
    const std::string name = key + std::to_string(index++);
    const std::string reply = connection.receive_text();
    failure_count += reply != "OK" ? 1 : 0;
    if (reply.starts_with("-ERR")) {
      ASSERT_EQ(client.run_command({"EXISTS", name}), "0") << reply;
    }
  }
  EXPECT_GT(failure_count, 0);
}

TEST_F(ProxyMemoryTest, ConcurrentListingsCollectOneAtATime) {
  constexpr size_t kKeyCount = 500;
  for (size_t index = 0; index < kKeyCount; ++index) {
    client.send_command({"SET", key + std::string(1000, 'x') + std::to_string(index), "1"});
  }
  world.run_for(200ms);
  proxy.hold_link(foreign_primary);
  for (int index = 0; index < 20; ++index) {
    applications.emplace_back(proxy.connect()).send_command({"KEYS", "*"});
  }
  world.run_for(200ms);
  EXPECT_EQ(count_calls(primary, "keys"), 1);
  EXPECT_GT(proxy.get_services().clients.get_totals().buffer_bytes, kKeyCount * 1000);
  proxy.release_links();
  for (BlockingClient& connection : applications) {
    ASSERT_EQ(connection.receive_reply().elements.size(), kKeyCount);
  }
}

}  // namespace
}  // namespace slotkv::simulation
