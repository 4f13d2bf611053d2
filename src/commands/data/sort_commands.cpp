// SORT and SORT_RO. As in Valkey Cluster, a BY or GET pattern may reach only the sorted key's slot.

#include <string>
#include <vector>

#include "commands/data/family_support.h"
#include "commands/data/key_changes.h"
#include "commands/key_pattern.h"
#include "storage/collections/large_collection.h"
#include "util/features.h"

namespace slotkv {
namespace {

struct SortOptions {
  bool is_descending = false;
  bool is_alphabetic = false;
  bool keeps_order = false;  // A BY pattern has no asterisk.
  bool is_stored = false;
  int64_t offset = 0;
  int64_t max_count = -1;  // A negative one is unlimited.
  std::optional<std::string_view> weight_pattern;
  std::vector<std::string_view> output_patterns;
};

// Absent if a pattern names no value. It points into the keyspace.
using OptionalText = std::optional<std::string_view>;

struct SortItem {
  std::string_view element;
  OptionalText weight;
  double score = 0;
};

Status check_pattern_slot(std::string_view option, std::string_view pattern, const SlotKey& key) {
  const bool is_literal = pattern.find('*') == std::string_view::npos;
  if ((is_literal ? compute_slot(pattern) : find_pattern_slot(pattern)) == key.get_slot()) {
    return {};
  }
  return make_error(
      "ERR {} option of SORT denied in Cluster mode when keys formed by the pattern may be in "
      "different slots.",
      option);
}

Result<SortOptions> parse_sort_options(const CommandContext& context, bool allows_store) {
  SortOptions options;
  for (OptionReader reader(context.arguments, 2); reader.has_more();) {
    if (reader.consume_keyword("asc")) {
      options.is_descending = false;
    } else if (reader.consume_keyword("desc")) {
      options.is_descending = true;
    } else if (reader.consume_keyword("alpha")) {
      options.is_alphabetic = true;
    } else if (reader.consume_keyword("limit", 2)) {
      SLOTKV_ASSIGN_OR_RETURN(options.offset, parse_integer(reader.consume_argument()));
      SLOTKV_ASSIGN_OR_RETURN(options.max_count, parse_integer(reader.consume_argument()));
    } else if (allows_store && reader.consume_keyword("store", 1)) {
      reader.consume_argument();  // It is the last of the command's keys.
      options.is_stored = true;
    } else if (reader.consume_keyword("by", 1)) {
      const std::string_view pattern = options.weight_pattern.emplace(reader.consume_argument());
      if (pattern.find('*') == std::string_view::npos) {
        options.keeps_order = true;
      } else {
        SLOTKV_RETURN_IF_ERROR(check_pattern_slot("BY", pattern, context.keys[0]));
      }
    } else if (reader.consume_keyword("get", 1)) {
      if (options.output_patterns.emplace_back(reader.consume_argument()) != "#") {
        SLOTKV_RETURN_IF_ERROR(
            check_pattern_slot("GET", options.output_patterns.back(), context.keys[0]));
      }
    } else {
      return make_error(kSyntaxError);
    }
  }
  return options;
}

struct PatternTarget {
  std::string key_name;
  std::optional<std::string_view> field_name;
};

// Replaces the first asterisk of `pattern` with `element`. A field name follows "->".
PatternTarget expand_pattern(std::string_view pattern, std::string_view element) {
  const size_t star_index = pattern.find('*');
  const size_t arrow_index = pattern.find("->", star_index);
  const bool has_field = arrow_index != std::string_view::npos && arrow_index + 2 < pattern.size();
  std::string name(pattern.substr(0, has_field ? arrow_index : pattern.size()));
  name.replace(star_index, 1, element);
  return {std::move(name),
          has_field ? std::optional(pattern.substr(arrow_index + 2)) : std::nullopt};
}

// Returns the string or the hash field that `pattern` names for `element`. The pattern "#" stands
// for `element` itself.
OptionalText resolve_pattern(KeyReader& reader, std::string_view pattern,
                             std::string_view element) {
  reader.report_work(1, pattern.size() + element.size());
  if (pattern.find('*') == std::string_view::npos) {
    return pattern == "#" ? OptionalText(element) : std::nullopt;
  }
  const auto [name, field_name] = expand_pattern(pattern, element);
  const Entry* entry = reader.find_key(reader.get_keyspace().get_hasher().make_key(name));
  if (entry == nullptr ||
      entry->get_type() != (field_name ? ValueType::kHash : ValueType::kString)) {
    return std::nullopt;
  }
  if (!field_name) {
    return entry->get_string();
  }
  const std::optional<HashField> field = reader.find_hash_field(entry, *field_name);
  return field ? OptionalText(field->value) : std::nullopt;
}

Result<std::vector<SortItem>> collect_items(const Entry& entry, size_t max_count) {
  const ValueType type = entry.get_type();
  if (type != ValueType::kList && type != ValueType::kSet && type != ValueType::kSortedSet) {
    return make_error(kWrongTypeError);
  }
  const size_t count = count_collection_elements(entry);
  SLOTKV_RETURN_IF_ERROR(check_collected_count(count, max_count));
  std::vector<SortItem> items;
  items.reserve(count);
  const auto add_item = [&items](std::string_view element) {
    items.push_back({element, element});
    return true;
  };
  if (type == ValueType::kList) {
    entry.get_list().visit_items(0, count, VisitOrder::kAscending, add_item);
  } else if (type == ValueType::kSet) {
    entry.get_set().visit_members(add_item);
  } else {
    entry.get_sorted_set().visit_members(0, count, VisitOrder::kAscending,
                                         [&](ScoredMember member) { add_item(member.name); });
  }
  return items;
}

// Orders at least the first `sorted_count` of `items`. Equal weights are ordered by their elements.
Status sort_items(KeyReader& reader, const SortOptions& options, size_t sorted_count,
                  std::vector<SortItem>& items) {
  for (SortItem& item : items) {
    if (options.weight_pattern) {
      item.weight = resolve_pattern(reader, *options.weight_pattern, item.element);
    }
    if (!options.is_alphabetic) {
      const OptionalText weight = std::exchange(item.weight, std::nullopt);
      reader.report_work(1, weight.value_or("").size());
      SLOTKV_ASSIGN_OR_RETURN(
          item.score, parse_double(weight.value_or("0"),
                                   "ERR One or more scores can't be converted into double"));
    }
  }
  const auto is_before = [&](const SortItem& left, const SortItem& right) {
    reader.report_work(1, left.element.size() + left.weight.value_or("").size());
    const auto order = std::tie(left.score, left.weight, left.element) <=>
                       std::tie(right.score, right.weight, right.element);
    return options.is_descending ? std::is_gt(order) : std::is_lt(order);
  };
  const auto sorted_end = items.begin() + static_cast<ptrdiff_t>(sorted_count);
  std::ranges::nth_element(items, sorted_end, is_before);
  std::ranges::sort(items.begin(), sorted_end, is_before);
  return {};
}

Result<std::vector<OptionalText>> evaluate_sort(KeyReader& reader, const SlotKey& key,
                                                SortOptions options) {
  std::vector<OptionalText> values;
  const Entry* entry = reader.find_key(key);
  if (entry == nullptr) {
    return values;
  }
  SLOTKV_ASSIGN_OR_RETURN(std::vector<SortItem> items,
                          collect_items(*entry, reader.get_max_element_count()));
  const size_t first = std::min<size_t>(std::max<int64_t>(options.offset, 0), items.size());
  const size_t count = std::min(static_cast<size_t>(options.max_count), items.size() - first);
  if (options.keeps_order && entry->get_type() == ValueType::kSet) {
    // A set has no order of its own, and pages of it must agree on all nodes.
    options.keeps_order = false;
    options.is_alphabetic = true;
    options.weight_pattern.reset();
  }
  if (!options.keeps_order) {
    SLOTKV_RETURN_IF_ERROR(sort_items(reader, options, first + count, items));
  } else if (options.is_descending) {
    std::ranges::reverse(items);
  }
  if (options.output_patterns.empty()) {
    options.output_patterns = {"#"};
  }
  const size_t value_count = count * options.output_patterns.size();
  SLOTKV_RETURN_IF_ERROR(check_collected_count(value_count, reader.get_max_element_count()));
  values.reserve(value_count);
  for (const SortItem& item : std::span(items).subspan(first, count)) {
    for (const std::string_view pattern : options.output_patterns) {
      values.push_back(resolve_pattern(reader, pattern, item.element));
    }
  }
  return values;
}

void write_values(const std::vector<OptionalText>& values, ReplyWriter& reply) {
  reply.write_array_header(values.size());
  for (const OptionalText& value : values) {
    reply.write_optional_string(value);
  }
}

void store_values(WriteContext& context, const std::vector<OptionalText>& values,
                  ReplyWriter& reply) {
  SLOTKV_REPLY_IF_ERROR(kSortStoreFeature.check_enabled(context.format_version), reply);
  KeyWriter& writer = context.writer;
  const SlotKey& destination = context.keys.back();
  if (values.empty()) {
    delete_key_with_event(writer, destination);
    return reply.write_integer(0);
  }
  // The values may point into the destination, but an unconfirmed deletion frees nothing.
  const bool was_live = writer.delete_key(destination);
  for (size_t index = 0; index < values.size(); ++index) {
    std::optional<KeyWriter::EventSuppression> suppression;  // A replaced key is not new.
    if (was_live) {
      suppression.emplace(writer);
    }
    writer.insert_list_item(destination, index, values[index].value_or(""));
  }
  writer.record_event(KeyEvent::kSortstore, destination);
  reply.write_count(values.size());
}

// SORT_RO key [BY pattern] [LIMIT offset count] [GET pattern ...] [ASC | DESC] [ALPHA]
void execute_sort_ro(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const SortOptions options,
                         parse_sort_options(context, /*allows_store=*/false), reply);
  SLOTKV_ASSIGN_OR_REPLY(const auto values, evaluate_sort(context.reader, context.keys[0], options),
                         reply);
  write_values(values, reply);
}

// SORT, with the arguments of SORT_RO and [STORE destination]
void execute_sort(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const SortOptions options,
                         parse_sort_options(context, /*allows_store=*/true), reply);
  SLOTKV_ASSIGN_OR_REPLY(const auto values, evaluate_sort(context.writer, context.keys[0], options),
                         reply);
  options.is_stored ? store_values(context, values, reply) : write_values(values, reply);
}

