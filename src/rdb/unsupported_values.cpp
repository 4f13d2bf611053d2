#include "rdb/unsupported_values.h"

namespace slotkv {
namespace {

constexpr size_t kTimestampBytes = 8;
constexpr size_t kStreamIdBytes = 16;

void skip_stream_ids(RdbInput& input) {
  input.read_sequence([&] { input.skip_bytes(kStreamIdBytes); });
}

void skip_consumer_group(RdbInput& input, RdbTag tag) {
  input.skip_string();                                  // Name.
  input.skip_lengths(tag >= RdbTag::kStream2 ? 3 : 2);  // Last ID and read count.
  input.read_sequence([&] {                             // Pending entries.
    input.skip_bytes(kStreamIdBytes + kTimestampBytes);
    input.skip_lengths(1);
  });
  input.read_sequence([&] {  // Consumers.
    input.skip_string();
    input.skip_bytes(tag >= RdbTag::kStream3 ? 2 * kTimestampBytes : kTimestampBytes);
    skip_stream_ids(input);
  });
  if (tag >= RdbTag::kStream5) {
    skip_stream_ids(input);  // Entries released by XNACK.
  }
}

void skip_idempotency_state(RdbInput& input) {
  input.skip_lengths(2);     // Limits.
  input.read_sequence([&] {  // Producers.
    input.skip_string();
    input.read_sequence([&] {
      input.skip_string();
      input.skip_lengths(2);
    });
  });
  input.skip_lengths(2);  // Counters.
}

void skip_stream(RdbInput& input, RdbTag tag) {
  input.read_sequence([&] {  // Base IDs and their listpacks.
    input.skip_string();
    input.skip_string();
  });
  input.skip_lengths(tag >= RdbTag::kStream2 ? 8 : 3);  // Counters and boundary IDs.
  input.read_sequence([&] { skip_consumer_group(input, tag); });
  if (tag >= RdbTag::kStream4) {
    skip_idempotency_state(input);
  }
}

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
    case kStream1:
    case kStream2:
    case kStream3:
    case kStream4:
    case kStream5:
      return "a stream";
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
    case RdbTag::kArray:
      return skip_array(input);
    default:
      return skip_stream(input, tag);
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
