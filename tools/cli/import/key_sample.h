#pragma once

#include <vector>

#include "util/text.h"

namespace slotkv::cli {

// A count of keys, and the names of the first few.
struct KeySample {
  static constexpr size_t kMaxNameCount = 10;

  void add_key(std::string_view name) {
    ++key_count;
    add_name(name);
  }
  void add_name(std::string_view name) {
    if (names.size() < kMaxNameCount) {
      names.push_back(sanitize_text(name));
    }
  }
  std::string format_names() const {
    std::string text;
    for (const std::string& name : names) {
      text += format_text("{}'{}'", text.empty() ? "" : ", ", name);
    }
    return text;
  }

  uint64_t key_count = 0;
  std::vector<std::string> names;
};

}  // namespace slotkv::cli
