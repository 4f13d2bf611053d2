#include "cli/mirror/redis_limits.h"

#include <array>
#include <sstream>

#include "client/reply.h"

namespace slotkv::cli {
namespace {

using ReleaseNumber = std::array<int, 3>;

// HFE_MAX_ABS_TIME_MSEC in t_hash.c of Redis, which is in the year 4199.
constexpr UnixTime kMaxRedisFieldDeadline{Milliseconds((int64_t{1} << 46) - 1)};

ReleaseNumber parse_release_number(std::string_view text) {
  std::istringstream stream{std::string(text)};
  ReleaseNumber number{};
  char separator = 0;
  stream >> number[0] >> separator >> number[1] >> separator >> number[2];
  return number;
}

// From lpEncodeBacklen at each release tag. Later releases read the standard width again.
bool needs_compact_back_length(bool is_valkey, const ReleaseNumber& number) {
  const auto is_within = [&](const ReleaseNumber& first, const ReleaseNumber& last) {
    return first <= number && number <= last;
  };
  return is_valkey ? is_within({9, 1, 0}, {9, 1, 2})
                   : is_within({8, 8, 0}, {8, 8, 4}) || is_within({8, 10, 0}, {8, 10, 3});
}

}  // namespace

void apply_version_limits(std::string_view info, const SlotSet& slots, TargetLimits& limits) {
  const std::optional<std::string_view> valkey_version =
      client::find_info_field(info, "valkey_version");
  const bool is_valkey = valkey_version.has_value();
  const ReleaseNumber number = parse_release_number(
      valkey_version.value_or(client::find_info_field(info, "redis_version").value_or("")));
  limits.has_field_deadlines &= number >= (is_valkey ? ReleaseNumber{9} : ReleaseNumber{7, 4});
  if (!is_valkey) {
    limits.max_field_deadline = kMaxRedisFieldDeadline;
  }
  if (needs_compact_back_length(is_valkey, number)) {
    limits.compact_slots.insert_set(slots);
  }
}

}  // namespace slotkv::cli
