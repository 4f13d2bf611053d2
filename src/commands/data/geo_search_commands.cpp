// GEOSEARCH, and the GEORADIUS commands that preceded it.

#include "commands/data/geo_support.h"
#include "commands/data/set_algebra.h"
#include "util/features.h"

namespace slotkv {
namespace {

enum class SearchSyntax : uint8_t { kRadius, kRadiusByMember, kSearch };

struct GeoMatch {
  ScoredMember member;
  double distance = 0;  // In the query's unit.
};

struct GeoQuery {
  GeoArea area;
  double unit_length = 1;
  std::optional<VisitOrder> order;
  size_t max_count = SIZE_MAX;
  bool accepts_any = false;
  bool includes_distance = false;
  bool includes_score = false;
  bool includes_point = false;
  bool is_stored = false;
  bool stores_distance = false;

  size_t count_details() const {
    return size_t{includes_distance} + includes_score + includes_point;
  }
};

class QueryParser {
 public:
  // `entry` is the searched key or null.
  QueryParser(Arguments arguments, const Entry* entry, SearchSyntax syntax, bool may_store)
      : command_name_(arguments[0]),
        entry_(entry),
        syntax_(syntax),
        may_store_(may_store),
        query_{.is_stored = syntax == SearchSyntax::kSearch && may_store},
        reader_(arguments, query_.is_stored ? 3 : 2) {}

  Result<GeoQuery> parse_query() {
    if (syntax_ == SearchSyntax::kRadiusByMember && entry_ == nullptr) {
      // As in Valkey, the area is not checked.
      reader_ = OptionReader(reader_.get_remaining(), 3);
      origin_ = Origin::kMember;
      has_shape_ = true;
    } else if (syntax_ != SearchSyntax::kSearch) {
      SLOTKV_RETURN_IF_ERROR(syntax_ == SearchSyntax::kRadius ? consume_center_point()
                                                              : consume_center_member());
      SLOTKV_RETURN_IF_ERROR(consume_circle());
    }
    while (reader_.has_more()) {
      SLOTKV_RETURN_IF_ERROR(consume_option());
    }
    SLOTKV_RETURN_IF_ERROR(check_options());
    return std::move(query_);
  }

 private:
  // An option may be repeated, but excludes the others of its kind.
  enum class Origin : uint8_t { kUnset, kPoint, kMember, kPolygon };

  Status consume_option() {
    if (reader_.consume_keyword("withdist")) {
      query_.includes_distance = true;
    } else if (reader_.consume_keyword("withhash")) {
      query_.includes_score = true;
    } else if (reader_.consume_keyword("withcoord")) {
      query_.includes_point = true;
    } else if (reader_.consume_keyword("any")) {
      query_.accepts_any = true;
    } else if (reader_.consume_keyword("asc")) {
      query_.order = VisitOrder::kAscending;
    } else if (reader_.consume_keyword("desc")) {
      query_.order = VisitOrder::kDescending;
    } else if (reader_.consume_keyword("count", 1)) {
      SLOTKV_ASSIGN_OR_RETURN(const int64_t count, parse_integer(reader_.consume_argument()));
      query_.max_count = count;
      return count > 0 ? Status() : Error{"ERR COUNT must be > 0"};
    } else {
      return syntax_ == SearchSyntax::kSearch ? consume_search_option() : consume_store_option();
    }
    return {};
  }

  Status consume_store_option() {
    query_.stores_distance = reader_.consume_keyword("storedist", 1);
    if (!may_store_ || !(query_.stores_distance || reader_.consume_keyword("store", 1))) {
      return make_error(kSyntaxError);
    }
    reader_.consume_argument();
    query_.is_stored = true;
    return {};
  }

  Status consume_search_option() {
    if (may_store_ && reader_.consume_keyword("storedist")) {
      query_.stores_distance = true;
      return {};
    }
    if (allows_origin(Origin::kMember) && reader_.consume_keyword("frommember", 1)) {
      return consume_center_member();
    }
    if (allows_origin(Origin::kPoint) && reader_.consume_keyword("fromlonlat", 2)) {
      return consume_center_point();
    }
    if (allows_shape<GeoCircle>() && reader_.consume_keyword("byradius", 2)) {
      return consume_circle();
    }
    if (allows_shape<GeoBox>() && reader_.consume_keyword("bybox", 3)) {
      return consume_box();
    }
    if (allows_shape<GeoPolygon>() && allows_origin(Origin::kPolygon) &&
        reader_.consume_keyword("bypolygon", 2)) {
      return consume_polygon();
    }
    return make_error(kSyntaxError);
  }

  bool allows_origin(Origin origin) const { return origin_ == Origin::kUnset || origin_ == origin; }
  template <typename Shape>
  bool allows_shape() const {
    return !has_shape_ || std::holds_alternative<Shape>(query_.area.shape);
  }

  Result<GeoPoint> consume_point() {
    const std::array coordinates{reader_.consume_argument(), reader_.consume_argument()};
    return parse_geo_point(coordinates);
  }

