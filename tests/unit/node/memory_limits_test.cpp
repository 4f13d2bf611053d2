#include <map>
#include <ranges>
#include <sstream>

#include "commands/command_table.h"
#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

constexpr uint64_t kServingBytes = 128 * kKiB;
constexpr uint64_t kOvershootBytes = 2 * kMiB;

// Arguments with which each write command changes something. A word that starts with `$` is a long
// key, and with `&` a short one.
// `#` stands for the index of the repetition, and `@` for a DUMP payload.
const std::map<std::string_view, std::string_view> kWriteArguments = {
    {"append", "$string 0"},
    {"bitfield", "$new# SET u8 400000 1"},
    {"bitop", "NOT $new# $string"},
    {"copy", "$hash $new#"},
    {"decr", "$string"},
    {"incr", "$string"},
    {"decrby", "$string 1"},
    {"incrby", "$string 1"},
    {"incrbyfloat", "$string 1"},
    {"del", "$string"},
    {"delex", "$string"},
    {"getdel", "$string"},
    {"unlink", "$string"},
    {"persist", "$string"},
    {"delifeq", "$string 1"},
    {"expire", "$string 9000000000000#"},
    {"expireat", "$string 9000000000000#"},
    {"pexpire", "$string 9000000000000#"},
    {"pexpireat", "$string 9000000000000#"},
    {"cluster|emptyslots", "0-100"},
    {"flushall", ""},
    {"flushdb", ""},
    {"geoadd", "$sorted 13 38 #"},
    {"georadius", "$sorted 0 0 30000 km STORE $new#"},
    {"georadiusbymember", "$sorted 0 30000 km STORE $new#"},
    {"geosearchstore", "$new# $sorted FROMMEMBER 0 BYRADIUS 30000 km"},
    {"getex", "$string EX 1000#"},
    {"getset", "$string #"},
    {"mset", "$string #"},
    {"set", "$string #"},
    {"hdel", "$hash #"},
    {"hgetdel", "$hash FIELDS 1 #"},
    {"hexpire", "$hash 9000000000000 FIELDS 1 #"},
    {"hexpireat", "$hash 9000000000000 FIELDS 1 #"},
    {"hpexpire", "$hash 9000000000000 FIELDS 1 #"},
    {"hpexpireat", "$hash 9000000000000 FIELDS 1 #"},
    {"hgetex", "$hash EX 1000 FIELDS 1 #"},
    {"hpersist", "$expiring FIELDS 1 #"},
    {"hsetex", "$hash EX 1000 FIELDS 1 # 1"},
    {"hincrby", "$hash # 1"},
    {"hincrbyfloat", "$hash # 1"},
    {"hmset", "$hash # 1"},
    {"hset", "$hash # 1"},
    {"hsetnx", "$new # 1"},
    {"linsert", "$list BEFORE 0 #"},
    {"blmove", "$list $new# LEFT LEFT 0.001"},
    {"blmpop", "0.001 1 $list LEFT"},
    {"blpop", "$list 0.001"},
    {"brpop", "$list 0.001"},
    {"brpoplpush", "$list $new# 0.001"},
    {"bzmpop", "0.001 1 $sorted MIN"},
    {"bzpopmax", "$sorted 0.001"},
    {"bzpopmin", "$sorted 0.001"},
    {"sort", "$list BY nosort LIMIT 0 100 STORE $new#"},
    {"lmove", "$list $new# LEFT LEFT"},
    {"lmpop", "1 $list LEFT"},
    {"lpop", "$list"},
    {"rpop", "$list"},
    {"lpush", "$list #"},
    {"lpushx", "$list #"},
    {"rpush", "$list #"},
    {"rpushx", "$list #"},
    {"lrem", "$list 0 #"},
    {"lset", "$list 0 #"},
    {"ltrim", "$list 1 -1"},
    {"msetex", "1 $string # EX 1000"},
    {"msetnx", "$new# 1"},
    {"setnx", "$new# 1"},
    {"pfadd", "$new# a b"},
    {"pfmerge", "$new#"},
    {"psetex", "$string 1000000 #"},
    {"setbit", "$new# 400000 1"},
    {"setex", "$string 1000000 #"},
    {"rename", "&# $new#"},
    {"renamenx", "&# $new#"},
    {"restore", "$new# 0 @"},
    {"restore-asking", "$new# 0 @"},
    {"rpoplpush", "$list $new#"},
    {"sadd", "$new #"},
    {"sdiffstore", "$new# $set"},
    {"sinterstore", "$new# $set"},
    {"sunionstore", "$new# $set"},
    {"setrange", "$string # 1"},
    {"smove", "$set $new# #"},
    {"spop", "$set"},
    {"srem", "$set #"},
    {"xack", "$stream group 1-#"},
    {"xadd", "$new# * field value"},
    {"xautoclaim", "$stream group # 0 1-# COUNT 1"},
    {"xclaim", "$stream group # 0 1-#"},
    {"xdel", "$stream 1-#"},
    {"xgroup|create", "$new# group 0 MKSTREAM"},
    {"xgroup|createconsumer", "$stream group #"},
    {"xgroup|delconsumer", "$stream group first"},
    {"xgroup|destroy", "$stream group"},
    {"xgroup|setid", "$stream group #"},
    {"xreadgroup", "GROUP group # COUNT 1 STREAMS $stream >"},
    {"xsetid", "$stream 2-#"},
    {"xtrim", "$stream MINID 1-#"},
    {"zadd", "$sorted 2 #"},
    {"zincrby", "$sorted 2 #"},
    {"zdiffstore", "$new# 1 $sorted"},
    {"zinterstore", "$new# 1 $sorted"},
    {"zunionstore", "$new# 1 $sorted"},
    {"zmpop", "1 $sorted MIN"},
    {"zpopmax", "$sorted"},
    {"zpopmin", "$sorted"},
    {"zrangestore", "$new# $sorted 0 1"},
    {"zrem", "$sorted #"},
    {"zremrangebylex", "$sorted [# [#"},
    {"zremrangebyrank", "$sorted 0 0"},
    {"zremrangebyscore", "$sorted # #"},
};

