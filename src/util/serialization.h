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

#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <optional>
#include <string>
#include <type_traits>
#include <variant>
#include <vector>

#include "util/byte_codec.h"

namespace slotkv {

template <typename Type, template <typename...> typename Template>
inline constexpr bool kIsInstanceOf = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstanceOf<Template<Arguments...>, Template> = true;

template <typename Value>
concept ByteString = std::same_as<Value, std::string> || std::same_as<Value, std::string_view>;

template <typename Value>
void append_value(ByteBuffer& output, const Value& value) {
  if constexpr (std::is_integral_v<Value> || std::is_enum_v<Value>) {
    append_varint(output, static_cast<uint64_t>(value));
  } else if constexpr (std::same_as<Value, double>) {
    append_fixed(output, std::bit_cast<uint64_t>(value));
  } else if constexpr (kIsInstanceOf<Value, std::chrono::duration>) {
    append_value(output, value.count());
  } else if constexpr (kIsInstanceOf<Value, std::chrono::time_point>) {
    append_value(output, value.time_since_epoch());
  } else if constexpr (ByteString<Value>) {
    append_sized_bytes(output, value);
  } else if constexpr (kIsInstanceOf<Value, std::vector>) {
    append_varint(output, value.size());
    for (const auto& element : value) {
      append_value(output, element);
    }
  } else if constexpr (kIsInstanceOf<Value, std::optional>) {
    append_value(output, value.has_value());
    if (value) {
      append_value(output, *value);
    }
  } else if constexpr (kIsInstanceOf<Value, std::variant>) {
    append_varint(output, value.index());
    std::visit([&](const auto& alternative) { append_value(output, alternative); }, value);
  } else {
    boost::pfr::for_each_field(value, [&](const auto& field) { append_value(output, field); });
  }
}

// Decodes into the default-constructed `value`. Malformed input marks `reader` as failed.
template <typename Value>
void read_value(ByteReader& reader, Value& value) {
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
      read_value(reader, value.emplace_back());
    }
  } else if constexpr (kIsInstanceOf<Value, std::optional>) {
    if (reader.read_varint() != 0) {
      read_value(reader, value.emplace());
    }
  } else if constexpr (kIsInstanceOf<Value, std::variant>) {
    const uint64_t index = reader.read_varint();
    if (index >= std::variant_size_v<Value>) {
      return reader.mark_failed();
    }
    boost::mp11::mp_with_index<std::variant_size_v<Value>>(index, [&](auto constant) {
      read_value(reader, value.template emplace<decltype(constant)::value>());
    });
  } else {
    boost::pfr::for_each_field(value, [&](auto& field) { read_value(reader, field); });
    if constexpr (requires { value.is_valid(); }) {
      if (!reader.has_failed() && !value.is_valid()) {
        reader.mark_failed();
      }
    }
  }
}

template <typename Value>
std::string encode_value(const Value& value) {
  ByteBuffer output;
  append_value(output, value);
  return std::string(output.get_view());
}

// Returns nullopt unless `bytes` is exactly one valid Value.
template <typename Value>
std::optional<Value> decode_value(std::string_view bytes) {
  ByteReader reader(bytes);
  Value value{};
  read_value(reader, value);
  if (reader.has_failed() || !reader.is_at_end()) {
    return std::nullopt;
  }
  return value;
}

}  // namespace slotkv
