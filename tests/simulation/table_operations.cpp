#include "simulation/table_operations.h"

namespace slotkv::simulation {
namespace {

constexpr const char* kRecordTimeScript = R"(
local time = redis.call('TIME')
return redis.call('APPEND', KEYS[1], time[1] .. string.format('%03d', time[2] / 1000)))";

constexpr const char* kFlushScript = R"(
local journals = redis.call('MGET', KEYS[1], KEYS[2])
local reply = redis.call(unpack(ARGV))
redis.call('APPEND', KEYS[1], journals[1])
redis.call('APPEND', KEYS[2], journals[2])
return reply)";

constexpr const char* kCatchErrorScript = R"(
local reply = redis.pcall(unpack(ARGV))
if type(reply) == 'table' and reply.err then return {ok = '-' .. reply.err} end
return reply)";

// Makes a transaction need every slot of `group`, so that a keyspace-wide command covers them all.
Command make_slot_guard(const KeyGroup& group) {
  Command command{"EXISTS"};
  for (size_t index = 0; index < group.slots.size(); ++index) {
    command.push_back(group.make_key("absent", index));
  }
  return command;
}

Command make_failing_assertion(const KeyGroup& group) {
  return {"ASSERT", group.make_key("absent"), "EXISTS"};
}

bool is_flush(const Command& command) { return command[0].starts_with("FLUSH"); }

}  // namespace

std::vector<Command> generate_table_write(Random& random, CommandGenerator& generator,
                                          const KeyGroup& group, size_t operation_id,
                                          bool commits_flush) {
  std::vector<Command> commands{group.make_journal_append(operation_id),
                                {"EVAL", kRecordTimeScript, "1", group.make_time_journal_key()},
                                make_slot_guard(group)};
  for (uint64_t count = 1 + random.draw_below(6); count > 0; --count) {
    commands.push_back(random.draw_boolean(0.8) ? generator.draw_write() : generator.draw_read());
  }
  if (random.draw_boolean(0.1) || (!commits_flush && std::ranges::any_of(commands, is_flush))) {
    commands.push_back(make_failing_assertion(group));
  }
  return commands;
}

std::vector<Command> generate_table_read(Random& random, CommandGenerator& generator,
                                         const KeyGroup& group) {
  std::vector<Command> commands{{"STRLEN", group.make_journal_key()}, make_slot_guard(group)};
  for (uint64_t count = 1 + random.draw_below(4); count > 0; --count) {
    commands.push_back(generator.draw_read());
  }
  commands.push_back({"TIME"});
  return commands;
}

void require_one_shard(const KeyGroup& group, std::vector<Command>& commands) {
  // A script can reach undeclared keys only on its own shard.
  Command& guard = *std::ranges::find(commands, make_slot_guard(group));
  guard.insert(guard.begin(), {"EVAL", "return redis.call(unpack(ARGV))", "0"});
}

std::vector<Command> list_table_key_reads(const KeyGroup& group) {
  std::vector<Command> commands;
  for (const std::string& key : CommandGenerator::list_keys(group)) {
    const bool has_random_members = key.find(":pool") != std::string::npos;
    commands.insert(commands.end(), {{"PEXPIRETIME", key},
                                     {"GET", key},
                                     {"HGETALL", key},
                                     {"HPEXPIRETIME", key, "FIELDS", "4", "m0", "m1", "m2", "m3"},
                                     {"LRANGE", key, "0", "-1"},
                                     {"XINFO", "STREAM", key, "FULL", "COUNT", "0"},
                                     {has_random_members ? "SCARD" : "SMEMBERS", key},
                                     {"ZRANGE", key, "0", "-1", "WITHSCORES"}});
  }
  return commands;
}

std::vector<Command> wrap_table_commands(Random& random, const KeyGroup& group,
                                         std::vector<Command> commands) {
  const bool rolls_back = commands.back() == make_failing_assertion(group);
  for (Command& command : std::span(commands).first(commands.size() - (rolls_back ? 1 : 0))) {
    if (is_flush(command) && !rolls_back) {
      command.insert(command.begin(), {"EVAL", kFlushScript, "2", group.make_journal_key(),
                                       group.make_time_journal_key()});
    } else if (command[0] != "EVAL" && random.draw_boolean(0.3)) {
      command.insert(command.begin(), {"EVAL", kCatchErrorScript, "0"});
    }
  }
  return commands;
}

}  // namespace slotkv::simulation
