#include "bench/key_name.h"

#include <charconv>

#include "util/slot_tags.h"

namespace slotkv::bench {
namespace {

constexpr size_t kRunDigits = 6;
constexpr size_t kWorkerDigits = 4;

}  // namespace

std::optional<uint32_t> parse_hex_number(std::string_view text) {
  uint32_t number = 0;
  const char* end = text.data() + text.size();
  if (text.size() != kNumberDigits || std::from_chars(text.data(), end, number, 16).ptr != end) {
    return std::nullopt;
  }
  return number;
}

InlineText make_key(std::string_view prefix, Slot slot, KeyScope scope, uint32_t number) {
  InlineText key;
  key.append_text(prefix).append_text(":{").append_text(get_slot_hash_tag(slot)).append_text("}:");
  key.append_hex(scope.run_id, kRunDigits).append_hex(scope.worker_id, kWorkerDigits);
  key.append_text(":").append_hex(number, kNumberDigits);
  return key;
}

InlineText make_token(KeyScope scope, uint32_t number) {
  InlineText token;
  token.append_text("buyer:").append_hex(scope.worker_id, kWorkerDigits);
  token.append_text(":").append_hex(number, kNumberDigits);
  return token;
}

}  // namespace slotkv::bench
