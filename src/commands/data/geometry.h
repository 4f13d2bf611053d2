#pragma once

// Positions on a sphere, stored as scores of a sorted set. The encoding and the constants are those
// of Valkey, so imported keys keep their meaning.

#include <optional>
#include <string>
#include <variant>
#include <vector>

namespace slotkv {

inline constexpr double kMaxLongitude = 180;
inline constexpr double kMaxLatitude = 85.05112878;

// In degrees.
struct GeoPoint {
  double longitude = 0;
  double latitude = 0;
};

// The score interleaves 26 bits of each coordinate. Decoding returns the center of its cell.
double encode_geo_score(GeoPoint point);
GeoPoint decode_geo_score(double score);
// Returns the standard geohash, whose eleventh character is always "0".
std::string format_geohash(GeoPoint point);
// All distances and sizes are in meters.
double compute_distance(GeoPoint first, GeoPoint second);

struct GeoCircle {
  double radius = 0;
};
struct GeoBox {
  double width = 0;
  double height = 0;
};
using GeoPolygon = std::vector<GeoPoint>;

struct ScoreInterval {
  double begin = 0;
  double end = 0;
};

struct GeoArea {
  // Returns the distance from `center`, if the area contains `point`.
  std::optional<double> measure_point(GeoPoint point) const;
  // Returns a few ascending, disjoint intervals that contain the scores of all its points.
  std::vector<ScoreInterval> list_score_intervals() const;

  GeoPoint center;
  std::variant<GeoCircle, GeoBox, GeoPolygon> shape;
};

GeoPoint compute_centroid(const GeoPolygon& polygon);

}  // namespace slotkv
