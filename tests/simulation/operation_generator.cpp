#include "simulation/operation_generator.h"

namespace slotkv::simulation {
namespace {

// Some values are large, so that strings and collections change their encoding.
std::string generate_value(Random& random, size_t operation_id) {
  const size_t padding_bytes =
      random.draw_boolean(0.05) ? random.draw_below(1500) : random.draw_below(12);
  return format_text("v{}{}", operation_id, std::string(padding_bytes, '.'));
}

// A hold only changes after an assertion, so that its new state does not depend on the time.
void append_hold_change(World& world, const KeyGroup& group, size_t operation_id,
                        std::vector<Command>& commands) {
  Random& random = world.get_random();
  const std::string key = group.make_key("hold", random.draw_below(KeyGroup::kHoldCount));
  const Duration lifetime = world.draw_duration(1ms, random.draw_boolean(0.8) ? 100ms : 1500ms);
  const std::string deadline =
      std::to_string(to_unix_ms(World::to_wall_time(world.get_elapsed() + lifetime)));
  if (random.draw_boolean(0.5)) {
    commands.push_back({"ASSERT", key, "ABSENT"});
    commands.push_back({"SET", key, std::to_string(operation_id), "PXAT", deadline});
  } else {
    commands.push_back({"ASSERT", key, "EXISTS"});
    commands.push_back(random.draw_boolean(0.9) ? Command{"PEXPIREAT", key, deadline}
                                                : Command{"DEL", key});
  }
}

Command generate_mutation(Random& random, const KeyGroup& group, size_t operation_id) {
  const std::string member = format_text("m{}", random.draw_below(12));
  const std::string value = generate_value(random, operation_id);
  const bool is_insertion = random.draw_boolean(0.65);
  switch (random.draw_below(8)) {
    case 0:
      return {"INCR", group.make_key("counter", 1)};
    case 1:
      return is_insertion ? Command{"HSET", group.make_key("hash", 2), member, value}
                          : Command{"HDEL", group.make_key("hash", 2), member};
    case 2:
      return {is_insertion ? "SADD" : "SREM", group.make_key("set"),
              random.draw_boolean(0.8) ? member : value};
    case 3:
      return is_insertion ? Command{"ZADD", group.make_key("zset", 1), std::to_string(operation_id),
                                    random.draw_boolean(0.8) ? member : value}
                          : Command{"ZREM", group.make_key("zset", 1), member};
    case 4:
      return is_insertion ? Command{"RPUSH", group.make_key("list", 2), value}
                          : Command{"LPOP", group.make_key("list", 2)};
    default:
      const std::string key =
          group.make_key("register", random.draw_below(KeyGroup::kRegisterCount));
      return random.draw_boolean(0.85) ? Command{"SET", key, value} : Command{"DEL", key};
  }
}

constexpr size_t kOtherKeyCount = 5;
constexpr size_t kKeyCount = KeyGroup::kHoldCount + kOtherKeyCount + KeyGroup::kRegisterCount;

Command make_key_read(const KeyGroup& group, size_t key_index) {
  switch (key_index) {
    case 0:
      return {"GET", group.make_key("counter", 1)};
    case 1:
      return {"HGETALL", group.make_key("hash", 2)};
    case 2:
      return {"SMEMBERS", group.make_key("set")};
    case 3:
      return {"ZRANGE", group.make_key("zset", 1), "0", "-1", "WITHSCORES"};
    case 4:
      return {"LRANGE", group.make_key("list", 2), "0", "-1"};
    default:
      const size_t number = key_index - kOtherKeyCount;
      return {"GET", number < KeyGroup::kHoldCount
                         ? group.make_key("hold", number)
                         : group.make_key("register", number - KeyGroup::kHoldCount)};
  }
}

// ARGV holds each command after its argument count.
constexpr std::string_view kCommandListScript = R"(
local replies, index = {}, 1
while index <= #ARGV do
  local last = index + ARGV[index]
  replies[#replies + 1] = redis.call(unpack(ARGV, index + 1, last))
  index = last + 1
end
if #replies == 1 then return replies[1] end
return replies)";

// The script declares its first key, or none.
Command make_script(Random& random, std::span<const Command> commands) {
  Command script{"EVAL", std::string(kCommandListScript), "0"};
  const Command& first = commands.front();
  if (first.size() > 1 && first[0] != "KEYS" && random.draw_boolean(0.5)) {
    script.back() = "1";
    script.push_back(first[1]);
  }
  for (const Command& command : commands) {
    script.push_back(std::to_string(command.size()));
    script.insert(script.end(), command.begin(), command.end());
  }
  return script;
}

}  // namespace

std::vector<Command> convert_to_scripts(Random& random, std::vector<Command> commands) {
  if (random.draw_boolean(0.8)) {
    return commands;
  }
  if (random.draw_boolean(0.7)) {
    return {make_script(random, commands)};
  }
  for (Command& command : commands) {
    if (random.draw_boolean(0.5)) {
      command = make_script(random, {&command, 1});
    }
  }
  return commands;
}

std::vector<Command> generate_write(World& world, const KeyGroup& group, size_t operation_id) {
  Random& random = world.get_random();
  std::vector<Command> commands{group.make_journal_append(operation_id)};
  if (random.draw_boolean(0.4)) {
    append_hold_change(world, group, operation_id, commands);
  }
  for (uint64_t count = random.draw_below(5); count > 0; --count) {
    commands.push_back(generate_mutation(random, group, operation_id));
  }
  if (random.draw_boolean(0.1)) {
    commands.push_back({"ASSERT", group.make_journal_key(), "ABSENT"});
  }
  if (random.draw_boolean(0.5)) {
    commands.push_back({"TIME"});
  }
  return commands;
}

std::vector<Command> generate_read(World& world, const KeyGroup& group) {
  Random& random = world.get_random();
  if (random.draw_boolean(0.3)) {
    return {{"MGET", group.make_journal_key(),
             group.make_key("hold", random.draw_below(KeyGroup::kHoldCount))}};
  }
  std::vector<Command> commands{{"STRLEN", group.make_journal_key()}};
  for (uint64_t count = random.draw_below(4); count > 0; --count) {
    const size_t key_count =
        random.draw_boolean(0.7) ? kOtherKeyCount + KeyGroup::kHoldCount : kKeyCount;
    commands.push_back(make_key_read(group, random.draw_below(key_count)));
  }
  if (random.draw_boolean(0.1)) {
    commands.push_back(
        {"KEYS", format_text("{}:g{}:*", get_hash_tag(group.slots[0]), group.index)});
  }
  if (random.draw_boolean(0.2)) {
    commands.push_back({"TIME"});
  }
  return commands;
}

std::vector<Command> list_key_reads(const KeyGroup& group) {
  std::vector<Command> commands;
  commands.reserve(kKeyCount);
  for (size_t key_index = 0; key_index < kKeyCount; ++key_index) {
    commands.push_back(make_key_read(group, key_index));
  }
  return commands;
}

size_t extract_version(const Reply& reply) {
  const size_t journal_bytes =
      reply.elements.empty() ? reply.integer : reply.elements.front().text.size();
  return journal_bytes / kJournalRecordBytes;
}

}  // namespace slotkv::simulation