class MemoryLimitsTest : public ShardTest {
 protected:
  MemoryLimitsTest() : ShardTest(make_settings()) {}

  static NodeSettings make_settings() {
    NodeSettings settings;
    settings.memory = {.max_memory_bytes = kServingBytes + kMiB, .import_budget_bytes = kMiB};
    settings.clients.max_queued_transaction_bytes = 4 * kMiB;
    return settings;
  }
  static std::string make_long_key(std::string_view name, size_t byte_count = 4000) {
    return make_key(1, format_text("{:.<{}}", name, byte_count));
  }

  const Keyspace& get_keyspace() const { return primary.get_services().keyspace; }
  uint64_t get_served_bytes() const { return get_keyspace().get_memory_usage().served_bytes; }

  // Takes the data to `byte_count`, or less than 16 KiB below it, with one command.
  void fill_shard(uint64_t byte_count) {
    Command command = {"MSET"};
    for (uint64_t count = (byte_count - get_served_bytes()) / (8 * kKiB + 16); count > 0; --count) {
      command.insert(command.end(), {make_key(3, std::to_string(count)), std::string(7900, 'v')});
    }
    set_max_memory(16 * kMiB);
    ASSERT_EQ(client.run_command(command), "OK");
    set_max_memory(kServingBytes + kMiB);
  }
  void set_max_memory(uint64_t byte_count) {
    for (const Machine* machine : {&primary, &replica, &other_replica}) {
      machine->get_services().settings.memory.max_memory_bytes = byte_count;
    }
    ASSERT_TRUE(world.run_until(
        [&] {
          return primary.get_services().log.get_shard_memory_limits().max_memory_bytes ==
                 byte_count;
        },
        5s));
  }
};

enum class UnitKind : uint8_t { kCommand, kTransaction, kScript };

