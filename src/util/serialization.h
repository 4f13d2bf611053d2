#pragma once

// Derives the binary encoding of a message or record from its type, so that its encoder and decoder
// cannot disagree. The order of a struct's fields and of a variant's alternatives is therefore part
// of the disk or peer format.
//
//   integer, bool, enum, duration, time point   varint
//   double                                      8 bytes
//   string, string_view                         varint size, bytes (a view points into the input)
//   vector                                      varint size, elements
//   optional                                    bool, value if present
//   variant                                     varint index, alternative
//   aggregate struct                            fields in order
//
// Decoding fails if a struct has a member `bool is_valid() const` that returns false. That is where
// a struct checks its enums and other invariants.
//
// A struct grows only at its end. With `static constexpr size_t kVersion1FieldCount = N`, version 1
// has only its first N fields, and decoding that version leaves the others at their defaults.
// `kVersion2FieldCount` to `kVersion4FieldCount` do the same for the versions up to 2, 3 and 4. A
// whole message or record of a version after 1 starts with a prefix, which every earlier version
// rejects.

#include <algorithm>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <optional>
#include <string>
#include <type_traits>
#include <variant>
#include <vector>

#include "util/byte_codec.h"
#include "util/format_version.h"

namespace slotkv {

template <typename Type, template <typename...> typename Template>
inline constexpr bool kIsInstanceOf = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstanceOf<Template<Arguments...>, Template> = true;

template <typename Value>
concept ByteString = std::same_as<Value, std::string> || std::same_as<Value, std::string_view>;

// An overlong varint, followed by one byte with the version.
inline constexpr std::string_view kVersionPrefix = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff";

// Returns the version that added the field at `index` to `Struct`.
template <typename Struct>
constexpr FormatVersion get_field_version([[maybe_unused]] size_t index) {
  if constexpr (requires { Struct::kVersion4FieldCount; }) {
    if (index >= Struct::kVersion4FieldCount) {
      return kFormatVersion5;
    }
  }
  if constexpr (requires { Struct::kVersion3FieldCount; }) {
    if (index >= Struct::kVersion3FieldCount) {
      return kFormatVersion4;
    }
  }
  if constexpr (requires { Struct::kVersion2FieldCount; }) {
    if (index >= Struct::kVersion2FieldCount) {
      return kFormatVersion3;
    }
  }
  if constexpr (requires { Struct::kVersion1FieldCount; }) {
    if (index >= Struct::kVersion1FieldCount) {
      return kFormatVersion2;
    }
  }
  return kFormatVersion1;
}

template <typename Struct, typename Visitor>
void for_each_field_of_version(Struct& value, FormatVersion version, Visitor visit) {
  boost::pfr::for_each_field(value, [&](auto& field, auto index) {
    constexpr FormatVersion kFieldVersion = get_field_version<Struct>(decltype(index)::value);
    if (kFieldVersion == kFormatVersion1 || version >= kFieldVersion) {
      visit(field);
    }
  });
}

template <typename Value>
void append_value(ByteBuffer& output, const Value& value, FormatVersion version) {
  if constexpr (std::is_integral_v<Value> || std::is_enum_v<Value>) {
    append_varint(output, static_cast<uint64_t>(value));
  } else if constexpr (std::same_as<Value, double>) {
    append_fixed(output, std::bit_cast<uint64_t>(value));
  } else if constexpr (kIsInstanceOf<Value, std::chrono::duration>) {
    append_value(output, value.count(), version);
  } else if constexpr (kIsInstanceOf<Value, std::chrono::time_point>) {
    append_value(output, value.time_since_epoch(), version);
  } else if constexpr (ByteString<Value>) {
    append_sized_bytes(output, value);
  } else if constexpr (kIsInstanceOf<Value, std::vector>) {
    append_varint(output, value.size());
    for (const auto& element : value) {
      append_value(output, element, version);
    }
  } else if constexpr (kIsInstanceOf<Value, std::optional>) {
    append_value(output, value.has_value(), version);
    if (value) {
      append_value(output, *value, version);
    }
  } else if constexpr (kIsInstanceOf<Value, std::variant>) {
    append_varint(output, value.index());
    std::visit([&](const auto& alternative) { append_value(output, alternative, version); }, value);
  } else {
    for_each_field_of_version(value, version,
                              [&](const auto& field) { append_value(output, field, version); });
  }
}

// Decodes into the default-constructed `value`. Malformed input marks `reader` as failed.
template <typename Value>
void read_value(ByteReader& reader, Value& value, FormatVersion version) {
  if constexpr (std::is_integral_v<Value> || std::is_enum_v<Value>) {
    const uint64_t encoded = reader.read_varint();
    value = static_cast<Value>(encoded);
    if (static_cast<uint64_t>(value) != encoded) {
      reader.mark_failed();
    }
  } else if constexpr (std::same_as<Value, double>) {
    value = std::bit_cast<double>(reader.read_fixed<uint64_t>());
  } else if constexpr (kIsInstanceOf<Value, std::chrono::duration>) {
    value = Value(static_cast<Value::rep>(reader.read_varint()));
  } else if constexpr (kIsInstanceOf<Value, std::chrono::time_point>) {
    value = Value(typename Value::duration(static_cast<Value::rep>(reader.read_varint())));
  } else if constexpr (ByteString<Value>) {
    value = reader.read_sized_bytes();
  } else if constexpr (kIsInstanceOf<Value, std::vector>) {
    static_assert(!std::is_empty_v<typename Value::value_type>, "each element must consume input");
    for (uint64_t count = reader.read_varint(); count > 0 && !reader.has_failed(); --count) {
      read_value(reader, value.emplace_back(), version);
    }
  } else if constexpr (kIsInstanceOf<Value, std::optional>) {
    if (reader.read_varint() != 0) {
      read_value(reader, value.emplace(), version);
    }
  } else if constexpr (kIsInstanceOf<Value, std::variant>) {
    const uint64_t index = reader.read_varint();
    if (index >= std::variant_size_v<Value>) {
      return reader.mark_failed();
    }
    boost::mp11::mp_with_index<std::variant_size_v<Value>>(index, [&](auto constant) {
      read_value(reader, value.template emplace<decltype(constant)::value>(), version);
    });
  } else {
    for_each_field_of_version(value, version,
                              [&](auto& field) { read_value(reader, field, version); });
    if constexpr (requires { value.is_valid(); }) {
      if (!reader.has_failed() && !value.is_valid()) {
        reader.mark_failed();
      }
    }
  }
}

// Appends a whole message or record, without the fields that `version` lacks.
template <typename Value>
void append_versioned_value(ByteBuffer& output, const Value& value, FormatVersion version) {
  if (version > kFormatVersion1) {
    output.append(kVersionPrefix);
    append_fixed(output, version);
  }
  append_value(output, value, version);
}

// Reads a whole message or record of any known version, and returns that version.
template <typename Value>
FormatVersion read_versioned_value(ByteReader& reader, Value& value) {
  FormatVersion version = kFormatVersion1;
  if (reader.get_remaining().starts_with(kVersionPrefix)) {
    reader.read_bytes(kVersionPrefix.size());
    version = reader.read_fixed<FormatVersion>();
    if (version <= kFormatVersion1 || version > kLatestFormatVersion) {
      reader.mark_failed();
    }
  }
  read_value(reader, value, version);
  return version;
}

template <typename Value>
bool have_equal_encodings(const Value& first, const Value& second) {
  ByteBuffer first_bytes;
  ByteBuffer second_bytes;
  append_value(first_bytes, first, kLatestFormatVersion);
  append_value(second_bytes, second, kLatestFormatVersion);
  return first_bytes.get_view() == second_bytes.get_view();
}

// Returns the oldest version whose missing fields, at any depth, have their defaults in `value`.
template <typename Value>
FormatVersion compute_required_version(const Value& value) {
  FormatVersion version = kFormatVersion1;
  const auto include_part = [&](const auto& part) {
    version = std::max(version, compute_required_version(part));
  };
  if constexpr (kIsInstanceOf<Value, std::vector>) {
    std::ranges::for_each(value, include_part);
  } else if constexpr (kIsInstanceOf<Value, std::optional>) {
    if (value) {
      include_part(*value);
    }
  } else if constexpr (kIsInstanceOf<Value, std::variant>) {
    std::visit(include_part, value);
  } else if constexpr (std::is_aggregate_v<Value>) {
    boost::pfr::for_each_field(value, [&](const auto& field, auto index) {
      constexpr size_t kIndex = decltype(index)::value;
      constexpr FormatVersion kFieldVersion = get_field_version<Value>(kIndex);
      if constexpr (kFieldVersion > kFormatVersion1) {
        static const Value kDefault{};
        if (have_equal_encodings(field, boost::pfr::get<kIndex>(kDefault))) {
          return;
        }
        version = std::max(version, kFieldVersion);
      }
      include_part(field);
    });
  }
  return version;
}

// Returns the oldest version that loses nothing of `value`, or `max_version` if that is older.
template <typename Value>
FormatVersion select_format_version(const Value& value, FormatVersion max_version) {
  return std::min(compute_required_version(value), max_version);
}

template <typename Value>
std::string encode_value(const Value& value, FormatVersion max_version = kLatestFormatVersion) {
  ByteBuffer output;
  append_versioned_value(output, value, select_format_version(value, max_version));
  return std::string(output.get_view());
}

// Returns nullopt unless `bytes` is exactly one valid Value.
template <typename Value>
std::optional<Value> decode_value(std::string_view bytes) {
  ByteReader reader(bytes);
  Value value{};
  read_versioned_value(reader, value);
  if (reader.has_failed() || !reader.is_at_end()) {
    return std::nullopt;
  }
  return value;
}

}  // namespace slotkv
