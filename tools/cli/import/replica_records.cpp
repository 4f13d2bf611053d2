#include "cli/import/replica_records.h"

#include <sstream>

#include "cli/retry.h"
#include "transfer/import_jobs.h"

namespace slotkv::cli {
namespace {

bool is_replica_record(std::string_view job_id) { return job_id.starts_with("replica-"); }

// `Cluster` is ClusterClient or TargetCluster.
template <typename Cluster>
Status store_job(Cluster& cluster, const std::string& id, ShardId shard_id, Slot slot) {
  const std::string slot_text = std::to_string(slot.value);
  // BEGIN also fails if the job exists. ABORT succeeds exactly if it does.
  const Result<client::Reply> begin_reply =
      cluster.run_on_primary(shard_id, {"IMPORT", "BEGIN", id, "SLOTSRANGE", slot_text, slot_text});
  const Result<client::Reply> abort_reply =
      cluster.run_on_primary(shard_id, {"IMPORT", "ABORT", id});
  return abort_reply ? Status{} : (begin_reply ? abort_reply : begin_reply).get_error();
}

// A job stays on its shard, which may be lost. So each shard that accepts one stores a copy.
template <typename Cluster>
Status store_jobs(Cluster& cluster, const std::map<ShardId, SlotSet>& slots_by_owner,
                  const std::string& id) {
  Status outcome = make_error("no shard can store the job {}", sanitize_text(id));
  for (const auto& [shard_id, slots] : slots_by_owner) {
    Status status = store_job(cluster, id, shard_id, slots.ranges.front().first);
    if (!outcome) {
      outcome = std::move(status);
    }
  }
  return outcome;
}

}  // namespace

ReplicaRecords::ReplicaRecords(const ImportContext& context, TargetCluster& target,
                               const SourceTopology& topology)
    : context_(context),
      target_(target),
      address_digest_(
          compute_source_digest(format_endpoint(topology.shards.front().endpoint), /*options=*/"")),
      run_id_digest_(compute_source_digest(topology.identity.job_name, /*options=*/"")) {}

std::set<Endpoint> ReplicaRecords::list_replicas() const {
  std::set<Endpoint> endpoints;
  for (const std::string& id : target_.get_other_job_ids()) {
    std::istringstream fields(id);
    std::string prefix;
    std::string address_digest;
    std::string run_id_digest;
    std::string address;
    for (std::string* field : {&prefix, &address_digest, &run_id_digest}) {
      std::getline(fields, *field, '-');
    }
    std::getline(fields, address);
    if (const Result<Endpoint> endpoint = parse_endpoint(address);
        endpoint && is_replica_record(id) &&
        (address_digest == address_digest_ || run_id_digest == run_id_digest_)) {
      endpoints.insert(*endpoint);
    }
  }
  return endpoints;
}

Status ReplicaRecords::record_replica(const Endpoint& endpoint) {
  const std::string address = format_endpoint(endpoint);
  const std::string id = format_text("replica-{}-{}-{}", address_digest_, run_id_digest_, address);
  if (id.size() > kMaxImportNameBytes) {
    return context_.report_incomplete(
        format_text("the address of the source's replica {} exceeds {} bytes, so a repeated run "
                    "cannot verify it",
                    sanitize_text(address), kMaxImportNameBytes + address.size() - id.size()));
  }
  if (context_.options.is_dry_run) {
    return {};
  }
  return retry_until_success(
      context_.timeout,
      [&]() -> Status {
        SLOTKV_ASSIGN_OR_RETURN(const auto slots_by_owner, target_.group_by_owner({{kAllSlots}}));
        return store_jobs(target_, slots_by_owner, id);
      },
      [this] { return context_.tasks.check_cancellation(); });
}

Status copy_replica_records(ClusterClient& cluster, ShardId shard_id) {
  ImportHistory history;
  SLOTKV_RETURN_IF_ERROR(fetch_listed_jobs(cluster, shard_id, history));
  auto slots_by_owner = group_slots_by_owner(cluster.get_map(), {{kAllSlots}});
  slots_by_owner.erase(shard_id);
  for (const std::string& id : history.other_job_ids) {
    if (is_replica_record(id)) {
      SLOTKV_RETURN_IF_ERROR(store_jobs(cluster, slots_by_owner, id));
    }
  }
  return {};
}

}  // namespace slotkv::cli
