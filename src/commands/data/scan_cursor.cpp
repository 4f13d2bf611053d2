#include "commands/data/scan_cursor.h"

#include <algorithm>

#include "commands/data/foreign_cursors.h"

namespace slotkv {
namespace {

constexpr uint64_t kEndClientCursor = uint64_t{1} << 53;
constexpr uint64_t kKeyPositionStep = uint64_t{1} << 16;

// Is below kKeyPositionStep. Each migration of the slot raises its epoch.
uint64_t compute_owner_tag(const ReadContext& context, uint64_t position) {
  const KeyReader& reader = context.reader;
  if (context.foreign_cursors != nullptr) {
    return compute_seed_fingerprint(reader) % kKeyPositionStep;
  }
  const Slot slot = make_slot(position / kEndTablePosition);
  return (compute_seed_fingerprint(reader) % 256) * 256 +
         reader.get_keyspace().get_slot_status(slot).epoch.value % 256;
}

}  // namespace

uint64_t compute_seed_fingerprint(const KeyReader& reader) {
  return reader.get_keyspace().get_hasher().hash_bytes("fingerprint") >> 16;
}

bool defer_key_cursor(const ReadContext& context, Slot slot, size_t requested_count) {
  const Keyspace& keyspace = context.reader.get_keyspace();
  return context.foreign_cursors != nullptr &&
         keyspace.get_slot_counters(slot).key_count > requested_count &&
         context.foreign_cursors->defer_call(
             keyspace.get_hasher().hash_bytes(context.arguments[1]));
}

bool defer_element_cursor(const ReadContext& context, uint64_t cursor) {
  return context.foreign_cursors != nullptr &&
         context.foreign_cursors->defer_call(context.keys[0].get_hash() ^ cursor);
}

uint64_t ScanCursorCodec::encode_cursor(const KeyReader& reader, uint64_t position) const {
  if (position % kEndTablePosition == 0) {
    return position;
  }
  const uint64_t fingerprint =
      1 + compute_seed_fingerprint(reader) % (kEndClientCursor / end_position - 1);
  return fingerprint * end_position + position;
}

uint64_t ScanCursorCodec::decode_cursor(const KeyReader& reader, uint64_t cursor) const {
  const uint64_t position = cursor % end_position;
  return encode_cursor(reader, position) == cursor ? position
                                                   : position - position % kEndTablePosition;
}

uint64_t encode_key_cursor(const ReadContext& context, uint64_t position) {
  const bool has_tag = position % kEndTablePosition != 0;
  return kKeyCursorCodec.encode_cursor(
      context.reader, position + (has_tag ? compute_owner_tag(context, position) : 0));
}

uint64_t decode_key_cursor(const ReadContext& context, uint64_t cursor) {
  const uint64_t position = kKeyCursorCodec.decode_cursor(context.reader, cursor);
  const uint64_t tag = position % kKeyPositionStep;
  if (tag == compute_owner_tag(context, position)) {
    return position - tag;
  }
  return position - position % kEndTablePosition;
}

uint64_t scan_to_encodable_position(ReadContext& context, Slot slot, uint64_t table_cursor,
                                    const KeyFilter& filter, std::vector<const Entry*>& entries) {
  const uint64_t end_position =
      (table_cursor + kKeyPositionStep - 1) / kKeyPositionStep * kKeyPositionStep;
  const auto old_size = std::ssize(entries);
  while (table_cursor != 0 && table_cursor < end_position) {
    table_cursor = context.reader.scan_slot(slot, table_cursor, 1, filter, entries);
  }
  const KeyHasher& hasher = context.reader.get_keyspace().get_hasher();
  const auto is_beyond_end = [&](const Entry* entry) {
    return get_table_position(hasher.hash_bytes(entry->get_key())) >= end_position;
  };
  entries.erase(std::remove_if(entries.begin() + old_size, entries.end(), is_beyond_end),
                entries.end());
  return end_position % kEndTablePosition;
}

}  // namespace slotkv
