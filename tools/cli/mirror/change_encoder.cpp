#include "cli/mirror/change_encoder.h"

#include "cli/concurrency.h"
#include "protocol/double_text.h"
#include "rdb/entry_elements.h"
#include "rdb/rdb_writer.h"
#include "rdb/value_restorer.h"

namespace slotkv::cli {
namespace {

constexpr size_t kEncoderThreadCount = 4;

std::string format_unix_ms(UnixTime time) { return std::to_string(to_unix_ms(time)); }

bool has_deadline(const Entry& entry) {
  return entry.get_key_deadline() != kNoDeadline || entry.is_expiring_hash();
}

// For field deadlines, whose payload differs between Redis and Valkey, and for the largest values.
std::vector<client::Command> encode_elements(const std::string& key, const Entry& entry,
                                             const TargetLimits& limits) {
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
      commands.push_back(
          {"HPEXPIREAT", key,
           format_unix_ms(std::min(element.field_deadline, limits.max_field_deadline)), "FIELDS",
           "1", std::string(element.text)});
    }
  });
  if (entry.get_key_deadline() != kNoDeadline) {
    commands.push_back({"PEXPIREAT", key, format_unix_ms(entry.get_key_deadline())});
  }
  return commands;
}

Result<std::vector<client::Command>> encode_entry(KeyReader& reader, const std::string& key,
                                                  const Entry& entry, const TargetLimits& limits) {
  const UnixTime deadline = entry.get_key_deadline();
  std::vector<client::Command> commands;
  if (entry.get_type() == ValueType::kString) {
    commands.push_back({"SET", key, std::string(entry.get_string())});
    if (deadline != kNoDeadline) {
      commands.back().insert(commands.back().end(), {"PXAT", format_unix_ms(deadline)});
    }
    return commands;
  }
  if (entry.is_expiring_hash() && !limits.is_slotkv) {
    commands = encode_elements(key, entry, limits);
    if (!limits.has_field_deadlines &&
        std::ranges::any_of(commands, [](const auto& item) { return item[0] == "HPEXPIREAT"; })) {
      return Error{"field deadlines need Redis 7.4 or Valkey 9"};
    }
    return commands;
  }
  if (!limits.is_slotkv || !exceeds_restore_limit(entry)) {
    const ByteBuffer payload = encode_dump_payload(reader, entry,
                                                   limits.compact_slots.contains(compute_slot(key))
                                                       ? BackLengthWidth::kCompact
                                                       : BackLengthWidth::kStandard);
    if (payload.size() <= limits.max_argument_bytes) {
      commands.push_back({"RESTORE", key, deadline == kNoDeadline ? "0" : format_unix_ms(deadline),
                          std::string(payload.get_view()), "REPLACE", "ABSTTL"});
      return commands;
    }
  }
  if (entry.get_type() == ValueType::kStream) {
    return Error{"the stream exceeds the size limit of the target's RESTORE. Trim it"};
  }
  return encode_elements(key, entry, limits);
}

