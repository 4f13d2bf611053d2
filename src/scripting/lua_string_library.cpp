#include <cstring>

#include "scripting/lua_libraries.h"
#include "scripting/pattern_matcher.h"

namespace slotkv {
namespace {

// Converts the optional argument 3, which counts from 1 or back from -1, to an offset.
size_t get_start_offset(lua_State* lua, std::string_view subject) {
  const lua_Integer position = luaL_optinteger(lua, 3, 1);
  const lua_Integer size = std::ssize(subject);
  return std::clamp<lua_Integer>(position < 0 ? size + position : position - 1, 0, size);
}

int push_range(lua_State* lua, size_t begin, size_t end) {
  lua_pushnumber(lua, static_cast<double>(begin + 1));
  lua_pushnumber(lua, static_cast<double>(end));
  return 2;
}

int push_no_match(lua_State* lua) {
  lua_pushnil(lua);
  return 1;
}

// string.find(subject, pattern [, start [, is_plain]])
int find_pattern(lua_State* lua) {
  const std::string_view subject = check_string(lua, 1);
  const std::string_view pattern = check_string(lua, 2);
  const size_t offset = get_start_offset(lua, subject);
  if (lua_toboolean(lua, 4) != 0 || std::strpbrk(pattern.data(), "^$*+?.([%-") == nullptr) {
    // Unlike string_view::find, memmem takes linear time.
    const void* match =
        memmem(subject.data() + offset, subject.size() - offset, pattern.data(), pattern.size());
    if (match == nullptr) {
      return push_no_match(lua);
    }
    const size_t begin = static_cast<const char*>(match) - subject.data();
    return push_range(lua, begin, begin + pattern.size());
  }
  PatternMatcher matcher(lua, subject, pattern, /*allows_anchor=*/true);
  if (!matcher.find_match(offset)) {
    return push_no_match(lua);
  }
  const int result_count = push_range(lua, matcher.get_match_begin(), matcher.get_match_end());
  return result_count + (matcher.has_captures() ? matcher.push_captures() : 0);
}

// string.match(subject, pattern [, start])
int match_pattern(lua_State* lua) {
  const std::string_view subject = check_string(lua, 1);
  PatternMatcher matcher(lua, subject, check_string(lua, 2), /*allows_anchor=*/true);
  return matcher.find_match(get_start_offset(lua, subject)) ? matcher.push_captures()
                                                            : push_no_match(lua);
}

// The upvalues are the subject, the pattern and the next offset.
int find_next_match(lua_State* lua) {
  PatternMatcher matcher(lua, get_string(lua, lua_upvalueindex(1)),
                         get_string(lua, lua_upvalueindex(2)), /*allows_anchor=*/false);
  if (!matcher.find_match(lua_tointeger(lua, lua_upvalueindex(3)))) {
    return 0;
  }
  const size_t next_offset = std::max(matcher.get_match_end(), matcher.get_match_begin() + 1);
  lua_pushnumber(lua, static_cast<double>(next_offset));
  lua_replace(lua, lua_upvalueindex(3));
  return matcher.push_captures();
}

// string.gmatch(subject, pattern)
int create_match_iterator(lua_State* lua) {
  check_string(lua, 1);
  check_string(lua, 2);
  lua_settop(lua, 2);
  lua_pushinteger(lua, 0);
  lua_pushcclosure(lua, find_next_match, 3);
  return 1;
}

void append_text(luaL_Buffer& output, std::string_view text) {
  luaL_addlstring(&output, text.data(), text.size());
}

// Appends the string in argument 3, with "%0" through "%9" expanded.
void append_template(lua_State* lua, const PatternMatcher& matcher, luaL_Buffer& output) {
  constexpr size_t kWorkPerByte = 16;
  const std::string_view text = get_string(lua, 3);
  get_runtime(lua).charge_work(lua, kWorkPerByte * (text.size() + 1));
  for (size_t index = 0; index < text.size(); ++index) {
    const bool is_escape = text[index] == '%';
    index += is_escape ? 1 : 0;
    const char byte = index < text.size() ? text[index] : '\0';
    if (!is_escape || byte < '0' || byte > '9') {
      append_text(output, {&byte, 1});
    } else if (byte == '0') {
      append_text(output, matcher.get_matched_text());
    } else {
      matcher.push_capture(byte - '1');
      luaL_addvalue(&output);
    }
  }
}

// Appends the value that the function or table in argument 3 gives for the match.
void append_computed_value(lua_State* lua, const PatternMatcher& matcher, luaL_Buffer& output) {
  get_runtime(lua).charge_instruction(lua);
  if (lua_isfunction(lua, 3)) {
    lua_pushvalue(lua, 3);
    lua_call(lua, matcher.push_captures(), 1);
  } else {
    matcher.push_capture(0);
    lua_gettable(lua, 3);
  }
  if (lua_toboolean(lua, -1) == 0) {
    lua_pop(lua, 1);
    append_text(output, matcher.get_matched_text());
  } else if (lua_isstring(lua, -1) != 0) {
    luaL_addvalue(&output);
  } else {
    raise_error(lua, format_text("invalid replacement value (a {})", luaL_typename(lua, -1)));
  }
}

// string.gsub(subject, pattern, replacement [, max_count])
int replace_matches(lua_State* lua) {
  const std::string_view subject = check_string(lua, 1);
  PatternMatcher matcher(lua, subject, check_string(lua, 2), /*allows_anchor=*/true);
  const lua_Integer max_count =
      std::min<lua_Integer>(luaL_optinteger(lua, 4, INT_MAX), matcher.is_anchored() ? 1 : INT_MAX);
  const bool is_template = lua_isstring(lua, 3) != 0;
  luaL_argcheck(lua, is_template || lua_isfunction(lua, 3) || lua_istable(lua, 3), 3,
                "string/function/table expected");
  luaL_Buffer output;
  luaL_buffinit(lua, &output);
  lua_Integer count = 0;
  size_t copied_bytes = 0;
  for (size_t offset = 0; count < max_count && matcher.find_match(offset); ++count) {
    append_text(output, subject.substr(copied_bytes, matcher.get_match_begin() - copied_bytes));
    (is_template ? append_template : append_computed_value)(lua, matcher, output);
    copied_bytes = matcher.get_match_end();
    offset = std::max(copied_bytes, matcher.get_match_begin() + 1);
  }
  append_text(output, subject.substr(copied_bytes));
  luaL_pushresult(&output);
  lua_pushinteger(lua, count);
  return 2;
}

// string.rep of an empty string would loop without allocating.
int guard_rep(lua_State* lua) {
  if (!check_string(lua, 1).empty()) {
    return call_guarded_function(lua);
  }
  luaL_checkinteger(lua, 2);
  lua_settop(lua, 1);
  return 1;
}

}  // namespace

void push_string_library(lua_State* lua) {
  open_library(lua, luaopen_string);
  set_function(lua, "find", find_pattern);
  set_function(lua, "match", match_pattern);
  set_function(lua, "gfind", create_match_iterator);
  set_function(lua, "gmatch", create_match_iterator);
  set_function(lua, "gsub", replace_matches);
  guard_field(lua, "char", guard_variadic_function);
  guard_field(lua, "format", guard_variadic_function);
  guard_field(lua, "rep", guard_rep);
}

}  // namespace slotkv
