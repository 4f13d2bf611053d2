#include "commands/data/sampling.h"

#include <cstdlib>

#include "commands/argument_parsing.h"

namespace slotkv {

Result<SampleRequest> parse_sample_request(Arguments arguments, std::string_view values_keyword) {
  SLOTKV_ASSIGN_OR_RETURN(const int64_t count,
                          parse_bounded_integer(arguments[2], -INT64_MAX, INT64_MAX));
  OptionReader reader(arguments, 3);
  const SampleRequest request{
      .count = static_cast<size_t>(std::abs(count)),
      .allows_repeats = count < 0,
      .includes_values = !values_keyword.empty() && reader.consume_keyword(values_keyword)};
  if (reader.has_more()) {
    return make_error(kSyntaxError);
  }
  if (request.includes_values && request.count > INT64_MAX / 2) {
    return Error{"ERR value is out of range"};
  }
  if (request.allows_repeats && request.count > kMaxRepeatedSampleCount) {
    return make_error("ERR value is out of range, count must be at least -{}",
                      kMaxRepeatedSampleCount);
  }
  return request;
}

}  // namespace slotkv
