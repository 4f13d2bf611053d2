#include "cli/mirror/change_encoder.h"

#include "cli/concurrency.h"
#include "protocol/double_text.h"
#include "protocol/request_parser.h"
#include "rdb/entry_elements.h"
#include "rdb/rdb_writer.h"
#include "rdb/value_restorer.h"

namespace slotkv::cli {
namespace {

constexpr size_t kEncoderThreadCount = 4;
constexpr size_t kMaxPayloadBytes = RequestLimits().max_argument_bytes;

std::string format_unix_ms(UnixTime time) { return std::to_string(to_unix_ms(time)); }

// For field deadlines, whose payload differs between Redis and Valkey, and for the largest values.
std::vector<client::Command> encode_elements(const std::string& key, const Entry& entry) {
  constexpr std::array kCommandsByType{"SET", "HSET", "SADD", "ZADD", "RPUSH"};
  const ValueType type = entry.get_type();
  std::vector<client::Command> commands{{"DEL", key}};
  visit_rdb_elements(entry, [&](const RdbElement& element) {
    client::Command command{kCommandsByType.at(static_cast<size_t>(type)), key};
    if (type == ValueType::kSortedSet) {
      command.emplace_back(DoubleText(element.score).get_view());
    }
    command.emplace_back(element.text);
    if (type == ValueType::kHash) {
      command.emplace_back(element.field_value);
    }
    commands.push_back(std::move(command));
    if (element.field_deadline != kNoDeadline) {
      commands.push_back({"HPEXPIREAT", key, format_unix_ms(element.field_deadline), "FIELDS", "1",
                          std::string(element.text)});
    }
  });
  if (entry.get_key_deadline() != kNoDeadline) {
    commands.push_back({"PEXPIREAT", key, format_unix_ms(entry.get_key_deadline())});
  }
  return commands;
}

Result<std::vector<client::Command>> encode_entry(KeyReader& reader, const std::string& key,
                                                  const Entry& entry, bool is_slotkv_target) {
  const UnixTime deadline = entry.get_key_deadline();
  std::vector<client::Command> commands;
  if (entry.get_type() == ValueType::kString) {
    commands.push_back({"SET", key, std::string(entry.get_string())});
    if (deadline != kNoDeadline) {
      commands.back().insert(commands.back().end(), {"PXAT", format_unix_ms(deadline)});
    }
    return commands;
  }
  if (entry.is_expiring_hash() && !is_slotkv_target) {
    return encode_elements(key, entry);
  }
  if (is_slotkv_target && exceeds_restore_limit(entry)) {
    if (entry.get_type() == ValueType::kStream) {
      return make_error("stream '{}' exceeds the size limit of the target's RESTORE. Trim it",
                        sanitize_text(key));
    }
    return encode_elements(key, entry);
  }
  const ByteBuffer payload = encode_dump_payload(reader, entry);
  if (payload.size() <= kMaxPayloadBytes) {
    commands.push_back({"RESTORE", key, deadline == kNoDeadline ? "0" : format_unix_ms(deadline),
                        std::string(payload.get_view()), "REPLACE", "ABSTTL"});
    return commands;
  }
  if (entry.get_type() == ValueType::kStream) {
    return make_error("stream '{}' has {} bytes, and a mirror sends at most {}. Trim it",
                      sanitize_text(key), payload.size(), kMaxPayloadBytes);
  }
  return encode_elements(key, entry);
}

uint64_t compute_command_digest(const KeyHasher& hasher,
                                const std::vector<client::Command>& commands) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  uint64_t digest = 0;
  for (const std::string& argument : commands | std::views::join) {
    digest = (std::rotl(digest, 29) ^ hasher.hash_bytes(argument)) * kMultiplier;
  }
  return digest;
}

}  // namespace

ChangeEncoder::ChangeEncoder(const std::vector<std::string>& target_keys, bool is_slotkv_target)
    : is_slotkv_target_(is_slotkv_target) {
  for (const std::string& key : target_keys) {
    digests_[compute_slot(key).value].try_emplace(key);
  }
}

Result<std::vector<client::Command>> ChangeEncoder::encode_changes(const FeedPosition& position) {
  std::map<const Keyspace*, ShardTask> tasks;
  for (const Slot slot : position.changed_slots.list_slots()) {
    tasks[position.owners[slot.value]].slots.push_back(slot);
  }
  for (const std::string& key : position.changed_keys) {
    if (const Slot slot = compute_slot(key); !position.changed_slots.contains(slot)) {
      tasks[position.owners[slot.value]].keys.push_back(&key);
    }
  }
  run_concurrently(std::min(tasks.size(), kEncoderThreadCount), [&](size_t thread_index) {
    for (size_t index = 0; auto& [owner, task] : tasks) {
      if (index++ % kEncoderThreadCount == thread_index) {
        task.status = encode_shard(*owner, position.time, task);
      }
    }
  });
  std::vector<client::Command> commands;
  for (auto& [owner, task] : tasks) {
    SLOTKV_RETURN_IF_ERROR(task.status);
    std::ranges::move(task.commands, std::back_inserter(commands));
  }
  return commands;
}

Status ChangeEncoder::encode_shard(const Keyspace& owner, UnixTime time, ShardTask& task) {
  KeyReader reader(owner, time);
  for (const Slot slot : task.slots) {
    if (owner.get_slot_state(slot) == SlotState::kReserved && !digests_[slot.value].empty()) {
      return make_error(
          "slot {} is reserved on the source, and has keys on the target. Finish the import first",
          slot.value);
    }
    boost::unordered::erase_if(digests_[slot.value], [&](const auto& item) {
      const bool is_absent = reader.find_key(owner.get_hasher().make_key(item.first)) == nullptr;
      if (is_absent) {
        task.commands.push_back({"DEL", item.first});
      }
      return is_absent;
    });
    std::vector<const Entry*> entries;
    reader.scan_slot(slot, 0, SIZE_MAX, {}, entries);
    for (const Entry* entry : entries) {
      SLOTKV_RETURN_IF_ERROR(
          encode_key(reader, std::string(entry->get_key()), entry, task.commands));
    }
  }
  for (const std::string* key : task.keys) {
    SLOTKV_RETURN_IF_ERROR(encode_key(
        reader, *key, reader.find_key(owner.get_hasher().make_key(*key)), task.commands));
  }
  return {};
}

Status ChangeEncoder::encode_key(KeyReader& reader, const std::string& key, const Entry* entry,
                                 std::vector<client::Command>& output) {
  auto& digests = digests_[compute_slot(key).value];
  if (entry == nullptr) {
    if (digests.erase(key) > 0) {
      output.push_back({"DEL", key});
    }
    return {};
  }
  SLOTKV_ASSIGN_OR_RETURN(std::vector<client::Command> commands,
                          encode_entry(reader, key, *entry, is_slotkv_target_));
  const uint64_t digest = compute_command_digest(reader.get_keyspace().get_hasher(), commands);
  if (std::exchange(digests[key], digest) != digest) {
    std::ranges::move(commands, std::back_inserter(output));
  }
  return {};
}

}  // namespace slotkv::cli
