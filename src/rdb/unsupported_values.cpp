#include "rdb/unsupported_values.h"

namespace slotkv {
namespace {

void skip_path_hash(RdbInput& input) {
  input.read_sequence([&] {  // Paths and their fields.
    input.skip_string();
    input.read_sequence([&] {
      input.skip_string();
      input.skip_string();
    });
  });
}

void skip_array(RdbInput& input) {
  constexpr uint64_t kIntegerElement = 1;
  constexpr uint64_t kDoubleElement = 2;
  const uint64_t element_count = input.read_length();
  const bool has_insert_index = input.read_length() != 0;
  input.skip_lengths(has_insert_index ? 1 : 0);
  input.read_items(element_count, [&] {
    input.skip_lengths(1);  // Index.
    const uint64_t kind = input.read_length();
    kind == kIntegerElement || kind == kDoubleElement ? input.skip_bytes(8) : input.skip_string();
  });
}

}  // namespace

std::string_view describe_unsupported_rdb_tag(RdbTag tag) {
  using enum RdbTag;
  switch (tag) {
    case kModule:
      return "a module value";
    case kArray:
      return "an array";
    case kValkeyPathHash:
      return "a path hash";
    default:
      return {};
  }
}

void skip_unsupported_rdb_value(RdbInput& input, RdbTag tag) {
  switch (tag) {
    case RdbTag::kModule:
      input.skip_lengths(1);  // Module ID.
      return skip_rdb_module_fields(input);
    case RdbTag::kValkeyPathHash:
      return skip_path_hash(input);
    default:
      return skip_array(input);
  }
}

void skip_rdb_module_fields(RdbInput& input) {
  enum FieldKind : uint8_t { kSigned = 1, kUnsigned, kFloat, kDouble, kString };
  while (const uint64_t kind = input.read_length()) {
    if (kind == kSigned || kind == kUnsigned) {
      input.skip_lengths(1);
    } else if (kind == kFloat || kind == kDouble) {
      input.skip_bytes(kind == kFloat ? sizeof(float) : sizeof(double));
    } else if (kind == kString) {
      input.skip_string();
    } else {
      input.mark_corrupt(format_text("unknown module field kind {}", kind));
    }
  }
}

}  // namespace slotkv
