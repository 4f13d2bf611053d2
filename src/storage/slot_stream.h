#pragma once

#include "storage/keyspace.h"
#include "util/byte_buffer.h"

namespace slotkv {

// Copies a changing keyspace incrementally. Serves checkpoints, replica catch-up and migration.
//
// The stream is one sequence of effects: those that recreate the keys at its cursor, interleaved
// with the later effects on keys that the cursor has passed. Whenever is_caught_up, a receiver that
// applied every chunk in order holds exactly the source's present state. That state may be
// speculative, so it counts only once the source's last log entry commits.
//
// Construct and read it only while the open batch is empty. Must not outlive the Keyspace.
class SlotStream {
 public:
  // Streams the whole replicated state, for Keyspace::apply_effects on an empty keyspace.
  SlotStream(Keyspace& keyspace, size_t max_backlog_bytes);
  // Streams the served keys of `slots`, for Keyspace::stage_effects.
  SlotStream(Keyspace& keyspace, SlotSet slots, size_t max_backlog_bytes);
  SlotStream(const SlotStream&) = delete;
  SlotStream& operator=(const SlotStream&) = delete;
  ~SlotStream();

  // Appends about `target_bytes` of whole effects: the backlog first, then keys at the cursor.
  void read_chunk(size_t target_bytes, ByteBuffer& chunk);

  bool has_copied_all_keys() const;
  // Forwarded effects that were not read yet.
  size_t get_backlog_bytes() const;
  bool is_caught_up() const { return has_copied_all_keys() && get_backlog_bytes() == 0; }

  // A broken stream must be discarded: the keyspace was rolled back or cleared, a streamed slot has
  // left, or the backlog exceeded `max_backlog_bytes`.
  bool is_broken() const;
};

}  // namespace slotkv
