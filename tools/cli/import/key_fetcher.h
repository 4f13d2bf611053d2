#pragma once

#include "cli/import/source_node.h"
#include "cli/import/value_spooler.h"

namespace slotkv::cli {

// Copies the present values of a source's keys into the spool, with DUMP.
class KeyFetcher {
 public:
  KeyFetcher(ImportContext& context, SourceNode& node, const SlotSet& source_slots)
      : context_(context), node_(node), spooler_(context, source_slots, DuplicateKeys::kPossible) {}

  // Replaces whatever the spool has for `keys`, which must be in imported slots.
  Status fetch_keys(std::span<const std::string> keys);
  // Fetches the keys that SCAN returns.
  Status scan_keyspace();

 private:
  Status check_unscanned_data();
  // The names of the commands that read one key.
  std::span<const char* const> get_transaction() const;
  // Returns the reply to EXEC.
  Result<client::Reply> read_transaction(client::Connection& connection,
                                         const std::string& key) const;
  Status spool_key(const RdbKey& key, const client::Reply& payload);

  ImportContext& context_;
  SourceNode& node_;
  ValueSpooler spooler_;
  SourceVersion version_;
};

}  // namespace slotkv::cli
