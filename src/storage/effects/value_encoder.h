#pragma once

#include "storage/effects/effect.h"

namespace slotkv {

// Recreates a large value piece by piece, on a receiver that lacks its key, while the value
// changes.
//
// The receiver always holds the part of the value before a cursor: a prefix of a string or list, or
// the elements below a table position.
class LargeValueEncoder {
 public:
  LargeValueEncoder(const KeyHasher& hasher, ValueType type) : hasher_(hasher), type_(type) {}

  // Returns whether the receiver has the whole value and its deadline.
  bool is_finished() const { return is_finished_; }

  // Appends about `target_bytes` of effects for `entry`, the present state of the value.
  void encode_piece(const Entry& entry, std::string_view key, StagingId staging_id,
                    size_t target_bytes, ByteBuffer& output);
  // Appends the part of `effect`, a change of the value, that lies before the cursor.
  void forward_effect(Effect effect, ByteBuffer& output);

 private:
  // Each receives an effect with the key, staging ID and type, and returns whether it is finished.
  bool encode_string_piece(const Entry& entry, Effect effect, size_t target_bytes,
                           ByteBuffer& output);
  bool encode_list_piece(const Entry& entry, Effect effect, size_t target_bytes,
                         ByteBuffer& output);
  bool encode_table_piece(const Entry& entry, Effect effect, size_t target_bytes,
                          ByteBuffer& output);
  // Restricts `effect` to the part before the cursor. Returns false if nothing remains.
  bool clip_effect(Effect& effect);

  KeyHasher hasher_;
  ValueType type_;
  uint64_t cursor_ = 0;
  bool is_finished_ = false;
};

}  // namespace slotkv
