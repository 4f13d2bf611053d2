#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <variant>

#include "util/check.h"
#include "util/text.h"

namespace slotkv {

// The kinds of failure that callers treat differently. No decision may depend on a message's text.
enum class ErrorCode : uint8_t {
  kOther,
  kRedirect,  // MOVED or ASK.
  // Synced data has changed or is missing. A node recovers from that with the help of its peers,
  // whereas any other error while loading needs an operator.
  kCorruption,
  kUnavailable,  // A server cannot be reached, does not answer in time, or answers CLUSTERDOWN.
  kConnectionClosed,
  // util/reason_codes.h has the text by which an error reply carries these.
  kLoading,
  kBackupBusy,
};

// A failure caused by input or by the environment. A message that is sent to clients starts with
// its RESP error code, such as "ERR" or "IMPORTFULL".
struct Error {
  std::string message;
  ErrorCode code = ErrorCode::kOther;

  Error with_code(ErrorCode new_code) && { return {std::move(message), new_code}; }
};

template <typename... Arguments>
Error make_error(fmt::format_string<Arguments...> pattern, Arguments&&... arguments) {
  return Error{format_text(pattern, std::forward<Arguments>(arguments)...)};
}

// Holds a value or an Error. Accessing the absent alternative aborts.
template <typename Value>
class [[nodiscard]] Result {
 public:
  Result() = default;
  Result(Value value) : state_(std::in_place_index<0>, std::move(value)) {}
  Result(Error error) : state_(std::in_place_index<1>, std::move(error)) {}

  explicit operator bool() const { return state_.index() == 0; }

  Value& operator*() & { return *operator->(); }
  const Value& operator*() const& { return *operator->(); }
  Value&& operator*() && { return std::move(*operator->()); }
  Value* operator->() {
    SLOTKV_CHECK(state_.index() == 0);
    return std::get_if<0>(&state_);
  }
  const Value* operator->() const {
    SLOTKV_CHECK(state_.index() == 0);
    return std::get_if<0>(&state_);
  }

  const Error& get_error() const {
    SLOTKV_CHECK(state_.index() == 1);
    return *std::get_if<1>(&state_);
  }

 private:
  std::variant<Value, Error> state_;
};

// The result of an operation without a value. `return {};` reports success.
using Status = Result<std::monostate>;

}  // namespace slotkv

// Returns the error of a failed Result from the enclosing function.
#define SLOTKV_RETURN_IF_ERROR(expression)                            \
  do {                                                                \
    if (const auto& checked_result = (expression); !checked_result) { \
      return checked_result.get_error();                              \
    }                                                                 \
  } while (false)

// Initializes or assigns `target`, such as `const int64_t count`, with the value of a Result, or
// returns its error from the enclosing function.
#define SLOTKV_ASSIGN_OR_RETURN(target, expression)                                     \
  SLOTKV_ASSIGN_OR_HANDLE(target, expression, SLOTKV_CONCATENATE(result_, __COUNTER__), \
                          ::slotkv::Error)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` and `result` are declarations.
#define SLOTKV_ASSIGN_OR_HANDLE(target, expression, result, handle_error) \
  auto result = (expression);                                             \
  if (!result) [[unlikely]] {                                             \
    return handle_error(result.get_error());                              \
  }                                                                       \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)

#define SLOTKV_CONCATENATE(left, right) SLOTKV_CONCATENATE_EXPANDED(left, right)
#define SLOTKV_CONCATENATE_EXPANDED(left, right) left##right
