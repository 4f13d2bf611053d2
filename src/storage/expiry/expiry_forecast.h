#pragma once

#include <span>
#include <vector>

#include "storage/table/entry_table.h"
#include "util/slot.h"

namespace slotkv {

// An interval in which more keys expire at once than can be marked without a stall.
struct ExpiryBurst {
  UnixTime first_time;
  UnixTime last_time;  // Leaves time to mark those keys in the background.
};

// A number of live keys that holds at every instant in [first_time, end_time).
struct LiveKeyCount {
  uint64_t key_count = 0;
  UnixTime first_time;
  UnixTime end_time;
};

// Histograms of the served keys' deadlines during one ExpiryBurst, built incrementally beforehand.
// They count and sample the live keys exactly, without visiting the expired ones. A forecast is no
// part of the replicated state and can be discarded at any time.
class ExpiryForecast {
 public:
  // `tables` has the served table, or null, of each slot, and must outlive this object.
  ExpiryForecast(const KeyHasher& hasher, std::span<EntryTable* const> tables,
                 const ExpiryBurst& burst);

  const ExpiryBurst& get_burst() const { return burst_; }
  uint64_t count_indexed_keys() const { return indexed_key_count_; }

  // Indexes about `max_step_count` further keys. Returns whether all keys are indexed.
  bool index_next_keys(size_t max_step_count);
  // A call with `delta` -1 must precede, and one with 1 follow, each change of a served `key`.
  void adjust_key(Slot slot, std::string_view key, uint64_t hash, int delta);
  // Must follow each replacement of the table of `slot`.
  void reset_slot(Slot slot);

  // These require that all keys are indexed and that `now` is within the burst.
  LiveKeyCount count_live_keys(UnixTime now) const;
  LiveKeyCount count_live_keys_in_slot(UnixTime now, Slot slot) const;
  // Draws uniformly. Returns null if no key is live.
  const Entry* sample_live_entry(UnixTime now, Random& random);

 private:
  // Milliseconds since the start of the burst, clamped to [0, its length + 1].
  using TimeOffset = uint32_t;

  struct HistogramBin {
    TimeOffset deadline = 0;
    uint32_t key_count = 0;
  };
  // The table positions that formed one segment when they were indexed.
  struct PositionRange {
    uint64_t end_position = 0;
    uint32_t key_count = 0;
    uint32_t weight = 0;
    std::vector<HistogramBin> bins;  // Sorted by deadline.

    uint32_t count_live_keys(TimeOffset now) const;
  };
  struct SlotRanges {
    std::vector<PositionRange> ranges;  // Consecutive from position zero.
    uint64_t weight = 0;
    bool is_pending = false;
  };

  TimeOffset compute_offset(UnixTime time) const;
  void adjust_totals(SlotRanges& slot, PositionRange& range, TimeOffset deadline, int delta);
  void adjust_range(SlotRanges& slot, PositionRange& range, const Entry& entry, int delta);
  void recompute_weights(TimeOffset now);
  // Returns null if the key that had `rank` at weight_time_ has no counterpart at `now`.
  const Entry* find_entry_by_rank(UnixTime now, uint64_t rank);
  void collect_entries(const EntryTable& table, uint64_t position, uint64_t end_position);

  const KeyHasher& hasher_;
  std::span<EntryTable* const> tables_;
  ExpiryBurst burst_;
  std::vector<uint64_t> key_counts_;  // By TimeOffset of the deadline.
  uint64_t indexed_key_count_ = 0;
  std::vector<SlotRanges> slots_;
  std::vector<Slot> pending_slots_;  // Those that are not fully indexed.
  // A weight counts the keys that are live at this time.
  TimeOffset weight_time_ = 0;
  uint64_t total_weight_ = 0;
  std::vector<const Entry*> entries_;  // Kept for its capacity.
};

}  // namespace slotkv
