#include "transfer/shard_route.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

TEST(ShardRouteTest, ShardWithoutMigrationsSendsProbesOnlyInReply) {
  ShardRoute route;
  route.handle_sent_message(MonotonicTime{});
  EXPECT_TRUE(route.take_probe(route.get_next_probe_time(), /*has_migrations=*/true).needs_reply);

  const MonotonicTime now = route.get_next_probe_time();
  ASSERT_LT(now, MonotonicTime{} + ShardRoute::kIdleTimeout);
  EXPECT_FALSE(route.take_probe(now, /*has_migrations=*/false).needs_reply);
  EXPECT_EQ(route.get_next_probe_time(), MonotonicTime::max());

  route.handle_received_message({.body = RouteProbe{.needs_reply = true}}, {"source", 7000}, now);
  EXPECT_EQ(route.get_next_probe_time(), now + ShardRoute::kProbeInterval);
}

}  // namespace
}  // namespace slotkv
