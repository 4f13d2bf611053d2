#include <cmath>
#include <vector>

#include "commands/data/arithmetic.h"
#include "commands/data/family_support.h"
#include "commands/data/field_list.h"
#include "commands/data/pair_reply.h"
#include "commands/data/sampling.h"
#include "commands/data/scan_options.h"

namespace slotkv {
namespace {

// `entry` is a hash or null in these four functions.

void write_field_value(KeyReader& reader, const Entry* entry, std::string_view name,
                       ReplyWriter& reply) {
  const std::optional<HashField> field = reader.find_hash_field(entry, name);
  field ? reply.write_bulk_string(field->value) : reply.write_null();
}

// Returns the field that an increment changes.
HashField find_counter(WriteContext& context, const Entry* entry) {
  return context.writer.find_hash_field(entry, context.arguments[2]).value_or(HashField{{{}, "0"}});
}

size_t count_fields(KeyReader& reader, const Entry* entry) {
  return entry != nullptr ? reader.view_hash(*entry).count_fields() : 0;
}

void visit_fields(KeyReader& reader, const Entry* entry, ElementEncoding encoding,
                  ReplyWriter& reply, const std::function<void(const HashField&)>& visitor) {
  if (entry != nullptr && admit_value(reader, *entry, encoding, reply)) {
    reader.view_hash(*entry).visit_fields(visitor);
  }
}

// Returns the number of new fields.
Result<size_t> set_fields(WriteContext& context) {
  if (context.arguments.size() % 2 != 0) {
    return make_arity_error(context.arguments[0]);
  }
  SLOTKV_RETURN_IF_ERROR(find_hash(context));
  const size_t added_count =
      context.writer.set_hash_fields(context.keys[0], context.arguments.subspan(2));
  context.writer.record_event(KeyEvent::kHset, context.keys[0]);
  return added_count;
}

// HSET key field value [field value ...]
void execute_hset(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const size_t added_count, set_fields(context), reply);
  reply.write_count(added_count);
}

// HMSET key field value [field value ...]
void execute_hmset(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_REPLY_IF_ERROR(set_fields(context), reply);
  reply.write_ok();
}

// HSETNX key field value
void execute_hsetnx(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_hash(context), reply);
  if (context.writer.find_hash_field(entry, context.arguments[2])) {
    return reply.write_integer(0);
  }
  context.writer.set_hash_field(context.keys[0], context.arguments[2], context.arguments[3]);
  context.writer.record_event(KeyEvent::kHset, context.keys[0]);
  reply.write_integer(1);
}

// HDEL key field [field ...]
void execute_hdel(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_REPLY_IF_ERROR(find_hash(context), reply);
  size_t deleted_count = 0;
  for (const std::string_view name : context.arguments.subspan(2)) {
    deleted_count += context.writer.delete_hash_field(context.keys[0], name);
  }
  if (deleted_count > 0) {
    context.writer.record_removal_event(KeyEvent::kHdel, context.keys[0]);
  }
  reply.write_count(deleted_count);
}

// HGETDEL key FIELDS numfields field [field ...]
void execute_hgetdel(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Arguments names, parse_field_list(context.arguments, 2), reply);
  if (!equals_ignoring_case(context.arguments[2], "fields")) {
    return reply.write_error(kSyntaxError);
  }
  SLOTKV_REPLY_IF_ERROR(find_hash(context), reply);
  reply.write_array_header(names.size());
  bool has_deleted = false;
  for (const std::string_view name : names) {
    write_field_value(context.writer, context.writer.find_key(context.keys[0]), name, reply);
    has_deleted |= context.writer.delete_hash_field(context.keys[0], name);
  }
  if (has_deleted) {
    context.writer.record_removal_event(KeyEvent::kHdel, context.keys[0]);
  }
}

