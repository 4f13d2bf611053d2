// Commands on the members of a set. Those that combine sets are in set_algebra_commands.cpp.

#include <string>
#include <vector>

#include "commands/data/family_support.h"
#include "commands/data/sampling.h"
#include "commands/data/scan_options.h"
#include "commands/data/set_algebra.h"

namespace slotkv {
namespace {

// `entry` is a set or null in these three functions.

bool has_member(const Entry* entry, std::string_view name) {
  return entry != nullptr && entry->get_set().has_member(name);
}

size_t count_members(const Entry* entry) {
  return entry != nullptr ? entry->get_set().count_members() : 0;
}

Result<std::vector<std::string_view>> sample_members(const Entry* entry,
                                                     const SampleRequest& request, Random& random,
                                                     const KeyReader& reader) {
  if (entry == nullptr) {
    return std::vector<std::string_view>();
  }
  const SetView set = entry->get_set();
  const auto list_members = [&set] {
    std::vector<std::string_view> names;
    set.visit_members([&names](std::string_view name) { names.push_back(name); });
    return names;
  };
  const auto draw_member = [&] {
    reader.report_work(1, 0);  // A draw takes longer in a larger table.
    return set.sample_member(random);
  };
  return draw_samples<std::string_view>(
      {set.count_members(), draw_member, list_members, std::identity()}, request, random, reader);
}

void write_names(std::span<const std::string_view> names, ReplyWriter& reply) {
  for (const std::string_view name : names) {
    reply.write_bulk_string(name);
  }
}

// SADD key member [member ...]
void execute_sadd(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_REPLY_IF_ERROR(find_set(context), reply);
  size_t added_count = 0;
  for (const std::string_view name : context.arguments.subspan(2)) {
    added_count += context.writer.add_set_member(context.keys[0], name);
  }
  if (added_count > 0) {
    context.writer.record_event(KeyEvent::kSadd, context.keys[0]);
  }
  reply.write_count(added_count);
}

// SREM key member [member ...]
void execute_srem(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_REPLY_IF_ERROR(find_set(context), reply);
  size_t deleted_count = 0;
  for (const std::string_view name : context.arguments.subspan(2)) {
    deleted_count += context.writer.delete_set_member(context.keys[0], name);
  }
  if (deleted_count > 0) {
    context.writer.record_removal_event(KeyEvent::kSrem, context.keys[0]);
  }
  reply.write_count(deleted_count);
}

// SMOVE source destination member
void execute_smove(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* source, find_set(context, 0), reply);
  if (source == nullptr) {
    return reply.write_integer(0);
  }
  SLOTKV_ASSIGN_OR_REPLY(const Entry* destination, find_set(context, 1), reply);
  const std::string_view name = context.arguments[3];
  const bool is_member = has_member(source, name);
  if (is_member && source != destination) {
    context.writer.delete_set_member(context.keys[0], name);
    context.writer.record_removal_event(KeyEvent::kSrem, context.keys[0]);
    if (context.writer.add_set_member(context.keys[1], name)) {
      context.writer.record_event(KeyEvent::kSadd, context.keys[1]);
    }
  }
  reply.write_integer(is_member);
}

// SPOP key [count]
void execute_spop(WriteContext& context, ReplyWriter& reply) {
  if (context.arguments.size() > 3) {
    return reply.write_error(kSyntaxError);
  }
  if (context.arguments.size() == 2) {
    SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_set(context), reply);
    if (entry == nullptr) {
      return reply.write_null();
    }
    const std::string_view name = entry->get_set().sample_member(context.random);
    reply.write_bulk_string(name);
    context.writer.delete_set_member(context.keys[0], name);
    context.writer.record_removal_event(KeyEvent::kSpop, context.keys[0]);
    return;
  }
  SLOTKV_ASSIGN_OR_REPLY(const size_t count,
                         parse_count(context.arguments[2], 0, kNegativeCountError), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_set(context), reply);
  SLOTKV_ASSIGN_OR_REPLY(const std::vector<std::string_view> names,
                         sample_members(entry, {count}, context.random, context.writer), reply);
  reply.write_set_header(names.size());
  write_names(names, reply);
  std::vector<ScoredMember> members(names.size());
  std::ranges::transform(names, members.begin(),
                         [](std::string_view name) { return ScoredMember{name}; });
  SLOTKV_ASSIGN_OR_REPLY(const ByteBuffer copied_names, copy_member_names(members), reply);
  context.writer.delete_members(context.keys[0], ValueType::kSet, members);
  if (!members.empty()) {
    context.writer.record_removal_event(KeyEvent::kSpop, context.keys[0]);
  }
}