constexpr KeyPositions kSortKeys{.first = 1, .last = 1, .has_store_option = true};

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"sort", -2, execute_sort, kSortKeys, kSlowGrowing,
     "Returns or stores the sorted elements of a list, set or sorted set."},
    {"sort_ro", -2, execute_sort_ro, kOneKey, kSlow, "Same as SORT without STORE."},
});

}  // namespace

void visit_pattern_keys(KeyReader& reader, const Request& request,
                        const std::function<bool(const SlotKey&)>& visitor) {
  const Entry* entry = reader.find_key(request.keys.front());
  // The handler may run on another shard, whose limit may be higher than that of `reader`.
  const Result<std::vector<SortItem>> items =
      entry != nullptr ? collect_items(*entry, kMaxCollectedElementCount) : std::vector<SortItem>();
  for (const std::string_view pattern : request.arguments.subspan(2)) {
    // In the other cases, the handler reads no key or fails.
    if (!items || pattern.find('*') == std::string_view::npos ||
        !check_pattern_slot("BY", pattern, request.keys.front())) {
      continue;
    }
    for (const SortItem& item : *items) {
      const PatternTarget target = expand_pattern(pattern, item.element);
      if (!visitor(reader.get_keyspace().get_hasher().make_key(target.key_name))) {
        return;
      }
    }
  }
}

std::span<const CommandSpec> get_sort_commands() { return kCommands; }

}  // namespace slotkv
