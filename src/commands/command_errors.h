#pragma once

#include <string_view>

#include "util/result.h"

namespace slotkv {

// Error replies that several command families share. The texts are Valkey's, since clients match
// them.
inline constexpr std::string_view kSyntaxError = "ERR syntax error";
inline constexpr std::string_view kNotIntegerError = "ERR value is not an integer or out of range";
inline constexpr std::string_view kNotFloatError = "ERR value is not a valid float";
inline constexpr std::string_view kNegativeCountError =
    "ERR value is out of range, must be positive";
inline constexpr std::string_view kKeyCountError = "ERR numkeys should be greater than 0";
inline constexpr std::string_view kNoSuchKeyError = "ERR no such key";
inline constexpr std::string_view kGroupKeyError =
    "ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to use "
    "the MKSTREAM option to create an empty stream automatically.";
inline constexpr std::string_view kWrongTypeError =
    "WRONGTYPE Operation against a key holding the wrong kind of value";

}  // namespace slotkv

// The counterparts of SLOTKV_ASSIGN_OR_RETURN and SLOTKV_RETURN_IF_ERROR for handlers: an error is
// written to `reply`, and the handler returns.
#define SLOTKV_ASSIGN_OR_REPLY(target, expression, reply)                               \
  SLOTKV_ASSIGN_OR_HANDLE(target, expression, SLOTKV_CONCATENATE(result_, __COUNTER__), \
                          (reply).write_error)

#define SLOTKV_REPLY_IF_ERROR(expression, reply)                                   \
  do {                                                                             \
    if (const auto& checked_result = (expression); !checked_result) [[unlikely]] { \
      return (reply).write_error(checked_result.get_error());                      \
    }                                                                              \
  } while (false)
