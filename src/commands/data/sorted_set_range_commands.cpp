// Commands that read, store or remove consecutive members of a sorted set.

#include <vector>

#include "commands/data/family_support.h"
#include "commands/data/multi_pop.h"
#include "commands/data/pair_reply.h"
#include "commands/data/set_algebra.h"
#include "commands/data/sorted_set_range.h"

namespace slotkv {
namespace {

using enum RangeKind;
using enum VisitOrder;

struct RangeOptions {
  // Options may choose these two only if the command's name does not.
  std::optional<RangeKind> kind;
  std::optional<VisitOrder> order;
  bool is_stored = false;
  bool includes_scores = false;
  int64_t offset = 0;      // A negative one skips all members.
  int64_t max_count = -1;  // A negative one is unlimited.
};

Result<RangeOptions> parse_range_options(OptionReader reader, RangeOptions options) {
  while (reader.has_more()) {
    if (!options.is_stored && reader.consume_keyword("withscores")) {
      options.includes_scores = true;
    } else if (reader.consume_keyword("limit", 2)) {
      SLOTKV_ASSIGN_OR_RETURN(options.offset, parse_integer(reader.consume_argument()));
      SLOTKV_ASSIGN_OR_RETURN(options.max_count, parse_integer(reader.consume_argument()));
    } else if (!options.order && reader.consume_keyword("rev")) {
      options.order = kDescending;
    } else if (!options.kind && reader.consume_keyword("byscore")) {
      options.kind = kScore;
    } else if (!options.kind && reader.consume_keyword("bylex")) {
      options.kind = kName;
    } else {
      return make_error(kSyntaxError);
    }
  }
  options.kind = options.kind.value_or(kRank);
  options.order = options.order.value_or(kAscending);
  if (options.kind == kRank && options.max_count != -1) {
    return Error{
        "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX"};
  }
  if (options.kind == kName && options.includes_scores) {
    return Error{"ERR syntax error, WITHSCORES not supported in combination with BYLEX"};
  }
  return options;
}

struct Selection {
  const Entry* entry = nullptr;  // Null if the key is absent.
  IndexRange ranks;
  VisitOrder order = kAscending;
  bool includes_scores = false;

  void visit_members(const std::function<void(ScoredMember)>& visitor) const {
    if (ranks.count > 0) {
      entry->get_sorted_set().visit_members(ranks.first, ranks.count, order, visitor);
    }
  }
};

// Evaluates `[destination] key start stop [option ...]`.
Result<Selection> select_range(auto& context, const RangeOptions& presets) {
  const size_t start_index = 1 + context.keys.size();
  SLOTKV_ASSIGN_OR_RETURN(const RangeOptions options,
                          parse_range_options({context.arguments, start_index + 2}, presets));
  SLOTKV_ASSIGN_OR_RETURN(const RangeBounds bounds,
                          parse_range_bounds(*options.kind, context.arguments[start_index],
                                             context.arguments[start_index + 1], *options.order));
  SLOTKV_ASSIGN_OR_RETURN(const Entry* entry, find_sorted_set(context, context.keys.size() - 1));
  IndexRange ranks = entry != nullptr ? find_ranks(entry->get_sorted_set(), bounds) : IndexRange{};
  if (options.kind != kRank) {
    ranks = ranks.get_part(*options.order, static_cast<size_t>(options.offset),
                           static_cast<size_t>(options.max_count));
  }
  return Selection{entry, ranks, *options.order, options.includes_scores};
}

Selection select_leading_members(const Entry* entry, VisitOrder order, size_t max_count) {
  const size_t member_count = entry != nullptr ? entry->get_sorted_set().count_members() : 0;
  return {entry, get_leading_range(order, max_count, member_count), order,
          /*includes_scores=*/true};
}

void write_selection(const Selection& selection, ReplyWriter& reply) {
  write_pair_array_header(selection.ranks.count, selection.includes_scores, reply);
  if (selection.entry != nullptr && !admit_range(*selection.entry, selection.ranks, {}, reply)) {
    return;
  }
  selection.visit_members(
      [&](ScoredMember member) { write_scored_member(member, selection.includes_scores, reply); });
}

void delete_selected_members(KeyWriter& writer, const SlotKey& key, const Selection& selection) {
  if (selection.entry != nullptr &&
      selection.ranks.count == selection.entry->get_sorted_set().count_members()) {
    writer.delete_key(key);
    return;
  }
  // Groups bound the working memory.
  constexpr size_t kGroupSize = 4096;
  for (size_t remaining_count = selection.ranks.count; remaining_count > 0;) {
    std::vector<ScoredMember> members =
        list_scored_members(writer.find_key(key)->get_sorted_set(),
                            {selection.ranks.first, std::min(remaining_count, kGroupSize)});
    while (count_name_bytes(members) > kMaxValueBytes) {
      members.resize(members.size() / 2);
    }
    const Result<ByteBuffer> names = copy_member_names(members);
    SLOTKV_CHECK(names);
    writer.delete_members(key, ValueType::kSortedSet, members);
    remaining_count -= members.size();
  }
}

// ZRANGE key start stop [BYSCORE | BYLEX] [REV] [LIMIT offset count] [WITHSCORES]
void execute_zrange(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Selection selection, select_range(context, {}), reply);
  write_selection(selection, reply);
}

// ZREVRANGE, Z[REV]RANGEBYSCORE and Z[REV]RANGEBYLEX: as ZRANGE without BYSCORE, BYLEX and REV
template <RangeKind kKind, VisitOrder kOrder>
void execute_preset_range(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Selection selection, select_range(context, {kKind, kOrder}), reply);
  write_selection(selection, reply);
}

