// The library that scripts know as `struct`, which converts between Lua values and C structures.

#include <charconv>

#include "scripting/lua_binary_codec.h"
#include "scripting/lua_libraries.h"

namespace slotkv {
namespace {

enum class FieldType : uint8_t {
  kSignedInteger,
  kUnsignedInteger,
  kFloat,
  kFixedString,  // A size of zero means that the data determines it.
  kNullTerminatedString,
  kPadding,  // Also an option without data, whose size is zero.
};

struct Field {
  FieldType type = FieldType::kPadding;
  size_t size = 0;
};

// Parses the format in argument 1, which ends at a null byte.
class FormatReader {
 public:
  explicit FormatReader(lua_State* lua) : lua_(lua), format_(luaL_checkstring(lua, 1)) {}

  bool has_more() const { return !format_.empty(); }
  std::endian get_byte_order() const { return byte_order_; }

  // Returns the number of bytes that align `field` at `offset`.
  size_t count_padding_bytes(Field field, size_t offset) const {
    if (field.size == 0 || field.type == FieldType::kFixedString) {
      return 0;
    }
    const size_t mask = std::min(field.size, max_alignment_) - 1;
    return (mask + 1 - (offset & mask)) & mask;
  }

  Field read_field() {
    using enum FieldType;
    constexpr size_t kWorkPerField = 256;
    get_runtime(lua_).charge_work(lua_, kWorkPerField);
    const char option = format_.front();
    format_.remove_prefix(1);
    const FieldType integer_type = option >= 'a' ? kSignedInteger : kUnsignedInteger;
    switch (option) {
      case 'b':
      case 'B':
        return {integer_type, sizeof(int8_t)};
      case 'h':
      case 'H':
        return {integer_type, sizeof(int16_t)};
      case 'l':
      case 'L':
      case 'T':
        return {integer_type, sizeof(int64_t)};
      case 'i':
      case 'I':
        return {integer_type, read_integer_size()};
      case 'f':
        return {kFloat, sizeof(float)};
      case 'd':
        return {kFloat, sizeof(double)};
      case 'c':
        return {kFixedString, read_number(1)};
      case 's':
        return {kNullTerminatedString};
      case 'x':
        return {kPadding, 1};
      default:
        apply_layout_option(option);
        return {};
    }
  }

 private:
  void apply_layout_option(char option) {
    if (option == '<' || option == '>') {
      byte_order_ = option == '<' ? std::endian::little : std::endian::big;
    } else if (option == '!') {
      max_alignment_ = read_number(alignof(double));
      if (!std::has_single_bit(max_alignment_)) {
        raise_error(lua_, format_text("alignment {} is not a power of 2", max_alignment_));
      }
    } else if (option != ' ') {
      luaL_argerror(lua_, 1, format_text("invalid format option '{}'", option).c_str());
    }
  }

  size_t read_number(size_t default_value) {
    size_t value = default_value;
    const auto [end, error] = std::from_chars(format_.begin(), format_.end(), value);
    if (error == std::errc::result_out_of_range || value > INT_MAX) {
      raise_error(lua_, "integral size overflow");
    }
    format_ = {end, format_.end()};
    return value;
  }

  size_t read_integer_size() {
    constexpr size_t kMaxIntegerBytes = 32;
    const size_t size = read_number(sizeof(int32_t));
    if (size > kMaxIntegerBytes) {
      raise_error(
          lua_, format_text("integral size {} is larger than limit of {}", size, kMaxIntegerBytes));
    }
    return size;
  }

  lua_State* lua_;
  std::string_view format_;
  std::endian byte_order_ = std::endian::native;
  size_t max_alignment_ = 1;
};

// Returns the two's complement of the truncated `value`, or zero if it needs more than 64 bits.
uint64_t to_integer_bits(double value) {
  if (value >= -0x1p63 && value < 0x1p63) {
    return static_cast<int64_t>(value);
  }
  return value > 0 && value < 0x1p64 ? static_cast<uint64_t>(value) : 0;
}

void pack_string(lua_State* lua, int argument_index, Field field, BinaryStringBuilder& output) {
  const std::string_view text = check_string(lua, argument_index);
  // Valkey's message names the next argument.
  luaL_argcheck(lua, text.size() >= field.size, argument_index + 1, "string too short");
  output.append_bytes(field.size == 0 ? text : text.substr(0, field.size));
  output.append_integer(0, field.type == FieldType::kNullTerminatedString ? 1 : 0);
}

// struct.pack(format, value, ...)
int pack_fields(lua_State* lua) {
  FormatReader format(lua);
  BinaryStringBuilder output(lua);
  lua_pushnil(lua);  // Valkey's message for a missing value says "got nil".
  for (int argument_index = 2; format.has_more();) {
    const Field field = format.read_field();
    output.append_integer(0, format.count_padding_bytes(field, output.get_size()));
    switch (field.type) {
      case FieldType::kSignedInteger:
      case FieldType::kUnsignedInteger:
        output.append_integer(to_integer_bits(luaL_checknumber(lua, argument_index++)), field.size,
                              format.get_byte_order());
        break;
      case FieldType::kFloat:
        output.append_float(luaL_checknumber(lua, argument_index++), field.size,
                            format.get_byte_order());
        break;
      case FieldType::kFixedString:
      case FieldType::kNullTerminatedString:
        pack_string(lua, argument_index++, field, output);
        break;
      case FieldType::kPadding:
        output.append_integer(0, field.size);
        break;
    }
  }
  output.push_result();
  return 1;
}

// Pushes the fields of the data in argument 2.
class FieldUnpacker {
 public:
  explicit FieldUnpacker(lua_State* lua) : lua_(lua), format_(lua), data_(check_string(lua, 2)) {}