// SRANDMEMBER key [count]
void execute_srandmember(ReadContext& context, ReplyWriter& reply) {
  if (context.arguments.size() > 3) {
    return reply.write_error(kSyntaxError);
  }
  if (context.arguments.size() == 2) {
    SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_set(context), reply);
    return entry ? reply.write_bulk_string(entry->get_set().sample_member(context.random))
                 : reply.write_null();
  }
  SLOTKV_ASSIGN_OR_REPLY(const SampleRequest request, parse_sample_request(context.arguments, ""),
                         reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_set(context), reply);
  SLOTKV_ASSIGN_OR_REPLY(const std::vector<std::string_view> names,
                         sample_members(entry, request, context.random, context.reader), reply);
  reply.write_array_header(names.size());
  write_names(names, reply);
}

// SCARD key
void execute_scard(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_set(context), reply);
  reply.write_count(count_members(entry));
}

// SISMEMBER key member
void execute_sismember(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_set(context), reply);
  reply.write_integer(has_member(entry, context.arguments[2]));
}

// SMISMEMBER key member [member ...]
void execute_smismember(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_set(context), reply);
  reply.write_array_header(context.arguments.size() - 2);
  for (const std::string_view name : context.arguments.subspan(2)) {
    reply.write_integer(has_member(entry, name));
  }
}

// SMEMBERS key
void execute_smembers(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_set(context), reply);
  reply.write_set_header(count_members(entry));
  if (entry != nullptr && admit_value(context.reader, *entry, {}, reply)) {
    entry->get_set().visit_members(
        [&reply](std::string_view name) { reply.write_bulk_string(name); });
  }
}

// SSCAN key cursor [MATCH pattern] [COUNT count]
void execute_sscan(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const CollectionScan scan,
                         prepare_collection_scan(context, ValueType::kSet), reply);
  if (scan.entry == nullptr) {
    return write_scan_header(scan.deferred_cursor, 0, reply);
  }
  std::vector<std::string_view> names;
  const uint64_t next_cursor = scan.entry->get_set().scan_members(
      scan.cursor, scan.options.count, [&](std::string_view name) {
        if (scan.selects_element(context.reader, name)) {
          names.push_back(name);
        }
      });
  write_scan_header(kElementCursorCodec.encode_cursor(context.reader, next_cursor), names.size(),
                    reply);
  write_names(names, reply);
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"sadd", -3, execute_sadd, kOneKey, kFastGrowing, "Adds members."},
    {"scard", 2, execute_scard, kOneKey, kFast, "Returns the number of members."},
    {"sismember", 3, execute_sismember, kOneKey, kFast, "Returns whether a member exists."},
    {"smembers", 2, execute_smembers, kOneKey, kSlow, "Returns all members."},
    {"smismember", -3, execute_smismember, kOneKey, kFast, "Returns whether each member exists."},
    {"smove", 4, execute_smove, kTwoKeys, kFast, "Moves a member to another set."},
    {"spop", -2, execute_spop, kOneKey, kFast, "Removes and returns random members."},
    {"srandmember", -2, execute_srandmember, kOneKey, kSlow, "Returns random members."},
    {"srem", -3, execute_srem, kOneKey, kFast, "Removes members."},
    {"sscan", -3, execute_sscan, kOneKey, kSlow, "Iterates over members."},
});

}  // namespace

std::span<const CommandSpec> get_set_commands() { return kCommands; }

}  // namespace slotkv
