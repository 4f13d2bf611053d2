#include "util/byte_size.h"

#include <array>
#include <charconv>

namespace slotkv {
namespace {

struct SizeUnit {
  std::string_view suffix;
  uint64_t byte_count;
};

}  // namespace

Result<uint64_t> parse_byte_size(std::string_view text) {
  static constexpr auto kUnits = std::to_array<SizeUnit>({{"", 1},
                                                          {"b", 1},
                                                          {"k", 1000},
                                                          {"kb", kKiB},
                                                          {"m", 1'000'000},
                                                          {"mb", kMiB},
                                                          {"g", 1'000'000'000},
                                                          {"gb", kGiB}});
  uint64_t count = 0;
  const char* end = text.data() + text.size();
  const auto [digits_end, error] = std::from_chars(text.data(), end, count);
  for (const SizeUnit& unit : kUnits) {
    uint64_t byte_count = 0;
    if (error == std::errc() && equals_ignoring_case({digits_end, end}, unit.suffix) &&
        !__builtin_mul_overflow(count, unit.byte_count, &byte_count)) {
      return byte_count;
    }
  }
  return make_error("'{}' is not a size: expected an integer with an optional unit, such as 512mb",
                    sanitize_text(text));
}

std::string format_byte_size(uint64_t byte_count) {
  static constexpr auto kUnits = std::to_array<SizeUnit>({{"G", kGiB}, {"M", kMiB}, {"K", kKiB}});
  for (const SizeUnit& unit : kUnits) {
    if (byte_count >= unit.byte_count) {
      return format_text("{:.2f}{}",
                         static_cast<double>(byte_count) / static_cast<double>(unit.byte_count),
                         unit.suffix);
    }
  }
  return format_text("{}B", byte_count);
}

}  // namespace slotkv
