#pragma once

#include "commands/request_list.h"
#include "protocol/request_parser.h"
#include "proxy/node_link.h"

namespace slotkv {

// The next few requests of the client whose turn it is. They refer to its input.
class ParsedRequests {
 public:
  bool is_empty() const { return next_index_ == sizes_.size(); }
  const RequestList& get_list() const { return requests_; }
  void clear() {
    sizes_.clear();
    next_index_ = 0;
  }
  // Replaces the requests by the first one of `input`, and returns its status.
  ParseStatus parse_first_request(RequestParser& parser, std::string_view input,
                                  const RequestLimits& limits);
  // Adds the small, complete requests that follow that one in the same `input`.
  void parse_further_requests(std::string_view input, const RequestLimits& limits);
  // Returns the next request and its size.
  std::pair<Request, size_t> take_request() {
    const size_t index = next_index_++;
    return {requests_.get_request(index), sizes_[index]};
  }

 private:
  ParseStatus add_request(RequestParser& parser, std::string_view input,
                          const RequestLimits& limits);

  RequestList requests_;
  boost::container::static_vector<size_t, kMaxPrefetchCount> sizes_;
  size_t next_index_ = 0;
  RequestParser further_parser_;
};

}  // namespace slotkv
