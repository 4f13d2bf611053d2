#pragma once

// A position within a table is meaningful for one hash seed only. The members of a shard share
// theirs, but another shard and a node of format version 1 do not. So a client's cursor carries a
// fingerprint of the seed, and a table is scanned again from its start if that differs.

#include "commands/command_context.h"

namespace slotkv {

// Has 48 bits, which do not determine the seed.
uint64_t compute_seed_fingerprint(const KeyReader& reader);

// Converts between the cursors of the storage layer, which are below `end_position`, and those of
// clients, which are below 2^53 so that JavaScript numbers hold them.
struct ScanCursorCodec {
  uint64_t end_position = 0;

  uint64_t encode_cursor(const KeyReader& reader, uint64_t position) const;
  uint64_t decode_cursor(const KeyReader& reader, uint64_t cursor) const;
};

inline constexpr ScanCursorCodec kKeyCursorCodec{kSlotCount * kEndTablePosition};
inline constexpr ScanCursorCodec kElementCursorCodec{kEndTablePosition};

// kKeyCursorCodec leaves 7 bits for the fingerprint, which is equal for some pairs of shards. From
// format version 3, SCAN stops only at positions whose low 16 bits are zero, and a cursor carries
// the slot's epoch and more of the fingerprint there.
uint64_t encode_key_cursor(const ReadContext& context, uint64_t position);
uint64_t decode_key_cursor(const ReadContext& context, uint64_t cursor);
// Continues KeyReader::scan_slot from its nonzero result `table_cursor` to a position that
// encode_key_cursor accepts, and returns the new result.
uint64_t scan_to_encodable_position(ReadContext& context, Slot slot, uint64_t table_cursor,
                                    const KeyFilter& filter, std::vector<const Entry*>& entries);

// A member of format version 1 checks no fingerprint, and can continue an iteration only at the
// start of a table. While the shard may have one, these two extend a call to the end of its table,
// unless that is too large for one reply.

// Continues KeyReader::scan_slot from its result `table_cursor`, and returns the new result.
uint64_t finish_slot_during_upgrade(ReadContext& context, Slot slot, uint64_t table_cursor,
                                    const KeyFilter& filter, std::vector<const Entry*>& entries);
bool must_finish_collection(const ReadContext& context, const Entry& collection);

}  // namespace slotkv
