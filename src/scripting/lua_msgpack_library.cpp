// The library that scripts know as `cmsgpack`. Like Valkey's, it implements MessagePack without the
// binary and extension types.

#include <cmath>

#include "scripting/lua_binary_codec.h"
#include "scripting/lua_libraries.h"

namespace slotkv {
namespace {

// The first byte of a value. A fixed format adds a small number to it. Any other is followed by a
// big-endian number, whose size doubles from each tag of a type to the next.
enum MsgpackTag : uint8_t {
  kFixedMap = 0x80,
  kFixedArray = 0x90,
  kFixedString = 0xa0,
  kNil = 0xc0,
  kFalse = 0xc2,
  kTrue = 0xc3,
  kFloat32 = 0xca,
  kFloat64 = 0xcb,
  kUint8 = 0xcc,
  kInt8 = 0xd0,
  kInt64 = 0xd3,
  kString8 = 0xd9,
  kArray16 = 0xdc,
  kMap16 = 0xde,
  kNegativeFixedInteger = 0xe0,
};

// The formats of the length of a string, array or map.
struct LengthFormats {
  MsgpackTag fixed_tag;
  size_t max_fixed_length;
  MsgpackTag first_tag;
  size_t first_byte_count;
};
constexpr LengthFormats kStringFormats{kFixedString, 31, kString8, 1};
constexpr LengthFormats kArrayFormats{kFixedArray, 15, kArray16, 2};
constexpr LengthFormats kMapFormats{kFixedMap, 15, kMap16, 2};

class MsgpackEncoder {
 public:
  MsgpackEncoder(lua_State* lua, BinaryStringBuilder& output) : lua_(lua), output_(output) {}

  // Encodes the value at the positive stack `index`, which is inside `depth` tables.
  void encode_value(int index, int depth) {
    constexpr int kMaxEncodedDepth = 16;  // A deeper table becomes nil.
    const int type = lua_type(lua_, index);
    if (type == LUA_TSTRING) {
      const std::string_view text = get_string(lua_, index);
      encode_length(text.size(), kStringFormats);
      output_.append_bytes(text);
    } else if (type == LUA_TNUMBER) {
      encode_number(lua_tonumber(lua_, index));
    } else if (type == LUA_TBOOLEAN) {
      append_tag(lua_toboolean(lua_, index) != 0 ? kTrue : kFalse);
    } else if (type == LUA_TTABLE && depth < kMaxEncodedDepth) {
      encode_table(index, depth + 1);
    } else {
      append_tag(kNil);
    }
  }

 private:
  void append_tag(uint64_t tag) { output_.append_integer(tag, 1); }

  // Appends `value` in the first format, from `tag` with `byte_count` on, that has `bit_count`
  // bits.
  void encode_shortest(uint64_t value, size_t bit_count, unsigned tag, size_t byte_count) {
    for (; 8 * byte_count < bit_count; byte_count *= 2) {
      ++tag;
    }
    append_tag(tag);
    output_.append_integer(value, byte_count);
  }

  void encode_length(size_t length, const LengthFormats& formats) {
    if (length <= formats.max_fixed_length) {
      return append_tag(formats.fixed_tag + length);
    }
    encode_shortest(length, std::bit_width(length), formats.first_tag, formats.first_byte_count);
  }

  void encode_number(double value) {
    if (value != std::trunc(value) || value < -0x1p63 || value >= 0x1p63) {
      const bool fits_float = static_cast<float>(value) == value;
      append_tag(fits_float ? kFloat32 : kFloat64);
      return output_.append_float(value, fits_float ? sizeof(float) : sizeof(double));
    }
    const auto bits = static_cast<uint64_t>(static_cast<int64_t>(value));
    if (value >= -32 && value <= 127) {
      append_tag(bits);
    } else if (value > 0) {
      encode_shortest(bits, std::bit_width(bits), kUint8, 1);
    } else {
      encode_shortest(bits, std::bit_width(~bits) + 1, kInt8, 1);
    }
  }

