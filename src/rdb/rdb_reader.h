#pragma once

#include "rdb/rdb_format.h"
#include "rdb/rdb_input.h"
#include "storage/table/entry.h"
#include "util/slot_set.h"

namespace slotkv {

struct RdbKey {
  std::string_view name;  // May exceed kMaxKeyBytes.
  uint64_t database_index = 0;
  UnixTime deadline = kNoDeadline;
};

// Receives decoded data. An error from any function stops the decoding.
class RdbHandler {
 public:
  virtual ~RdbHandler() = default;

  // A value is begin_value, add_element for each element, and end_value. `key` stays valid through
  // end_value. handle_unsupported replaces end_value if an element turns out to be unsupported.
  virtual Status begin_value(const RdbKey& key, ValueType type) = 0;
  virtual Status add_element(const RdbElement& element) = 0;
  virtual Status end_value() = 0;

  // Reports data that slotkv cannot store. `description` is a noun phrase, such as "an array".
  // `key` is null for data outside the keyspace. Success skips the data.
  virtual Status handle_unsupported(const RdbKey* key, std::string_view description) = 0;

  virtual Status handle_function_library(std::string_view /*source*/) {
    return handle_unsupported(nullptr, "a function library");
  }

  // Precedes the keys of a snapshot whose server was receiving `slots` from another node. Its keys
  // in those slots are partial copies, which the server discards unless the job finishes later.
  virtual Status handle_slot_import(std::string_view job_name, const SlotSet& slots);
  // Receives a property of a snapshot, such as "aof-base" or "repl-id".
  virtual Status handle_auxiliary_field(std::string_view /*name*/, std::string_view /*value*/) {
    return {};
  }
  // Precedes each slot's keys in the snapshot of a cluster node, from Valkey 8 and Redis 7.4.
  virtual void handle_slot_header() {}
};

// Reads a snapshot through its checksum, and no further. What `handler` has received is valid only
// if this succeeds.
Status read_rdb_snapshot(RdbInput& input, RdbHandler& handler);

inline constexpr size_t kDumpFooterBytes = sizeof(uint16_t) + sizeof(uint64_t);
// Checks the version and checksum of a DUMP payload.
bool has_valid_dump_footer(std::string_view payload);
// Decodes `payload`, which must have a valid footer, as the value of `key`.
Status read_dump_payload(std::string_view payload, const RdbKey& key, RdbHandler& handler,
                         std::function<void(size_t)> expansion_callback = {});

}  // namespace slotkv
