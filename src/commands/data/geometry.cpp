#include "commands/data/geometry.h"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <numbers>
#include <set>

namespace slotkv {
namespace {

constexpr double kEarthRadius = 6'372'797.560856;
constexpr double kRadiansPerDegree = std::numbers::pi / 180;
constexpr int kCoordinateBits = 26;
constexpr double kCellCount = 1 << kCoordinateBits;
// A search reads at most this many intervals in each direction.
constexpr uint64_t kMaxSearchSpan = 4;

// `value` is from -`limit` through `limit`. The latter has a cell of its own.
uint64_t find_cell_index(double value, double limit) {
  return static_cast<uint64_t>((value + limit) / (2 * limit) * kCellCount);
}

double find_cell_center(uint64_t index, double limit) {
  const auto compute_edge = [limit](uint64_t edge_index) {
    // Fusing the multiplication and the addition would change the last digit.
    const volatile double offset = static_cast<double>(edge_index) / kCellCount * (2 * limit);
    return offset - limit;
  };
  return std::min((compute_edge(index) + compute_edge(index + 1)) / 2, limit);
}

// Mask N selects alternate runs of 2^N bits.
constexpr uint64_t get_run_mask(int level) {
  return UINT64_MAX / ((uint64_t{1} << (1 << level)) + 1);
}

// Moves bit N of the 32-bit `value` to bit 2N.
uint64_t spread_bits(uint64_t value) {
  for (int level = 4; level >= 0; --level) {
    value = (value | value << (1 << level)) & get_run_mask(level);
  }
  return value;
}

uint64_t gather_even_bits(uint64_t value) {
  value &= get_run_mask(0);
  for (int level = 0; level <= 4; ++level) {
    value = (value | value >> (1 << level)) & get_run_mask(level + 1);
  }
  return value;
}

uint64_t interleave_indexes(uint64_t longitude_index, uint64_t latitude_index) {
  return spread_bits(longitude_index) << 1 | spread_bits(latitude_index);
}

uint64_t encode_point(GeoPoint point, double max_latitude) {
  return interleave_indexes(find_cell_index(point.longitude, kMaxLongitude),
                            find_cell_index(point.latitude, max_latitude));
}

double compute_latitude_distance(GeoPoint first, GeoPoint second) {
  return kEarthRadius *
         std::abs(second.latitude * kRadiansPerDegree - first.latitude * kRadiansPerDegree);
}

// Counts the edges that a ray to the east crosses.
bool is_inside_polygon(const GeoPolygon& polygon, GeoPoint point) {
  bool is_inside = false;
  GeoPoint end = polygon.back();
  for (const GeoPoint start : polygon) {
    is_inside ^= (start.latitude > point.latitude) != (end.latitude > point.latitude) &&
                 point.longitude < start.longitude + (end.longitude - start.longitude) *
                                                         (point.latitude - start.latitude) /
                                                         (end.latitude - start.latitude);
    end = start;
  }
  return is_inside;
}

// The longitudes may exceed their range, and then wrap around.
struct GeoBounds {
  GeoPoint min;
  GeoPoint max;
};

GeoBounds compute_bounds(const GeoArea& area) {
  if (const auto* polygon = std::get_if<GeoPolygon>(&area.shape)) {
    const auto [west, east] = std::ranges::minmax(*polygon, {}, &GeoPoint::longitude);
    const auto [south, north] = std::ranges::minmax(*polygon, {}, &GeoPoint::latitude);
    return {{west.longitude, south.latitude}, {east.longitude, north.latitude}};
  }
  const auto* box = std::get_if<GeoBox>(&area.shape);
  const GeoBox size = box != nullptr ? *box
                                     : GeoBox{2 * std::get<GeoCircle>(area.shape).radius,
                                              2 * std::get<GeoCircle>(area.shape).radius};
  const double latitude_offset =
      std::min(size.height / 2 / kEarthRadius / kRadiansPerDegree, 180.0);
  // By the haversine formula, a distance spans the most longitude at the highest latitude.
  const double max_latitude =
      std::min(std::abs(area.center.latitude) + latitude_offset, kMaxLatitude);
  const double sine = std::sin(std::min(size.width / 4 / kEarthRadius, std::numbers::pi / 2)) /
                      std::cos(max_latitude * kRadiansPerDegree);
  const double longitude_offset = 2 * std::asin(std::min(sine, 1.0)) / kRadiansPerDegree;
  return {{area.center.longitude - longitude_offset, area.center.latitude - latitude_offset},
          {area.center.longitude + longitude_offset, area.center.latitude + latitude_offset}};
}

// The cells from `first` through `last`.
struct CellRange {
  uint64_t first = 0;
  uint64_t last = 0;

