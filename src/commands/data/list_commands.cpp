// An end of a list is the VisitOrder that starts from it: kAscending is the left end.

#include <cstdlib>
#include <string>
#include <vector>

#include "commands/data/family_support.h"
#include "commands/data/index_range.h"
#include "commands/data/multi_pop.h"

namespace slotkv {
namespace {

constexpr VisitOrder kLeft = VisitOrder::kAscending;
constexpr VisitOrder kRight = VisitOrder::kDescending;
constexpr EndNames kListEnds{"left", "right"};

// `entry` is a list or null.
size_t count_items(const Entry* entry) {
  return entry != nullptr ? entry->get_list().count_items() : 0;
}

void write_items(const Entry& entry, IndexRange range, VisitOrder order, ReplyWriter& reply) {
  constexpr size_t kMinReservedItemCount = 10'000;
  reply.write_array_header(range.count);
  if (!admit_range(entry, range, {}, reply)) {
    return;
  }
  const ListView list = entry.get_list();
  if (range.count >= kMinReservedItemCount) {
    size_t byte_count = 0;
    list.visit_items(range.first, range.count, order, [&byte_count](std::string_view item) {
      byte_count += item.size();
      return true;
    });
    reply.reserve_bulk_strings(range.count, byte_count);
  }
  list.visit_items(range.first, range.count, order, [&reply](std::string_view item) {
    reply.write_bulk_string(item);
    return true;
  });
}

struct ItemSearch {
  VisitOrder order = kLeft;
  size_t skipped_match_count = 0;
  size_t max_match_count = 1;
  size_t max_examined_count = SIZE_MAX;
};

// Returns the indexes of the items equal to `target`, in the order of the search. Stops once
// they exceed the element limit of `reader`.
std::vector<size_t> find_items(const KeyReader& reader, const ListView& list,
                               std::string_view target, ItemSearch search) {
  const IndexRange range =
      get_leading_range(search.order, search.max_examined_count, list.count_items());
  std::vector<size_t> indexes;
  size_t examined_count = 0;
  size_t match_count = 0;
  list.visit_items(range.first, range.count, search.order, [&](std::string_view item) {
    if (item == target && ++match_count > search.skipped_match_count) {
      indexes.push_back(range.get_part(search.order, examined_count, 1).first);
    }
    ++examined_count;
    return indexes.size() < std::min(search.max_match_count, reader.get_max_element_count() + 1);
  });
  return indexes;
}

KeyEvent get_push_event(VisitOrder end) {
  return end == kLeft ? KeyEvent::kLpush : KeyEvent::kRpush;
}
KeyEvent get_pop_event(VisitOrder end) { return end == kLeft ? KeyEvent::kLpop : KeyEvent::kRpop; }

// LPUSH, RPUSH, LPUSHX and RPUSHX: key item [item ...]
template <VisitOrder kEnd, bool kCreatesKey>
void execute_push(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_list(context), reply);
  size_t item_count = count_items(entry);
  if (entry != nullptr || kCreatesKey) {
    for (const std::string_view item : context.arguments.subspan(2)) {
      context.writer.insert_list_item(context.keys[0], kEnd == kLeft ? 0 : item_count, item);
      ++item_count;
    }
    context.writer.record_event(get_push_event(kEnd), context.keys[0]);
  }
  reply.write_count(item_count);
}

// Removes up to `pop.max_count` items and replies with an array of them.
void pop_items(WriteContext& context, const MultiPop& pop, ReplyWriter& reply) {
  const IndexRange range = get_leading_range(pop.order, pop.max_count, count_items(pop.entry));
  write_items(*pop.entry, range, pop.order, reply);
  if (range.count > 0) {
    context.writer.erase_list_items(*pop.key, range.first, range.count);
    context.writer.record_removal_event(get_pop_event(pop.order), *pop.key);
  }
}

// Removes the item at `end` of the list `entry`, and replies with it.
void pop_item(WriteContext& context, const SlotKey& key, const Entry& entry, VisitOrder end,
              ReplyWriter& reply) {
  const size_t index = end == kLeft ? 0 : count_items(&entry) - 1;
  reply.write_bulk_string(entry.get_list().get_item(index));
  context.writer.erase_list_items(key, index, 1);
  context.writer.record_removal_event(get_pop_event(end), key);
}

// LPOP key [count], RPOP key [count]
template <VisitOrder kEnd>
void execute_pop(WriteContext& context, ReplyWriter& reply) {
  if (context.arguments.size() > 3) {
    return reply.write_error(make_arity_error(context.arguments[0]));
  }
  if (context.arguments.size() == 3) {
    SLOTKV_ASSIGN_OR_REPLY(const size_t count,
                           parse_count(context.arguments[2], 0, kNegativeCountError), reply);
    SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_list(context), reply);
    return entry ? pop_items(context, {&context.keys[0], entry, kEnd, count}, reply)
                 : reply.write_null_array();
  }
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_list(context), reply);
  entry != nullptr ? pop_item(context, context.keys[0], *entry, kEnd, reply) : reply.write_null();
}

