#include "cli/import/local_database.h"

#include <random>

#include "commands/command_context.h"
#include "rdb/entry_elements.h"

namespace slotkv::cli {

LocalDatabase::LocalDatabase() : keyspace_(std::random_device()()) {
  for (const Slot slot : SlotSet{{kAllSlots}}.list_slots()) {
    keyspace_.set_slot_status(slot, {SlotState::kStable});
  }
  commit_changes();
}

Status LocalDatabase::execute_command(Arguments arguments) {
  command_keys_.clear();
  const CommandSpec* command = resolve_command(arguments, keyspace_.get_hasher(), command_keys_);
  const auto* handler = command != nullptr ? std::get_if<WriteHandler>(&command->handler) : nullptr;
  if (handler == nullptr) {
    return Error{"slotkv lacks that command"};
  }
  if (std::ranges::max(arguments, {}, &std::string_view::size).size() > kMaxValueBytes) {
    return make_error("an argument exceeds {} bytes", kMaxValueBytes);
  }
  const Savepoint savepoint = keyspace_.get_savepoint();
  KeyWriter writer = make_writer();
  WriteContext context{{arguments, command_keys_, UnixTime{}, random_}, writer, /*is_replay=*/true};
  reply_bytes_.clear();
  ReplyWriter reply(reply_bytes_, RespVersion::kResp2);
  (*handler)(context, reply);
  if (reply.has_error()) {
    keyspace_.roll_back_to(savepoint);
    return Error{std::string(reply_bytes_.get_view().substr(1, reply_bytes_.size() - 3))};
  }
  commit_changes();
  return {};
}

const Entry* LocalDatabase::find_key(std::string_view name) const {
  return KeyReader(keyspace_, UnixTime{}).find_key(keyspace_.get_hasher().make_key(name));
}

void LocalDatabase::delete_key(std::string_view name) {
  make_writer().delete_key(keyspace_.get_hasher().make_key(name));
  commit_changes();
}

void LocalDatabase::clear_slots(const SlotSet& slots) {
  for (const Slot slot : slots.list_slots()) {
    if (get_slot_counters(slot).key_count > 0) {
      keyspace_.set_slot_status(slot, {SlotState::kAbsent});
      keyspace_.set_slot_status(slot, {SlotState::kStable});
    }
  }
  commit_changes();
}

std::vector<const Entry*> LocalDatabase::list_entries(Slot slot) const {
  std::vector<const Entry*> entries;
  KeyReader(keyspace_, UnixTime{}).scan_slot(slot, 0, SIZE_MAX, {}, entries);
  return entries;
}

Status LocalDatabase::begin_value(const RdbKey& key, ValueType type) {
  key_ = keyspace_.get_hasher().make_key(key.name);
  type_ = type;
  deadline_ = key.deadline;
  element_count_ = 0;
  make_writer().delete_key(key_);
  return {};
}

Status LocalDatabase::add_element(const RdbElement& element) {
  KeyWriter writer = make_writer();
  insert_rdb_element(writer, key_, type_, element, element_count_++, deadline_);
  commit_changes();
  return {};
}

Status LocalDatabase::end_value() {
  if (element_count_ > 0 && type_ != ValueType::kString && deadline_ != kNoDeadline) {
    make_writer().set_deadline(key_, deadline_);
  }
  commit_changes();
  return {};
}

Status LocalDatabase::handle_unsupported(const RdbKey* key, std::string_view /*description*/) {
  if (key != nullptr) {
    delete_key(key->name);
  }
  return {};
}

void LocalDatabase::commit_changes() {
  constexpr size_t kStepCount = 4096;
  keyspace_.seal_batch();
  keyspace_.confirm_oldest_batch();
  while (keyspace_.run_maintenance(kStepCount)) {
  }
}

Status export_entry(const Entry& entry, RdbKey key, RdbHandler& handler) {
  key.deadline = entry.get_key_deadline();
  Status status = handler.begin_value(key, entry.get_type());
  visit_rdb_elements(entry, [&](const RdbElement& element) {
    if (status) {
      status = handler.add_element(element);
    }
  });
  return status ? handler.end_value() : status;
}

}  // namespace slotkv::cli
