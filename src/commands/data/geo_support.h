#pragma once

// The arguments and replies that the geospatial commands share.

#include <cmath>

#include "commands/data/arithmetic.h"
#include "commands/data/family_support.h"
#include "commands/data/geometry.h"

namespace slotkv {

// `arguments` starts with a longitude and a latitude.
inline Result<GeoPoint> parse_geo_point(Arguments arguments) {
  SLOTKV_ASSIGN_OR_RETURN(const double longitude, parse_double(arguments[0]));
  SLOTKV_ASSIGN_OR_RETURN(const double latitude, parse_double(arguments[1]));
  if (std::abs(longitude) > kMaxLongitude || std::abs(latitude) > kMaxLatitude) {
    return make_error("ERR invalid longitude,latitude pair {:f},{:f}", longitude, latitude);
  }
  return GeoPoint{longitude, latitude};
}

// Returns its length in meters.
inline Result<double> parse_distance_unit(std::string_view name) {
  constexpr auto kUnits = std::to_array<std::pair<std::string_view, double>>(
      {{"m", 1}, {"km", 1000}, {"ft", 0.3048}, {"mi", 1609.34}});
  for (const auto& [unit_name, length] : kUnits) {
    if (equals_ignoring_case(name, unit_name)) {
      return length;
    }
  }
  return Error{"ERR unsupported unit provided. please use M, KM, FT, MI"};
}

// `entry` is a sorted set or null.
inline std::optional<GeoPoint> find_geo_point(const Entry* entry, std::string_view name) {
  const std::optional<double> score =
      entry != nullptr ? entry->get_sorted_set().find_score(name) : std::nullopt;
  return score ? std::optional(decode_geo_score(*score)) : std::nullopt;
}

inline void write_distance(double distance, ReplyWriter& reply) {
  reply.write_bulk_string(format_text("{:.4f}", distance));
}

inline void write_geo_point(GeoPoint point, ReplyWriter& reply) {
  reply.write_array_header(2);
  for (const double coordinate : {point.longitude, point.latitude}) {
    const std::string text = *format_float_sum(coordinate, 0);
    if (reply.is_resp3()) {
      reply.write_encoded(format_text(",{}\r\n", text));
    } else {
      reply.write_bulk_string(text);
    }
  }
}

}  // namespace slotkv