class WriteCommandMemoryTest : public MemoryLimitsTest,
                               public testing::WithParamInterface<UnitKind> {
 protected:
  static constexpr size_t kRepeatCount = 80;

  // Creates one small value of each type. Each change of one copies its long key.
  void reset_keys() {
    const std::string script = R"(
      for _, key in ipairs(redis.call('KEYS', '*.')) do redis.call('DEL', key) end
      redis.call('SET', KEYS[1], 1, 'EX', 100000)
      for index = 0, ARGV[1] - 1 do
        redis.call('SET', ARGV[2] .. index, 1)
        redis.call('HSET', KEYS[2], index, 1)
        redis.call('RPUSH', KEYS[3], index)
        redis.call('SADD', KEYS[4], index)
        redis.call('ZADD', KEYS[5], index, index)
        redis.call('HSETEX', KEYS[6], 'EX', 100000, 'FIELDS', 1, index, 1)
        redis.call('XADD', KEYS[7], '1-*', 'field', index)
      end
      redis.call('XGROUP', 'CREATE', KEYS[7], 'group', 0)
      redis.call('XREADGROUP', 'GROUP', 'group', 'first', 'COUNT', 40, 'STREAMS', KEYS[7], '>')
      return redis.call('DUMP', KEYS[1]))";
    set_max_memory(16 * kMiB);
    client.send_command({"EVAL", script, "7", make_long_key("string"), make_long_key("hash"),
                         make_long_key("list"), make_long_key("set"), make_long_key("sorted"),
                         make_long_key("expiring"), make_long_key("stream"),
                         std::to_string(kRepeatCount), make_key(1, "")});
    payload_ = client.receive_reply().text;
    set_max_memory(kServingBytes + kMiB);
  }

  Command make_command(std::string_view name, size_t index) const {
    Command command;
    for (const auto part : std::views::split(name, '|')) {
      command.emplace_back(part.begin(), part.end());
    }
    std::istringstream words{std::string(kWriteArguments.at(name))};
    for (std::string word; words >> word;) {
      if (const size_t offset = word.find('#'); offset != std::string::npos) {
        word.replace(offset, 1, std::to_string(index));
      }
      if (word.starts_with('$')) {
        word = make_long_key(word.substr(1));
      } else if (word.starts_with('&')) {
        word = make_key(1, word.substr(1));
      }
      command.push_back(word == "@" ? payload_ : word);
    }
    return command;
  }

  std::vector<Command> make_requests(std::string_view name) const {
    std::vector<Command> commands;
    commands.reserve(kRepeatCount);
    for (size_t index = 0; index < kRepeatCount; ++index) {
      commands.push_back(make_command(name, index));
    }
    if (GetParam() == UnitKind::kScript) {
      Command request = {
          "EVAL",
          format_text("for i = 1, #ARGV, {0} do redis.pcall(unpack(ARGV, i, i + {0} - 1)) end",
                      commands.front().size()),
          "0"};
      for (const Command& command : commands) {
        request.insert(request.end(), command.begin(), command.end());
      }
      return {request};
    }
    if (GetParam() == UnitKind::kTransaction) {
      commands.insert(commands.begin(), Command{"MULTI"});
      commands.push_back({"EXEC"});
    } else {
      commands.resize(3);  // Each is a unit of its own.
    }
    return commands;
  }

  void expect_request_within_limits(const Command& request) {
    const uint64_t old_served_bytes = get_served_bytes();
    uint64_t peak_bytes = 0;
    client.send_command(request);
    ASSERT_TRUE(world.run_until(
        [&] {
          peak_bytes = std::max(peak_bytes, get_keyspace().get_memory_usage().get_total_bytes());
          return client.has_reply();
        },
        5s));
    ASSERT_THAT(
        client.receive_text(),
        testing::AnyOf(StartsWith("-OOM "), testing::Not(testing::ContainsRegex("^-[A-Z]"))));
    ASSERT_LE(peak_bytes, std::max(old_served_bytes, kServingBytes) + kServingBytes);
    ASSERT_LE(get_served_bytes(),
              std::max(old_served_bytes + kKiB, kServingBytes + kOvershootBytes));
  }

  void expect_all_writes_within_limits() {
    for (const CommandSpec& command : get_command_table()) {
      // XRESTORE runs only in an import, which has its own budget.
      if (!std::holds_alternative<WriteHandler>(command.handler) || command.name == "xrestore") {
        continue;
      }
      SCOPED_TRACE(command.name);
      ASSERT_TRUE(kWriteArguments.contains(command.name));
      if (get_served_bytes() + kServingBytes < filled_bytes) {
        fill_shard(filled_bytes);
      }
      reset_keys();
      for (const Command& request : make_requests(command.name)) {
        ASSERT_NO_FATAL_FAILURE(expect_request_within_limits(request));
      }
      for (const Machine* machine : {&primary, &replica}) {
        const Status status = machine->get_services().keyspace.verify_invariants();
        ASSERT_TRUE(status) << status.get_error().message;
      }
      ASSERT_EQ(get_keyspace().get_undo_bytes(), 0);
    }
  }

  uint64_t filled_bytes = 0;

 private:
  std::string payload_;
};

