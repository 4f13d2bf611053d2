#pragma once

// A position within a table is meaningful for one hash seed only. So a client's cursor carries a
// fingerprint of the seed, and a table is scanned again from its start if that differs. See
// derive_hash_seed for the processes that share one.

#include "commands/command_context.h"

namespace slotkv {

// Has 48 bits, which do not determine the seed.
uint64_t compute_seed_fingerprint(const KeyReader& reader);

// For a request whose cursor is of another seed. Each returns whether the reply must be that
// cursor, without elements. See ForeignCursors.
bool defer_key_cursor(const ReadContext& context, Slot slot, size_t requested_count);
bool defer_element_cursor(const ReadContext& context, uint64_t cursor);

// Converts between the cursors of the storage layer, which are below `end_position`, and those of
// clients, which are below 2^53 so that JavaScript numbers hold them.
struct ScanCursorCodec {
  uint64_t end_position = 0;

  uint64_t encode_cursor(const KeyReader& reader, uint64_t position) const;
  uint64_t decode_cursor(const KeyReader& reader, uint64_t cursor) const;
};

inline constexpr ScanCursorCodec kKeyCursorCodec{kSlotCount * kEndTablePosition};
inline constexpr ScanCursorCodec kElementCursorCodec{kEndTablePosition};

// kKeyCursorCodec leaves 7 bits for the fingerprint, which is equal for some pairs of seeds. So
// SCAN stops only at positions whose low 16 bits are zero, and a cursor carries
// more of the fingerprint there. If each shard has its own seed, half of that is the slot's epoch.
uint64_t encode_key_cursor(const ReadContext& context, uint64_t position);
uint64_t decode_key_cursor(const ReadContext& context, uint64_t cursor);
// Continues KeyReader::scan_slot from its nonzero result `table_cursor` to a position that
// encode_key_cursor accepts, and returns the new result.
uint64_t scan_to_encodable_position(ReadContext& context, Slot slot, uint64_t table_cursor,
                                    const KeyFilter& filter, std::vector<const Entry*>& entries);

}  // namespace slotkv
