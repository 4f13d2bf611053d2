// Commands on individual positions in a sorted set.

#include "commands/data/geo_support.h"

namespace slotkv {
namespace {

// GEOADD key [NX | XX] [CH] longitude latitude member [longitude latitude member ...]
void execute_geoadd(WriteContext& context, ReplyWriter& reply) {
  bool requires_absent = false;
  bool requires_present = false;
  bool counts_updates = false;
  OptionReader reader(context.arguments, 2);
  while (true) {
    if (reader.consume_keyword("nx")) {
      requires_absent = true;
    } else if (reader.consume_keyword("xx")) {
      requires_present = true;
    } else if (reader.consume_keyword("ch")) {
      counts_updates = true;
    } else {
      break;
    }
  }
  const Arguments triples = reader.get_remaining();
  if (triples.empty() || triples.size() % 3 != 0 || (requires_absent && requires_present)) {
    return reply.write_error(kSyntaxError);
  }
  for (size_t index = 0; index < triples.size(); index += 3) {
    SLOTKV_REPLY_IF_ERROR(parse_geo_point(triples.subspan(index)), reply);
  }
  size_t added_count = 0;
  size_t changed_count = 0;
  for (size_t index = 0; index < triples.size(); index += 3) {
    SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_sorted_set(context), reply);
    const std::string_view name = triples[index + 2];
    const std::optional<double> old_score =
        entry != nullptr ? entry->get_sorted_set().find_score(name) : std::nullopt;
    const double score = encode_geo_score(*parse_geo_point(triples.subspan(index)));
    if (old_score != score && !(old_score ? requires_absent : requires_present)) {
      context.writer.set_sorted_set_score(context.keys[0], name, score);
      added_count += old_score ? 0 : 1;
      ++changed_count;
    }
  }
  if (changed_count > 0) {
    context.writer.record_event(KeyEvent::kZadd, context.keys[0]);
  }
  reply.write_count(counts_updates ? changed_count : added_count);
}

// GEOPOS key [member ...]
void execute_geopos(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_sorted_set(context), reply);
  reply.write_array_header(context.arguments.size() - 2);
  for (const std::string_view name : context.arguments.subspan(2)) {
    const std::optional<GeoPoint> point = find_geo_point(entry, name);
    point ? write_geo_point(*point, reply) : reply.write_null_array();
  }
}

// GEOHASH key [member ...]
void execute_geohash(ReadContext& context, ReplyWriter& reply) {
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_sorted_set(context), reply);
  reply.write_array_header(context.arguments.size() - 2);
  for (const std::string_view name : context.arguments.subspan(2)) {
    const std::optional<GeoPoint> point = find_geo_point(entry, name);
    point ? reply.write_bulk_string(format_geohash(*point)) : reply.write_null();
  }
}

// GEODIST key member member [M | KM | FT | MI]
void execute_geodist(ReadContext& context, ReplyWriter& reply) {
  const Arguments arguments = context.arguments;
  if (arguments.size() > 5) {
    return reply.write_error(kSyntaxError);
  }
  SLOTKV_ASSIGN_OR_REPLY(const double unit_length,
                         parse_distance_unit(arguments.size() == 5 ? arguments[4] : "m"), reply);
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry, find_sorted_set(context), reply);
  const std::optional<GeoPoint> first = find_geo_point(entry, arguments[2]);
  const std::optional<GeoPoint> second = find_geo_point(entry, arguments[3]);
  if (!first || !second) {
    return reply.write_null();
  }
  write_distance(compute_distance(*first, *second) / unit_length, reply);
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"geoadd", -5, execute_geoadd, kOneKey, kBoundedGrowing, "Adds members at positions."},
    {"geodist", -4, execute_geodist, kOneKey, kBounded, "Returns the distance of two members."},
    {"geohash", -2, execute_geohash, kOneKey, kBounded, "Returns the geohashes of members."},
    {"geopos", -2, execute_geopos, kOneKey, kBounded, "Returns the positions of members."},
});

}  // namespace

std::span<const CommandSpec> get_geo_commands() { return kCommands; }

}  // namespace slotkv
