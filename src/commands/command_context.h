#pragma once

#include "commands/command_table.h"
#include "commands/key_wait.h"
#include "protocol/reply_writer.h"
#include "storage/key_writer.h"
#include "util/format_version.h"

namespace slotkv {

class ForeignCursors;

// What every data command receives.
struct CommandContext {
  Arguments arguments;
  std::span<const SlotKey> keys;
  // The base of relative deadlines. On a replica it can be later than the reader's instant, and so
  // later than the deadline of a key that the reader returns.
  UnixTime now;
  Random& random;
  FormatVersion format_version = kLatestFormatVersion;  // The shard's.
  // Null if the command must not block, as in a transaction, a script or an import.
  std::optional<KeyWait>* key_wait = nullptr;

  // For a command with the flag is_blocking that has found nothing. Its handler must also write the
  // reply for the case that it cannot block. The changes of its first attempt are kept, so they
  // must be idempotent. Those of a later attempt that blocks again are rolled back.
  void block_on_keys(KeyWait wait) const {
    if (key_wait != nullptr) {
      *key_wait = std::move(wait);
    }
  }
};

struct ReadContext : CommandContext {
  KeyReader& reader;
  bool uses_now = false;  // The handler sets it if the reply depends on `now`.
  // Null without a cluster secret. Each shard then has its own hash seed, which never changes.
  ForeignCursors* foreign_cursors = nullptr;
};

struct WriteContext : CommandContext {
  KeyWriter& writer;  // Addresses a staging area when the command is part of an import.
  // The command comes from the log or the replication stream of another server, which accepted it.
  bool is_replay = false;
};

}  // namespace slotkv
