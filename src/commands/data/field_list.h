#pragma once

// The clause `FIELDS numfields field [field ...]`, which ends several hash commands.

#include "commands/argument_parsing.h"

namespace slotkv {

inline constexpr std::string_view kFieldCountError =
    "ERR numfields should be greater than 0 and match the provided number of fields";

// Returns the index of the first FIELDS at or after `first_index` that is not the last argument.
inline std::optional<size_t> find_fields_keyword(Arguments arguments, size_t first_index) {
  for (size_t index = first_index; index + 1 < arguments.size(); ++index) {
    if (equals_ignoring_case(arguments[index], "fields")) {
      return index;
    }
  }
  return std::nullopt;
}

// Returns the arguments after `numfields`, which follows the keyword at `keyword_index`.
inline Result<Arguments> parse_field_list(Arguments arguments, size_t keyword_index,
                                          size_t arguments_per_field = 1,
                                          std::string_view count_error = kFieldCountError) {
  SLOTKV_ASSIGN_OR_RETURN(const int64_t count, parse_integer(arguments[keyword_index + 1]));
  const Arguments fields = arguments.subspan(keyword_index + 2);
  if (count <= 0 || count * arguments_per_field != fields.size()) {
    return make_error("{}", count_error);
  }
  return fields;
}

}  // namespace slotkv
