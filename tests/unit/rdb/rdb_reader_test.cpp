#include "rdb/rdb_reader.h"

#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>

#include "rdb/crc64.h"
#include "rdb/rdb_writer.h"
#include "rdb/value_restorer.h"
#include "support/rdb_samples.h"

namespace slotkv {
namespace {

struct RecordingHandler final : RdbHandler {
  Status begin_value(const RdbKey& key, ValueType value_type) override {
    type = value_type;
    if (key.deadline != kNoDeadline) {
      text += format_text("{}@{} ", key.name, to_unix_ms(key.deadline));
    }
    return {};
  }
  Status add_element(const RdbElement& element) override {
    if (type == ValueType::kStream) {
      text += boost::algorithm::hex_lower(std::string(element.text)) + " ";
      return {};
    }
    text += element.text;
    if (element.field_deadline != kNoDeadline) {
      text += format_text("@{}", to_unix_ms(element.field_deadline));
    }
    text += type == ValueType::kHash        ? format_text("={} ", element.field_value)
            : type == ValueType::kSortedSet ? format_text("={} ", element.score)
                                            : " ";
    return {};
  }
  Status end_value() override { return {}; }
  Status handle_unsupported(const RdbKey* /*key*/, std::string_view description) override {
    text = description;
    return {};
  }
  Status handle_slot_import(std::string_view job_name, const SlotSet& slots) override {
    text += format_text("{} imports {} ", job_name, format_slot_set(slots));
    return {};
  }

  ValueType type = ValueType::kString;
  std::string text;
};

std::string decode_payload(std::string_view encoded) {
  RecordingHandler handler;
  const Status status = read_dump_payload(add_dump_footer(encoded), {}, handler);
  return status ? handler.text : status.get_error().message;
}

Result<std::string> decode_snapshot(std::string_view bytes, size_t block_size) {
  RdbInput input([&] {
    const std::string_view block = bytes.substr(0, block_size);
    bytes.remove_prefix(block.size());
    return block;
  });
  RecordingHandler handler;
  SLOTKV_RETURN_IF_ERROR(read_rdb_snapshot(input, handler));
  return handler.text;
}

class RdbTest : public testing::Test {
 protected:
  Status restore_value(std::string_view key, std::string_view digits) {
    return restore_dump_payload(writer, keyspace.get_hasher().make_key(key),
                                add_dump_footer(decode_hexadecimal(digits)), make_unix_time(77));
  }

  std::string make_snapshot() {
    EXPECT_TRUE(restore_value("key", "05 01 0161 000000000000f83f"));
    RdbWriter snapshot(RdbContents{});
    snapshot.append_entry(writer, *writer.find_key(keyspace.get_hasher().make_key("key")));
    std::string bytes(snapshot.take_output().get_view());
    snapshot.finish_snapshot();
    return bytes.append(snapshot.take_output().get_view());
  }

