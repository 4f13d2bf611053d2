#include "cli/import/move_commands.h"

#include "cli/import/source_commands.h"
#include "commands/argument_parsing.h"
#include "protocol/double_text.h"
#include "storage/collections/collection_view.h"

namespace slotkv::cli {
namespace {

using Elements = std::vector<std::string>;

Status execute_words(LocalDatabase& database, std::initializer_list<std::string_view> words) {
  return database.execute_command(Arguments(words));
}

size_t parse_count(std::optional<std::string_view> text, size_t default_count) {
  return text ? std::max<int64_t>(parse_int64(*text).value_or(0), 0) : default_count;
}

// LMOVEM source destination LEFT|RIGHT LEFT|RIGHT [COUNT|EXACTLY count OBO|BULK]
Status move_list_items(LocalDatabase& database, Arguments arguments, const ListView& source) {
  const bool pops_left = equals_ignoring_case(arguments[3], "left");
  const bool pushes_left = equals_ignoring_case(arguments[4], "left");
  const size_t count =
      parse_count(arguments.size() > 6 ? std::optional(arguments[6]) : std::nullopt, 1);
  Elements items;
  for (size_t index = 0; index < std::min(count, source.count_items()); ++index) {
    items.emplace_back(source.get_item(pops_left ? index : source.count_items() - 1 - index));
  }
  if (items.empty()) {
    return Error{"it selects no item"};
  }
  if (equals_ignoring_case(arguments.back(), "bulk") && pops_left == pushes_left) {
    std::ranges::reverse(items);
  }
  // The push comes last, so a list that is emptied into itself would lose its deadline.
  const UnixTime deadline = database.find_key(arguments[1])->get_key_deadline();
  SLOTKV_RETURN_IF_ERROR(execute_words(
      database, {pops_left ? "LPOP" : "RPOP", arguments[1], std::to_string(items.size())}));
  for (const std::string& item : items) {
    SLOTKV_RETURN_IF_ERROR(
        execute_words(database, {pushes_left ? "LPUSH" : "RPUSH", arguments[2], item}));
  }
  if (arguments[1] == arguments[2] && deadline != kNoDeadline) {
    return execute_words(database,
                         {"PEXPIREAT", arguments[1], std::to_string(to_unix_ms(deadline))});
  }
  return {};
}

// Returns the rank at which a range of scores starts or, for `is_maximum`, ends.
Result<size_t> find_bound_rank(const SortedSetView& set, std::string_view text, bool is_maximum) {
  const bool is_exclusive = text.starts_with('(');
  SLOTKV_ASSIGN_OR_RETURN(const double bound, parse_double(text.substr(is_exclusive ? 1 : 0)));
  return set.find_partition_rank([&](ScoredMember member) {
    return member.score < bound || (member.score == bound && is_exclusive != is_maximum);
  });
}

// ZMOVE source destination MIN|MAX|(BYSCORE min max) [COUNT count]
Result<Elements> select_ranked_members(Arguments arguments, const SortedSetView& source) {
  const bool has_range = arguments.size() > 5 && equals_ignoring_case(arguments[3], "byscore");
  size_t first_rank = 0;
  size_t end_rank = source.count_members();
  if (has_range) {
    SLOTKV_ASSIGN_OR_RETURN(first_rank, find_bound_rank(source, arguments[4], false));
    SLOTKV_ASSIGN_OR_RETURN(end_rank, find_bound_rank(source, arguments[5], true));
  }
  const size_t count =
      parse_count(find_option_value(arguments, 4, "count"), has_range ? SIZE_MAX : 1);
  const bool is_descending = equals_ignoring_case(arguments[3], "max");
  Elements members;
  for (size_t rank = first_rank; rank < end_rank && members.size() < count; ++rank) {
    members.emplace_back(source.get_member(is_descending ? end_rank - 1 - rank : rank).name);
  }
  return members;
}

// ZMOVEMEMBER source destination [NX|XX] MEMBERS count member... [NX|XX]
Elements select_named_members(Arguments arguments, const Entry* destination) {
  Elements members;
  std::optional<bool> must_exist;
  for (size_t index = 3; index < arguments.size(); ++index) {
    if (equals_ignoring_case(arguments[index], "members") && index + 1 < arguments.size()) {
      const Arguments tail = arguments.subspan(index + 2);
      const Arguments names =
          tail.first(std::min(parse_count(arguments[index + 1], 0), tail.size()));
      members.assign(names.begin(), names.end());
      index += 1 + names.size();
    } else {
      must_exist = equals_ignoring_case(arguments[index], "xx");
    }
  }
  const bool has_members =
      destination != nullptr && destination->get_type() == ValueType::kSortedSet;
  std::erase_if(members, [&](const std::string& member) {
    return must_exist == !(has_members && SortedSetView(*destination).find_score(member));
  });
  return members;
}

Status move_members(LocalDatabase& database, Arguments arguments, const Elements& members) {
  for (const std::string& member : members) {
    const Entry* source = database.find_key(arguments[1]);
    if (const auto score =
            source != nullptr ? SortedSetView(*source).find_score(member) : std::nullopt) {
      SLOTKV_RETURN_IF_ERROR(
          execute_words(database, {"ZADD", arguments[2], DoubleText(*score).get_view(), member}));
      SLOTKV_RETURN_IF_ERROR(execute_words(database, {"ZREM", arguments[1], member}));
    }
  }
  return {};
}

}  // namespace

bool is_move_command(std::string_view name, Arguments arguments) {
  return arguments.size() > (name == "zmove" ? 3 : 4) &&
         is_one_of(name, {"lmovem", "zmove", "zmovemember"}) &&
         std::max(arguments[1].size(), arguments[2].size()) <= kMaxKeyBytes;
}

// A source logs these commands only if they have moved an element.
Status replay_move_command(LocalDatabase& database, std::string_view name, Arguments arguments) {
  const Entry* source = database.find_key(arguments[1]);
  const ValueType type = name == "lmovem" ? ValueType::kList : ValueType::kSortedSet;
  if (source == nullptr || source->get_type() != type) {
    return Error{"its source key is absent or has another type"};
  }
  if (type == ValueType::kList) {
    return move_list_items(database, arguments, ListView(*source));
  }
  SLOTKV_ASSIGN_OR_RETURN(const Elements members,
                          name == "zmove"
                              ? select_ranked_members(arguments, SortedSetView(*source))
                              : select_named_members(arguments, database.find_key(arguments[2])));
  return members.empty() ? Error{"it selects no member"}
                         : move_members(database, arguments, members);
}

}  // namespace slotkv::cli