  // Also pushes the position after the fields. Returns the number of values pushed.
  int push_fields(size_t offset) {
    while (format_.has_more()) {
      const Field field = format_.read_field();
      offset += format_.count_padding_bytes(field, offset);
      check_available_bytes(offset, field.size);
      luaL_checkstack(lua_, 2, "too many results");
      offset += push_field(field, offset);
    }
    lua_pushinteger(lua_, static_cast<lua_Integer>(offset + 1));
    return lua_gettop(lua_) - argument_count_;
  }

 private:
  void check_available_bytes(size_t offset, size_t byte_count) const {
    luaL_argcheck(lua_, offset <= data_.size() && byte_count <= data_.size() - offset, 2,
                  "data string too short");
  }

  // Each of these returns the size of the field.
  size_t push_field(Field field, size_t offset) {
    const std::string_view bytes = data_.substr(offset, field.size);
    const std::endian order = format_.get_byte_order();
    switch (field.type) {
      case FieldType::kSignedInteger:
        lua_pushnumber(lua_, static_cast<double>(decode_signed_integer(bytes, order)));
        break;
      case FieldType::kUnsignedInteger:
        lua_pushnumber(lua_, static_cast<double>(decode_unsigned_integer(bytes, order)));
        break;
      case FieldType::kFloat:
        lua_pushnumber(lua_, decode_float(bytes, order));
        break;
      case FieldType::kFixedString:
        return push_fixed_string(offset, field.size == 0 ? pop_size() : field.size);
      case FieldType::kNullTerminatedString:
        return push_fixed_string(offset, find_terminator(offset) - offset) + 1;
      case FieldType::kPadding:
        break;
    }
    return field.size;
  }

  size_t push_fixed_string(size_t offset, size_t size) {
    check_available_bytes(offset, size);
    push_string(lua_, data_.substr(offset, size));
    return size;
  }

  size_t pop_size() {
    if (lua_gettop(lua_) == argument_count_ || lua_isnumber(lua_, -1) == 0) {
      raise_error(lua_, "format 'c0' needs a previous size");
    }
    const size_t size = to_integer_bits(lua_tonumber(lua_, -1));
    lua_pop(lua_, 1);
    return size;
  }

  size_t find_terminator(size_t offset) const {
    const size_t terminator_offset = data_.find('\0', offset);
    if (terminator_offset == std::string_view::npos) {
      raise_error(lua_, "unfinished string in data");
    }
    return terminator_offset;
  }

  lua_State* lua_;
  int argument_count_ = lua_gettop(lua_);
  FormatReader format_;
  std::string_view data_;
};

// struct.unpack(format, data [, position])
int unpack_fields(lua_State* lua) {
  FieldUnpacker unpacker(lua);
  const lua_Integer position = luaL_optinteger(lua, 3, 1);
  luaL_argcheck(lua, position >= 1, 3, "offset must be 1 or greater");
  return unpacker.push_fields(position - 1);
}

// struct.size(format)
int compute_size(lua_State* lua) {
  size_t size = 0;
  for (FormatReader format(lua); format.has_more();) {
    const Field field = format.read_field();
    luaL_argcheck(lua, field.type != FieldType::kNullTerminatedString, 1,
                  "option 's' has no fixed size");
    luaL_argcheck(lua, field.type != FieldType::kFixedString || field.size > 0, 1,
                  "option 'c0' has no fixed size");
    size += format.count_padding_bytes(field, size) + field.size;
  }
  lua_pushnumber(lua, static_cast<double>(size));
  return 1;
}

}  // namespace

void push_struct_library(lua_State* lua) {
  lua_newtable(lua);
  set_function(lua, "pack", pack_fields);
  guard_field(lua, "pack", guard_variadic_function);
  set_function(lua, "unpack", unpack_fields);
  set_function(lua, "size", compute_size);
}

}  // namespace slotkv
