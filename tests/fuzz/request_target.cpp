// The input is a client's byte stream. Its parse must not depend on how it is split into reads.

#include "fuzz/fuzz_target.h"
#include "protocol/request_parser.h"

namespace slotkv::fuzz {
namespace {

constexpr RequestLimits kLimits = {.max_argument_count = 16,
                                   .max_argument_bytes = 100,
                                   .max_request_bytes = 400,
                                   .max_inline_bytes = 100};

std::vector<std::vector<std::string>> parse_stream(std::string_view input, size_t read_bytes) {
  RequestParser parser;
  std::string buffer;
  std::vector<std::vector<std::string>> requests;
  for (size_t offset = 0; offset < input.size(); offset += read_bytes) {
    buffer += input.substr(offset, read_bytes);
    while (!buffer.empty()) {
      std::vector<std::string_view> arguments;
      const ParseResult result = parser.parse_request(buffer, kLimits, arguments);
      if (result.status == ParseStatus::kIncomplete) {
        break;
      }
      if (result.status == ParseStatus::kInvalid) {
        SLOTKV_CHECK(parser.get_error().find_first_of("\r\n") == std::string::npos);
        return requests;
      }
      SLOTKV_CHECK(result.request_bytes > 0 && result.request_bytes <= buffer.size());
      requests.emplace_back(arguments.begin(), arguments.end());
      parser.release_arguments();
      buffer.erase(0, result.request_bytes);
    }
  }
  return requests;
}

void run_input(std::string_view input) {
  SLOTKV_CHECK(parse_stream(input, input.size()) == parse_stream(input, 1));
}

std::vector<std::string> make_corpus() {
  return {"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$10\r\n0123456789\r\n*0\r\n*1\r\n$0\r\n\r\n",
          "PING\r\n\nSET \"a\\x41\\n\" 'b\\'c'\n"};
}

}  // namespace

FuzzTarget get_request_target() { return {"request", run_input, make_corpus}; }

}  // namespace slotkv::fuzz
