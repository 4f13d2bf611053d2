#include "commands/data/scan_options.h"

#include <charconv>

#include "commands/data/family_support.h"
#include "commands/data/type_names.h"
#include "util/glob.h"

namespace slotkv {
namespace {

Status consume_scan_option(OptionReader& reader, std::optional<ValueType> collection_type,
                           ScanOptions& options) {
  if (reader.consume_keyword("count", 1)) {
    SLOTKV_ASSIGN_OR_RETURN(const int64_t count, parse_integer(reader.consume_argument()));
    options.count = std::min<size_t>(count, kMaxCollectedElementCount);
    return count >= 1 ? Status() : make_error(kSyntaxError);
  }
  if (reader.consume_keyword("match", 1)) {
    SLOTKV_ASSIGN_OR_RETURN(options.filter.pattern, parse_pattern(reader.consume_argument()));
    return {};
  }
  if (!collection_type && reader.consume_keyword("type", 1)) {
    const std::string_view name = reader.consume_argument();
    options.filter.type = parse_type_name(name);
    return options.filter.type ? Status()
                               : make_error("ERR unknown type name '{}'", sanitize_text(name));
  }
  if (reader.consume_keyword("novalues")) {
    options.omits_values = true;
    return collection_type == ValueType::kHash
               ? Status()
               : Error{"ERR NOVALUES option can only be used in HSCAN"};
  }
  if (reader.consume_keyword("noscores")) {
    options.omits_values = true;
    return collection_type == ValueType::kSortedSet
               ? Status()
               : Error{"ERR NOSCORES option can only be used in ZSCAN"};
  }
  return make_error(kSyntaxError);
}

}  // namespace

bool ScanOptions::matches_pattern(const KeyReader& reader, std::string_view name) const {
  reader.report_work(1, name.size());
  return !filter.pattern || filter.pattern->matches(name);
}

Result<uint64_t> parse_scan_cursor(std::string_view text) {
  uint64_t cursor = 0;
  const char* end = text.data() + text.size();
  const std::from_chars_result result = std::from_chars(text.data(), end, cursor);
  if (result.ec != std::errc() || result.ptr != end) {
    return Error{"ERR invalid cursor"};
  }
  return cursor;
}

Result<ScanOptions> parse_scan_options(Arguments arguments, size_t first_index,
                                       std::optional<ValueType> collection_type) {
  ScanOptions options;
  for (OptionReader reader(arguments, first_index); reader.has_more();) {
    SLOTKV_RETURN_IF_ERROR(consume_scan_option(reader, collection_type, options));
  }
  return options;
}

void write_scan_header(uint64_t next_cursor, size_t element_count, ReplyWriter& reply) {
  reply.write_array_header(2);
  reply.write_bulk_unsigned(next_cursor);
  reply.write_array_header(element_count);
}

// A packed collection is visited whole. It may have been large for the call that returned `cursor`.
bool CollectionScan::selects_element(const KeyReader& reader, std::string_view name) const {
  const bool was_returned =
      cursor != 0 && !entry->is_large() &&
      get_table_position(reader.get_keyspace().get_hasher().hash_bytes(name)) < cursor;
  return !was_returned && options.matches_pattern(reader, name);
}

Result<CollectionScan> prepare_collection_scan(ReadContext& context, ValueType type) {
  CollectionScan scan;
  SLOTKV_ASSIGN_OR_RETURN(scan.cursor, parse_scan_cursor(context.arguments[2]));
  SLOTKV_ASSIGN_OR_RETURN(scan.entry, find_typed_key(context.reader, context.keys[0], type));
  if (scan.entry != nullptr) {
    SLOTKV_ASSIGN_OR_RETURN(scan.options, parse_scan_options(context.arguments, 3, type));
    scan.options.count = std::min(scan.options.count, context.reader.get_max_element_count());
    const uint64_t position = kElementCursorCodec.decode_cursor(context.reader, scan.cursor);
    if (position == 0 && scan.cursor != 0 && scan.entry->is_large() &&
        defer_element_cursor(context, scan.cursor)) [[unlikely]] {
      return CollectionScan{.deferred_cursor = scan.cursor};
    }
    scan.cursor = position;
  }
  return scan;
}

}  // namespace slotkv