void delete_selection(KeyWriter& writer, const SlotKey& key, const Selection& selection,
                      KeyEvent event) {
  if (selection.ranks.count > 0) {
    delete_selected_members(writer, key, selection);
    writer.record_removal_event(event, key);
  }
}

KeyEvent get_pop_event(VisitOrder order) {
  return order == VisitOrder::kAscending ? KeyEvent::kZpopmin : KeyEvent::kZpopmax;
}

// ZRANGESTORE destination key start stop [BYSCORE | BYLEX] [REV] [LIMIT offset count]
void execute_zrangestore(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Selection selection, select_range(context, {.is_stored = true}),
                         reply);
  SLOTKV_REPLY_IF_ERROR(
      check_collected_count(selection.ranks.count, context.writer.get_max_element_count()), reply);
  std::vector<ScoredMember> members;
  if (selection.entry != nullptr) {
    members = list_scored_members(selection.entry->get_sorted_set(), selection.ranks);
  }
  store_members(context.writer, context.keys[0], ValueType::kSortedSet, KeyEvent::kZrangestore,
                std::move(members), reply);
}

// ZCOUNT and ZLEXCOUNT: key min max
template <RangeKind kKind>
void execute_count(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Selection selection, select_range(context, {kKind}), reply);
  reply.write_count(selection.ranks.count);
}

// ZREMRANGEBYRANK, ZREMRANGEBYSCORE and ZREMRANGEBYLEX: key min max
template <RangeKind kKind>
void execute_remove(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Selection selection, select_range(context, {kKind}), reply);
  delete_selection(context.writer, context.keys[0], selection,
                   kKind == RangeKind::kRank    ? KeyEvent::kZremrangebyrank
                   : kKind == RangeKind::kScore ? KeyEvent::kZremrangebyscore
                                                : KeyEvent::kZremrangebylex);
  reply.write_count(selection.ranks.count);
}

// Writes [name, score] in both protocol versions.
void write_nested_members(const Selection& selection, ReplyWriter& reply) {
  selection.visit_members([&reply](ScoredMember member) {
    reply.write_array_header(2);
    reply.write_bulk_string(member.name);
    reply.write_double(member.score);
  });
}

// ZPOPMIN key [count], ZPOPMAX key [count]
template <VisitOrder kOrder>
void execute_pop(WriteContext& context, ReplyWriter& reply) {
  if (context.arguments.size() > 3) {
    return reply.write_error(kSyntaxError);
  }
  const bool has_count = context.arguments.size() == 3;
  SLOTKV_ASSIGN_OR_REPLY(
      const size_t count,
      parse_count(has_count ? context.arguments[2] : "1", 0, kNegativeCountError), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_sorted_set(context), reply);
  const Selection selection = select_leading_members(entry, kOrder, count);
  has_count || entry == nullptr ? write_selection(selection, reply)
                                : write_nested_members(selection, reply);
  delete_selection(context.writer, context.keys[0], selection, get_pop_event(kOrder));
}