// HINCRBY key field increment
void execute_hincrby(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const int64_t increment, parse_integer(context.arguments[3]), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_hash(context), reply);
  const HashField field = find_counter(context, entry);
  SLOTKV_ASSIGN_OR_REPLY(const int64_t value,
                         parse_integer(field.value, "ERR hash value is not an integer"), reply);
  SLOTKV_ASSIGN_OR_REPLY(const int64_t sum, add_integers(value, increment), reply);
  context.writer.set_hash_field(context.keys[0], context.arguments[2], IntegerText(sum).get_view(),
                                field.deadline);
  context.writer.record_event(KeyEvent::kHincrby, context.keys[0]);
  reply.write_integer(sum);
}

// HINCRBYFLOAT key field increment
void execute_hincrbyfloat(WriteContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const long double increment, parse_long_double(context.arguments[3]),
                         reply);
  if (std::isinf(increment)) {
    return reply.write_error("ERR value is NaN or Infinity");
  }
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_hash(context), reply);
  const HashField field = find_counter(context, entry);
  SLOTKV_ASSIGN_OR_REPLY(const long double value,
                         parse_long_double(field.value, "ERR hash value is not a float"), reply);
  SLOTKV_ASSIGN_OR_REPLY(const std::string sum, format_float_sum(value, increment), reply);
  context.writer.set_hash_field(context.keys[0], context.arguments[2], sum, field.deadline);
  context.writer.record_event(KeyEvent::kHincrbyfloat, context.keys[0]);
  reply.write_bulk_string(sum);
}

// HGET key field
void execute_hget(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_hash(context), reply);
  write_field_value(context.reader, entry, context.arguments[2], reply);
}

// HMGET key field [field ...]
void execute_hmget(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_hash(context), reply);
  reply.write_array_header(context.arguments.size() - 2);
  for (const std::string_view name : context.arguments.subspan(2)) {
    write_field_value(context.reader, entry, name, reply);
  }
}

// HEXISTS key field
void execute_hexists(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_hash(context), reply);
  reply.write_integer(context.reader.find_hash_field(entry, context.arguments[2]).has_value());
}

// HSTRLEN key field
void execute_hstrlen(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_hash(context), reply);
  const std::optional<HashField> field =
      context.reader.find_hash_field(entry, context.arguments[2]);
  reply.write_count(field ? field->value.size() : 0);
}

// HLEN key
void execute_hlen(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_hash(context), reply);
  reply.write_count(count_fields(context.reader, entry));
}

// HGETALL key
void execute_hgetall(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_hash(context), reply);
  reply.write_map_header(count_fields(context.reader, entry));
  constexpr ElementEncoding kEncoding{.includes_value = true,
                                      .min_overhead_bytes = 2 * ReplyWriter::kMinBulkFramingBytes};
  visit_fields(context.reader, entry, kEncoding, reply, [&reply](const HashField& field) {
    reply.write_bulk_string(field.name);
    reply.write_bulk_string(field.value);
  });
}

// HKEYS key
void execute_hkeys(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_hash(context), reply);
  reply.write_array_header(count_fields(context.reader, entry));
  visit_fields(context.reader, entry, {}, reply,
               [&reply](const HashField& field) { reply.write_bulk_string(field.name); });
}

// HVALS key
void execute_hvals(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_hash(context), reply);
  reply.write_array_header(count_fields(context.reader, entry));
  visit_fields(context.reader, entry, {.includes_name = false, .includes_value = true}, reply,
               [&reply](const HashField& field) { reply.write_bulk_string(field.value); });
}

// HSCAN key cursor [MATCH pattern] [COUNT count] [NOVALUES]
void execute_hscan(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const CollectionScan scan,
                         prepare_collection_scan(context, ValueType::kHash), reply);
  if (scan.entry == nullptr) {
    return write_scan_header(scan.deferred_cursor, 0, reply);
  }
  std::vector<HashField> fields;
  const uint64_t next_cursor =
      context.reader.view_hash(*scan.entry)
          .scan_fields(scan.cursor, scan.options.count, [&](const HashField& field) {
            if (scan.selects_element(context.reader, field.name)) {
              fields.push_back(field);
            }
          });
  write_scan_header(kElementCursorCodec.encode_cursor(context.reader, next_cursor),
                    fields.size() * (scan.options.omits_values ? 1 : 2), reply);
  for (const HashField& field : fields) {
    reply.write_bulk_string(field.name);
    if (!scan.options.omits_values) {
      reply.write_bulk_string(field.value);
    }
  }
}

