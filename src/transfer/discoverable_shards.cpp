#include "transfer/discoverable_shards.h"

#include <algorithm>

#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr std::string_view kRecordName = "topology/discoverable-shards";

}  // namespace

std::optional<std::vector<ShardId>> read_discoverable_shards(const Keyspace& keyspace) {
  const auto record = keyspace.get_records().find(kRecordName);
  return record == keyspace.get_records().end()
             ? std::nullopt
             : decode_value<std::vector<ShardId>>(record->second);
}

void write_discoverable_shards(Keyspace& keyspace, const std::vector<ShardId>& ids) {
  keyspace.set_record(kRecordName, encode_value(ids));
}

bool is_shard_discoverable(const Keyspace& keyspace, ShardId id) {
  const auto ids = read_discoverable_shards(keyspace);
  return !ids || std::ranges::count(*ids, id) > 0;
}

}  // namespace slotkv