// BLPOP and BRPOP: key [key ...] timeout
template <VisitOrder kEnd>
void execute_blocking_pop(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const MultiPop pop, prepare_blocking_pop(context, ValueType::kList, kEnd),
                         reply);
  if (pop.key == nullptr) {
    return reply.write_null_array();
  }
  reply.write_array_header(2);
  reply.write_bulk_string(pop.key->get_name());
  pop_item(context, *pop.key, *pop.entry, kEnd, reply);
}

// LMPOP numkeys key [key ...] LEFT | RIGHT [COUNT count], and BLMPOP with a timeout before those
template <bool kHasTimeout>
void execute_lmpop(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const MultiPop pop,
                         prepare_multi_pop(context, ValueType::kList, kListEnds, kHasTimeout),
                         reply);
  if (pop.key == nullptr) {
    return reply.write_null_array();
  }
  reply.write_array_header(2);
  reply.write_bulk_string(pop.key->get_name());
  pop_items(context, pop, reply);
}

// If `kHasTimeout`, the last argument is a timeout.
template <bool kHasTimeout>
void move_item(WriteContext& context, VisitOrder source_end, VisitOrder destination_end,
               ReplyWriter& reply) {
  std::chrono::milliseconds timeout{};
  if constexpr (kHasTimeout) {
    SLOTKV_ASSIGN_OR_REPLY(timeout, parse_timeout(context.arguments.back()), reply);
  }
  SLOTKV_ASSIGN_OR_REPLY(const Entry* source, find_list(context, 0), reply);
  if (source == nullptr) {
    if constexpr (kHasTimeout) {
      context.block_on_keys({.timeout = timeout, .max_key_count = 1});
    }
    return reply.write_null();
  }
  SLOTKV_ASSIGN_OR_REPLY(const Entry* destination, find_list(context, 1), reply);
  const std::string_view item =
      source->get_list().get_item(source_end == kLeft ? 0 : count_items(source) - 1);
  reply.write_bulk_string(item);
  // Inserting first keeps a rotated one-item list, and so its deadline, in existence.
  KeyWriter& writer = context.writer;
  writer.insert_list_item(context.keys[1], destination_end == kLeft ? 0 : count_items(destination),
                          item);
  writer.record_event(get_push_event(destination_end), context.keys[1]);
  const size_t source_count = count_items(writer.find_key(context.keys[0]));
  writer.erase_list_items(context.keys[0], source_end == kLeft ? 0 : source_count - 1, 1);
  writer.record_removal_event(get_pop_event(source_end), context.keys[0]);
}

// LMOVE source destination LEFT | RIGHT LEFT | RIGHT, and BLMOVE with a timeout after those
template <bool kHasTimeout>
void execute_lmove(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const VisitOrder source_end, parse_end(context.arguments[3], kListEnds),
                         reply);
  SLOTKV_ASSIGN_OR_REPLY(const VisitOrder destination_end,
                         parse_end(context.arguments[4], kListEnds), reply);
  move_item<kHasTimeout>(context, source_end, destination_end, reply);
}

// RPOPLPUSH source destination, BRPOPLPUSH source destination timeout
template <bool kHasTimeout>
void execute_rpoplpush(WriteContext& context, ReplyWriter& reply) {
  move_item<kHasTimeout>(context, kRight, kLeft, reply);
}

// LINSERT key BEFORE | AFTER pivot item
void execute_linsert(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const VisitOrder side,
                         parse_end(context.arguments[2], {"before", "after"}), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_list(context), reply);
  if (entry == nullptr) {
    return reply.write_integer(0);
  }
  const std::vector<size_t> indexes =
      find_items(context.writer, entry->get_list(), context.arguments[3], {});
  if (indexes.empty()) {
    return reply.write_integer(-1);
  }
  reply.write_count(count_items(entry) + 1);
  context.writer.insert_list_item(context.keys[0], indexes[0] + (side == kLeft ? 0 : 1),
                                  context.arguments[4]);
  context.writer.record_event(KeyEvent::kLinsert, context.keys[0]);
}

