#include "pubsub/subscription_table.h"

#include <gtest/gtest.h>

#include <set>

#include "util/random.h"

namespace slotkv {
namespace {

using enum SubscriptionKind;

std::string draw_name(Random& random, std::string_view alphabet) {
  std::string name(random.draw_boolean(0.2) ? kMaxPatternPrefixBytes - 1 : 0, 'a');
  for (uint64_t count = random.draw_below(4); count > 0; --count) {
    name += alphabet[random.draw_below(alphabet.size())];
  }
  return name;
}

TEST(SubscriptionTableTest, MatchesAsALinearScanAndItsFilterHasNoFalseNegatives) {
  Random random(1);
  SubscriptionTable table(/*hash_seed=*/1);
  Subscriber subscriber(table, ClientId{1});
  std::set<std::pair<SubscriptionKind, std::string>> subscriptions;
  for (MonotonicTime now; now < MonotonicTime(1000s); now += 50ms) {
    if (random.draw_below(12) < subscriptions.size()) {
      const auto removed = std::next(subscriptions.begin(),
                                     static_cast<int>(random.draw_below(subscriptions.size())));
      subscriber.remove_subscription(removed->first, removed->second);
      subscriptions.erase(removed);
    } else {
      const auto kind = static_cast<SubscriptionKind>(random.draw_below(kSubscriptionKindCount));
      subscriber.add_subscription(
          kind, subscriptions.emplace(kind, draw_name(random, "aabb*?[]\\")).first->second);
    }
    table.get_filter().shrink_filter_if_due(now);

    const std::string channel = draw_name(random, "aabb*\\");
    const PublishedMessage message{.channel = channel, .is_sharded = random.draw_boolean(0.2)};
    const size_t expected_count = std::ranges::count_if(subscriptions, [&](const auto& entry) {
      const auto& [kind, name] = entry;
      return message.is_sharded == (kind == kShardChannel) &&
             (kind == kPattern ? matches_glob(name, channel) : name == channel);
    });
    ASSERT_EQ(table.count_receivers(message), expected_count) << channel;
    ASSERT_TRUE(expected_count == 0 || table.get_filter().get_filter().may_match(message))
        << channel;
  }
}

TEST(SubscriptionTableTest, ManyPatternsOfOnePrefixMatchAsALinearScan) {
  Random random(1);
  const auto draw_text = [&](std::string_view alphabet) {
    std::string text(random.draw_below(14), ' ');
    std::ranges::generate(text, [&] { return alphabet[random.draw_below(alphabet.size())]; });
    return text;
  };
  SubscriptionTable table(/*hash_seed=*/1);
  Subscriber subscriber(table, ClientId{1});
  for (int step = 0; step < 5000; ++step) {
    subscriber.add_subscription(kPattern, "*" + draw_text("aaaabbb\xff**?[]^-\\"));
    const std::vector<std::string_view> patterns = subscriber.list_names(kPattern);
    const std::string channel = draw_text("aaaaaabbbb\xff*]\\");
    ASSERT_EQ(
        table.count_receivers({.channel = channel}),
        std::ranges::count_if(patterns, [&](auto name) { return matches_glob(name, channel); }))
        << channel;
    if (patterns.size() > 300) {
      subscriber.remove_subscription(kPattern, patterns[random.draw_below(patterns.size())]);
    }
  }
}

TEST(SubscriptionTableTest, EvaluatesFewOfThePatternsThatDifferAfterAWildcard) {
  SubscriptionTable table(/*hash_seed=*/1);
  Subscriber subscriber(table, ClientId{1});
  for (int index = 0; index < 20'000; ++index) {
    subscriber.add_subscription(kPattern, "__keyspace@*__:cart:" + std::to_string(index) + ":*");
  }
  const PublishedMessage message{.channel = "__keyspace@0__:cart:12345:total"};
  EXPECT_EQ(table.count_receivers(message), 1);
  EXPECT_LT(table.visit_matching_topics(message, [](const Topic&) {}), 32);
}

TEST(SubscriptionTableTest, ResubscribingKeepsTheFilterAndLeavingEmptiesItAfterADelay) {
  SubscriptionTable table(/*hash_seed=*/1);
  CountingFilter& filter = table.get_filter();
  Subscriber(table, ClientId{1}).add_subscription(kPattern, "lock:*");
  const uint64_t version = filter.get_version();
  Subscriber(table, ClientId{2}).add_subscription(kPattern, "lock:*");
  const MonotonicTime shrink_time = filter.shrink_filter_if_due({});
  EXPECT_EQ(filter.get_version(), version);
  filter.shrink_filter_if_due(shrink_time);
  EXPECT_EQ(filter.get_filter(), ChannelFilter{});
  EXPECT_EQ(table.get_memory_bytes(), 0);
}

}  // namespace
}  // namespace slotkv
