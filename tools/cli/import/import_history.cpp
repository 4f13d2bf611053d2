#include "cli/import/import_history.h"

#include "cli/rebalance/slot_usage.h"
#include "cli/retry.h"
#include "transfer/job_table.h"
#include "util/slot_filter.h"

namespace slotkv::cli {
namespace {

Status fetch_key_counts(ClusterClient& cluster, const NodeState& primary, ImportHistory& history) {
  SLOTKV_ASSIGN_OR_RETURN(
      const NodeCounters counters,
      parse_slot_counters(cluster.run_on_primary(primary.shard_id, make_slot_counters_command())));
  for (const auto& [slot, slot_counters] : counters) {
    history.key_counts[slot] = slot_counters.key_count;
  }
  for (const Slot slot : primary.reserved_slots.list_slots()) {
    history.key_counts[slot] = 0;
  }
  history.reserved_slots.insert_set(primary.reserved_slots);
  return {};
}

Result<SlotSet> parse_slot_field(const client::Reply& reply, std::string_view name) {
  const std::string& text = reply.get_field(name).text;
  return text.empty() ? SlotSet{} : parse_slot_set(text);
}

}  // namespace

SlotSet ImportHistory::find_populated_slots(const SlotSet& slots) const {
  return filter_slots(slots, [this](Slot slot) {
    const auto position = key_counts.find(slot);
    return position == key_counts.end() || position->second > 0;
  });
}

Result<ImportHistory> fetch_import_history(ClusterClient& cluster, const SlotSet& slots) {
  SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
  ImportHistory history{.removed_shard_count = cluster.get_map().get_removed_shard_ids().size()};
  SlotSet unread_slots = slots;
  for (const auto& [shard_id, shard] : cluster.get_map().get_shards()) {
    SLOTKV_ASSIGN_OR_RETURN(const NodeState primary, cluster.fetch_primary_state(shard_id));
    // The jobs come first, so that one which commits meanwhile is seen at least once.
    SLOTKV_RETURN_IF_ERROR(fetch_listed_jobs(cluster, shard_id, history));
    const bool stores_origins = primary.shard_format_version >= kFormatVersion3;
    if (stores_origins) {
      SLOTKV_RETURN_IF_ERROR(fetch_origins(cluster, shard_id, unread_slots, history));
    }
    SLOTKV_RETURN_IF_ERROR(fetch_key_counts(cluster, primary, history));
    if (!stores_origins) {
      history.can_store_origins = false;
      history.committed_slots.insert_set(history.find_populated_slots(primary.owned_slots));
      unread_slots.erase_set(primary.owned_slots);
    }
  }
  SLOTKV_RETURN_IF_ERROR(check_all_slots_read(unread_slots));
  return history;
}

Result<ImportHistory> wait_for_import_history(ClusterClient& cluster, const SlotSet& slots) {
  ImportHistory history;
  SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster.get_timeout(), [&]() -> Status {
    SLOTKV_ASSIGN_OR_RETURN(history, fetch_import_history(cluster, slots));
    return {};
  }));
  return history;
}

Status fetch_listed_jobs(ClusterClient& cluster, ShardId shard_id, ImportHistory& history) {
  SLOTKV_ASSIGN_OR_RETURN(const auto jobs, cluster.run_on_primary(shard_id, {"IMPORT", "LIST"}));
  size_t committed_count = 0;
  for (const client::Reply& job : jobs.elements) {
    const std::string& id = job.get_field("id").text;
    const std::string& state = job.get_field("state").text;
    committed_count += state == "committed" ? 1 : 0;
    history.lists_commit_of_format_version_1 |=
        state == "committed" && job.get_field("conflict_count").is_null();
    if (const std::optional<ParsedJobId> parsed_id = parse_job_id(id)) {
      SLOTKV_ASSIGN_OR_RETURN(const SlotSet slots, parse_slot_set(job.get_field("slots").text));
      history.jobs.push_back({shard_id, id, *parsed_id, state, slots,
                              static_cast<uint64_t>(job.get_field("key_count").integer),
                              job.get_field("source_count").integer > 0});
    } else {
      history.other_job_ids.push_back(id);
    }
  }
  history.may_have_evicted_jobs |= committed_count >= kMaxEndedJobCount;
  return {};
}

Result<int64_t> fetch_origins(ClusterClient& cluster, ShardId shard_id, SlotSet& unread_slots,
                              ImportHistory& history) {
  if (unread_slots.is_empty()) {
    return 0;
  }
  std::vector<StoredOrigin>& origins = history.origins;
  SLOTKV_ASSIGN_OR_RETURN(
      const auto reply,
      cluster.run_on_primary(shard_id, {"IMPORT", "ORIGINS", format_slot_set(unread_slots)}));
  SLOTKV_ASSIGN_OR_RETURN(const SlotSet read_slots, parse_slot_field(reply, "owned_slots"));
  SLOTKV_ASSIGN_OR_RETURN(const SlotSet committed_slots,
                          parse_slot_field(reply, "committed_slots"));
  history.committed_slots.insert_set(committed_slots);
  for (const client::Reply& element : reply.get_field("origins").elements) {
    StoredOrigin run{.name = element.get_field("name").text,
                     .sequence = element.get_field("sequence").integer,
                     .value = element.get_field("value").text,
                     .is_uncertain = element.get_field("state").text != "certain"};
    std::string encoded_witnesses = extract_encoded_witnesses(run.value);
    SLOTKV_ASSIGN_OR_RETURN(const SlotSet slots, parse_slot_field(element, "slots"));
    SLOTKV_ASSIGN_OR_RETURN(const SlotSet populated_slots,
                            parse_slot_field(element, "populated_slots"));
    const auto position = std::ranges::find_if(origins, [&](const StoredOrigin& other) {
      return other.name == run.name && other.sequence == run.sequence && other.value == run.value &&
             other.is_uncertain == run.is_uncertain;
    });
    StoredOrigin& origin = position == origins.end() ? origins.emplace_back(run) : *position;
    origin.encoded_witnesses.insert(std::move(encoded_witnesses));
    origin.slots.insert_set(intersect_slots(slots, read_slots));
    origin.populated_slots.insert_set(intersect_slots(populated_slots, read_slots));
  }
  unread_slots.erase_set(read_slots);
  return reply.get_field("digest").integer;
}

Status check_all_slots_read(const SlotSet& unread_slots) {
  if (!unread_slots.is_empty()) {
    return make_error("no primary reports that it owns slots {}",
                      sanitize_text(format_slot_set(unread_slots)));
  }
  return {};
}

}  // namespace slotkv::cli