// LSET key index item
void execute_lset(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_list(context), reply);
  if (entry == nullptr) {
    return reply.write_error(kNoSuchKeyError);
  }
  SLOTKV_ASSIGN_OR_REPLY(const int64_t index, parse_integer(context.arguments[2]), reply);
  const IndexRange range = clamp_index_range(index, index, count_items(entry));
  if (range.count == 0) {
    return reply.write_error("ERR index out of range");
  }
  context.writer.set_list_item(context.keys[0], range.first, context.arguments[3]);
  context.writer.record_event(KeyEvent::kLset, context.keys[0]);
  reply.write_ok();
}

// LREM key count item
void execute_lrem(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const int64_t count,
                         parse_bounded_integer(context.arguments[2], -INT64_MAX, INT64_MAX), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_list(context), reply);
  if (entry == nullptr) {
    return reply.write_integer(0);
  }
  const ItemSearch search{.order = count < 0 ? kRight : kLeft,
                          .max_match_count = convert_zero_to_unlimited(std::abs(count))};
  std::vector<size_t> indexes =
      find_items(context.writer, entry->get_list(), context.arguments[3], search);
  SLOTKV_REPLY_IF_ERROR(
      check_collected_count(indexes.size(), context.writer.get_max_element_count()), reply);
  std::ranges::sort(indexes, std::greater());  // Erasing shifts the later indexes.
  // Adjacent items share one effect and one undo record.
  size_t run_length = 0;
  for (size_t position = 0; position < indexes.size(); ++position) {
    ++run_length;
    if (position + 1 == indexes.size() || indexes[position + 1] + 1 != indexes[position]) {
      context.writer.erase_list_items(context.keys[0], indexes[position],
                                      std::exchange(run_length, 0));
    }
  }
  if (!indexes.empty()) {
    context.writer.record_removal_event(KeyEvent::kLrem, context.keys[0]);
  }
  reply.write_count(indexes.size());
}

// LTRIM key start stop
void execute_ltrim(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const int64_t first, parse_integer(context.arguments[2]), reply);
  SLOTKV_ASSIGN_OR_REPLY(const int64_t last, parse_integer(context.arguments[3]), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_list(context), reply);
  const size_t item_count = count_items(entry);
  const IndexRange kept = clamp_index_range(first, last, item_count);
  if (kept.get_end() < item_count) {
    context.writer.erase_list_items(context.keys[0], kept.get_end(), item_count - kept.get_end());
  }
  if (kept.first > 0) {
    context.writer.erase_list_items(context.keys[0], 0, kept.first);
  }
  if (item_count > 0) {
    context.writer.record_removal_event(KeyEvent::kLtrim, context.keys[0]);
  }
  reply.write_ok();
}

// LLEN key
void execute_llen(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_list(context), reply);
  reply.write_count(count_items(entry));
}

// LINDEX key index
void execute_lindex(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_list(context), reply);
  if (entry == nullptr) {
    return reply.write_null();
  }
  SLOTKV_ASSIGN_OR_REPLY(const int64_t index, parse_integer(context.arguments[2]), reply);
  const IndexRange range = clamp_index_range(index, index, count_items(entry));
  range.count == 0 ? reply.write_null()
                   : reply.write_bulk_string(entry->get_list().get_item(range.first));
}

// LRANGE key start stop
void execute_lrange(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const int64_t first, parse_integer(context.arguments[2]), reply);
  SLOTKV_ASSIGN_OR_REPLY(const int64_t last, parse_integer(context.arguments[3]), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_list(context), reply);
  if (entry == nullptr) {
    return reply.write_array_header(0);
  }
  write_items(*entry, clamp_index_range(first, last, count_items(entry)), kLeft, reply);
}

struct PositionQuery {
  ItemSearch search;
  bool returns_array = false;
};

