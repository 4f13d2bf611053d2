#pragma once

#include "client/reply.h"
#include "util/clock.h"
#include "util/result.h"
#include "util/text.h"

namespace slotkv::cli {

// Returns the time since the Unix epoch that a reply to TIME has.
inline Result<Duration> parse_time_reply(const Result<client::Reply>& reply) {
  SLOTKV_RETURN_IF_ERROR(reply);
  const bool is_pair = reply->elements.size() == 2;
  const auto seconds = is_pair ? parse_int64(reply->elements[0].text) : std::nullopt;
  const auto microseconds = is_pair ? parse_int64(reply->elements[1].text) : std::nullopt;
  if (!seconds || !microseconds) {
    return Error{"the reply to TIME is malformed"};
  }
  return Duration(*seconds * 1s + *microseconds * 1us);
}

}  // namespace slotkv::cli
