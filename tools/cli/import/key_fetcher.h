#pragma once

#include "cli/import/source_node.h"
#include "cli/import/value_spooler.h"

namespace slotkv::cli {

// Copies the present values of a source's keys into the spool, with DUMP.
class KeyFetcher {
 public:
  KeyFetcher(ImportContext& context, SourceNode& node, const SlotSet& source_slots)
      : context_(context),
        node_(node),
        source_slots_(source_slots),
        spooler_(context, source_slots, DuplicateKeys::kPossible) {}

  // Replaces whatever the spool has for `keys`, which must be in imported slots.
  Status fetch_keys(std::span<const std::string> keys);
  // Fails if the source would refuse the commands of fetch_keys.
  Status check_permissions();
  // Fetches the keys that SCAN returns.
  Status scan_keyspace();

 private:
  Status check_unscanned_data();
  // The names of the commands that read one key.
  std::span<const char* const> get_transaction() const;
  // Returns the replies to the reads among `names`, or none if `key` must be read again.
  Result<std::vector<client::Reply>> read_transaction(client::Connection& connection,
                                                      std::span<const char* const> names,
                                                      const std::string& key);
  Status spool_key(const RdbKey& key, const client::Reply& payload);

  ImportContext& context_;
  SourceNode& node_;
  const SlotSet& source_slots_;
  ValueSpooler spooler_;
  SourceVersion version_;
  bool uses_watch_ = false;  // The source has refused a queued read with OOM.
};

}  // namespace slotkv::cli
