// Commands on individual members of a sorted set.

#include <cmath>
#include <vector>

#include "commands/data/family_support.h"
#include "commands/data/pair_reply.h"
#include "commands/data/sampling.h"
#include "commands/data/scan_options.h"
#include "commands/data/sorted_set_range.h"
#include "protocol/double_text.h"

namespace slotkv {
namespace {

// `entry` is a sorted set or null.
std::optional<double> find_score(const Entry* entry, std::string_view name) {
  return entry != nullptr ? entry->get_sorted_set().find_score(name) : std::nullopt;
}

void write_optional_score(std::optional<double> score, ReplyWriter& reply) {
  score ? reply.write_double(*score) : reply.write_null();
}

struct AddOptions {
  bool requires_absent = false;   // NX
  bool requires_present = false;  // XX
  bool requires_greater = false;  // GT
  bool requires_less = false;     // LT
  bool counts_updates = false;    // CH
  bool increments = false;        // INCR
};

AddOptions consume_add_options(OptionReader& reader, AddOptions options) {
  while (true) {
    if (reader.consume_keyword("nx")) {
      options.requires_absent = true;
    } else if (reader.consume_keyword("xx")) {
      options.requires_present = true;
    } else if (reader.consume_keyword("gt")) {
      options.requires_greater = true;
    } else if (reader.consume_keyword("lt")) {
      options.requires_less = true;
    } else if (reader.consume_keyword("ch")) {
      options.counts_updates = true;
    } else if (reader.consume_keyword("incr")) {
      options.increments = true;
    } else {
      return options;
    }
  }
}

// `pairs` alternates scores and members.
Status check_add_request(const AddOptions& options, Arguments pairs) {
  if (pairs.empty() || pairs.size() % 2 != 0) {
    return make_error(kSyntaxError);
  }
  if (options.requires_absent && options.requires_present) {
    return Error{"ERR XX and NX options at the same time are not compatible"};
  }
  if (options.requires_absent + options.requires_greater + options.requires_less > 1) {
    return Error{"ERR GT, LT, and/or NX options at the same time are not compatible"};
  }
  if (options.increments && pairs.size() > 2) {
    return Error{"ERR INCR option supports a single increment-element pair"};
  }
  for (size_t index = 0; index < pairs.size(); index += 2) {
    SLOTKV_RETURN_IF_ERROR(parse_double(pairs[index]));
  }
  return {};
}

// Returns the member's new score, which may be NaN, or nullopt if a condition fails.
std::optional<double> compute_new_score(const AddOptions& options, std::optional<double> old_score,
                                        double argument) {
  if (!old_score) {
    return options.requires_present ? std::nullopt : std::optional(argument);
  }
  const double score = options.increments ? *old_score + argument : argument;
  if (options.requires_absent || (options.requires_greater && score <= *old_score) ||
      (options.requires_less && score >= *old_score)) {
    return std::nullopt;
  }
  return score;
}

// ZADD key [NX | XX] [GT | LT] [CH] [INCR] score member [score member ...]
// ZINCRBY key increment member
template <bool kIncrements>
void execute_zadd(WriteContext& context, ReplyWriter& reply) {
  OptionReader reader(context.arguments, 2);
  const AddOptions options = consume_add_options(reader, {.increments = kIncrements});
  const Arguments pairs = reader.get_remaining();
  SLOTKV_REPLY_IF_ERROR(check_add_request(options, pairs), reply);
  size_t changed_count = 0;
  bool has_changed = false;
  std::optional<double> new_score;
  for (size_t index = 0; index < pairs.size(); index += 2) {
    SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_sorted_set(context), reply);
    const std::optional<double> old_score = find_score(entry, pairs[index + 1]);
    new_score = compute_new_score(options, old_score, *parse_double(pairs[index]));
    if (new_score && std::isnan(*new_score)) {
      return reply.write_error("ERR resulting score is not a number (NaN)");
    }
    if (new_score && new_score != old_score) {
      // Adding zero converts -0 to 0.
      context.writer.set_sorted_set_score(context.keys[0], pairs[index + 1], *new_score + 0.0);
      changed_count += !old_score || options.counts_updates;
      has_changed = true;
    }
  }
  if (has_changed) {
    context.writer.record_event(options.increments ? KeyEvent::kZincr : KeyEvent::kZadd,
                                context.keys[0]);
  }
  options.increments ? write_optional_score(new_score, reply) : reply.write_count(changed_count);
}

// ZREM key member [member ...]
void execute_zrem(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_REPLY_IF_ERROR(find_sorted_set(context), reply);
  size_t deleted_count = 0;
  for (const std::string_view name : context.arguments.subspan(2)) {
    deleted_count += context.writer.delete_sorted_set_member(context.keys[0], name);
  }
  if (deleted_count > 0) {
    context.writer.record_removal_event(KeyEvent::kZrem, context.keys[0]);
  }
  reply.write_count(deleted_count);
}

// ZCARD key
void execute_zcard(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_sorted_set(context), reply);
  reply.write_count(entry != nullptr ? entry->get_sorted_set().count_members() : 0);
}