  // A table is an array if its keys are exactly 1 to N.
  void encode_table(int index, int element_depth) {
    luaL_checkstack(lua_, 2, "nested tables");
    get_runtime(lua_).charge_instruction(lua_);
    const auto length = static_cast<double>(lua_objlen(lua_, index));
    int key_count = 0;
    bool has_only_array_keys = true;
    for (lua_pushnil(lua_); lua_next(lua_, index) != 0; lua_pop(lua_, 1)) {
      const double key = lua_type(lua_, -2) == LUA_TNUMBER ? lua_tonumber(lua_, -2) : 0;
      has_only_array_keys &= key >= 1 && key <= length && key == std::trunc(key);
      ++key_count;
    }
    if (has_only_array_keys && key_count == length) {
      encode_array(index, key_count, element_depth);
    } else {
      encode_map(index, key_count, element_depth);
    }
  }

  void encode_array(int index, int element_count, int element_depth) {
    encode_length(element_count, kArrayFormats);
    for (int key = 1; key <= element_count; ++key) {
      lua_rawgeti(lua_, index, key);
      encode_value(lua_gettop(lua_), element_depth);
      lua_pop(lua_, 1);
    }
  }

  void encode_map(int index, int key_count, int element_depth) {
    encode_length(key_count, kMapFormats);
    for (lua_pushnil(lua_); lua_next(lua_, index) != 0; lua_pop(lua_, 1)) {
      encode_value(lua_gettop(lua_) - 1, element_depth);
      encode_value(lua_gettop(lua_), element_depth);
    }
  }

  lua_State* lua_;
  BinaryStringBuilder& output_;
};

class MsgpackDecoder {
 public:
  MsgpackDecoder(lua_State* lua, std::string_view input)
      : lua_(lua), runtime_(get_runtime(lua)), input_(input) {}

  size_t count_remaining_bytes() const { return input_.size(); }

  // Returns the number of values pushed.
  int push_values(lua_Integer max_count) {
    int value_count = 0;
    for (; value_count < max_count && !input_.empty(); ++value_count) {
      push_value(0);
    }
    return value_count;
  }

 private:
  std::string_view consume_bytes(size_t byte_count) {
    if (byte_count > input_.size()) {
      raise_error(lua_, "Missing bytes in input.");
    }
    return std::exchange(input_, input_.substr(byte_count)).substr(0, byte_count);
  }

  // Returns nothing if `tag` is not one of `formats`.
  std::optional<size_t> consume_length(unsigned tag, const LengthFormats& formats) {
    if (tag >= formats.fixed_tag && tag <= formats.fixed_tag + formats.max_fixed_length) {
      return tag - formats.fixed_tag;
    }
    unsigned format_tag = formats.first_tag;
    for (size_t size = formats.first_byte_count; size <= sizeof(uint32_t); size *= 2) {
      if (tag == format_tag++) {
        return decode_unsigned_integer(consume_bytes(size));
      }
    }
    return std::nullopt;
  }

  double consume_number(unsigned tag) {
    if (tag < kFixedMap || tag >= kNegativeFixedInteger) {
      return static_cast<int8_t>(tag);
    }
    if (tag == kFloat32 || tag == kFloat64) {
      return decode_float(consume_bytes(sizeof(float) << (tag - kFloat32)));
    }
    if (tag < kUint8 || tag > kInt64) {
      raise_error(lua_, "Bad data format in input.");
    }
    const bool is_signed = tag >= kInt8;
    const std::string_view bytes = consume_bytes(size_t{1} << (tag - (is_signed ? kInt8 : kUint8)));
    // As in Valkey, an unsigned value of 2^63 or more becomes negative.
    return static_cast<double>(is_signed ? decode_signed_integer(bytes)
                                         : static_cast<int64_t>(decode_unsigned_integer(bytes)));
  }

