#include "cli/top/cluster_activity.h"

#include <algorithm>
#include <charconv>
#include <limits>
#include <nlohmann/json.hpp>
#include <ranges>

namespace slotkv::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxHotItemCount = 10;
constexpr double kMicrosecondsPerSecond = 1s / 1us;

double get_real_number(const NodeSample& node, std::string_view field_name) {
  const std::string_view text = node.get_text(field_name);
  double value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value);
  return value;
}

// The change of one node between two samples.
class NodeChange {
 public:
  NodeChange(const ClusterSample& previous, const ClusterSample& current, NodeId id)
      : current_(current.nodes.at(id)), previous_(&current_) {
    const auto entry = previous.nodes.find(id);
    if (entry != previous.nodes.end() &&
        entry->second.get_text("run_id") == current_.get_text("run_id")) {
      previous_ = &entry->second;
    }
    elapsed_seconds_ = get_increase("server_time_usec") / (1s / 1us);
  }

  const NodeSample& get_current() const { return current_; }
  const NodeSample& get_previous() const { return *previous_; }
  double get_increase(std::string_view field_name) const {
    return std::max(get_real_number(current_, field_name) - get_real_number(*previous_, field_name),
                    0.0);
  }
  double get_rate(std::string_view field_name) const { return to_rate(get_increase(field_name)); }
  double compute_rate(uint64_t old_count, uint64_t new_count) const {
    return to_rate(static_cast<double>(new_count - std::min(old_count, new_count)));
  }

 private:
  double to_rate(double increase) const {
    return elapsed_seconds_ > 0 ? increase / elapsed_seconds_ : 0;
  }

  const NodeSample& current_;
  const NodeSample* previous_;  // `current_` for a process that was not sampled before.
  double elapsed_seconds_ = 0;
};

// Parses "keys=3,expires=0,avg_ttl=0".
uint64_t parse_key_count(std::string_view database) {
  database = database.substr(0, database.find(','));
  return static_cast<uint64_t>(parse_int64(database.substr(database.find('=') + 1)).value_or(0));
}

void set_primary(const NodeChange& change, const ShardActivity::Node& node, ShardActivity& shard) {
  const NodeSample& sample = change.get_current();
  shard.primary_address = node.address;
  shard.cpu_share = node.cpu_share;
  shard.key_count = parse_key_count(sample.get_text("db0"));
  shard.memory_bytes = sample.get_number("used_memory_dataset");
  shard.memory_limit_bytes = sample.get_number("maxmemory_dataset");
  if (const double commit_count = change.get_increase("total_commits"); commit_count > 0) {
    shard.commit_ms = change.get_increase("total_commit_usec") / commit_count / (1ms / 1us);
  }
}

// Uses only the primary's view, because the nodes are sampled at different instants.
void set_replica_lags(const ShardRecord& record, const NodeSample& primary, ShardActivity& shard) {
  const uint64_t commit_index = primary.get_number("commit_index");
  for (size_t index = 0; index < record.nodes.size(); ++index) {
    const NodeAddress& address = record.nodes[index].address;
    const std::string prefix =
        format_text("ip={},port={},state=online,offset=", address.host, address.client_port);
    const std::string_view info = primary.info;
    uint64_t match_index = commit_index;
    if (const size_t offset = info.find(prefix); offset != std::string_view::npos) {
      std::from_chars(info.data() + offset + prefix.size(), info.data() + info.size(), match_index);
    }
    shard.nodes[index].lag_entry_count = commit_index - std::min(commit_index, match_index);
    shard.lag_entry_count = std::max(shard.lag_entry_count, shard.nodes[index].lag_entry_count);
  }
}

