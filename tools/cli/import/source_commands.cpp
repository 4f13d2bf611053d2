#include "cli/import/source_commands.h"

#include <algorithm>
#include <sstream>
#include <utility>

#include "commands/data/field_list.h"

namespace slotkv::cli {
namespace {

constexpr std::string_view kClampedReadCountOption = "CLAMPEDENTRIESREAD";

bool has_keyword(Arguments options, std::string_view keyword) {
  return std::ranges::any_of(
      options, [&](std::string_view option) { return equals_ignoring_case(option, keyword); });
}

// Servers before 7.0 replicate these as they received them.
bool has_relative_deadline(std::string_view name, Arguments arguments) {
  if (name.starts_with("restore")) {
    return arguments[2] != "0" && !has_keyword(arguments.subspan(4), "absttl");
  }
  size_t option_index = arguments.size();
  if (name == "set" || name == "getex") {
    option_index = name == "set" ? 3 : 2;
  } else if (name == "hsetex" || name == "hgetex") {
    option_index = 2;
    arguments = arguments.first(find_fields_keyword(arguments, 2).value_or(2));
  } else if (name == "msetex") {
    option_index = 2 + 2 * static_cast<size_t>(parse_int64(arguments[1]).value_or(0));
  }
  return find_option_value(arguments, option_index, "ex") ||
         find_option_value(arguments, option_index, "px") ||
         is_one_of(name, {"expire", "pexpire", "setex", "psetex", "hexpire", "hpexpire"});
}

// An asterisk in a BY or GET pattern of SORT stands for keys that the command does not name.
bool has_key_pattern(Arguments options) {
  const auto is_key_pattern = [](std::string_view keyword, std::string_view pattern) {
    return is_one_of(to_lower_case(keyword), {"by", "get"}) &&
           pattern.find('*') != std::string_view::npos;
  };
  return std::ranges::adjacent_find(options, is_key_pattern) != options.end();
}

// Returns zeros for an unknown version.
std::array<int, 3> parse_full_version(std::string_view text) {
  std::array<int, 3> version{};
  char separator = 0;
  std::istringstream(std::string(text)) >> version[0] >> separator >> version[1] >> separator >>
      version[2];
  return version;
}

}  // namespace

bool is_one_of(std::string_view name, std::initializer_list<std::string_view> names) {
  return std::ranges::find(names, name) != names.end();
}

size_t count_request_bytes(Arguments arguments) {
  size_t byte_count = 0;
  for (const std::string_view argument : arguments) {
    byte_count += argument.size();
  }
  return byte_count;
}

bool is_replicated_write(std::string_view name) {
  // BLESS only exempts a key from eviction.
  return !is_one_of(name, {"multi", "exec", "ping", "replconf", "publish", "spublish", "script",
                           "select", "bless"});
}

bool may_pass_fence(std::string_view name) {
  return is_one_of(name, {"del", "unlink", "hdel", "srem", "pfcount"});
}

Arguments translate_bitmap_command(Arguments arguments, std::vector<std::string_view>& storage) {
  if (arguments.size() == 2 && equals_ignoring_case(arguments[0], "bitconvert")) {
    storage = {"APPEND", arguments[1], ""};  // Both create an empty value if the key is absent.
  } else if (equals_ignoring_case(arguments[0], "bitroarop")) {
    storage.assign(arguments.begin(), arguments.end());
    storage[0] = "BITOP";
  } else {
    return arguments;
  }
  return storage;
}

bool clamps_read_count(std::string_view redis_version, std::string_view valkey_version) {
  return valkey_version.empty() &&
         (redis_version.empty() || parse_full_version(redis_version) >= std::array{8, 2, 2});
}

// XGROUP CREATE | SETID key group id [option ...]
Arguments translate_read_count(Arguments arguments, std::vector<std::string_view>& storage) {
  constexpr size_t kOptionIndex = 5;
  if (arguments.size() <= kOptionIndex || !equals_ignoring_case(arguments[0], "xgroup")) {
    return arguments;
  }
  storage.assign(arguments.begin(), arguments.end());
  std::ranges::replace_if(
      std::span(storage).subspan(kOptionIndex),
      [](std::string_view option) { return equals_ignoring_case(option, "entriesread"); },
      kClampedReadCountOption);
  return storage;
}

bool has_clamped_read_count(std::string_view name, Arguments arguments) {
  return name == "xgroup" && std::ranges::count(arguments, kClampedReadCountOption) > 0;
}

// XCLAIM key group consumer 0 id TIME time RETRYCOUNT count FORCE JUSTID [LASTID id]
std::optional<std::array<std::string_view, 4>> make_claim_reset(Arguments arguments) {
  if (arguments.size() < 12 || arguments[0] != "XCLAIM" || arguments[10] != "FORCE") {
    return std::nullopt;
  }
  return std::to_array<std::string_view>({"XACK", arguments[1], arguments[2], arguments[5]});
}

std::vector<std::string> list_omitted_key_candidates(std::string_view name, Arguments arguments) {
  if (name != "hsetex" || arguments.size() < 2 ||
      !is_one_of(to_lower_case(arguments[1]), {"pxat", "keepttl", "fields"})) {
    return {};
  }
  std::vector<std::string> keys{std::string(arguments[1])};
  for (const char* prefix : {"", "f", "F"}) {
    for (const char* condition : {"nx", "nX", "Nx", "NX", "xx", "xX", "Xx", "XX"}) {
      keys.push_back(std::string(prefix) + condition);
    }
  }
  return keys;
}

bool changes_function_libraries(std::string_view name, Arguments arguments, bool has_libraries) {
  // A slot migration of Redis logs FUNCTION RESTORE even if there is no library.
  constexpr size_t kEmptyPayloadBytes = 10;
  if (name != "function" || arguments.size() < 2) {
    return false;
  }
  if (equals_ignoring_case(arguments[1], "flush")) {
    return has_libraries;
  }
  return arguments.size() == 2 || !equals_ignoring_case(arguments[1], "restore") ||
         arguments[2].size() > kEmptyPayloadBytes ||
         (has_libraries && equals_ignoring_case(arguments.back(), "flush"));
}

bool deletes_fields(std::string_view name) { return is_one_of(name, {"hdel", "hgetdel"}); }

bool sets_field_values(std::string_view name) {
  return is_one_of(name, {"hset", "hmset", "hsetex", "hsetnx", "hincrby", "hincrbyfloat"});
}

bool depends_on_written_fields(std::string_view name, Arguments arguments) {
  if (name != "hsetex") {
    return !is_one_of(name, {"hset", "hmset"});
  }
  const Arguments options =
      arguments.first(find_fields_keyword(arguments, 2).value_or(2)).subspan(2);
  return has_keyword(options, "fnx") || has_keyword(options, "keepttl");
}

bool logs_increment_as_hset(std::string_view redis_version, std::string_view valkey_version) {
  const auto version = parse_full_version(valkey_version.empty() ? redis_version : valkey_version);
  if (!valkey_version.empty()) {
    return version < std::array{9, 0, 2};
  }
  return version < std::array{7, 4, 6} ||
         (version >= std::array{7, 5, 0} && version < std::array{8, 0, 4}) ||
         (version >= std::array{8, 1, 0} && version < std::array{8, 2, 0});
}

bool may_be_logged_increment(Arguments arguments) {
  return arguments.size() == 4 && arguments[0] == "HSET";
}

std::optional<std::string_view> find_option_value(Arguments arguments, size_t first_index,
                                                  std::string_view keyword) {
  for (size_t index = arguments.size() - 1; index > first_index; --index) {
    if (equals_ignoring_case(arguments[index - 1], keyword)) {
      return arguments[index];
    }
  }
  return std::nullopt;
}

std::optional<std::string_view> find_destination_database(std::string_view name,
                                                          Arguments arguments) {
  if (name == "move" && arguments.size() > 2) {
    return arguments[2];
  }
  return name == "copy" ? find_option_value(arguments, 3, "db") : std::nullopt;
}

std::optional<std::string_view> find_name_range_key(std::string_view name, Arguments arguments) {
  if (name == "zrangestore" && has_keyword(arguments.subspan(5), "bylex")) {
    return arguments[2];
  }
  return name == "zremrangebylex" ? std::optional(arguments[1]) : std::nullopt;
}

Status check_reproducible(std::string_view name, Arguments arguments) {
  if (has_relative_deadline(name, arguments)) {
    return Error{"its expiry is relative to an unknown time"};
  }
  if (name == "sort" && has_key_pattern(arguments.subspan(2))) {
    return Error{"its BY or GET pattern reads keys that it does not name"};
  }
  if (is_one_of(name, {"georadius", "georadiusbymember", "geosearchstore"})) {
    return Error{"its result depends on the source's search order and rounding"};
  }
  if (name == "spop") {
    return Error{"its result is random"};
  }
  if (name == "zrangestore" &&
      find_option_value(arguments, 5, "limit").value_or("").starts_with('-')) {
    return Error{"the result of a negative LIMIT offset depends on the encoding"};
  }
  if (name == "lset" && !std::in_range<int32_t>(parse_int64(arguments[2]).value_or(0))) {
    return Error{"a source may truncate its index to 32 bits"};
  }
  return {};
}

}  // namespace slotkv::cli
