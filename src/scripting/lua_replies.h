#pragma once

// Conversions between RESP replies and Lua values, by Valkey's rules.

#include "scripting/lua_support.h"

namespace slotkv {

// Removes one reply, which a ReplyWriter has produced, from `encoded` and pushes its value.
void push_reply(lua_State* lua, std::string_view& encoded);

// Pops a value and writes it. Only an error table that is not inside another table fails `reply`.
void write_value(lua_State* lua, ReplyWriter& reply);

// Returns the string at `index` as the text of a status or error reply.
std::string get_reply_line(lua_State* lua, int index);

}  // namespace slotkv