ShardActivity compute_shard_activity(const ShardRecord& record, const ClusterSample& previous,
                                     const ClusterSample& current) {
  ShardActivity shard{.id = record.id};
  const NodeSample* primary = nullptr;
  for (const NodeRecord& node_record : record.nodes) {
    const NodeChange change(previous, current, node_record.id);
    const NodeSample& sample = change.get_current();
    const bool has_answered = !sample.info.empty();
    const ShardActivity::Node node{
        .address = format_address(node_record.address),
        .role = std::string(has_answered ? sample.get_text("serving_role") : "unreachable"),
        .reason = has_answered ? std::string(sample.get_text("unavailable_reason")) : sample.error,
        .command_rate = change.get_rate("total_commands_processed"),
        .cpu_share = change.get_rate("used_cpu_user") + change.get_rate("used_cpu_sys"),
        .client_count = sample.get_number("connected_clients")};
    shard.nodes.push_back(node);
    shard.command_rate += node.command_rate;
    shard.redirect_rate += change.get_rate("total_redirects");
    shard.problem_count += sample.get_number("health_problems");
    shard.client_count += node.client_count;
    shard.serving_node_count += node.role == "primary" || node.role == "replica" ? 1 : 0;
    if (node.role == "primary") {
      primary = &sample;
      set_primary(change, node, shard);
    }
  }
  if (primary != nullptr) {
    set_replica_lags(record, *primary, shard);
  }
  return shard;
}

// Keeps the slots or keys with the largest share of any one of `metrics`, the largest first.
template <typename Item>
void select_hottest(std::vector<Item>& items, const std::vector<double Item::*>& metrics) {
  std::vector<double> totals(metrics.size(), std::numeric_limits<double>::min());
  for (const Item& item : items) {
    for (size_t index = 0; index < metrics.size(); ++index) {
      totals[index] += item.*metrics[index];
    }
  }
  std::ranges::stable_sort(items, std::greater(), [&](const Item& item) {
    double share = 0;
    for (size_t index = 0; index < metrics.size(); ++index) {
      share = std::max(share, item.*metrics[index] / totals[index]);
    }
    return share;
  });
  items.resize(std::min(items.size(), kMaxHotItemCount));
}

std::vector<KeyActivity> find_hot_keys(const ClusterSample& sample) {
  std::vector<KeyActivity> keys;
  for (const auto& [id, shard] : sample.map.get_shards()) {
    std::map<std::string, KeyActivity> shard_keys;
    for (const NodeRecord& node : shard.nodes) {
      for (const auto& [name, rates] : sample.nodes.at(node.id).hot_keys) {
        KeyActivity& key = shard_keys.try_emplace(name, KeyActivity{name, id}).first->second;
        key.cpu_share += static_cast<double>(rates.cpu_us) / kMicrosecondsPerSecond;
        key.byte_rate += static_cast<double>(rates.network_bytes);
      }
    }
    std::ranges::copy(shard_keys | std::views::values, std::back_inserter(keys));
  }
  select_hottest(keys, {&KeyActivity::cpu_share, &KeyActivity::byte_rate});
  return keys;
}

std::vector<SlotActivity> find_hot_slots(const ClusterSample& previous,
                                         const ClusterSample& current) {
  std::vector<SlotActivity> slots(kSlotCount);
  for (const auto& [id, node] : current.nodes) {
    const NodeChange change(previous, current, id);
    const NodeSample& old_node = change.get_previous();
    for (const auto& [slot, sample] : node.slots) {
      // A slot that returns to a node still has the counts of its earlier stay.
      if (!old_node.sampled_slots.contains(slot)) {
        continue;
      }
      const SlotSample old = old_node.slots.contains(slot) ? old_node.slots.at(slot) : SlotSample{};
      SlotActivity& activity = slots[slot.value];
      activity.slot = slot;
      activity.read_rate += change.compute_rate(old.read_count, sample.read_count);
      activity.write_rate += change.compute_rate(old.write_count, sample.write_count);
      activity.cpu_share += change.compute_rate(old.cpu_us, sample.cpu_us) / kMicrosecondsPerSecond;
      activity.byte_rate += change.compute_rate(old.network_bytes, sample.network_bytes);
      activity.key_count = sample.key_count;
      activity.memory_bytes = sample.memory_bytes;
    }
  }
  const auto get_rate = [](const SlotActivity& slot) { return slot.read_rate + slot.write_rate; };
  std::erase_if(slots, [&](const SlotActivity& slot) { return get_rate(slot) == 0; });
  double total_rate = 0;
  for (const SlotActivity& slot : slots) {
    total_rate += get_rate(slot);
  }
  for (SlotActivity& slot : slots) {
    slot.owner_id = current.map.get_assignment(slot.slot).owner;
    slot.access_share = get_rate(slot) / total_rate;
  }
  select_hottest(slots,
                 {&SlotActivity::access_share, &SlotActivity::cpu_share, &SlotActivity::byte_rate});
  return slots;
}

