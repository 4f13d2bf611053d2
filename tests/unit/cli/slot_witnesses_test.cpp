#include "cli/import/slot_witnesses.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "util/byte_size.h"

namespace slotkv::cli {
namespace {

constexpr UnixTime kBaseTime = make_unix_time(1'800'000'000'000);

TEST(SlotWitnessesTest, EncodingKeepsNamesAndNeverExtendsDeadlines) {
  for (const size_t stride : {1, 5, 1000}) {
    std::map<Slot, SourceKey> keys;
    for (size_t index = 0; index < kSlotCount; index += stride) {
      keys[make_slot(index)] = {std::to_string(index),
                                kBaseTime + Milliseconds(index * index * 99)};
    }
    const std::string bytes = SlotWitnesses(keys, kBaseTime).encode_bytes();
    EXPECT_LE(bytes.size(), 51 * kKiB);
    const SlotWitnesses witnesses = SlotWitnesses::decode_bytes(bytes);
    EXPECT_EQ(witnesses.has_witness(make_slot(1)), stride == 1);
    EXPECT_FALSE(witnesses.matches_name(make_slot(0), "other"));
    for (const auto& [slot, key] : keys) {
      ASSERT_TRUE(witnesses.matches_name(slot, key.name));
      ASSERT_EQ(witnesses.compute_deadline(slot, key), key.deadline);
      const UnixTime deadline = witnesses.compute_deadline(slot, {key.name, kNoDeadline});
      ASSERT_LE(deadline, key.deadline);
      ASSERT_LE(key.deadline - deadline, (key.deadline - kBaseTime + Milliseconds(1000)) / 25);
    }
  }
}

TEST(SlotWitnessesTest, ClampsExtremeDeadlines) {
  const auto compute_stored_deadline = [](UnixTime deadline) {
    return SlotWitnesses({{make_slot(0), {"key", deadline}}}, kBaseTime)
        .compute_deadline(make_slot(0), {"other", kBaseTime});
  };
  EXPECT_EQ(compute_stored_deadline(make_unix_time(1)), kBaseTime);
  EXPECT_EQ(compute_stored_deadline(kNoDeadline), kNoDeadline);
  EXPECT_GT(compute_stored_deadline(kNoDeadline - Milliseconds(1)),
            kBaseTime + std::chrono::days(365));
}

// Expected to fail: see docs/known-issues.md.
TEST(SlotWitnessesTest, SmallRenewalDoesNotExtendTheStoredDeadline) {
  std::map<Slot, SourceKey> keys;
  for (size_t index = 0; index < kSlotCount; ++index) {
    keys[make_slot(index)] = {"hold", kBaseTime + 590s};
  }
  const SourceKey renewed_key{"hold", kBaseTime + 600s};
  const UnixTime deadline =
      SlotWitnesses(keys, kBaseTime).compute_deadline(make_slot(0), renewed_key);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(deadline, renewed_key.deadline), "renewed_key.deadline");
}

TEST(SlotWitnessesTest, TruncatedBytesGiveNoWitness) {
  std::string bytes =
      SlotWitnesses({{make_slot(0), {"key", kNoDeadline}}}, kBaseTime).encode_bytes();
  while (!bytes.empty()) {
    bytes.pop_back();
    EXPECT_FALSE(SlotWitnesses::decode_bytes(bytes).has_witness(make_slot(0)));
  }
}

}  // namespace
}  // namespace slotkv::cli