  Status consume_center_point() {
    origin_ = Origin::kPoint;
    SLOTKV_ASSIGN_OR_RETURN(query_.area.center, consume_point());
    return {};
  }

  Status consume_center_member() {
    origin_ = Origin::kMember;
    const std::string_view name = reader_.consume_argument();
    const std::optional<GeoPoint> point = find_geo_point(entry_, name);
    if (entry_ != nullptr && !point) {
      return make_error("ERR member {} does not exist", sanitize_text(name));
    }
    query_.area.center = point.value_or(GeoPoint{});
    return {};
  }

  Status consume_circle() {
    SLOTKV_ASSIGN_OR_RETURN(const double radius,
                            parse_double(reader_.consume_argument(), "ERR need numeric radius"));
    if (radius < 0) {
      return Error{"ERR radius cannot be negative"};
    }
    SLOTKV_ASSIGN_OR_RETURN(query_.unit_length, parse_distance_unit(reader_.consume_argument()));
    query_.area.shape = GeoCircle{radius * query_.unit_length};
    has_shape_ = true;
    return {};
  }

  Status consume_box() {
    SLOTKV_ASSIGN_OR_RETURN(const double width,
                            parse_double(reader_.consume_argument(), "ERR need numeric width"));
    SLOTKV_ASSIGN_OR_RETURN(const double height,
                            parse_double(reader_.consume_argument(), "ERR need numeric height"));
    if (width < 0 || height < 0) {
      return Error{"ERR height or width cannot be negative"};
    }
    SLOTKV_ASSIGN_OR_RETURN(query_.unit_length, parse_distance_unit(reader_.consume_argument()));
    query_.area.shape = GeoBox{width * query_.unit_length, height * query_.unit_length};
    has_shape_ = true;
    return {};
  }

  Status consume_polygon() {
    SLOTKV_ASSIGN_OR_RETURN(
        const int64_t vertex_count,
        parse_integer(reader_.consume_argument(), "ERR invalid number of vertices"));
    if (vertex_count < 3 || vertex_count > std::ssize(reader_.get_remaining()) / 2) {
      return Error{"ERR GEOSEARCH BYPOLYGON must have at least 3 vertices"};
    }
    GeoPolygon polygon(vertex_count);
    for (GeoPoint& vertex : polygon) {
      SLOTKV_ASSIGN_OR_RETURN(vertex, consume_point());
    }
    query_.area = {compute_centroid(polygon), std::move(polygon)};
    origin_ = Origin::kPolygon;
    has_shape_ = true;
    return {};
  }

  Status check_options() const {
    if (query_.is_stored && query_.count_details() > 0) {
      return make_error(
          "ERR {} is not compatible with WITHDIST, WITHHASH and WITHCOORD options",
          syntax_ == SearchSyntax::kSearch ? "GEOSEARCHSTORE" : "STORE option in GEORADIUS");
    }
    if (origin_ == Origin::kUnset) {
      return make_error("ERR exactly one of FROMMEMBER or FROMLONLAT can be specified for {}",
                        command_name_);
    }
    if (!has_shape_) {
      return make_error("ERR exactly one of BYRADIUS, BYBOX and BYPOLYGON can be specified for {}",
                        command_name_);
    }
    if (query_.accepts_any && query_.max_count == SIZE_MAX) {
      return Error{"ERR the ANY argument requires COUNT argument"};
    }
    return {};
  }

