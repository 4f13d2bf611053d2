#pragma once

// The syntax and the reply that SCAN shares with the scans of one collection.

#include <optional>

#include "commands/command_context.h"
#include "commands/data/scan_cursor.h"

namespace slotkv {

struct ScanOptions {
  size_t count = 10;
  KeyFilter filter;
  bool omits_values = false;  // NOVALUES or NOSCORES.

  bool matches_pattern(const KeyReader& reader, std::string_view name) const;
};

Result<uint64_t> parse_scan_cursor(std::string_view text);

// Parses the arguments from `first_index` on. `collection_type` is empty for a scan of keys.
Result<ScanOptions> parse_scan_options(Arguments arguments, size_t first_index,
                                       std::optional<ValueType> collection_type);

// Starts a reply that `element_count` elements complete.
void write_scan_header(uint64_t next_cursor, size_t element_count, ReplyWriter& reply);

// A request such as HSCAN key cursor [option ...].
struct CollectionScan {
  const Entry* entry = nullptr;  // Null if the key is absent, or the call is deferred.
  uint64_t deferred_cursor = 0;  // The reply's cursor if `entry` is null.
  uint64_t cursor = 0;           // Decoded by kElementCursorCodec.
  ScanOptions options;

  // Whether the reply includes `name`, which a scan from `cursor` has visited.
  bool selects_element(const KeyReader& reader, std::string_view name) const;
};

Result<CollectionScan> prepare_collection_scan(ReadContext& context, ValueType type);

}  // namespace slotkv