// ZSCORE key member
void execute_zscore(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_sorted_set(context), reply);
  write_optional_score(find_score(entry, context.arguments[2]), reply);
}

// ZMSCORE key member [member ...]
void execute_zmscore(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_sorted_set(context), reply);
  reply.write_array_header(context.arguments.size() - 2);
  for (const std::string_view name : context.arguments.subspan(2)) {
    write_optional_score(find_score(entry, name), reply);
  }
}

// ZRANK and ZREVRANK: key member [WITHSCORE]
template <VisitOrder kOrder>
void execute_zrank(ReadContext& context, ReplyWriter& reply) {
  if (context.arguments.size() > 4) {
    return reply.write_error(make_arity_error(context.arguments[0]));
  }
  const bool includes_score = context.arguments.size() == 4;
  if (includes_score && !equals_ignoring_case(context.arguments[3], "withscore")) {
    return reply.write_error(kSyntaxError);
  }
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_sorted_set(context), reply);
  const std::string_view name = context.arguments[2];
  const std::optional<size_t> rank =
      entry != nullptr ? entry->get_sorted_set().find_rank(name) : std::nullopt;
  if (!rank) {
    return includes_score ? reply.write_null_array() : reply.write_null();
  }
  const size_t ordered_rank = kOrder == VisitOrder::kAscending
                                  ? *rank
                                  : entry->get_sorted_set().count_members() - 1 - *rank;
  if (!includes_score) {
    return reply.write_count(ordered_rank);
  }
  reply.write_array_header(2);
  reply.write_count(ordered_rank);
  write_optional_score(find_score(entry, name), reply);
}

// ZSCAN key cursor [MATCH pattern] [COUNT count] [NOSCORES]
void execute_zscan(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const CollectionScan scan,
                         prepare_collection_scan(context, ValueType::kSortedSet), reply);
  if (scan.entry == nullptr) {
    return write_scan_header(scan.deferred_cursor, 0, reply);
  }
  std::vector<ScoredMember> members;
  const uint64_t next_cursor = scan.entry->get_sorted_set().scan_members(
      scan.cursor, scan.options.count, [&](ScoredMember member) {
        if (scan.selects_element(context.reader, member.name)) {
          members.push_back(member);
        }
      });
  write_scan_header(kElementCursorCodec.encode_cursor(context.reader, next_cursor),
                    members.size() * (scan.options.omits_values ? 1 : 2), reply);
  for (const ScoredMember& member : members) {
    reply.write_bulk_string(member.name);
    if (!scan.options.omits_values) {
      reply.write_bulk_string(DoubleText(member.score).get_view());
    }
  }
}

Result<std::vector<ScoredMember>> sample_members(const SortedSetView& set,
                                                 const SampleRequest& request, Random& random,
                                                 const KeyReader& reader) {
  const auto list_members = [&set] { return list_scored_members(set, {0, set.count_members()}); };
  const auto draw_member = [&] { return set.sample_member(random); };
  return draw_samples<ScoredMember>(
      {set.count_members(), draw_member, list_members, &ScoredMember::name}, request, random,
      reader);
}

// ZRANDMEMBER key [count [WITHSCORES]]
void execute_zrandmember(ReadContext& context, ReplyWriter& reply) {
  if (context.arguments.size() == 2) {
    SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_sorted_set(context), reply);
    return entry
               ? reply.write_bulk_string(entry->get_sorted_set().sample_member(context.random).name)
               : reply.write_null();
  }
  SLOTKV_ASSIGN_OR_REPLY(const SampleRequest request,
                         parse_sample_request(context.arguments, "withscores"), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_sorted_set(context), reply);
  if (entry == nullptr) {
    return reply.write_array_header(0);
  }
  SLOTKV_ASSIGN_OR_REPLY(
      const std::vector<ScoredMember> members,
      sample_members(entry->get_sorted_set(), request, context.random, context.reader), reply);
  write_scored_members(members, request.includes_values, reply);
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"zadd", -4, execute_zadd<false>, kOneKey, kFastGrowing, "Adds members or updates scores."},
    {"zcard", 2, execute_zcard, kOneKey, kFast, "Returns the number of members."},
    {"zincrby", 4, execute_zadd<true>, kOneKey, kFastGrowing, "Adds to the score of a member."},
    {"zmscore", -3, execute_zmscore, kOneKey, kFast, "Returns the scores of several members."},
    {"zrandmember", -2, execute_zrandmember, kOneKey, kSlow, "Returns random members."},
    {"zrank", -3, execute_zrank<VisitOrder::kAscending>, kOneKey, kFast,
     "Returns a member's rank from the lowest score."},
    {"zrem", -3, execute_zrem, kOneKey, kFast, "Removes members."},
    {"zrevrank", -3, execute_zrank<VisitOrder::kDescending>, kOneKey, kFast,
     "Returns a member's rank from the highest score."},
    {"zscan", -3, execute_zscan, kOneKey, kSlow, "Iterates over members."},
    {"zscore", 3, execute_zscore, kOneKey, kFast, "Returns the score of a member."},
});

}  // namespace

std::span<const CommandSpec> get_sorted_set_commands() { return kCommands; }

}  // namespace slotkv