Json make_shard_json(const ShardActivity& shard) {
  Json json{{"id", format_identifier(shard.id)},
            {"primary", shard.primary_address},
            {"is_healthy", shard.is_healthy()},
            {"slot_count", shard.slots.count_slots()},
            {"key_count", shard.key_count},
            {"memory_bytes", shard.memory_bytes},
            {"memory_limit_bytes", shard.memory_limit_bytes},
            {"command_rate", shard.command_rate},
            {"redirect_rate", shard.redirect_rate},
            {"commit_ms", shard.commit_ms ? Json(*shard.commit_ms) : Json()}};
  for (const ShardActivity::Node& node : shard.nodes) {
    json["nodes"].push_back({{"address", node.address},
                             {"role", node.role},
                             {"reason", node.reason},
                             {"command_rate", node.command_rate},
                             {"cpu_share", node.cpu_share},
                             {"client_count", node.client_count},
                             {"lag_entry_count", node.lag_entry_count}});
  }
  return json;
}

Json make_transfers_json(const std::vector<TransferActivity>& transfers) {
  Json json = Json::array();
  for (const TransferActivity& transfer : transfers) {
    json.push_back({{"kind", transfer.kind},
                    {"slots", transfer.slots},
                    {"source", transfer.source},
                    {"target", format_identifier(transfer.target_id)},
                    {"state", transfer.state},
                    {"byte_count", transfer.byte_count}});
  }
  return json;
}

}  // namespace

ClusterActivity compute_activity(const ClusterSample& previous, const ClusterSample& current) {
  std::map<ShardId, SlotSet> slots_by_owner = current.map.group_slots_by_owner();
  std::vector<ShardActivity> shards;
  for (const auto& [id, record] : current.map.get_shards()) {
    shards.push_back(compute_shard_activity(record, previous, current));
    shards.back().slots = slots_by_owner[id];
  }
  std::ranges::sort(shards, {}, &ShardActivity::get_slot_order);
  return {current.map.get_cluster_id(), std::move(shards), find_hot_slots(previous, current),
          find_hot_keys(current), current.transfers};
}

std::string format_activity_json(const ClusterActivity& activity) {
  Json json{{"cluster_id", format_identifier(activity.cluster_id)},
            {"shards", Json::array()},
            {"hot_slots", Json::array()},
            {"hot_keys", Json::array()}};
  for (const ShardActivity& shard : activity.shards) {
    json["shards"].push_back(make_shard_json(shard));
  }
  for (const SlotActivity& slot : activity.hot_slots) {
    json["hot_slots"].push_back({{"slot", slot.slot.value},
                                 {"shard", format_identifier(slot.owner_id)},
                                 {"read_rate", slot.read_rate},
                                 {"write_rate", slot.write_rate},
                                 {"access_share", slot.access_share},
                                 {"key_count", slot.key_count},
                                 {"memory_bytes", slot.memory_bytes},
                                 {"cpu_share", slot.cpu_share},
                                 {"byte_rate", slot.byte_rate}});
  }
  for (const KeyActivity& key : activity.hot_keys) {
    json["hot_keys"].push_back({{"key", key.name},
                                {"shard", format_identifier(key.owner_id)},
                                {"cpu_share", key.cpu_share},
                                {"byte_rate", key.byte_rate}});
  }
  if (activity.transfers) {
    json["transfers"] = make_transfers_json(*activity.transfers);
  } else {
    json["transfers_error"] = activity.transfers.get_error().message;
  }
  return json.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
}

}  // namespace slotkv::cli
