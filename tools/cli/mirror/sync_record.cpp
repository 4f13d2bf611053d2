#include "cli/mirror/sync_record.h"

#include <algorithm>
#include <sstream>

#include "cli/import/source_replicas.h"
#include "util/text.h"

namespace slotkv::cli {

void SyncRecord::update_counts(std::string_view info, const std::string& links,
                               const std::set<Endpoint>& fenced_replicas,
                               bool ignores_closed_links) {
  const auto get_field = [&](const char* name) {
    return client::find_info_field(info, name).value_or("");
  };
  const bool is_new_primary = run_id != get_field("run_id");
  run_id = get_field("run_id");
  const int64_t new_total_count = parse_int64(get_field("sync_full")).value_or(0) +
                                  parse_int64(get_field("sync_partial_ok")).value_or(0);
  const int64_t new_replica_count = count_replica_synchronizations(info);
  const std::vector<Endpoint> replicas = list_link_endpoints(info);
  const int64_t full_sync_count = update_full_sync_count(info);
  int64_t sync_count = 0;
  if (is_new_primary) {
    // Its promotion has made its own replicas reconnect, so partial synchronizations prove nothing.
    const std::set<Endpoint> distinct_replicas(replicas.begin(), replicas.end());
    sync_count = std::max<int64_t>(full_sync_count, std::ssize(distinct_replicas));
    assigned_client_ids.clear();
  } else {
    sync_count = new_replica_count - (new_total_count < total_count ? 0 : replica_count);
  }
  total_count = new_total_count;
  replica_count = new_replica_count;
  const std::vector<std::string> old_client_ids = std::exchange(assigned_client_ids, {});
  std::vector<std::string> new_client_ids;
  std::istringstream lines(links);
  for (std::string line; std::getline(lines, line);) {
    auto fields = parse_named_values(line, ' ');
    // These are the second connections that carry a snapshot, in Valkey and in Redis.
    if (fields["cmd"] == "sync" || fields["flags"].find('C') != std::string::npos) {
      continue;
    }
    (std::ranges::count(old_client_ids, fields["id"]) > 0 ? assigned_client_ids : new_client_ids)
        .push_back(fields["id"]);
  }
  unassigned_count +=
      ignores_closed_links ? std::min<int64_t>(sync_count, std::ssize(new_client_ids)) : sync_count;
  // CLIENT LIST does not show a replica's port, so only the number of such links is known.
  const auto fenced_link_count = std::ranges::count_if(
      replicas, [&](const Endpoint& replica) { return fenced_replicas.contains(replica); });
  // A link that an earlier call has left unassigned, such as an import's, must not replace that of
  // a fenced replica that has just reconnected. Servers differ in the order of CLIENT LIST.
  std::ranges::sort(new_client_ids, std::greater(),
                    [](const std::string& id) { return parse_int64(id).value_or(0); });
  for (const std::string& id : new_client_ids) {
    if (unassigned_count > 0 && std::ssize(assigned_client_ids) < fenced_link_count) {
      assigned_client_ids.push_back(id);
      --unassigned_count;
    }
  }
}

int64_t SyncRecord::update_full_sync_count(std::string_view info) {
  const FullSyncCount server{
      std::string(client::find_info_field(info, "run_id").value_or("")),
      count_replica_synchronizations(info) -
          parse_int64(client::find_info_field(info, "sync_partial_ok").value_or("")).value_or(0)};
  const auto item = std::ranges::find(full_sync_counts, server.run_id, &FullSyncCount::run_id);
  if (item == full_sync_counts.end()) {
    full_sync_counts.push_back(server);
    return 0;
  }
  return server.count - std::exchange(item->count, server.count);
}

}  // namespace slotkv::cli
