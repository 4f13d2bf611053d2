#include "scripting/lua_replies.h"

#include <charconv>
#include <cmath>

namespace slotkv {
namespace {

constexpr size_t kMaxLineBytes = 64 * kKiB;
constexpr size_t kVerbatimFormatSize = 3;

// Removes `size` bytes and the line break after them.
std::string_view consume_line(std::string_view& encoded, size_t size) {
  const std::string_view line = encoded.substr(0, size);
  encoded.remove_prefix(size + 2);
  return line;
}

template <typename Number>
Number decode_number(std::string_view text) {
  Number value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value);
  return value;
}

void push_array(lua_State* lua, int element_count, std::string_view& encoded) {
  luaL_checkstack(lua, 4, "nested replies");
  lua_createtable(lua, element_count, 0);
  for (int index = 1; index <= element_count; ++index) {
    push_reply(lua, encoded);
    lua_rawseti(lua, -2, index);
  }
}

void push_map_or_set(lua_State* lua, bool is_map, int key_count, std::string_view& encoded) {
  luaL_checkstack(lua, 5, "nested replies");
  lua_createtable(lua, 0, key_count);
  for (int index = 0; index < key_count; ++index) {
    push_reply(lua, encoded);
    is_map ? push_reply(lua, encoded) : lua_pushboolean(lua, 1);
    lua_rawset(lua, -3);
  }
  wrap_in_table(lua, is_map ? "map" : "set");
}

void push_verbatim_string(lua_State* lua, std::string_view payload) {
  push_string(lua, payload.substr(kVerbatimFormatSize + 1));
  wrap_in_table(lua, "string");
  push_string(lua, payload.substr(0, kVerbatimFormatSize));
  lua_setfield(lua, -2, "format");
  wrap_in_table(lua, "verbatim_string");
}

// Each function writes the value on top of the stack. Only write_value restores the stack.
class ValueWriter {
 public:
  ValueWriter(lua_State* lua, ReplyWriter& reply)
      : lua_(lua), runtime_(get_runtime(lua)), reply_(reply) {}

  // Pops the value, which is inside `depth` tables.
  void write_value(int depth) {
    runtime_.charge_instruction(lua_);
    const int index = lua_gettop(lua_);
    switch (lua_type(lua_, index)) {
      case LUA_TSTRING:
        reply_.write_bulk_string(get_string(lua_, index));
        break;
      case LUA_TNUMBER:
        write_number(lua_tonumber(lua_, index));
        break;
      case LUA_TBOOLEAN:
        write_boolean(lua_toboolean(lua_, index) != 0);
        break;
      case LUA_TTABLE:
        write_table(depth);
        break;
      default:
        reply_.write_null();
    }
    lua_settop(lua_, index - 1);
  }

 private:
  void write_number(double value) {
    const bool is_in_range = value > -0x1p63 && value < 0x1p63;
    reply_.write_integer(is_in_range ? static_cast<int64_t>(value) : INT64_MIN);
  }

  void write_boolean(bool value) {
    if (runtime_.resp_version == RespVersion::kResp2) {
      value ? reply_.write_integer(1) : reply_.write_null();
    } else if (reply_.is_resp3()) {
      reply_.write_encoded(value ? "#t\r\n" : "#f\r\n");
    } else {
      reply_.write_integer(value ? 1 : 0);
    }
  }

  void write_table(int depth) {
    if (depth == kMaxTableDepth || lua_checkstack(lua_, 6) == 0) {
      raise_error(lua_, "reached lua stack limit");
    }
    if (push_field_of_type(lua_, "err", LUA_TSTRING)) {
      depth == 0 ? reply_.write_error(get_reply_line(lua_, -1)) : write_line("-");
    } else if (push_field_of_type(lua_, "ok", LUA_TSTRING)) {
      write_line("+");
    } else if (push_field_of_type(lua_, "double", LUA_TNUMBER)) {
      const double value = lua_tonumber(lua_, -1);
      reply_.write_double(std::isnan(value) ? NAN : value);  // RESP3 has no "-nan".
    } else if (push_field_of_type(lua_, "big_number", LUA_TSTRING)) {
      reply_.is_resp3() ? write_line("(") : reply_.write_bulk_string(get_reply_line(lua_, -1));
    } else if (try_write_verbatim_string()) {
      return;
    } else if (push_field_of_type(lua_, "map", LUA_TTABLE)) {
      write_map_or_set(/*is_map=*/true, depth);
    } else if (push_field_of_type(lua_, "set", LUA_TTABLE)) {
      write_map_or_set(/*is_map=*/false, depth);
    } else {
      write_array(depth);
    }
  }

