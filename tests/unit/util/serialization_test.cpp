#include "util/serialization.h"

#include <gtest/gtest.h>

#include "util/clock.h"
#include "util/endpoint.h"
#include "util/identifiers.h"
#include "util/slot_set.h"

namespace slotkv {
namespace {

struct Ping {
  friend bool operator==(const Ping&, const Ping&) = default;
};

struct Sample {
  NodeId id;
  int64_t offset = 0;
  std::optional<NodeAddress> address;
  SlotSet slots;
  UnixTime time;
  std::variant<Ping, std::string_view, double> body;

  friend bool operator==(const Sample&, const Sample&) = default;
};

Sample make_sample() {
  return {NodeId{UINT64_MAX},       -7,          NodeAddress{"host", 1, 2},
          *parse_slot_set("1-5,9"), kNoDeadline, std::string_view("body")};
}

TEST(SerializationTest, DecodesWhatItEncodes) {
  const std::string encoded = encode_value(make_sample());
  EXPECT_EQ(decode_value<Sample>(encoded), make_sample());
}

TEST(SerializationTest, RejectsTruncatedInputAndTrailingBytes) {
  const std::string encoded = encode_value(make_sample());
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(decode_value<Sample>(encoded.substr(0, size))) << "size=" << size;
  }
  EXPECT_FALSE(decode_value<Sample>(encoded + "x"));
}

TEST(SerializationTest, RejectsValuesOutOfRange) {
  EXPECT_FALSE(decode_value<uint8_t>(encode_value(256)));
  EXPECT_FALSE(decode_value<Slot>(encode_value(kSlotCount)));
  EXPECT_FALSE((decode_value<std::variant<Ping, int>>(encode_value(2))));
  EXPECT_FALSE(decode_value<std::vector<int>>(encode_value(UINT64_MAX)));
}

}  // namespace
}  // namespace slotkv
