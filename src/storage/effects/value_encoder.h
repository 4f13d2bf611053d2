#pragma once

#include <vector>

#include "storage/effects/effect.h"

namespace slotkv {

class EntryTable;

// Recreates a large value piece by piece, on a receiver that lacks its key, while the value
// changes.
//
// The receiver always holds the part of the value before a cursor: a prefix of a string or list, or
// the elements below a table position. The element with an empty name and the deadline come last.
class LargeValueEncoder {
 public:
  LargeValueEncoder(const KeyHasher& hasher, ValueType type) : hasher_(hasher), type_(type) {}

  // Returns whether the receiver may have a part of the value.
  bool has_started() const { return is_finished_ || cursor_ > 0; }
  // Returns whether the receiver has the whole value and its deadline.
  bool is_finished() const { return is_finished_; }
  void mark_finished() { is_finished_ = true; }

  // Appends about `target_bytes` of effects for `entry`, the present state of the value. The last
  // element can exceed that.
  void encode_piece(const Entry& entry, std::string_view key, StagingId staging_id,
                    size_t target_bytes, ByteBuffer& output);
  // Appends the part of `effect`, a change of the value, that lies before the cursor.
  void forward_effect(Effect effect, ByteBuffer& output);
  // Appends effects that apply the kRenameKey `effect` to the receiver's part. Requires
  // has_started.
  void forward_rename(const Effect& effect, ByteBuffer& output) const;

 private:
  // Each receives an effect with the key, staging ID and type, and returns whether it is finished.
  bool encode_string_piece(const Entry& entry, Effect effect, size_t target_bytes,
                           ByteBuffer& output);
  bool encode_list_piece(const Entry& entry, Effect effect, size_t target_bytes,
                         ByteBuffer& output);
  bool encode_table_piece(const Entry& entry, const Effect& effect, size_t target_bytes,
                          ByteBuffer& output);

  bool has_passed_element(std::string_view name) const;
  void forward_added_elements(const Effect& effect, ByteBuffer& output) const;
  // Restricts `effect` to the part before the cursor. Returns false if nothing remains.
  bool clip_effect(Effect& effect);

  KeyHasher hasher_;
  ValueType type_;
  bool is_finished_ = false;
  uint64_t cursor_ = 0;
};

// Sets `entries` to those of `table` with positions in [position, result). They take about
// `target_bytes`. Only the last position can exceed that.
uint64_t scan_table_piece(const EntryTable& table, const KeyHasher& hasher, uint64_t position,
                          size_t target_bytes, std::vector<const Entry*>& entries);

// Erases the `entries` whose positions are at or after `end_position`.
void truncate_table_piece(const KeyHasher& hasher, uint64_t end_position,
                          std::vector<const Entry*>& entries);

}  // namespace slotkv
