#pragma once

#include <cstddef>

#include "util/byte_size.h"
#include "util/clock.h"
#include "util/slot_set.h"

namespace slotkv {

struct TransferConfig {
  // An open import rolls back this long after its last source has left.
  Duration import_grace = 5s;
  // An open import rolls back after this long without a newly applied command.
  Duration import_idle_timeout = 30s;
  // A migration that can still roll back does so after this long without a message from its peer.
  Duration migration_timeout = 10s;
  // A source resumes writes if its target has not prepared within this time, and tries again later
  // with twice the time.
  Duration freeze_timeout = 250ms;
  // A source seals a copy this often while it accepts writes, each of which revokes the seal. Only
  // then does it freeze the slots before a seal. See journal/handoff-without-freeze.md.
  unsigned max_unfrozen_seal_count = 8;
  // For tests: a job with one of these slots stays frozen once its target has prepared. See
  // journal/setslot.md.
  SlotSet paused_handoff_slots;
  // The migration data that one target has not acknowledged yet.
  size_t max_window_bytes = 4 * kMiB;
  // The migration data, and the import input, that one loop iteration processes.
  size_t max_bytes_per_iteration = 256 * kKiB;
  // The bytes per second of all transfers of a busy server. See TransferScheduler.
  size_t host_bytes_per_second = 32 * kMiB;
  // An import whose publication would move more keys between tables is prepared in the background.
  size_t max_unprepared_key_count = 16'384;
  size_t prepared_keys_per_iteration = 2048;
  // A shard that remembers this many committed imports, in 8 bytes each, opens no further one.
  size_t max_import_fingerprint_count = 1'000'000;
};

}  // namespace slotkv
