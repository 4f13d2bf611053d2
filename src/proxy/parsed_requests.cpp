#include "proxy/parsed_requests.h"

namespace slotkv {
namespace {

// Bounds the parsing that is repeated if the client's turn ends early.
constexpr size_t kMaxFurtherBytes = 4 * kKiB;

// Whether the request can change the limits of the next one, or usually ends the turn.
bool ends_parsing(const Request& request) {
  if (request.command == nullptr) {
    return true;
  }
  return request.keys.empty()
             ? !std::holds_alternative<TransactionControl>(request.command->handler) ||
                   request.command->name == "reset"
             : request.command->flags.is_blocking;
}

}  // namespace

ParseStatus ParsedRequests::parse_first_request(RequestParser& parser, std::string_view input,
                                                const RequestLimits& limits) {
  clear();
  requests_.clear();
  return add_request(parser, input, limits);
}

void ParsedRequests::parse_further_requests(std::string_view input, const RequestLimits& limits) {
  input = input.substr(sizes_.front(), kMaxFurtherBytes);
  further_parser_.reset();
  while (sizes_.size() < sizes_.capacity() && input.starts_with('*') &&
         !ends_parsing(requests_.get_request(sizes_.size() - 1)) &&
         add_request(further_parser_, input, limits) == ParseStatus::kComplete) {
    input.remove_prefix(sizes_.back());
  }
}

ParseStatus ParsedRequests::add_request(RequestParser& parser, std::string_view input,
                                        const RequestLimits& limits) {
  const ParseResult result = parser.parse_request(input, limits, requests_.get_argument_sink());
  if (result.status == ParseStatus::kComplete) {
    requests_.finish_request(KeyHasher(0));
    sizes_.push_back(result.request_bytes);
  }
  return result.status;
}

}  // namespace slotkv