  Keyspace keyspace{/*hash_seed=*/1};
  KeyWriter writer{keyspace, {}, StagingId{1}};
};

TEST_F(RdbTest, ChecksumHasTheStandardCheckValue) {
  EXPECT_EQ(extend_crc64(0, "123456789"), 0xe9c6d914c4b8d9ca);
  EXPECT_EQ(extend_crc64(extend_crc64(0, "1234"), "56789"), 0xe9c6d914c4b8d9ca);
}

TEST_F(RdbTest, DecodesEveryEncodingAndRejectsEveryPrefix) {
  for (const auto& [encoded, elements] : list_rdb_samples()) {
    EXPECT_EQ(decode_payload(encoded), elements);
    for (size_t size = 0; size < encoded.size(); ++size) {
      EXPECT_EQ(decode_payload(encoded.substr(0, size)),
                format_text("the RDB data is truncated at offset {}", size));
    }
  }
}

TEST_F(RdbTest, NamesTheCauseOfAnUnreadableValue) {
  for (const auto& [digits, cause] : std::initializer_list<std::pair<const char*, const char*>>{
           {"00 c3 02 03 2000", "invalid LZF"},  // A reference before the start.
           {"00 c3 03 01 016162", "invalid LZF"},
           {"00 c3 03 03 016162", "invalid LZF"},
           {"01 81 ffffffffffffffff", "truncated"},
           {"01 82", "unknown length encoding 130"},
           {"05 01 0161 000000000000f87f", "not a number"},
           {"09 07 02 0161 0100 62 ff", "malformed"},
           {"09 04 01 0161 ff", "malformed"},
           {"0b 0b 03000000 01000000 000000", "malformed"},
           {"10 0a 0a000000 0100 816102 ff", "malformed"},  // A field without a value.
           {"14 0a 0a000000 0200 816102 ff", "malformed"},
           {"f3 00 16 00", "unknown type or opcode 22"},  // Valkey's tag in a payload of Redis.
           {"16 01 0161 0162 feffffffffffffff", "deadline of a field is negative"},
           {"1d 01 01 0161 09 09000000 0100 0001 ff", "do not match its template"},
           {"1e 09 09000000 0100 0001 ff", "hash template 0 is not defined"},
           {"21 01 1e 0100000000000000 00000000 3a300000 01000000 00000000 10000000 0800",
            "malformed Roaring"},
           {"22 0100000000000000 0c 0c000000 0200 816102 0101 ff", "members have TTLs"},
           {"00 0161 00", "bytes follow the value"},
           {"f3 01 00000000 0101 00 00 0161", "a value with module metadata"}}) {
    EXPECT_THAT(decode_payload(decode_hexadecimal(digits)), testing::HasSubstr(cause)) << digits;
  }
}

TEST_F(RdbTest, ReportsValkeySlotImportBeforeItsKeys) {
  const std::string records = "f3 016a 02 0005 0909 00 016b 0176 ff 0000000000000000";
  EXPECT_EQ(*decode_snapshot("VALKEY080" + decode_hexadecimal(records), 64), "j imports 0-5,9 v ");
  EXPECT_THAT(
      decode_snapshot("VALKEY080" + decode_hexadecimal("f3 016a 01 0500"), 64).get_error().message,
      testing::HasSubstr("invalid slot range 5-0"));
}

TEST_F(RdbTest, ReportsRedisSlotImportButNotExport) {
  const auto decode_task = [](const std::string& task) {
    return *decode_snapshot("REDIS0013" + decode_hexadecimal("fa 10") + "cluster-asm-task" +
                                static_cast<char>(task.size()) + task +
                                decode_hexadecimal("ff 0000000000000000"),
                            64);
  };
  EXPECT_EQ(decode_task("j:a:b:import:accumulate-buffer:0-5 9-9"), "j imports 0-5,9 ");
  EXPECT_EQ(decode_task("j:a:b:migrate:send-stream:0-5"), "");
  EXPECT_EQ(decode_task(""), "");
}

TEST_F(RdbTest, RequiresChecksumFromVersion5) {
  const std::string records = decode_hexadecimal("fe00 fd02000000 00 016b 0176 ff");
  for (const char* header : {"REDIS0001", "REDIS0002", "REDIS0003", "REDIS0004"}) {
    EXPECT_EQ(*decode_snapshot(header + records, 64), "k@2000 v ");
  }
  EXPECT_FALSE(decode_snapshot("REDIS0005" + records, 64));
}

TEST_F(RdbTest, ReadsWrittenSnapshotInBlocksOfAnySize) {
  const std::string snapshot = make_snapshot();
  for (size_t block_size = 1; block_size <= snapshot.size(); ++block_size) {
    EXPECT_EQ(*decode_snapshot(snapshot, block_size), "key@77 a=1.5 ");
  }
}

TEST_F(RdbTest, DetectsEveryTruncationAndBitFlipOfSnapshot) {
  const std::string snapshot = make_snapshot();
  for (size_t offset = 0; offset < snapshot.size(); ++offset) {
    EXPECT_FALSE(decode_snapshot(snapshot.substr(0, offset), 7)) << offset;
    for (int bit = 0; bit < 8; ++bit) {
      std::string damaged = snapshot;
      damaged[offset] = static_cast<char>(damaged[offset] ^ (1 << bit));
      EXPECT_FALSE(decode_snapshot(damaged, 7)) << offset << ' ' << bit;
    }
  }
}

TEST_F(RdbTest, RestoreRejectsEmptyCollectionAndDuplicateMember) {
  EXPECT_EQ(restore_value("empty", "02 00").get_error().message, "ERR Bad data format");
  EXPECT_EQ(restore_value("set", "02 02 0161 0161").get_error().message, "ERR Bad data format");
}

}  // namespace
}  // namespace slotkv