  uint64_t count_spans(int shift) const { return (last >> shift) - (first >> shift) + 1; }
};

// One more cell on each side covers the rounding errors.
CellRange find_cell_range(double min, double max, double limit) {
  return {std::max<uint64_t>(find_cell_index(std::clamp(min, -limit, limit), limit), 1) - 1,
          find_cell_index(std::clamp(max, -limit, limit), limit) + 1};
}

}  // namespace

double encode_geo_score(GeoPoint point) {
  return static_cast<double>(encode_point(point, kMaxLatitude));
}

GeoPoint decode_geo_score(double score) {
  const auto bits = static_cast<uint64_t>(std::clamp(score, 0.0, 0x1p63));
  return {find_cell_center(gather_even_bits(bits >> 1), kMaxLongitude),
          find_cell_center(gather_even_bits(bits), kMaxLatitude)};
}

std::string format_geohash(GeoPoint point) {
  constexpr std::string_view kDigits = "0123456789bcdefghjkmnpqrstuvwxyz";
  const uint64_t bits = encode_point(point, /*max_latitude=*/90);
  std::string text;
  for (int shift = 2 * kCoordinateBits - 5; shift >= 0; shift -= 5) {
    text += kDigits[(bits >> shift) % kDigits.size()];
  }
  return text + '0';
}

double compute_distance(GeoPoint first, GeoPoint second) {
  const double longitude_sine =
      std::sin((second.longitude * kRadiansPerDegree - first.longitude * kRadiansPerDegree) / 2);
  if (std::abs(longitude_sine) <= 1e-15) {
    return compute_latitude_distance(first, second);
  }
  const double first_latitude = first.latitude * kRadiansPerDegree;
  const double second_latitude = second.latitude * kRadiansPerDegree;
  const double latitude_sine = std::sin((second_latitude - first_latitude) / 2);
  const double haversine = latitude_sine * latitude_sine + std::cos(first_latitude) *
                                                               std::cos(second_latitude) *
                                                               longitude_sine * longitude_sine;
  return 2 * kEarthRadius * std::asin(std::min(std::sqrt(haversine), 1.0));
}

GeoPoint compute_centroid(const GeoPolygon& polygon) {
  double x_sum = 0;
  double y_sum = 0;
  double z_sum = 0;
  for (const auto [longitude, latitude] : polygon) {
    x_sum += std::cos(latitude * kRadiansPerDegree) * std::cos(longitude * kRadiansPerDegree);
    y_sum += std::cos(latitude * kRadiansPerDegree) * std::sin(longitude * kRadiansPerDegree);
    z_sum += std::sin(latitude * kRadiansPerDegree);
  }
  return {std::atan2(y_sum, x_sum) / kRadiansPerDegree,
          std::atan2(z_sum, std::sqrt(x_sum * x_sum + y_sum * y_sum)) / kRadiansPerDegree};
}

std::optional<double> GeoArea::measure_point(GeoPoint point) const {
  if (const auto* polygon = std::get_if<GeoPolygon>(&shape);
      polygon != nullptr && !is_inside_polygon(*polygon, point)) {
    return std::nullopt;
  }
  if (const auto* box = std::get_if<GeoBox>(&shape);
      box != nullptr &&
      (compute_latitude_distance(point, center) > box->height / 2 ||
       compute_distance(point, {center.longitude, point.latitude}) > box->width / 2)) {
    return std::nullopt;
  }
  const double distance = compute_distance(center, point);
  const auto* circle = std::get_if<GeoCircle>(&shape);
  return circle != nullptr && distance > circle->radius ? std::nullopt : std::optional(distance);
}

std::vector<ScoreInterval> GeoArea::list_score_intervals() const {
  const auto [min, max] = compute_bounds(*this);
  const CellRange rows = find_cell_range(min.latitude, max.latitude, kMaxLatitude);
  std::vector<CellRange> column_ranges;
  for (const double offset : {-360.0, 0.0, 360.0}) {
    if (min.longitude + offset <= kMaxLongitude && max.longitude + offset >= -kMaxLongitude) {
      column_ranges.push_back(
          find_cell_range(min.longitude + offset, max.longitude + offset, kMaxLongitude));
    }
  }
  // A square of 2^shift cells on each side has consecutive scores.
  int shift = 0;
  const auto is_too_fine = [&](CellRange range) {
    return range.count_spans(shift) > kMaxSearchSpan;
  };
  while (is_too_fine(rows) || std::ranges::any_of(column_ranges, is_too_fine)) {
    ++shift;
  }
  std::set<uint64_t> squares;
  for (const CellRange columns : column_ranges) {
    for (uint64_t column = columns.first >> shift; column <= columns.last >> shift; ++column) {
      for (uint64_t row = rows.first >> shift; row <= rows.last >> shift; ++row) {
        squares.insert(interleave_indexes(column, row));
      }
    }
  }
  std::vector<ScoreInterval> intervals;
  for (const uint64_t square : squares) {
    const auto begin = static_cast<double>(square << 2 * shift);
    if (intervals.empty() || intervals.back().end != begin) {
      intervals.push_back({begin});
    }
    intervals.back().end = static_cast<double>((square + 1) << 2 * shift);
  }
  return intervals;
}

}  // namespace slotkv
