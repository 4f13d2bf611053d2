#pragma once

// The little that a proxy needs to know of the RESP that it passes on.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace slotkv {

// Finds the ends of replies that arrive in arbitrary pieces, without buffering them.
class ReplyScanner {
 public:
  // Returns how many of the non-empty `bytes` belong to the present reply.
  size_t scan_reply(std::string_view bytes);
  bool is_between_replies() const { return missing_value_count_ == 0; }

 private:
  void finish_line();

  uint64_t missing_value_count_ = 0;
  uint64_t missing_payload_bytes_ = 0;  // Of a bulk string, with its line end.
  uint64_t length_ = 0;                 // The digits of the present line.
  char type_ = 0;                       // Of the present line, or zero before it.
};

std::string encode_command(std::span<const std::string_view> arguments);
inline std::string encode_command(std::initializer_list<std::string_view> arguments) {
  return encode_command(std::span(arguments));
}
std::string encode_error(std::string_view message);
// Returns the message of the error `reply`. For a transaction that the proxy has generated, that is
// the message of the failed command.
std::string_view extract_command_error(std::string_view reply);

// These take one complete reply. For a reply of another type they return nothing or zero.
std::vector<std::string_view> split_array_reply(std::string_view reply);
std::string_view get_bulk_text(std::string_view reply);
int64_t get_reply_integer(std::string_view reply);

// Whether the `message` of a node's refusal applies to all slots of its shard.
inline bool concerns_whole_shard(std::string_view message) {
  return message.starts_with("CLUSTERDOWN") && !message.starts_with("CLUSTERDOWN Slot ") &&
         message.find(" slot ") == std::string_view::npos;
}

}  // namespace slotkv
