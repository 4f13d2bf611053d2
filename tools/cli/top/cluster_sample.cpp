#include "cli/top/cluster_sample.h"

#include <algorithm>
#include <tuple>

namespace slotkv::cli {
namespace {

using client::Reply;

using NodeReplies = std::vector<std::pair<NodeId, Result<Reply>>>;

// Runs `command` on the nodes whose samples satisfy `is_selected`.
template <typename Predicate>
NodeReplies query_nodes(ClusterClient& cluster, ClusterSample& sample,
                        const client::Command& command, Predicate is_selected) {
  std::vector<NodeId> ids;
  std::vector<Endpoint> endpoints;
  for (const auto& [shard_id, shard] : sample.map.get_shards()) {
    for (const NodeRecord& node : shard.nodes) {
      if (is_selected(sample.nodes[node.id])) {
        ids.push_back(node.id);
        endpoints.push_back(node.address.get_client_endpoint());
      }
    }
  }
  NodeReplies replies;
  for (Result<Reply>& reply : cluster.get_connections().broadcast_command(endpoints, command)) {
    replies.emplace_back(ids[replies.size()], std::move(reply));
  }
  return replies;
}

bool is_primary(const NodeSample& node) { return node.get_text("serving_role") == "primary"; }

bool is_serving(const NodeSample& node) {
  return is_primary(node) || node.get_text("serving_role") == "replica";
}

uint64_t get_count(const Reply& map, std::string_view field_name) {
  return static_cast<uint64_t>(map.get_field(field_name).integer);
}

void add_slot_samples(const Reply& rows, NodeSample& node) {
  for (const Reply& row : rows.elements) {
    if (row.elements.size() != 2 || static_cast<uint64_t>(row.elements[0].integer) >= kSlotCount) {
      continue;
    }
    const Slot slot = make_slot(row.elements[0].integer);
    const Reply& fields = row.elements[1];
    const SlotSample sample{
        get_count(fields, "key-count"),
        get_count(fields, "memory-bytes"),
        get_count(fields, "read-count"),
        get_count(fields, "write-count"),
        get_count(fields, "cpu-usec"),
        get_count(fields, "network-bytes-in") + get_count(fields, "network-bytes-out")};
    node.sampled_slots.insert_slot(slot);
    if (sample.read_count + sample.write_count > 0) {
      node.slots.emplace(slot, sample);
    }
  }
}

// One request for all slots would block a node for milliseconds.
void fetch_slot_samples(ClusterClient& cluster, ClusterSample& sample) {
  constexpr size_t kSlotsPerRequest = 1024;
  for (size_t first = 0; first < kSlotCount; first += kSlotsPerRequest) {
    const client::Command command = {"CLUSTER", "SLOT-STATS", "SLOTSRANGE", std::to_string(first),
                                     std::to_string(first + kSlotsPerRequest - 1)};
    for (const auto& [id, reply] : query_nodes(cluster, sample, command, is_serving)) {
      if (reply) {
        add_slot_samples(*reply, sample.nodes[id]);
      } else {
        sample.nodes[id] = {.error = reply.get_error().message};
      }
    }
  }
}

// A node of release 0.3.0 refuses the command, and so contributes no keys.
void fetch_hot_keys(ClusterClient& cluster, ClusterSample& sample) {
  for (const auto& [id, reply] : query_nodes(cluster, sample, {"HOTKEYS", "RECENT"}, is_serving)) {
    if (!reply) {
      continue;
    }
    for (const auto& [field_name, rate] : {std::pair("by-cpu-time-us", &KeyRates::cpu_us),
                                           std::pair("by-net-bytes", &KeyRates::network_bytes)}) {
      const std::vector<Reply>& elements = reply->get_field(field_name).elements;
      for (size_t index = 0; index + 1 < elements.size(); index += 2) {
        sample.nodes[id].hot_keys[elements[index].text].*rate = elements[index + 1].integer;
      }
    }
  }
}

ShardId find_shard_id(const ClusterMap& map, NodeId node_id) {
  const ShardRecord* shard = map.find_shard_of_node(node_id);
  return shard != nullptr ? shard->id : ShardId{};
}

std::optional<TransferActivity> parse_migration(const ClusterMap& map, NodeId primary_id,
                                                const Reply& job) {
  const std::string& state = job.get_field("state").text;
  if (job.get_field("operation").text != "EXPORT" || state == "success" || state == "failed" ||
      state == "cancelled") {
    return std::nullopt;
  }
  std::string slots = job.get_field("slot_ranges").text;
  std::ranges::replace(slots, ' ', ',');
  const NodeId target_id{parse_identifier(job.get_field("target_node").text).value_or(0)};
  return TransferActivity{.kind = "migration",
                          .slots = slots,
                          .source = abbreviate_id(find_shard_id(map, primary_id)),
                          .target_id = find_shard_id(map, target_id),
                          .state = state,
                          .byte_count = get_count(job, "remaining_repl_size")};
}

std::optional<TransferActivity> parse_import(const ClusterMap& map, NodeId primary_id,
                                             const Reply& job) {
  const std::string& state = job.get_field("state").text;
  if (state == "committed" || state == "aborted") {
    return std::nullopt;
  }
  return TransferActivity{.kind = "import",
                          .slots = job.get_field("slots").text,
                          .source = job.get_field("id").text,
                          .target_id = find_shard_id(map, primary_id),
                          .state = state,
                          .byte_count = get_count(job, "bytes")};
}

Result<std::vector<TransferActivity>> fetch_transfers(ClusterClient& cluster,
                                                      ClusterSample& sample) {
  std::vector<TransferActivity> transfers;
  const auto add_jobs = [&](const client::Command& command, auto parse_job) -> Status {
    for (const auto& [id, reply] : query_nodes(cluster, sample, command, is_primary)) {
      SLOTKV_RETURN_IF_ERROR(reply);
      for (const Reply& job : reply->elements) {
        if (std::optional<TransferActivity> transfer = parse_job(sample.map, id, job)) {
          transfers.push_back(*std::move(transfer));
        }
      }
    }
    return {};
  };
  SLOTKV_RETURN_IF_ERROR(add_jobs({"CLUSTER", "GETSLOTMIGRATIONS"}, parse_migration));
  SLOTKV_RETURN_IF_ERROR(add_jobs({"IMPORT", "LIST"}, parse_import));
  return transfers;
}

}  // namespace

std::string_view NodeSample::get_text(std::string_view field_name) const {
  return client::find_info_field(info, field_name).value_or("");
}

uint64_t NodeSample::get_number(std::string_view field_name) const {
  return static_cast<uint64_t>(parse_int64(get_text(field_name)).value_or(0));
}

ClusterSample fetch_cluster_sample(ClusterClient& cluster) {
  std::ignore = cluster.refresh_map();  // On failure, each node's own error is shown.
  ClusterSample sample{.map = cluster.get_map()};
  const auto select_all = [](const NodeSample&) { return true; };
  for (const auto& [id, reply] : query_nodes(cluster, sample, {"INFO"}, select_all)) {
    sample.nodes[id] =
        reply ? NodeSample{.info = reply->text} : NodeSample{.error = reply.get_error().message};
  }
  fetch_slot_samples(cluster, sample);
  fetch_hot_keys(cluster, sample);
  sample.transfers = fetch_transfers(cluster, sample);
  return sample;
}

}  // namespace slotkv::cli
