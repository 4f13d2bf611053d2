// cjson allocates its text buffers with malloc, outside the limits of the script, and exits the
// process if that fails.

#include "scripting/lua_libraries.h"

extern "C" {
#include <lua-cjson.h>
}

namespace slotkv {
namespace {

// Computes an upper bound on the size of a value's JSON text, and aborts the script if it exceeds
// the available memory. Shared subtables can make the text exponentially larger than the value.
class JsonSizeChecker {
 public:
  explicit JsonSizeChecker(lua_State* lua) : lua_(lua), runtime_(get_runtime(lua)) {}

  size_t get_total_bytes() const { return total_bytes_; }

  // Adds the value on top of the stack, which is inside `depth` tables.
  void add_value(int depth) {
    if (!lua_istable(lua_, -1)) {
      return add_scalar();
    }
    if (depth == kMaxTableDepth) {
      raise_error(lua_, format_text("Cannot serialise, excessive nesting ({})", depth + 1));
    }
    luaL_checkstack(lua_, 3, "nested tables");
    add_bytes(kValueOverheadBytes);
    lua_pushnil(lua_);
    while (lua_next(lua_, -2) != 0) {
      add_value(depth + 1);
      lua_pop(lua_, 1);
      add_scalar();
    }
    // A table that has been emptied can have many more slots than elements.
    runtime_.charge_instruction(lua_);
  }

 private:
  // Covers a number, punctuation, and the nulls that fill the gaps of a sparse array.
  static constexpr size_t kValueOverheadBytes = 48;
  static constexpr size_t kEscapeBytes = 5;

  void add_scalar() {
    const std::string_view text = lua_type(lua_, -1) == LUA_TSTRING ? get_string(lua_, -1) : "";
    const size_t escape_count = std::ranges::count_if(text, [](unsigned char byte) {
      return byte < ' ' || byte == '"' || byte == '/' || byte == '\\' || byte == 0x7f;
    });
    add_bytes(kValueOverheadBytes + text.size() + escape_count * kEscapeBytes);
  }

  void add_bytes(size_t byte_count) {
    total_bytes_ += byte_count;
    if (total_bytes_ > runtime_.get_available_bytes()) {
      runtime_.abort_script(lua_, AbortReason::kMemory);
    }
    runtime_.charge_work(lua_, byte_count);
  }

  lua_State* lua_;
  LuaRuntime& runtime_;
  size_t total_bytes_ = 0;
};

int guard_encode(lua_State* lua) {
  luaL_argcheck(lua, lua_gettop(lua) == 1, 1, "expected 1 argument");
  JsonSizeChecker checker(lua);
  checker.add_value(0);
  // cjson keeps its buffer until the state is closed.
  get_runtime(lua).must_discard_state |= checker.get_total_bytes() > kMiB;
  return call_guarded_function(lua);
}

int guard_decode(lua_State* lua) {
  struct InputReleaser {
    LuaRuntime& runtime;
    ~InputReleaser() { runtime.set_parser_input({}); }
  };
  luaL_argcheck(lua, lua_gettop(lua) == 1, 1, "expected 1 argument");
  const std::string_view text = check_string(lua, 1);
  const InputReleaser releaser{get_runtime(lua)};
  releaser.runtime.raise_if_aborted(lua);
  // The string changes only if the script exceeds a limit, and then the state is discarded.
  releaser.runtime.set_parser_input({const_cast<char*>(text.data()), text.size()});
  return call_guarded_function(lua);
}

// The further arguments of encode_sparse_array would invalidate kValueOverheadBytes.
int guard_setting(lua_State* lua) {
  luaL_argcheck(lua, lua_gettop(lua) <= 1, 2, "found too many arguments");
  get_runtime(lua).must_discard_state |= lua_gettop(lua) == 1;
  return call_guarded_function(lua);
}

}  // namespace

void push_json_library(lua_State* lua) {
  open_library(lua, luaopen_cjson);
  remove_fields(lua, {"new", "encode_keep_buffer"});
  guard_field(lua, "encode", guard_encode);
  guard_field(lua, "decode", guard_decode);
  for (const char* name : {"decode_invalid_numbers", "decode_max_depth", "encode_invalid_numbers",
                           "encode_max_depth", "encode_number_precision", "encode_sparse_array"}) {
    guard_field(lua, name, guard_setting);
  }
}

}  // namespace slotkv