Result<std::vector<HashField>> sample_fields(const HashView& hash, const SampleRequest& request,
                                             Random& random, const KeyReader& reader) {
  const auto list_fields = [&hash] {
    std::vector<HashField> fields;
    hash.visit_fields([&fields](const HashField& field) { fields.push_back(field); });
    return fields;
  };
  const auto draw_field = [&] {
    reader.report_work(1, 0);  // A draw takes longer in a larger table.
    return hash.sample_field(random);
  };
  return draw_samples<HashField>({hash.count_fields(), draw_field, list_fields, &HashField::name},
                                 request, random, reader);
}

// HRANDFIELD key [count [WITHVALUES]]
void execute_hrandfield(ReadContext& context, ReplyWriter& reply) {
  if (context.arguments.size() == 2) {
    SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_hash(context), reply);
    return entry ? reply.write_bulk_string(
                       context.reader.view_hash(*entry).sample_field(context.random).name)
                 : reply.write_null();
  }
  SLOTKV_ASSIGN_OR_REPLY(const SampleRequest request,
                         parse_sample_request(context.arguments, "withvalues"), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_hash(context), reply);
  if (entry == nullptr) {
    return reply.write_array_header(0);
  }
  SLOTKV_ASSIGN_OR_REPLY(
      const std::vector<HashField> fields,
      sample_fields(context.reader.view_hash(*entry), request, context.random, context.reader),
      reply);
  write_pair_array_header(fields.size(), request.includes_values, reply);
  for (const HashField& field : fields) {
    write_pair_name(field.name, request.includes_values, reply);
    if (request.includes_values) {
      reply.write_bulk_string(field.value);
    }
  }
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"hdel", -3, execute_hdel, kOneKey, kFast, "Deletes fields."},
    {"hexists", 3, execute_hexists, kOneKey, kFast, "Returns whether a field exists."},
    {"hget", 3, execute_hget, kOneKey, kFast, "Returns the value of a field."},
    {"hgetall", 2, execute_hgetall, kOneKey, kBounded, "Returns all fields and values."},
    {"hgetdel", -5, execute_hgetdel, kOneKey, kFast, "Returns and deletes fields."},
    {"hincrby", 4, execute_hincrby, kOneKey, kFastGrowing, "Adds to an integer field."},
    {"hincrbyfloat", 4, execute_hincrbyfloat, kOneKey, kFastGrowing,
     "Adds to a floating-point field."},
    {"hkeys", 2, execute_hkeys, kOneKey, kSlow, "Returns all field names."},
    {"hlen", 2, execute_hlen, kOneKey, kFast, "Returns the number of fields."},
    {"hmget", -3, execute_hmget, kOneKey, kFast, "Returns the values of several fields."},
    {"hmset", -4, execute_hmset, kOneKey, kFastGrowing, "Sets fields."},
    {"hrandfield", -2, execute_hrandfield, kOneKey, kSlow, "Returns random fields."},
    {"hscan", -3, execute_hscan, kOneKey, kSlow, "Iterates over fields."},
    {"hset", -4, execute_hset, kOneKey, kFastGrowing, "Sets fields and counts the new ones."},
    {"hsetnx", 4, execute_hsetnx, kOneKey, kFastGrowing, "Sets a field if it is absent."},
    {"hstrlen", 3, execute_hstrlen, kOneKey, kFast, "Returns the length of a field's value."},
    {"hvals", 2, execute_hvals, kOneKey, kSlow, "Returns all values."},
});

}  // namespace

std::span<const CommandSpec> get_hash_commands() { return kCommands; }

}  // namespace slotkv
