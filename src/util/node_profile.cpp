#include "util/node_profile.h"

#include <algorithm>
#include <cctype>

namespace slotkv {

bool is_valid_location_name(std::string_view name) {
  return name.size() <= kMaxLocationNameBytes &&
         std::ranges::none_of(name, [](unsigned char byte) { return std::iscntrl(byte) != 0; });
}

}  // namespace slotkv