// BZPOPMIN and BZPOPMAX: key [key ...] timeout
template <VisitOrder kOrder>
void execute_blocking_pop(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const MultiPop pop,
                         prepare_blocking_pop(context, ValueType::kSortedSet, kOrder), reply);
  if (pop.key == nullptr) {
    return reply.write_null_array();
  }
  const Selection selection = select_leading_members(pop.entry, kOrder, 1);
  reply.write_array_header(3);
  reply.write_bulk_string(pop.key->get_name());
  selection.visit_members([&reply](ScoredMember member) {
    reply.write_bulk_string(member.name);
    reply.write_double(member.score);
  });
  delete_selection(context.writer, *pop.key, selection, get_pop_event(kOrder));
}

// ZMPOP numkeys key [key ...] MIN | MAX [COUNT count], and BZMPOP with a timeout before those
template <bool kHasTimeout>
void execute_zmpop(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(
      const MultiPop pop,
      prepare_multi_pop(context, ValueType::kSortedSet, {"min", "max"}, kHasTimeout), reply);
  if (pop.key == nullptr) {
    return reply.write_null_array();
  }
  const Selection selection = select_leading_members(pop.entry, pop.order, pop.max_count);
  reply.write_array_header(2);
  reply.write_bulk_string(pop.key->get_name());
  reply.write_array_header(selection.ranks.count);
  write_nested_members(selection, reply);
  delete_selection(context.writer, *pop.key, selection, get_pop_event(pop.order));
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"bzmpop", -5, execute_zmpop<true>, kCountedKeysAfterTimeout, kBlocking,
     "Like ZMPOP, but waits for a member."},
    {"bzpopmax", -3, execute_blocking_pop<kDescending>, kKeysBeforeTimeout, kFastBlocking,
     "Pops the highest-scored member of the first existing key, or waits for one."},
    {"bzpopmin", -3, execute_blocking_pop<kAscending>, kKeysBeforeTimeout, kFastBlocking,
     "Pops the lowest-scored member of the first existing key, or waits for one."},
    {"zcount", 4, execute_count<kScore>, kOneKey, kFast, "Counts the members in a score range."},
    {"zlexcount", 4, execute_count<kName>, kOneKey, kFast, "Counts the members in a name range."},
    {"zmpop", -4, execute_zmpop<false>, kCountedKeys, kSlow,
     "Pops members from the first existing key."},
    {"zpopmax", -2, execute_pop<kDescending>, kOneKey, kFast, "Pops the highest-scored members."},
    {"zpopmin", -2, execute_pop<kAscending>, kOneKey, kFast, "Pops the lowest-scored members."},
    {"zrange", -4, execute_zrange, kOneKey, kSlow, "Returns a range by rank, score or name."},
    {"zrangebylex", -4, execute_preset_range<kName, kAscending>, kOneKey, kSlow,
     "Same as ZRANGE with BYLEX."},
    {"zrangebyscore", -4, execute_preset_range<kScore, kAscending>, kOneKey, kSlow,
     "Same as ZRANGE with BYSCORE."},
    {"zrangestore", -5, execute_zrangestore, kTwoKeys, kSlowGrowing, "Stores a range."},
    {"zremrangebylex", 4, execute_remove<kName>, kOneKey, kSlow, "Removes a range by name."},
    {"zremrangebyrank", 4, execute_remove<kRank>, kOneKey, kSlow, "Removes a range by rank."},
    {"zremrangebyscore", 4, execute_remove<kScore>, kOneKey, kSlow, "Removes a range by score."},
    {"zrevrange", -4, execute_preset_range<kRank, kDescending>, kOneKey, kSlow,
     "Same as ZRANGE with REV."},
    {"zrevrangebylex", -4, execute_preset_range<kName, kDescending>, kOneKey, kSlow,
     "Same as ZRANGE with BYLEX REV."},
    {"zrevrangebyscore", -4, execute_preset_range<kScore, kDescending>, kOneKey, kSlow,
     "Same as ZRANGE with BYSCORE REV."},
});

}  // namespace

std::span<const CommandSpec> get_sorted_set_range_commands() { return kCommands; }

}  // namespace slotkv