TEST_P(WriteCommandMemoryTest, StaysWithinLimitsOnANearlyFullShard) {
  expect_all_writes_within_limits();
}

TEST_P(WriteCommandMemoryTest, StaysWithinLimitsOnAFullShard) {
  filled_bytes = 2 * kServingBytes + kOvershootBytes;
  expect_all_writes_within_limits();
}

INSTANTIATE_TEST_SUITE_P(Units, WriteCommandMemoryTest,
                         testing::Values(UnitKind::kCommand, UnitKind::kTransaction,
                                         UnitKind::kScript));

TEST_F(MemoryLimitsTest, FullShardRefusesLongerNamesButRenewsAndRemoves) {
  const std::string hash_key = make_key(1, "hash");
  const std::string list_key = make_key(1, "list");
  ASSERT_EQ(client.run_command({"SET", key, "cart", "EX", "600"}), "OK");
  ASSERT_EQ(client.run_command({"HSET", hash_key, "a", "1", "b", "2"}), "2");
  ASSERT_EQ(client.run_command({"RPUSH", list_key, std::string(300, 'a'), "b", "c"}), "3");
  fill_shard(2 * kServingBytes + kOvershootBytes);

  EXPECT_THAT(client.run_command({"RENAME", key, make_long_key("hold")}), StartsWith("-OOM "));
  EXPECT_EQ(client.run_transaction({{"EXPIRE", key, "900"}, {"GETEX", key, "EX", "900"}}),
            "[1, cart]");
  EXPECT_EQ(client.run_command({"RENAME", key, make_key(1, "new")}), "OK");
  EXPECT_EQ(client.run_command({"HDEL", hash_key, "a"}), "1");
  EXPECT_EQ(client.run_command({"LREM", list_key, "0", "b"}), "1");
  EXPECT_EQ(client.run_command({"FLUSHALL"}), "OK");
}

TEST_F(MemoryLimitsTest, FullShardChangesTheDeadlinesOfFields) {
  constexpr int kFieldCount = 1000;
  set_max_memory(16 * kMiB);
  for (int index = 0; index < kFieldCount; ++index) {
    const std::string name = std::to_string(index);
    ASSERT_EQ(client.run_command({"HSETEX", key, "EX", "600", "FIELDS", "1", name, "cart"}), "1");
  }
  fill_shard(2 * kServingBytes + kOvershootBytes);

  for (int index = 0; index < kFieldCount; ++index) {
    const std::string name = std::to_string(index * 7 % kFieldCount);
    ASSERT_EQ(client.run_command({"HEXPIRE", key, "900", "FIELDS", "1", name}), "[1]");
  }
  EXPECT_THAT(client.run_command({"HSET", key, "new", "cart"}), StartsWith("-OOM "));
}

TEST_F(MemoryLimitsTest, FullShardRefusesFieldDeadlinesThatUnpackAHash) {
  ASSERT_EQ(client.run_command({"HSETEX", key, "EX", "600", "FIELDS", "1", "seat", "A12"}), "1");
  fill_shard(3 * kServingBytes + kOvershootBytes);

  EXPECT_THAT(client.run_command({"HPEXPIREAT", key, "9007199254740991", "FIELDS", "1", "seat"}),
              StartsWith("-OOM "));
  EXPECT_EQ(client.run_command({"HEXPIRE", key, "31536000", "FIELDS", "1", "seat"}), "[1]");
}