  void write_line(std::string_view type) {
    reply_.write_encoded(type);
    reply_.write_encoded(get_reply_line(lua_, -1));
    reply_.write_encoded("\r\n");
  }

  bool try_write_verbatim_string() {
    const int table_index = lua_gettop(lua_);
    if (push_field_of_type(lua_, "verbatim_string", LUA_TTABLE) &&
        push_field_of_type(lua_, "format", LUA_TSTRING)) {
      std::string format = get_reply_line(lua_, -1);
      format.resize(kVerbatimFormatSize, ' ');
      lua_pop(lua_, 1);
      if (push_field_of_type(lua_, "string", LUA_TSTRING)) {
        reply_.write_verbatim_text(get_string(lua_, -1), format);
        return true;
      }
    }
    lua_settop(lua_, table_index);
    return false;
  }

  void write_map_or_set(bool is_map, int depth) {
    size_t key_count = 0;
    for (lua_pushnil(lua_); lua_next(lua_, -2) != 0; lua_pop(lua_, 1)) {
      ++key_count;
    }
    is_map ? reply_.write_map_header(key_count) : reply_.write_set_header(key_count);
    lua_pushnil(lua_);
    while (lua_next(lua_, -2) != 0) {
      lua_pushvalue(lua_, -2);
      write_value(depth + 1);
      is_map ? write_value(depth + 1) : lua_pop(lua_, 1);
      --key_count;
    }
    if (key_count != 0) {
      raise_error(lua_, "a weak table lost entries while it was converted to a reply");
    }
  }

  // An array ends before its first nil.
  void write_array(int depth) {
    int element_count = 0;
    for (lua_rawgeti(lua_, -1, 1); !lua_isnil(lua_, -1); lua_rawgeti(lua_, -1, element_count + 1)) {
      lua_pop(lua_, 1);
      ++element_count;
    }
    lua_pop(lua_, 1);
    reply_.write_array_header(element_count);
    for (int index = 1; index <= element_count; ++index) {
      lua_rawgeti(lua_, -1, index);
      write_value(depth + 1);
    }
  }

  lua_State* lua_;
  LuaRuntime& runtime_;
  ReplyWriter& reply_;
};

}  // namespace

void push_reply(lua_State* lua, std::string_view& encoded) {
  // Interning a string that exists allocates nothing, but may search a long collision chain.
  constexpr size_t kWorkPerValue = 8 * kKiB;
  get_runtime(lua).charge_work(lua, kWorkPerValue);
  const char type = encoded.front();
  const std::string_view text = consume_line(encoded, encoded.find('\r')).substr(1);
  if ((type == '$' || type == '*') && text == "-1") {
    return lua_pushboolean(lua, 0);
  }
  switch (type) {
    case '$':
      return push_string(lua, consume_line(encoded, decode_number<size_t>(text)));
    case ':':
      return lua_pushnumber(lua, static_cast<double>(decode_number<int64_t>(text)));
    case '+':
    case '-':
      push_string(lua, text);
      return wrap_in_table(lua, type == '+' ? "ok" : "err");
    case '*':
      return push_array(lua, decode_number<int>(text), encoded);
    case '%':
    case '~':
      return push_map_or_set(lua, type == '%', decode_number<int>(text), encoded);
    case ',':
      lua_pushnumber(lua, decode_number<double>(text));
      return wrap_in_table(lua, "double");
    case '=':
      return push_verbatim_string(lua, consume_line(encoded, decode_number<size_t>(text)));
    default:
      SLOTKV_CHECK(type == '_');
      return lua_pushnil(lua);
  }
}

void write_value(lua_State* lua, ReplyWriter& reply) { ValueWriter(lua, reply).write_value(0); }

std::string get_reply_line(lua_State* lua, int index) {
  std::string line(get_string(lua, index).substr(0, kMaxLineBytes));
  std::ranges::replace_if(line, [](char byte) { return byte == '\r' || byte == '\n'; }, ' ');
  return line;
}

}  // namespace slotkv