  std::string_view command_name_;
  const Entry* entry_;
  SearchSyntax syntax_;
  bool may_store_;
  GeoQuery query_;
  OptionReader reader_;
  Origin origin_ = Origin::kUnset;
  bool has_shape_ = false;
};

// Equal distances are ordered by name, so that the result does not depend on earlier calls.
void keep_first_matches(const GeoQuery& query, std::vector<GeoMatch>& matches, bool sorts_result) {
  const double sign = query.order == VisitOrder::kDescending ? -1 : 1;
  const auto get_sort_key = [sign](const GeoMatch& match) {
    return std::pair(sign * match.distance, match.member.name);
  };
  if (matches.size() > query.max_count) {
    std::ranges::nth_element(matches, matches.begin() + static_cast<ptrdiff_t>(query.max_count), {},
                             get_sort_key);
    matches.resize(query.max_count);
  }
  if (sorts_result) {
    std::ranges::sort(matches, {}, get_sort_key);
  }
}

// `entry` is a sorted set or null.
Result<std::vector<GeoMatch>> find_matches(const KeyReader& reader, const Entry* entry,
                                           const GeoQuery& query) {
  constexpr size_t kMaxChunkCount = 256;
  std::vector<GeoMatch> matches;
  if (entry == nullptr) {
    return matches;
  }
  const SortedSetView set = entry->get_sorted_set();
  const auto* polygon = std::get_if<GeoPolygon>(&query.area.shape);
  const size_t steps_per_member = 1 + (polygon != nullptr ? polygon->size() / 16 : 0);
  const size_t chunk_count = std::max<size_t>(kMaxChunkCount / steps_per_member, 1);
  const auto is_complete = [&] { return query.accepts_any && matches.size() == query.max_count; };
  const auto add_member = [&](ScoredMember member) {
    if (const std::optional<double> distance =
            is_complete() ? std::nullopt
                          : query.area.measure_point(decode_geo_score(member.score))) {
      matches.push_back({member, *distance / query.unit_length});
    }
  };
  const auto find_rank = [&set](double score) {
    return set.find_partition_rank([score](ScoredMember member) { return member.score < score; });
  };
  for (const auto [begin, end] : query.area.list_score_intervals()) {
    const size_t end_rank = find_rank(end);
    for (size_t rank = find_rank(begin); rank < end_rank && !is_complete(); rank += chunk_count) {
      const size_t count = std::min(chunk_count, end_rank - rank);
      reader.report_work(count * steps_per_member, 0);
      set.visit_members(rank, count, VisitOrder::kAscending, add_member);
      if (matches.size() / 2 > query.max_count) {
        keep_first_matches(query, matches, /*sorts_result=*/false);
      }
      SLOTKV_RETURN_IF_ERROR(check_collected_count(std::min(matches.size(), query.max_count),
                                                   reader.get_max_element_count()));
    }
  }
  keep_first_matches(query, matches,
                     query.order || (query.max_count != SIZE_MAX && !query.accepts_any));
  return matches;
}

void write_matches(const GeoQuery& query, std::span<const GeoMatch> matches, ReplyWriter& reply) {
  reply.write_array_header(matches.size());
  for (const auto& [member, distance] : matches) {
    if (query.count_details() > 0) {
      reply.write_array_header(1 + query.count_details());
    }
    reply.write_bulk_string(member.name);
    if (query.includes_distance) {
      write_distance(distance, reply);
    }
    if (query.includes_score) {
      reply.write_integer(static_cast<int64_t>(member.score));
    }
    if (query.includes_point) {
      write_geo_point(decode_geo_score(member.score), reply);
    }
  }
}

// GEORADIUS[_RO] key longitude latitude radius unit [option ...]
// GEORADIUSBYMEMBER[_RO] key member radius unit [option ...]
// GEOSEARCH key option ..., GEOSEARCHSTORE destination key option ...
template <typename Context, SearchSyntax kSyntax>
void execute_search(Context& context, ReplyWriter& reply) {
  constexpr bool kMayStore = std::is_same_v<Context, WriteContext>;
  constexpr bool kHasLeadingDestination = kMayStore && kSyntax == SearchSyntax::kSearch;
  SLOTKV_ASSIGN_OR_REPLY(const Entry* entry,
                         find_sorted_set(context, kHasLeadingDestination ? 1 : 0), reply);
  QueryParser parser(context.arguments, entry, kSyntax, kMayStore);
  SLOTKV_ASSIGN_OR_REPLY(const GeoQuery query, parser.parse_query(), reply);
  SLOTKV_ASSIGN_OR_REPLY(const auto matches, find_matches(get_reader(context), entry, query),
                         reply);
  if (!query.is_stored) {
    return write_matches(query, matches, reply);
  }
  if constexpr (kMayStore) {
    SLOTKV_REPLY_IF_ERROR(kGeoStoreFeature.check_enabled(context.format_version), reply);
    std::vector<ScoredMember> members;
    for (const GeoMatch& match : matches) {
      members.push_back(match.member);
      members.back().score = query.stores_distance ? match.distance : match.member.score;
    }
    store_members(context.writer, kHasLeadingDestination ? context.keys[0] : context.keys.back(),
                  ValueType::kSortedSet,
                  kHasLeadingDestination ? KeyEvent::kGeosearchstore : KeyEvent::kGeoradiusstore,
                  std::move(members), reply);
  }
}

using enum SearchSyntax;

constexpr KeyPositions kRadiusKeys{.first = 1, .last = 1, .has_store_option = true};

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"georadius", -6, execute_search<WriteContext, kRadius>, kRadiusKeys, kSlowGrowing,
     "Returns or stores the members around a position."},
    {"georadius_ro", -6, execute_search<ReadContext, kRadius>, kOneKey, kSlow,
     "Same as GEORADIUS without STORE."},
    {"georadiusbymember", -5, execute_search<WriteContext, kRadiusByMember>, kRadiusKeys,
     kSlowGrowing, "Returns or stores the members around a member."},
    {"georadiusbymember_ro", -5, execute_search<ReadContext, kRadiusByMember>, kOneKey, kSlow,
     "Same as GEORADIUSBYMEMBER without STORE."},
    {"geosearch", -7, execute_search<ReadContext, kSearch>, kOneKey, kSlow,
     "Returns the members in a circle, box or polygon."},
    {"geosearchstore", -8, execute_search<WriteContext, kSearch>, kTwoKeys, kSlowGrowing,
     "Stores the result of GEOSEARCH."},
});

}  // namespace

std::span<const CommandSpec> get_geo_search_commands() { return kCommands; }

}  // namespace slotkv
