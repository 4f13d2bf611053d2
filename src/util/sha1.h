#pragma once

#include <boost/uuid/detail/sha1.hpp>
#include <string>
#include <string_view>

#include "util/text.h"

namespace slotkv {

// Computes the lower-case hexadecimal digest by which EVALSHA names a script.
class Sha1Hasher {
 public:
  void add_bytes(std::string_view bytes) { state_.process_bytes(bytes.data(), bytes.size()); }

  std::string finish_digest() {
    boost::uuids::detail::sha1::digest_type digest;
    state_.get_digest(digest);
    std::string text;
    for (const auto word : digest) {
      text += format_text("{:0{}x}", word, 2 * sizeof(word));
    }
    return text;
  }

 private:
  boost::uuids::detail::sha1 state_;
};

inline std::string compute_sha1(std::string_view bytes) {
  Sha1Hasher hasher;
  hasher.add_bytes(bytes);
  return hasher.finish_digest();
}

}  // namespace slotkv
