#include "util/slot_tags.h"

#include <array>

namespace slotkv {
namespace {

using HashTag = std::array<char, 3>;

// Three characters of this alphabet reach every slot. Each slot gets its first tag in ASCII order.
std::array<HashTag, kSlotCount> compute_hash_tags() {
  constexpr std::string_view kAlphabet =
      "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
  std::array<HashTag, kSlotCount> tags{};
  for (const char first : kAlphabet) {
    for (const char second : kAlphabet) {
      for (const char third : kAlphabet) {
        const HashTag tag = {first, second, third};
        if (HashTag& entry = tags[compute_slot({tag.data(), tag.size()}).value]; entry[0] == 0) {
          entry = tag;
        }
      }
    }
  }
  return tags;
}

}  // namespace

std::string_view get_slot_hash_tag(Slot slot) {
  static const std::array<HashTag, kSlotCount> tags = compute_hash_tags();
  return {tags[slot.value].data(), tags[slot.value].size()};
}

}  // namespace slotkv
