#include "proxy/dispatch_cache.h"

#include <gtest/gtest.h>

#include <set>

#include "proxy/pending_request.h"
#include "util/random.h"

namespace slotkv {
namespace {

TEST(DispatchCacheTest, FindsEachUnansweredRequest) {
  DispatchCache cache;
  PendingRequest request;
  std::set<uint64_t> unanswered_numbers{1};  // The last element is the number of the next entry.
  Random random(1);
  const auto draw_number = [&] {
    const uint64_t first_number = *unanswered_numbers.begin();
    return first_number + random.draw_below(*unanswered_numbers.rbegin() - first_number + 1);
  };
  for (int step = 0; step < 100'000; ++step) {
    const uint64_t end_number = *unanswered_numbers.rbegin();
    const uint64_t action = random.draw_below(100);
    if (action < (step / 2000 % 2 == 0 ? 55U : 30U)) {
      cache.append_entry(request);
      unanswered_numbers.insert(end_number + 1);
    } else if (const uint64_t number = draw_number(); action >= 97 && number < end_number) {
      cache.invalidate_entry(number);
      unanswered_numbers.insert(number);
    } else if (const auto next = unanswered_numbers.lower_bound(number); *next < end_number) {
      cache.mark_as_answered(*next);
      unanswered_numbers.erase(next);
    }
    cache.remove_entries_before(*unanswered_numbers.begin());
    ASSERT_EQ(cache.get_first_unanswered_number(), *unanswered_numbers.begin());
    const uint64_t number = draw_number();
    ASSERT_EQ(cache.find_unanswered_number(number), *unanswered_numbers.lower_bound(number));
  }
}

TEST(DispatchCacheTest, SentRequestIsSkippedUntilItIsInvalidated) {
  DispatchCache cache;
  PendingRequest request;
  for (uint64_t number = 1; number <= 200; ++number) {
    cache.append_entry(request);
    cache.set_entry(number, {.kind = number == 150 ? CachedDispatch::Kind::kAwaitsShard
                                                   : CachedDispatch::Kind::kSent});
  }
  EXPECT_EQ(cache.find_unsent_number(1), 150);
  cache.invalidate_entry(70);
  EXPECT_EQ(cache.find_unsent_number(1), 70);
  cache.mark_as_answered(150);
  EXPECT_EQ(cache.find_unsent_number(71), cache.get_end_number());
  EXPECT_EQ(cache.find_unanswered_number(71), 71);
}

}  // namespace
}  // namespace slotkv
