#pragma once

#include <map>
#include <set>
#include <string>

#include "storage/allocator/compactor.h"
#include "storage/effects/undo_log.h"
#include "storage/expiry/expiry_burst_detector.h"
#include "storage/key_wait_queues.h"
#include "storage/table/table_store.h"
#include "storage/watch_registry.h"

namespace slotkv {

class TransactionTable;

using RecordMap = std::map<std::string, std::string, std::less<>>;

// The parts of a Keyspace that effects change.
struct KeyspaceState {
  explicit KeyspaceState(uint64_t hash_seed);
  ~KeyspaceState();

  StorageContext context;
  TableStore tables{context};
  UndoLog undo_log{context, tables};
  Compactor compactor{context, tables, undo_log};
  ExpiryBurstDetector burst_detector;
  mutable WatchRegistry watches{context.hasher, undo_log};  // Read-only sessions add watches too.
  mutable KeyWaitQueues wait_queues{context.hasher};
  std::unique_ptr<TransactionTable> transactions;
  RecordMap records;
  std::set<std::string> changed_records;
  bool has_new_notifications = false;
  std::string_view applied_replies;
};

}  // namespace slotkv
