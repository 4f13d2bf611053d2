#include "bench/workload/checkout_script.h"

#include <boost/uuid/detail/sha1.hpp>

#include "util/text.h"

namespace slotkv::bench {

std::string compute_script_digest(std::string_view script) {
  boost::uuids::detail::sha1 hasher;
  hasher.process_bytes(script.data(), script.size());
  boost::uuids::detail::sha1::digest_type digest;
  hasher.get_digest(digest);
  std::string text;
  for (const auto word : digest) {
    text += format_text("{:0{}x}", word, 2 * sizeof(word));
  }
  return text;
}

}  // namespace slotkv::bench