// The target would close the connection.
Status check_argument_sizes(const std::vector<client::Command>& commands, size_t max_bytes) {
  for (const std::string& argument : commands | std::views::join) {
    if (argument.size() > max_bytes) {
      return make_error("an argument has {} bytes, but the target's proto-max-bulk-len is {}",
                        argument.size(), max_bytes);
    }
  }
  return {};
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

ChangeEncoder::ChangeEncoder(const std::vector<std::string>& target_keys,
                             const TargetIdentity& identity)
    : limits_(identity.limits) {
  if (!identity.primary_slots.empty()) {
    census_.emplace(identity.primary_slots);
  }
  for (const std::string& key : target_keys) {
    digests_[compute_slot(key).value].try_emplace(key);
  }
}

Result<std::vector<client::Command>> ChangeEncoder::encode_changes(
    const FeedPosition& position, const std::vector<client::Command>& failed_commands) {
  std::map<const Keyspace*, ShardTask> tasks;
  for (const Slot slot : position.changed_slots.list_slots()) {
    tasks[position.owners[slot.value]].slots.push_back(slot);
  }
  for (const std::string& key : position.changed_keys) {
    if (const Slot slot = compute_slot(key); !position.changed_slots.contains(slot)) {
      tasks[position.owners[slot.value]].keys.push_back(&key);
    }
  }
  for (const std::string* previous_key = nullptr;
       const client::Command& command : failed_commands) {
    const std::string& key = command.at(1);
    if (previous_key == nullptr || *previous_key != key) {
      const Slot slot = compute_slot(key);
      digests_[slot.value][key].reset();
      if (!position.changed_slots.contains(slot) && !position.changed_keys.contains(key)) {
        tasks[position.owners[slot.value]].keys.push_back(&key);
      }
    }
    previous_key = &key;
  }
  run_concurrently(std::min(tasks.size(), kEncoderThreadCount), [&](size_t thread_index) {
    for (size_t index = 0; auto& [owner, task] : tasks) {
      if (index++ % kEncoderThreadCount == thread_index) {
        task.status = encode_shard(*owner, position.time, task);
      }
    }
  });
  repeats_expiring_keys_ = false;
  std::vector<client::Command> commands;
  for (auto& [owner, task] : tasks) {
    SLOTKV_RETURN_IF_ERROR(task.status);
    std::ranges::move(task.commands, std::back_inserter(commands));
    std::ranges::move(task.changes, std::back_inserter(changes_));
  }
  return commands;
}

std::optional<KeyCensus> ChangeEncoder::take_census() {
  return census_ ? std::optional(census_->finish_position(std::exchange(changes_, {})))
                 : std::nullopt;
}

std::optional<std::vector<CensusBucket>> ChangeEncoder::take_census_base() {
  return census_ ? census_->take_new_base() : std::nullopt;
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
        record_change(item.first, nullptr, item.second.has_value(), task);
        set_refusal(item.first, {});
      }
      return is_absent;
    });
    std::vector<const Entry*> entries;
    reader.scan_slot(slot, 0, SIZE_MAX, {}, entries);
    for (const Entry* entry : entries) {
      encode_key(reader, std::string(entry->get_key()), entry, task);
    }
  }
  for (const std::string* key : task.keys) {
    encode_key(reader, *key, reader.find_key(owner.get_hasher().make_key(*key)), task);
  }
  return {};
}

void ChangeEncoder::encode_key(KeyReader& reader, const std::string& key, const Entry* entry,
                               ShardTask& task) {
  auto& digests = digests_[compute_slot(key).value];
  if (entry == nullptr) {
    if (const auto item = digests.find(key); item != digests.end()) {
      if (!item->second) {
        set_refusal(key, {});
      }
      record_change(key, nullptr, item->second.has_value(), task);
      digests.erase(item);
      task.commands.push_back({"DEL", key});
    }
    return;
  }
  Result<std::vector<client::Command>> commands = encode_entry(reader, key, *entry, limits_);
  const Status status =
      commands ? check_argument_sizes(*commands, limits_.max_argument_bytes) : commands.get_error();
  const auto [item, is_new] = digests.try_emplace(key);
  const bool is_old_value_known = is_new || item->second;
  if (!status || !is_old_value_known) {
    set_refusal(key, status);
  }
  if (!status) {
    item->second.reset();
    record_change(key, nullptr, /*is_old_value_known=*/false, task);
    return;
  }
  const uint64_t digest = compute_command_digest(reader.get_keyspace().get_hasher(), *commands);
  const bool is_expiring = has_deadline(*entry);
  if (is_expiring && !has_encoded_deadline_) {
    has_encoded_deadline_ = true;
  }
  if (std::exchange(item->second, digest) != digest || (is_expiring && repeats_expiring_keys_)) {
    std::ranges::move(*commands, std::back_inserter(task.commands));
    record_change(key, entry, is_old_value_known, task);
  }
}

void ChangeEncoder::record_change(const std::string& key, const Entry* entry,
                                  bool is_old_value_known, ShardTask& task) {
  if (census_) {
    task.changes.push_back(census_->replace_key(key, entry, is_old_value_known));
  }
}

void ChangeEncoder::set_refusal(const std::string& key, const Status& status) {
  const std::scoped_lock lock(refusal_mutex_);
  if (status) {
    refusal_causes_.erase(key);
  } else {
    refusal_causes_[key] = status.get_error().message;
  }
}

std::vector<RefusedKey> ChangeEncoder::list_refused_keys() const {
  std::vector<RefusedKey> keys;
  keys.reserve(refusal_causes_.size());
  for (const auto& [key, cause] : refusal_causes_) {
    keys.push_back({key, cause});
  }
  return keys;
}

}  // namespace slotkv::cli
