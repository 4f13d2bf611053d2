#include "cli/mirror/sync_record.h"

#include <sstream>

#include "cli/import/source_replicas.h"
#include "util/text.h"

namespace slotkv::cli {

void SyncRecord::update_counts(std::string_view info, const std::string& links) {
  const auto get_field = [&](const char* name) {
    return client::find_info_field(info, name).value_or("");
  };
  const bool is_new_primary = run_id != get_field("run_id");
  run_id = get_field("run_id");
  const int64_t new_total_count = parse_int64(get_field("sync_full")).value_or(0) +
                                  parse_int64(get_field("sync_partial_ok")).value_or(0);
  const int64_t new_replica_count = count_replica_synchronizations(info);
  if (!is_new_primary) {
    unassigned_count += new_replica_count - (new_total_count < total_count ? 0 : replica_count);
  }
  total_count = new_total_count;
  replica_count = new_replica_count;
  const std::vector<std::string> old_client_ids = std::exchange(assigned_client_ids, {});
  std::istringstream lines(links);
  for (std::string line; std::getline(lines, line);) {
    auto fields = parse_named_values(line, ' ');
    // These are the second connections that carry a snapshot, in Valkey and in Redis.
    if (fields["cmd"] == "sync" || fields["flags"].find('C') != std::string::npos) {
      continue;
    }
    if (is_new_primary || std::ranges::count(old_client_ids, fields["id"]) > 0) {
      assigned_client_ids.push_back(fields["id"]);
    } else if (unassigned_count > 0) {
      assigned_client_ids.push_back(fields["id"]);
      --unassigned_count;
    }
  }
}

}  // namespace slotkv::cli