TEST_F(MemoryLimitsTest, RolledBackAppendKeepsNoMemory) {
  set_max_memory(16 * kMiB);
  ASSERT_EQ(client.run_command({"SET", key, std::string(100'000, 'v')}), "OK");
  const uint64_t old_bytes = get_served_bytes();

  EXPECT_THAT(client.run_transaction({{"APPEND", key, "x"}, {"INCR", key}}),
              StartsWith("-EXECABORT"));
  EXPECT_EQ(get_served_bytes(), old_bytes);
}

TEST_F(MemoryLimitsTest, KeyspaceEventsCountAsLogData) {
  ASSERT_EQ(client.run_command({"CONFIG", "SET", "notify-keyspace-events", "KEAn"}), "OK");
  primary.get_services().settings.clients.max_queued_transaction_bytes = 64 * kMiB;
  const std::vector<Command> commands(
      400, {"HSETEX", make_long_key("absent", 60'000), "PXAT", "1", "FIELDS", "1", "a", "1"});

  EXPECT_THAT(client.run_transaction(commands), testing::HasSubstr("log data need more than"));
}

TEST_F(MemoryLimitsTest, OneCommandIsStoppedAtTheUndoLimitAlsoInAnImport) {
  Command command = {"HSET", make_long_key("hash")};
  for (int count = 0; count < 5000; ++count) {
    command.insert(command.end(), {"field", "value"});
  }
  EXPECT_THAT(client.run_command(command), StartsWith("-OOM "));
  EXPECT_EQ(client.run_command({"DBSIZE"}), "0");

  ASSERT_EQ(client.run_command({"IMPORT", "BEGIN", "job", "SLOTSRANGE", "1", "1"}), "OK");
  command.insert(command.begin(), {"IMPORT", "APPLY", "job", "source", "1"});
  EXPECT_THAT(client.run_command(command),
              testing::ContainsRegex("^-IMPORTFULL .*requested_bytes=3[0-9]{6} "));
}

TEST_F(MemoryLimitsTest, PipelinedWritesWaitForUndoMemory) {
  primary.get_services().settings.replication.max_uncommitted_bytes = kMiB;
  ASSERT_EQ(client.run_command({"SET", key, std::string(8000, 'v'), "EX", "600"}), "OK");
  primary.stall_disk(50ms);
  for (int count = 0; count < 2000; ++count) {
    client.send_command({"EXPIRE", key, "600"});
  }
  world.run_for(40ms);
  EXPECT_LT(get_keyspace().get_memory_usage().get_total_bytes(), kMiB + 32 * kKiB);
  for (int count = 0; count < 2000; ++count) {
    ASSERT_EQ(client.receive_text(), "1");
  }
}

TEST_F(MemoryLimitsTest, WatchIsRefusedWholeAndCountsARepeatedKeyOnce) {
  Command distinct_watch = {"WATCH"};
  Command repeated_watch = {"WATCH"};
  for (size_t index = 0; index < 50'000; ++index) {
    distinct_watch.push_back(make_key(1, std::to_string(index)));
    repeated_watch.push_back(key);
  }
  EXPECT_THAT(client.run_command(distinct_watch), StartsWith("-OOM "));
  EXPECT_EQ(client.run_command(repeated_watch), "OK");
  EXPECT_LT(primary.get_services().control.get_client_totals().buffer_bytes, kKiB);
  EXPECT_EQ(client.run_transaction({{"GET", key}}), "nil");

  ASSERT_EQ(client.run_command(repeated_watch), "OK");
  ASSERT_EQ(cluster.connect_to(primary).run_command({"SET", key, "changed"}), "OK");
  EXPECT_EQ(client.run_command({"WATCH", key}), "OK");
  EXPECT_EQ(client.run_transaction({{"GET", key}}), "nil");
}

}  // namespace
}  // namespace slotkv::simulation
