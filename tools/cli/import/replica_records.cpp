#include "cli/import/replica_records.h"

#include <sstream>

#include "cli/retry.h"
#include "transfer/import_jobs.h"

namespace slotkv::cli {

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
        endpoint && prefix == "replica" &&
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
      context_.timeout, [&] { return store_jobs(id); },
      [this] { return context_.tasks.check_cancellation(); });
}

// A job stays on its shard, which may be removed. So each shard that accepts one stores a copy.
Status ReplicaRecords::store_jobs(const std::string& id) {
  SLOTKV_ASSIGN_OR_RETURN(const auto slots_by_owner, target_.group_by_owner({{kAllSlots}}));
  Status outcome = Error{};
  for (const auto& [shard_id, slots] : slots_by_owner) {
    Status status = store_job(id, shard_id, slots.ranges.front().first);
    if (!outcome) {
      outcome = std::move(status);
    }
  }
  return outcome;
}

Status ReplicaRecords::store_job(const std::string& id, ShardId shard_id, Slot slot) {
  const std::string slot_text = std::to_string(slot.value);
  // BEGIN also fails if the job exists. ABORT succeeds exactly if it does.
  const Result<client::Reply> begin_reply =
      target_.run_on_primary(shard_id, {"IMPORT", "BEGIN", id, "SLOTSRANGE", slot_text, slot_text});
  const Result<client::Reply> abort_reply =
      target_.run_on_primary(shard_id, {"IMPORT", "ABORT", id});
  return abort_reply ? Status{} : (begin_reply ? abort_reply : begin_reply).get_error();
}

}  // namespace slotkv::cli
