#include "simulation/command_generator.h"

#include <ranges>

#include "util/features.h"

namespace slotkv::simulation {
namespace {

constexpr size_t kKeysPerKind = 3;

// The placeholder of a kind of key, and a command that fills such a key.
struct KeyKind {
  std::string_view name;
  std::string_view fill_command;
  std::string_view fill_arguments;
};

constexpr auto kKeyKinds = std::to_array<KeyKind>({
    {"string", "set", "$key $value"},
    {"counter", "set", "$key $integer"},
    {"hash", "hset", "$key $member_$value..."},
    {"list", "rpush", "$key $member|$value..."},
    {"set", "sadd", "$key $member..."},
    {"zset", "zadd", "$key $integer_$member..."},
    // All scores are equal, because BYLEX is unspecified otherwise.
    {"lex", "zadd", "$key 0_$member..."},
    // No member is added twice, so the size does not depend on what SPOP has drawn.
    {"pool", "sadd", "$key $unique..."},
    // Enough elements that some HyperLogLogs become dense.
    {"sketch", "pfadd", "$key $unique_$unique_$unique_$unique_$unique..."},
    {"stream", "xadd", "$key 1-* f $value"},
    {"stream", "xadd", "$key 1-* $member_$value..."},
    {"stream", "xgroup|create", "$key g 0 MKSTREAM"},
});
constexpr size_t kStreamKindCount = 3;  // The last ones.
// Keys of the first kinds are sometimes confused, which tests WRONGTYPE and changes of type.
constexpr auto kInterchangeableKinds = std::span(kKeyKinds).first<6>();

std::vector<std::string_view> split_syntax(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (const auto part : std::views::split(text, separator)) {
    parts.emplace_back(part.begin(), part.end());
  }
  return parts;
}

std::string make_table_key(const KeyGroup& group, std::string_view kind, size_t number) {
  return group.make_key(format_text("table:{}", kind), number);
}

}  // namespace

CommandGenerator::CommandGenerator(World& world, const KeyGroup& group,
                                   FormatVersion format_version)
    : world_(world), group_(group), has_streams_(kStreamsFeature.is_enabled(format_version)) {
  for (const CommandSpec& command : get_command_table()) {
    if (is_data_command(command) && !find_templates(command.name).empty() &&
        (has_streams_ || command.group != "stream") &&
        (kGeoStoreFeature.is_enabled(format_version) || command.group != "geo" ||
         !command.is_write()) &&
        (kSortStoreFeature.is_enabled(format_version) || command.name != "sort")) {
      (command.is_write() ? write_names_ : read_names_).push_back(command.name);
    }
  }
}

std::vector<std::string> CommandGenerator::list_keys(const KeyGroup& group) {
  std::vector<std::string> keys;
  for (const KeyKind& kind : kKeyKinds) {
    for (size_t number = 0; number < kKeysPerKind; ++number) {
      keys.push_back(make_table_key(group, kind.name, number));
    }
  }
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  return keys;
}

Command CommandGenerator::draw_read() { return draw_command(world_.draw_element(read_names_)); }

// Most writes of the table remove data, so uniform draws would leave the keys nearly empty.
Command CommandGenerator::draw_write() {
  if (random_.draw_boolean(0.75)) {
    return draw_command(world_.draw_element(write_names_));
  }
  key_kind_index_ = draw_kind_index();
  const KeyKind& kind = kKeyKinds[key_kind_index_];
  return expand_template(kind.fill_command, kind.fill_arguments);
}

size_t CommandGenerator::draw_kind_index() {
  return random_.draw_below(kKeyKinds.size() - (has_streams_ ? 0 : kStreamKindCount));
}

std::string CommandGenerator::draw_key() {
  return draw_key_of_kind(world_.draw_element(kKeyKinds).name);
}

Command CommandGenerator::draw_command(std::string_view name) {
  key_kind_index_ = draw_kind_index();
  const std::span<const CommandTemplate> templates = find_templates(name);
  return expand_template(name, world_.draw_element(templates).arguments);
}

Command CommandGenerator::expand_template(std::string_view name, std::string_view arguments) {
  Command command;
  for (const std::string_view word : split_syntax(name, '|')) {
    command.push_back(to_upper_case(word));
  }
  for (std::string_view term : split_syntax(arguments, ' ')) {
    const bool is_repeated = term.ends_with("...");
    term.remove_suffix(is_repeated ? 3 : 0);
    is_bulk_term_ = is_repeated && random_.draw_boolean(0.1);
    const uint64_t max_count = is_bulk_term_ ? 600 : is_repeated ? 5 : 1;
    for (uint64_t count = 1 + random_.draw_below(max_count); count > 0; --count) {
      expand_term(term, command);
    }
  }
  return command;
}

void CommandGenerator::expand_term(std::string_view term, Command& command) {
  const std::vector<std::string_view> alternatives = split_syntax(term, '|');
  for (const std::string_view word : split_syntax(world_.draw_element(alternatives), '_')) {
    command.push_back(word.starts_with('$') && word != "$" ? expand_placeholder(word.substr(1))
                                                           : std::string(word));
  }
}

std::string CommandGenerator::expand_placeholder(std::string_view name) {
  const auto draw_lifetime = [this] {
    return world_.draw_duration(1ms, random_.draw_boolean(0.5) ? 100ms : 3s);
  };
  // Unlike the first slot, it has no keys that the reference keyspace lacks.
  const Slot slot = group_.slots[1];
  if (name == "value") {
    return draw_value();
  }
  if (name == "payload") {
    return draw_payload();
  }
  if (name == "member") {
    return format_text("m{}", random_.draw_below(is_bulk_term_ ? 1000 : 10));
  }
  if (name == "entry") {
    return format_text("1-{}", random_.draw_below(8));
  }
  if (name == "unique") {
    return format_text("{:x}", random_());
  }
  if (name == "integer") {
    return std::to_string(static_cast<int>(random_.draw_below(13)) - 4);
  }
  if (name == "count") {
    return std::to_string(1 + random_.draw_below(random_.draw_boolean(0.9) ? 3 : 200));
  }
  if (name == "bit") {
    return std::to_string(random_.draw_below(random_.draw_boolean(0.8) ? 100 : 200'000));
  }
  if (name == "milliseconds") {
    return std::to_string(draw_lifetime() / 1ms);
  }
  if (name == "unixmilliseconds" || name == "unixseconds") {
    const int64_t unix_ms = to_unix_ms(World::to_wall_time(world_.get_elapsed() + draw_lifetime()));
    return std::to_string(name == "unixseconds" ? unix_ms / 1000 : unix_ms);
  }
  if (name == "slot") {
    return std::to_string(slot.value);
  }
  if (name == "cursor") {
    return format_text("0-{}-0", get_hash_tag(slot));
  }
  if (name == "pattern" || name == "slotpattern") {
    return format_text("{}*:table:*", name == "pattern" ? "" : get_hash_tag(slot));
  }
  return draw_key_of_kind(name == "key" ? kKeyKinds[key_kind_index_].name : name);
}

std::string CommandGenerator::draw_key_of_kind(std::string_view kind) {
  SLOTKV_CHECK(std::ranges::count(kKeyKinds, kind, &KeyKind::name) > 0);
  if (random_.draw_boolean(0.02) &&
      std::ranges::count(kInterchangeableKinds, kind, &KeyKind::name) == 1) {
    kind = world_.draw_element(kInterchangeableKinds).name;
  }
  return make_table_key(group_, kind, random_.draw_below(kKeysPerKind));
}

// The largest values exceed a log segment, a snapshot chunk and a migration window.
std::string CommandGenerator::draw_value() {
  const bool is_long = !is_bulk_term_ && random_.draw_boolean(0.1);
  const size_t max_bytes = !is_long ? 12 : random_.draw_boolean(0.85) ? 1500 : 80 * kKiB;
  std::string value(random_.draw_below(max_bytes), '\0');
  std::ranges::generate(value, [this] { return static_cast<char>(random_()); });
  return value;
}

std::string CommandGenerator::draw_payload() {
  const KeyKind& kind = kKeyKinds[key_kind_index_];
  const Command fill_command = expand_template(kind.fill_command, kind.fill_arguments);
  const std::string& key = fill_command[fill_command[0] == "XGROUP" ? 2 : 1];
  payload_keyspace_.run_command({"DEL", key}, {});
  payload_keyspace_.run_command(fill_command, {});
  return payload_keyspace_.run_command({"DUMP", key}, {}).text;
}

}  // namespace slotkv::simulation
