#include "cli/rebalance/slot_usage.h"

#include <algorithm>
#include <thread>

#include "cli/cluster/health.h"
#include "cli/rebalance/migration_runner.h"
#include "cli/retry.h"
#include "util/byte_size.h"

namespace slotkv::cli {
namespace {

// Small jobs keep each write pause, and the work that a failure discards, small.
constexpr size_t kMaxJobSlotCount = 128;
constexpr uint64_t kMaxJobBytes = 64 * kMiB;

using ClusterCounters = std::map<Endpoint, Result<NodeCounters>>;

ClusterCounters fetch_counters(ClusterClient& cluster) {
  const std::vector<Endpoint> endpoints = list_endpoints(cluster.get_map());
  const auto replies =
      cluster.get_connections().broadcast_command(endpoints, make_slot_counters_command());
  ClusterCounters counters;
  for (size_t index = 0; index < endpoints.size(); ++index) {
    counters.emplace(endpoints[index], parse_slot_counters(replies[index]));
  }
  return counters;
}

Status add_shard_slots(const ClusterSnapshot& snapshot, const ClusterCounters& counters,
                       const ShardRecord& shard, RebalanceInput& input) {
  const Result<NodeState>& primary = snapshot.states.at(shard.primary_id);
  const auto& primary_counters = counters.at(shard.get_primary().address.get_client_endpoint());
  SLOTKV_RETURN_IF_ERROR(primary);
  SLOTKV_RETURN_IF_ERROR(primary_counters);
  if (primary->role != NodeRole::kPrimary) {
    return make_error("shard {} has no serving primary", abbreviate_id(shard.id));
  }
  input.shard_ids.push_back(shard.id);
  // An eighth of the budget is for buffered input.
  input.staging_limit_bytes[shard.id] = primary->import_budget_bytes / 8 * 7;
  // Concurrent jobs take at most half of a target's budget, which imports need too.
  input.max_job_bytes =
      std::min(input.max_job_bytes, primary->import_budget_bytes / (2 * kMaxJobsPerShard));
  for (const Slot slot : primary->owned_slots.list_slots()) {
    input.slots[slot.value] = {.owner = shard.id,
                               .is_pinned = primary->reserved_slots.contains(slot)};
  }
  for (const auto& [slot, slot_counters] : *primary_counters) {
    input.slots[slot.value].memory_bytes = slot_counters.memory_bytes;
  }
  return {};
}

// A node that is down, or whose counters were reset between the samples, adds nothing.
std::vector<uint64_t> measure_access_rates(ClusterClient& cluster, Duration sample_duration) {
  const MonotonicTime start_time = read_monotonic_clock();
  const ClusterCounters first_sample = fetch_counters(cluster);
  std::this_thread::sleep_for(sample_duration);
  const uint64_t elapsed_ms = (read_monotonic_clock() - start_time) / 1ms + 1;
  std::vector<uint64_t> rates(kSlotCount);
  for (const auto& [endpoint, after] : fetch_counters(cluster)) {
    const Result<NodeCounters>& before = first_sample.at(endpoint);
    if (!before || !after) {
      continue;
    }
    for (const auto& [slot, counters] : *after) {
      if (before->contains(slot) && counters.access_count > before->at(slot).access_count) {
        rates[slot.value] += counters.access_count - before->at(slot).access_count;
      }
    }
  }
  for (uint64_t& rate : rates) {
    rate = (rate * 1000 + elapsed_ms / 2) / elapsed_ms;
  }
  return rates;
}

Result<RebalanceInput> try_measure_slot_usage(ClusterClient& cluster, BalanceMetric metric,
                                              Duration sample_duration,
                                              const SlotSet& required_slots) {
  SLOTKV_RETURN_IF_ERROR(check_not_migrating(cluster, required_slots));
  const std::vector<uint64_t> weights = metric == BalanceMetric::kLoad
                                            ? measure_access_rates(cluster, sample_duration)
                                            : std::vector<uint64_t>(kSlotCount, 1);
  SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
  const ClusterSnapshot snapshot = fetch_snapshot(cluster);
  const ClusterCounters counters = fetch_counters(cluster);
  RebalanceInput input{.max_job_slot_count = kMaxJobSlotCount, .max_job_bytes = kMaxJobBytes};
  for (const auto& [id, shard] : snapshot.map.get_shards()) {
    SLOTKV_RETURN_IF_ERROR(add_shard_slots(snapshot, counters, shard, input));
  }
  for (size_t index = 0; index < kSlotCount; ++index) {
    SlotUsage& usage = input.slots[index];
    if (const Slot slot = make_slot(index);
        required_slots.contains(slot) &&
        (!usage.owner || usage.owner != snapshot.map.get_assignment(slot).owner)) {
      return make_error("the primaries and the map disagree on the owner of slot {}", index);
    }
    usage.weight = metric == BalanceMetric::kMemory ? usage.memory_bytes : weights[index];
  }
  return input;
}

}  // namespace

client::Command make_slot_counters_command() {
  return {"CLUSTER", "SLOT-STATS", "SLOTSRANGE", "0", std::to_string(kSlotCount - 1)};
}

Result<NodeCounters> parse_slot_counters(const Result<client::Reply>& reply) {
  SLOTKV_RETURN_IF_ERROR(reply);
  NodeCounters counters;
  for (const client::Reply& row : reply->elements) {
    if (row.elements.size() != 2 || static_cast<uint64_t>(row.elements[0].integer) >= kSlotCount) {
      return make_error("the reply to CLUSTER SLOT-STATS is malformed");
    }
    const auto read_metric = [&](std::string_view name) -> uint64_t {
      return row.elements[1].get_field(name).integer;
    };
    counters[make_slot(row.elements[0].integer)] = {
        read_metric("memory-bytes"),
        read_metric("read-count") + kNodesPerShard * read_metric("write-count"),
        read_metric("key-count")};
  }
  return counters;
}

Result<RebalanceInput> measure_slot_usage(ClusterClient& cluster, BalanceMetric metric,
                                          Duration sample_duration, const SlotSet& required_slots) {
  Result<RebalanceInput> input;
  SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster.get_timeout(), [&]() -> Status {
    input = try_measure_slot_usage(cluster, metric, sample_duration, required_slots);
    return input ? Status() : input.get_error();
  }));
  return input;
}

}  // namespace slotkv::cli
