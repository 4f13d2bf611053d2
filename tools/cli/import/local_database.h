#pragma once

#include "commands/command_table.h"
#include "rdb/rdb_reader.h"
#include "storage/key_writer.h"
#include "util/random.h"

namespace slotkv::cli {

// A keyspace in the CLI's memory, on which the server's own command handlers run. Its keys never
// expire, as on a server that loads an append-only file. Not thread-safe.
class LocalDatabase final : public RdbHandler {
 public:
  LocalDatabase();

  // Runs a write command. Fails with its error reply, and then changes nothing.
  Status execute_command(Arguments arguments);
  const Entry* find_key(std::string_view name) const;
  void delete_key(std::string_view name);
  void clear_slots(const SlotSet& slots);
  KeyCounters get_slot_counters(Slot slot) const { return keyspace_.get_slot_counters(slot); }
  std::vector<const Entry*> list_entries(Slot slot) const;

  // These replace a key with a decoded value. Its name must not exceed kMaxKeyBytes.
  Status begin_value(const RdbKey& key, ValueType type) override;
  Status add_element(const RdbElement& element) override;
  Status end_value() override;
  // Deletes the elements that `key` has received.
  Status handle_unsupported(const RdbKey* key, std::string_view description) override;

 private:
  KeyWriter make_writer() { return {keyspace_, UnixTime{}}; }
  // Frees the effects, undo records and replaced values of the changes so far.
  void commit_changes();

  Keyspace keyspace_;
  Random random_{0};
  std::vector<SlotKey> command_keys_;  // Both are kept for their capacity.
  ByteBuffer reply_bytes_;

  // The value between begin_value and end_value.
  SlotKey key_ = keyspace_.get_hasher().make_key("");
  ValueType type_ = ValueType::kString;
  UnixTime deadline_ = kNoDeadline;
  size_t element_count_ = 0;
};

// Passes the value and deadline of `entry` to `handler`, under the name and database of `key`.
Status export_entry(const Entry& entry, RdbKey key, RdbHandler& handler);

}  // namespace slotkv::cli
