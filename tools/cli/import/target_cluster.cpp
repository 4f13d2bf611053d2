#include "cli/import/target_cluster.h"

#include <xxhash.h>

#include <random>

#include "cli/retry.h"

namespace slotkv::cli {

TargetCluster::TargetCluster(ClusterClient& cluster, std::string_view import_identity)
    : cluster_(cluster),
      job_id_prefix_(format_text("import-{:016x}-",
                                 XXH3_64bits(import_identity.data(), import_identity.size()))) {}

Result<SlotSet> TargetCluster::resolve_earlier_jobs(bool starts_new_generation) {
  const std::scoped_lock lock(mutex_);
  SlotSet finished_slots;
  SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster_.get_timeout(), [&]() -> Status {
    SLOTKV_RETURN_IF_ERROR(cluster_.refresh_map());
    for (const auto& [shard_id, shard] : cluster_.get_map().get_shards()) {
      SLOTKV_RETURN_IF_ERROR(resolve_jobs_of_shard(shard_id, finished_slots));
    }
    return {};
  }));
  if (starts_new_generation) {
    ++generation_;
    return SlotSet{};
  }
  return finished_slots;
}

Status TargetCluster::resolve_jobs_of_shard(ShardId shard_id, SlotSet& finished_slots) {
  SLOTKV_ASSIGN_OR_RETURN(const auto jobs, cluster_.run_on_primary(shard_id, {"IMPORT", "LIST"}));
  for (const client::Reply& job : jobs.elements) {
    const std::string& id = job.get_field("id").text;
    const std::string& state = job.get_field("state").text;
    if (!id.starts_with(job_id_prefix_)) {
      continue;
    }
    const int64_t generation = parse_int64(id.substr(id.rfind('-') + 1)).value_or(0);
    if (generation > generation_) {
      generation_ = generation;
      finished_slots = {};
    }
    if (state == "committing" || job.get_field("source_count").integer > 0) {
      return make_error("another run of this import has the {} job {}", state, sanitize_text(id));
    }
    if (state == "open") {
      SLOTKV_RETURN_IF_ERROR(cluster_.run_on_primary(shard_id, {"IMPORT", "ABORT", id}));
    } else if (state == "committed" && generation == generation_) {
      SLOTKV_ASSIGN_OR_RETURN(const SlotSet slots, parse_slot_set(job.get_field("slots").text));
      finished_slots.insert_set(slots);
    }
  }
  return {};
}

std::string TargetCluster::make_job_id() const {
  std::random_device random;
  return format_text("{}{:08x}{:08x}-{}", job_id_prefix_, random(), random(), generation_);
}

Result<std::map<ShardId, SlotSet>> TargetCluster::group_by_owner(const SlotSet& slots) {
  const std::scoped_lock lock(mutex_);
  SLOTKV_RETURN_IF_ERROR(cluster_.refresh_map());
  std::map<ShardId, SlotSet> groups;
  for (const Slot slot : slots.list_slots()) {
    groups[cluster_.get_map().get_assignment(slot).owner].insert_slot(slot);
  }
  return groups;
}

Result<client::Connection> TargetCluster::connect_to_primary(ShardId shard_id) {
  std::unique_lock lock(mutex_);
  SLOTKV_RETURN_IF_ERROR(cluster_.refresh_map());
  const ShardRecord* shard = cluster_.get_map().find_shard(shard_id);
  if (shard == nullptr) {
    return make_error("the cluster has no shard {}", abbreviate_id(shard_id));
  }
  const Endpoint endpoint = shard->get_primary().address.get_client_endpoint();
  lock.unlock();
  return client::Connection::open(endpoint, cluster_.get_connections().get_options());
}

Result<client::Reply> TargetCluster::run_on_primary(ShardId shard_id,
                                                    const client::Command& command) {
  SLOTKV_ASSIGN_OR_RETURN(client::Connection connection, connect_to_primary(shard_id));
  return connection.run_checked_command(command);
}

}  // namespace slotkv::cli