  // Pushes the next value, which is inside `depth` tables.
  void push_value(int depth) {
    constexpr size_t kWorkPerValue = 8 * kKiB;
    runtime_.charge_work(lua_, kWorkPerValue);
    if (depth > kMaxTableDepth) {
      raise_error(lua_, format_text("Input is nested more than {} deep.", kMaxTableDepth));
    }
    luaL_checkstack(lua_, 2,
                    "too many return values at once; use unpack_one or unpack_limit instead.");
    const auto tag = static_cast<uint8_t>(consume_bytes(1).front());
    if (const auto byte_count = consume_length(tag, kStringFormats)) {
      push_string(lua_, consume_bytes(*byte_count));
    } else if (const auto element_count = consume_length(tag, kArrayFormats)) {
      push_table(*element_count, /*is_map=*/false, depth + 1);
    } else if (const auto key_count = consume_length(tag, kMapFormats)) {
      push_table(*key_count, /*is_map=*/true, depth + 1);
    } else if (tag == kNil) {
      lua_pushnil(lua_);
    } else if (tag == kFalse || tag == kTrue) {
      lua_pushboolean(lua_, tag == kTrue ? 1 : 0);
    } else {
      lua_pushnumber(lua_, consume_number(tag));
    }
  }

  void push_table(size_t element_count, bool is_map, int element_depth) {
    lua_newtable(lua_);  // The input may be far shorter than `element_count` declares.
    for (size_t index = 1; index <= element_count; ++index) {
      is_map ? push_value(element_depth) : lua_pushnumber(lua_, static_cast<double>(index));
      push_value(element_depth);
      lua_rawset(lua_, -3);
    }
  }

  lua_State* lua_;
  LuaRuntime& runtime_;
  std::string_view input_;
};

// cmsgpack.pack(value, ...)
int pack_values(lua_State* lua) {
  const int value_count = lua_gettop(lua);
  luaL_argcheck(lua, value_count > 0, 0, "MessagePack pack needs input.");
  BinaryStringBuilder output(lua);
  for (int index = 1; index <= value_count; ++index) {
    MsgpackEncoder(lua, output).encode_value(index, 0);
  }
  output.push_result();
  return 1;
}

// cmsgpack.unpack(input)
int unpack_all_values(lua_State* lua) {
  return MsgpackDecoder(lua, check_string(lua, 1)).push_values(INT_MAX);
}

// Pushes the offset of the rest of argument 1, or -1 at its end, and then the decoded values.
int unpack_range(lua_State* lua, lua_Integer max_count, lua_Integer offset) {
  if (max_count == 0 && offset == 0) {
    return unpack_all_values(lua);
  }
  const std::string_view input = check_string(lua, 1);
  if (offset < 0 || max_count < 0) {
    raise_error(lua, format_text("Invalid request to unpack with offset of {} and limit of {}.",
                                 offset, max_count));
  }
  if (offset > std::ssize(input)) {
    raise_error(lua,
                format_text("Start offset {} greater than input length {}.", offset, input.size()));
  }
  MsgpackDecoder decoder(lua, input.substr(offset));
  const int result_count = decoder.push_values(max_count) + 1;
  const size_t end_offset = input.size() - decoder.count_remaining_bytes();
  lua_pushnumber(lua, end_offset == input.size() ? -1 : static_cast<double>(end_offset));
  lua_insert(lua, -result_count);
  return result_count;
}

// cmsgpack.unpack_one(input [, offset])
int unpack_one_value(lua_State* lua) { return unpack_range(lua, 1, luaL_optinteger(lua, 2, 0)); }

// cmsgpack.unpack_limit(input, max_count [, offset])
int unpack_limited_values(lua_State* lua) {
  const lua_Integer max_count = luaL_checkinteger(lua, 2);
  return unpack_range(lua, max_count, luaL_optinteger(lua, 3, 0));
}

}  // namespace

void push_msgpack_library(lua_State* lua) {
  lua_newtable(lua);
  set_function(lua, "pack", pack_values);
  set_function(lua, "unpack", unpack_all_values);
  set_function(lua, "unpack_one", unpack_one_value);
  set_function(lua, "unpack_limit", unpack_limited_values);
}

}  // namespace slotkv
