#include "pubsub/event_settings.h"

#include <algorithm>
#include <array>

namespace slotkv {
namespace {

// These classes are accepted, and have no events.
constexpr KeyEventFlags kEvictedEvents = 1 << 11;
constexpr KeyEventFlags kModuleEvents = 1 << 13;

struct FlagLetter {
  char letter;
  KeyEventFlags flags;
};

// In the order of CONFIG GET.
constexpr auto kFlagLetters = std::to_array<FlagLetter>({
    {'A', kGenericEvents | kStringEvents | kListEvents | kSetEvents | kHashEvents |
              kSortedSetEvents | kExpiredEvents | kEvictedEvents | kStreamEvents | kModuleEvents},
    {'g', kGenericEvents},
    {'$', kStringEvents},
    {'l', kListEvents},
    {'s', kSetEvents},
    {'h', kHashEvents},
    {'z', kSortedSetEvents},
    {'x', kExpiredEvents},
    {'e', kEvictedEvents},
    {'t', kStreamEvents},
    {'d', kModuleEvents},
    {'n', kNewEvents},
    {'K', kKeyspaceChannels},
    {'E', kKeyeventChannels},
    {'m', kMissEvents},
});

}  // namespace

Result<KeyEventFlags> parse_event_flags(std::string_view text) {
  KeyEventFlags flags = 0;
  for (const char letter : text) {
    const auto* entry = std::ranges::find(kFlagLetters, letter, &FlagLetter::letter);
    if (entry == kFlagLetters.end()) {
      return Error{"Invalid event class character. Use 'Ag$lshzxeKEtmdn'."};
    }
    flags |= entry->flags;
  }
  return flags;
}

std::string format_event_flags(KeyEventFlags flags) {
  std::string text;
  for (const FlagLetter& entry : kFlagLetters) {
    if ((flags & entry.flags) == entry.flags) {
      text += entry.letter;
      flags ^= entry.flags;
    }
  }
  return text;
}

}  // namespace slotkv
