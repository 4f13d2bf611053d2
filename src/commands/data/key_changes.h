#pragma once

// Changes that several families make, together with their keyspace events.

#include "commands/command_context.h"

namespace slotkv {

// Returns whether the key was live.
inline bool delete_key_with_event(KeyWriter& writer, const SlotKey& key,
                                  KeyEvent event = KeyEvent::kDel) {
  const bool was_live = writer.delete_key(key);
  if (was_live) {
    writer.record_event(event, key);
  }
  if (was_live && event == KeyEvent::kExpired) {
    writer.count_forced_expiries({.key_count = 1});
  }
  return was_live;
}

// Whether a key that gets `deadline` expires at once. A staged key never does.
inline bool has_deadline_passed(const WriteContext& context, UnixTime deadline) {
  return deadline <= context.now && !context.writer.get_staging_id();
}

// `key` is live. `deadline` is kNoDeadline only if the key has a deadline.
inline void change_key_deadline(WriteContext& context, const SlotKey& key, UnixTime deadline) {
  if (has_deadline_passed(context, deadline)) [[unlikely]] {
    delete_key_with_event(context.writer, key, KeyEvent::kExpired);
    return;
  }
  context.writer.set_deadline(key, deadline);
  context.writer.record_event(deadline == kNoDeadline ? KeyEvent::kPersist : KeyEvent::kExpire,
                              key);
}

}  // namespace slotkv
