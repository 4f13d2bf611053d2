#include "commands/data/scan_cursor.h"

namespace slotkv {
namespace {

constexpr uint64_t kEndClientCursor = uint64_t{1} << 53;
constexpr size_t kMaxUpgradeKeyCount = 250'000;
constexpr size_t kMaxUpgradeCollectionBytes = 32 * kMiB;

}  // namespace

uint64_t compute_seed_fingerprint(const KeyReader& reader) {
  return reader.get_keyspace().get_hasher().hash_bytes("fingerprint") >> 16;
}

uint64_t ScanCursorCodec::encode_cursor(const KeyReader& reader, uint64_t position) const {
  if (position % kEndTablePosition == 0) {
    return position;
  }
  // The cursors of format version 1 have the fingerprint zero.
  const uint64_t fingerprint =
      1 + compute_seed_fingerprint(reader) % (kEndClientCursor / end_position - 1);
  return fingerprint * end_position + position;
}

uint64_t ScanCursorCodec::decode_cursor(const KeyReader& reader, uint64_t cursor) const {
  const uint64_t position = cursor % end_position;
  return encode_cursor(reader, position) == cursor ? position
                                                   : position - position % kEndTablePosition;
}

uint64_t finish_slot_during_upgrade(ReadContext& context, Slot slot, uint64_t table_cursor,
                                    const KeyFilter& filter, std::vector<const Entry*>& entries) {
  return table_cursor == 0 || context.format_version >= kFormatVersion2
             ? table_cursor
             : context.reader.scan_slot(slot, table_cursor, kMaxUpgradeKeyCount, filter, entries);
}

bool must_finish_collection(const ReadContext& context, const Entry& collection) {
  return context.format_version < kFormatVersion2 &&
         collection.get_memory_bytes() <= kMaxUpgradeCollectionBytes;
}

}  // namespace slotkv
