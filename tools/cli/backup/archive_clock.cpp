#include "cli/backup/archive_clock.h"

#include <ranges>
#include <set>

#include "cli/retry.h"
#include "cli/time_reply.h"

namespace slotkv::cli {
namespace {

constexpr Duration kPrimaryTimeout = 24h;
// Covers the rounding of shard times, and the commit latency at the end of a stream.
constexpr Duration kOffsetTolerance = 10ms;

// Sets `offset` by the shard time that has passed since the ends of the streams. It is already that
// of the wall clock, which is more exact, so it stays if any shard agrees with it.
Status correct_offset(ClusterClient& cluster, const ArchiveIndex& index, Duration& offset) {
  SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
  Status status;
  std::set<ShardId> shard_ids;
  std::vector<Duration> offsets;
  for (const ArchivedStream& stream : index.streams | std::views::reverse) {
    if (stream.end_commit_time == MonotonicTime{} ||
        cluster.get_map().find_shard(stream.shard_id) == nullptr ||
        !shard_ids.insert(stream.shard_id).second) {
      continue;
    }
    const MonotonicTime send_time = read_monotonic_clock();
    const auto shard_time = parse_time_reply(cluster.run_on_primary(stream.shard_id, {"TIME"}));
    if (!shard_time) {
      status = shard_time.get_error();
      continue;
    }
    const MonotonicTime archive_time =
        stream.end_commit_time + (*shard_time - stream.times.end.time_since_epoch());
    const Duration max_offset = archive_time - send_time;
    const Duration min_offset = archive_time - read_monotonic_clock();
    if (min_offset - kOffsetTolerance <= offset && offset <= max_offset + kOffsetTolerance) {
      return {};
    }
    offsets.push_back(min_offset + (max_offset - min_offset) / 2);
  }
  if (offsets.empty()) {
    return status;
  }
  std::ranges::sort(offsets);
  offset = offsets[offsets.size() / 2];
  return {};
}

}  // namespace

Result<Duration> measure_archive_clock_offset(ClusterClient& cluster, const ArchiveIndex& index) {
  const ClockReading start = read_clocks();
  Duration offset = start.wall.time_since_epoch() - start.monotonic.time_since_epoch();
  SLOTKV_RETURN_IF_ERROR(
      retry_until_success(kPrimaryTimeout, [&] { return correct_offset(cluster, index, offset); }));
  const MonotonicTime now = read_monotonic_clock();
  for (const ArchivedStream& stream : index.streams) {
    offset = std::max(offset, stream.end_commit_time - now);
  }
  return offset;
}

}  // namespace slotkv::cli
