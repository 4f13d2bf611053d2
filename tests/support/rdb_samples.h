#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace slotkv {

struct RdbSample {
  std::string encoded;        // A tag and a value.
  std::string_view elements;  // Each followed by a space, or the description of unsupported data.
};

// One value in each encoding, including those that no current server writes.
std::vector<RdbSample> list_rdb_samples();

// Ignores spaces.
std::string decode_hexadecimal(std::string_view digits);
// Appends the version of the latest Redis and the checksum.
std::string add_dump_footer(std::string_view encoded);

}  // namespace slotkv
