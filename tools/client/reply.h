#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/reply_parser.h"

namespace slotkv::client {

// A reply that owns its contents.
struct Reply {
  ReplyType type = ReplyType::kNull;
  std::string text;
  int64_t integer = 0;
  std::vector<Reply> elements;  // In a map, keys and values alternate.

  bool is_null() const { return type == ReplyType::kNull; }
  bool is_error() const { return type == ReplyType::kError; }
  bool has_error_code(std::string_view code) const {
    return is_error() && get_error_code(text) == code;
  }

  // Returns the value for `name` in a map, or in its RESP2 form. Returns a null reply if absent.
  const Reply& get_field(std::string_view name) const;

  friend bool operator==(const Reply&, const Reply&) = default;
};

Reply copy_reply(ReplyView view);

// Returns the value of the line "name:value" in the text of INFO or CLUSTER INFO.
std::optional<std::string_view> find_info_field(std::string_view info, std::string_view name);

}  // namespace slotkv::client
