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

struct OldRecord {
  int first = 0;
};

struct NewRecord {
  int first = 0;
  static constexpr size_t kVersion1FieldCount = 1;
  int second = 5;

  friend bool operator==(const NewRecord&, const NewRecord&) = default;
};

using OldRecords = std::vector<OldRecord>;
using NewRecords = std::vector<NewRecord>;

TEST(SerializationTest, UsesVersion1WhileNewFieldsHaveTheirDefaults) {
  const std::string old_encoding = encode_value(OldRecords{{1}, {2}});
  EXPECT_EQ(encode_value(NewRecords{{1}, {2}}), old_encoding);
  EXPECT_EQ(decode_value<NewRecords>(old_encoding), (NewRecords{{1, 5}, {2, 5}}));
}

TEST(SerializationTest, KeepsNewFieldsUnlessLimitedToVersion1) {
  const NewRecords records{{1}, {2, 0}};
  EXPECT_EQ(decode_value<NewRecords>(encode_value(records)), records);
  EXPECT_EQ(encode_value(records, kFormatVersion1), encode_value(OldRecords{{1}, {2}}));
}

struct Version3Record {
  int first = 0;
  static constexpr size_t kVersion1FieldCount = 1;
  int second = 5;
  static constexpr size_t kVersion2FieldCount = 2;
  int third = 7;

  friend bool operator==(const Version3Record&, const Version3Record&) = default;
};

struct NestedRecord {
  int first = 0;
  static constexpr size_t kVersion1FieldCount = 1;
  std::optional<Version3Record> second;
};

TEST(SerializationTest, UsesTheOldestVersionThatLosesNothing) {
  EXPECT_EQ(encode_value(Version3Record{1}), encode_value(OldRecord{1}));
  EXPECT_EQ(encode_value(Version3Record{1, 2}), encode_value(NewRecord{1, 2}));
  EXPECT_EQ(encode_value(Version3Record{1, 2})[kVersionPrefix.size()], kFormatVersion2);
  EXPECT_EQ(encode_value(Version3Record{1, 5, 3})[kVersionPrefix.size()], kFormatVersion3);
  EXPECT_EQ(compute_required_version(NestedRecord{1, Version3Record{}}), kFormatVersion2);
  EXPECT_EQ(compute_required_version(NestedRecord{1, Version3Record{1, 5, 3}}), kFormatVersion3);
}

TEST(SerializationTest, KeepsVersion3FieldsUnlessLimitedToVersion2) {
  const Version3Record record{1, 2, 3};
  EXPECT_EQ(decode_value<Version3Record>(encode_value(record)), record);
  EXPECT_EQ(encode_value(record, kFormatVersion2), encode_value(NewRecord{1, 2}));
  EXPECT_EQ(decode_value<Version3Record>(encode_value(record, kFormatVersion2)),
            (Version3Record{1, 2, 7}));
}

TEST(SerializationTest, RejectsLaterVersion) {
  std::string encoded = encode_value(NewRecord{1, 2});
  ByteReader version1_reader(encoded);
  OldRecord record;
  read_value(version1_reader, record, kFormatVersion1);
  EXPECT_TRUE(version1_reader.has_failed());

  encoded[kVersionPrefix.size()] = kLatestFormatVersion + 1;
  EXPECT_FALSE(decode_value<NewRecord>(encoded));
}

}  // namespace
}  // namespace slotkv
