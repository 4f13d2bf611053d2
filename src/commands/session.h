#pragma once

#include <memory>
#include <string>

#include "commands/command_spec.h"
#include "commands/transaction_queue.h"
#include "protocol/reply_writer.h"
#include "util/clock.h"
#include "util/identifiers.h"
#include "wal/log_entry.h"

namespace slotkv {

class BackupStream;

// The protocol state of one client connection. It has no current slot and no import mode.
struct Session {
  ClientId id;
  RespVersion resp_version = RespVersion::kResp2;
  bool is_authenticated = false;
  bool allows_replica_reads = false;  // READONLY.
  bool is_closing = false;            // Close once the replies so far are sent.
  const CommandSpec* last_command = nullptr;
  MonotonicTime connect_time;
  MonotonicTime last_request_time;
  TransactionQueue transaction;
  LogIndex awaited_index;  // The entry that a pending WAIT needs the replicas to hold.
  std::shared_ptr<BackupStream> backup;

  std::string remote_address;
  std::string name;
  std::string library_name;
  std::string library_version;
};

}  // namespace slotkv
