#pragma once

#include "scripting/lua_support.h"

namespace slotkv {

// Creates the read-only environment of scripts, and pushes the writable table behind it.
void open_sandbox(lua_State* lua);

// Replaces the table on top of the stack with a proxy that refuses writes.
void make_read_only(lua_State* lua);
// Makes the read of an absent field an error, for the table on top of the stack.
void refuse_unknown_fields(lua_State* lua);

// Pushes the function compiled from `code`, or pushes an error message and returns false.
// Refuses bytecode.
bool compile_code(lua_State* lua, std::string_view code, const char* chunk_name);

// Each pushes the table of one library, in which every function obeys the limits of the script.
void push_base_library(lua_State* lua);
void push_coroutine_library(lua_State* lua);  // Needs the base library.
void push_table_library(lua_State* lua);
void push_string_library(lua_State* lua);
void push_json_library(lua_State* lua);
void push_msgpack_library(lua_State* lua);
void push_struct_library(lua_State* lua);
void push_server_library(lua_State* lua);

// A guard for a function that scans each of any number of string arguments, which can all be the
// same large string. It aborts the script unless copies of them would fit in its memory.
int guard_variadic_function(lua_State* lua);

// Raises an error unless the argument is a table that the script may modify with raw access.
void check_writable_table(lua_State* lua, int argument_index);

}  // namespace slotkv