Result<PositionQuery> parse_position_query(Arguments arguments) {
  PositionQuery query;
  for (OptionReader reader(arguments, 3); reader.has_more();) {
    if (reader.consume_keyword("rank", 1)) {
      SLOTKV_ASSIGN_OR_RETURN(const int64_t rank, parse_bounded_integer(reader.consume_argument(),
                                                                        -INT64_MAX, INT64_MAX));
      if (rank == 0) {
        return Error{
            "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or "
            "use negative to start from the end of the list"};
      }
      query.search.order = rank < 0 ? kRight : kLeft;
      query.search.skipped_match_count = std::abs(rank) - 1;
    } else if (reader.consume_keyword("count", 1)) {
      SLOTKV_ASSIGN_OR_RETURN(query.search.max_match_count,
                              parse_limit(reader.consume_argument(), "COUNT"));
      query.returns_array = true;
    } else if (reader.consume_keyword("maxlen", 1)) {
      SLOTKV_ASSIGN_OR_RETURN(query.search.max_examined_count,
                              parse_limit(reader.consume_argument(), "MAXLEN"));
    } else {
      return make_error(kSyntaxError);
    }
  }
  return query;
}

// LPOS key item [RANK rank] [COUNT count] [MAXLEN length]
void execute_lpos(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const PositionQuery query, parse_position_query(context.arguments), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_list(context), reply);
  std::vector<size_t> indexes;
  if (entry != nullptr) {
    indexes = find_items(context.reader, entry->get_list(), context.arguments[2], query.search);
  }
  if (!query.returns_array) {
    return indexes.empty() ? reply.write_null() : reply.write_count(indexes[0]);
  }
  SLOTKV_REPLY_IF_ERROR(
      check_collected_count(indexes.size(), context.reader.get_max_element_count()), reply);
  reply.write_array_header(indexes.size());
  for (const size_t index : indexes) {
    reply.write_count(index);
  }
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"blmove", 6, execute_lmove<true>, kTwoKeys, kBlockingGrowing,
     "Like LMOVE, but waits for an item."},
    {"blmpop", -5, execute_lmpop<true>, kCountedKeysAfterTimeout, kBlocking,
     "Like LMPOP, but waits for an item."},
    {"blpop", -3, execute_blocking_pop<kLeft>, kKeysBeforeTimeout, kBlocking,
     "Pops the first item of the first existing list, or waits for one."},
    {"brpop", -3, execute_blocking_pop<kRight>, kKeysBeforeTimeout, kBlocking,
     "Pops the last item of the first existing list, or waits for one."},
    {"brpoplpush", 4, execute_rpoplpush<true>, kTwoKeys, kBlockingGrowing,
     "Same as BLMOVE with RIGHT LEFT."},
    {"lindex", 3, execute_lindex, kOneKey, kSlow, "Returns the item at an index."},
    {"linsert", 5, execute_linsert, kOneKey, kSlowGrowing, "Inserts an item next to another."},
    {"llen", 2, execute_llen, kOneKey, kFast, "Returns the number of items."},
    {"lmove", 5, execute_lmove<false>, kTwoKeys, kSlowGrowing,
     "Moves an item between ends of lists."},
    {"lmpop", -4, execute_lmpop<false>, kCountedKeys, kSlow,
     "Pops items from the first existing list."},
    {"lpop", -2, execute_pop<kLeft>, kOneKey, kFast, "Removes and returns the first items."},
    {"lpos", -3, execute_lpos, kOneKey, kSlow, "Returns the indexes of matching items."},
    {"lpush", -3, execute_push<kLeft, true>, kOneKey, kFastGrowing, "Prepends items."},
    {"lpushx", -3, execute_push<kLeft, false>, kOneKey, kFastGrowing,
     "Prepends items to an existing list."},
    {"lrange", 4, execute_lrange, kOneKey, kSlow, "Returns a range of items."},
    {"lrem", 4, execute_lrem, kOneKey, kSlow, "Removes matching items."},
    {"lset", 4, execute_lset, kOneKey, kSlowGrowing, "Replaces the item at an index."},
    {"ltrim", 4, execute_ltrim, kOneKey, kSlow, "Removes the items outside a range."},
    {"rpop", -2, execute_pop<kRight>, kOneKey, kFast, "Removes and returns the last items."},
    {"rpoplpush", 3, execute_rpoplpush<false>, kTwoKeys, kSlowGrowing,
     "Same as LMOVE with RIGHT LEFT."},
    {"rpush", -3, execute_push<kRight, true>, kOneKey, kFastGrowing, "Appends items."},
    {"rpushx", -3, execute_push<kRight, false>, kOneKey, kFastGrowing,
     "Appends items to an existing list."},
});

}  // namespace

std::span<const CommandSpec> get_list_commands() { return kCommands; }

}  // namespace slotkv
