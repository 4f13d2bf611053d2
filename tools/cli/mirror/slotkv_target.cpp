// A slotkv cluster is fenced by its setting read-only=yes, and admits only the mirror that the
// setting mirror-owner names. Each shard stores the mirror's position with its keys.

#include "cli/mirror/cluster_fence.h"
#include "cli/mirror/mirror_target.h"
#include "cli/subcommands/subcommands.h"
#include "util/mirror_names.h"
#include "util/recovery_epoch.h"

namespace slotkv::cli {
namespace {

class SlotkvTarget final : public MirrorTarget {
 public:
  SlotkvTarget(const client::ConnectionOptions& options, uint64_t mirror_id, Duration timeout)
      : MirrorTarget(options, mirror_id), cluster_(options.credentials, timeout) {}

  Status connect_cluster(const Endpoint& seed) {
    SLOTKV_RETURN_IF_ERROR(cluster_.wait_for_seed(seed));
    return check_feature_enabled(cluster_, kMirrorOwnersFeature);
  }
  ClusterId get_cluster_id() const override { return cluster_.get_map().get_cluster_id(); }
  std::string get_name() const override { return format_identifier(get_cluster_id()); }

  Result<TargetIdentity> refresh_identity() override {
    SLOTKV_RETURN_IF_ERROR(cluster_.refresh_map());
    const ClusterMap& map = cluster_.get_map();
    std::vector<SourceShard> shards;
    for (const OwnedRange& range : map.list_owned_ranges()) {
      SLOTKV_ASSIGN_OR_RETURN(const ShardRecord shard, copy_shard_record(map, range.owner));
      shards.push_back({shard.get_primary().address.get_client_endpoint(), {{range.slots}}});
    }
    set_primaries(shards);
    if (std::ranges::count(primaries_by_slot_, nullptr) > 0) {
      return Error{"a slot of the target has no owner"};
    }
    TargetIdentity identity{
        .data_history = format_text("{} {}", get_name(), map.get_removed_shard_ids().size()),
        .primary_count = 1,  // All share one fence.
        .limits = {.is_slotkv = true}};
    std::vector<Endpoint> endpoints;
    for (const auto& [shard_id, shard] : map.get_shards()) {
      if (const RecoveryEpoch epoch = get_recovery_epoch(shard.term); epoch.value > 0) {
        identity.data_history += format_text(" {}:{}", format_identifier(shard_id), epoch.value);
      }
      endpoints.push_back(shard.get_primary().address.get_client_endpoint());
      if (const auto primary = primaries_.find(endpoints.back()); primary != primaries_.end()) {
        primary->second.shard_id = shard_id;
      }
      identity.shard_positions.push_back({shard_id});
    }
    identity.data_history += ';';  // No list of epochs is then a prefix of another.
    SLOTKV_RETURN_IF_ERROR(check_primaries(endpoints));
    SLOTKV_RETURN_IF_ERROR(fetch_positions_and_limits(endpoints, identity));
    SLOTKV_ASSIGN_OR_RETURN(const ClusterFence fence, fetch_cluster_fence(cluster_));
    identity.legacy_generation = std::to_string(fence.sequence);
    identity.fenced_count = fence.is_set ? 1 : 0;
    if (is_incomplete_ != fence.is_incomplete) {
      is_incomplete_.reset();
    }
    if (!fence.owner.empty()) {
      ++(fence.owner == owner_id_ ? identity.owned_count : identity.foreign_count);
    }
    return identity;
  }

  Status store_fence_owner() override {
    return run_config_set(cluster_,
                          {"read-only", "yes", std::string(kMirrorOwnerSetting), owner_id_});
  }

  Status replace_import_records(const std::string& records) override {
    for (const auto& [endpoint, primary] : primaries_) {
      SLOTKV_ASSIGN_OR_RETURN(
          const client::Reply reply,
          run_behind_fence(
              endpoint, {"CLUSTER", "SETMIRRORIMPORTS", format_slot_set(primary.slots), records}));
      if (reply.is_error()) {
        return make_error("cannot store the import records: {}", sanitize_text(reply.text));
      }
    }
    return {};
  }

  // One primary stores a library on every shard.
  std::vector<Endpoint> list_library_nodes() const override { return {primaries_.begin()->first}; }

  Status set_fence() override { return run_config_set(cluster_, {"read-only", "yes"}); }

  Status lift_fence(bool /*skips_unreachable*/) override {
    return run_config_unset(cluster_, {"read-only"});
  }

 private:
  bool accepts_position_transaction() const override { return is_incomplete_ != true; }

  Status set_incomplete(bool is_incomplete) override {
    if (is_incomplete_ == is_incomplete) {
      return {};
    }
    is_incomplete_.reset();
    client::Command command{"CLUSTER", is_incomplete ? "SETCONFIG" : "UNSETCONFIG",
                            std::string(kMirrorIncompleteSetting)};
    if (is_incomplete) {
      command.emplace_back("yes");
    }
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply,
                            run_behind_fence(primaries_.begin()->first, command));
    if (reply.is_error()) {
      return make_error("cannot change {}: {}", kMirrorIncompleteSetting,
                        sanitize_text(reply.text));
    }
    is_incomplete_ = is_incomplete;
    return {};
  }

  Status scan_keys(std::vector<std::string>& keys) override {
    return scan_with_cursor(
        "CLUSTERSCAN",
        [this](const std::string& cursor) {
          return *primaries_by_slot_[compute_slot(cursor).value];
        },
        keys);
  }

  Status check_primaries(const std::vector<Endpoint>& endpoints) {
    for (const Result<NodeState>& state : cluster_.fetch_node_states(endpoints)) {
      if (!state || state->role != NodeRole::kPrimary) {
        cluster_.replace_map();
        return state ? make_error("{} is not a primary", format_address(state->address))
                     : state.get_error();
      }
    }
    return {};
  }

  // `endpoints` is parallel to identity.shard_positions.
  Status fetch_positions_and_limits(const std::vector<Endpoint>& endpoints,
                                    TargetIdentity& identity) {
    ConnectionPool& connections = cluster_.get_connections();
    const auto positions =
        connections.broadcast_command(endpoints, {"CLUSTER", "GETMIRRORPOSITION"});
    for (size_t index = 0; index < endpoints.size(); ++index) {
      SLOTKV_RETURN_IF_ERROR(positions[index]);
      identity.shard_positions[index].value = positions[index]->integer;
    }
    for (const Result<client::Reply>& reply :
         connections.broadcast_command(endpoints, {"CONFIG", "GET", kArgumentLimitSetting})) {
      SLOTKV_RETURN_IF_ERROR(reply);
      apply_argument_limit(*reply, identity.limits);
    }
    return {};
  }

  // One key needs a transaction only beyond the limits of RESTORE, and would then exceed its
  // limits.
  Result<std::vector<size_t>> queue_groups(client::Connection& connection,
                                           std::span<const CommandGroup> groups) override {
    std::vector<size_t> reply_counts;
    for (const CommandGroup group : groups) {
      const bool is_transaction = group.front().get_key() != group.back().get_key();
      if (is_transaction) {
        connection.queue_command({"MULTI"});
      }
      for (const SlotCommand& item : group) {
        connection.queue_command(*item.command);
      }
      if (is_transaction) {
        connection.queue_command({"EXEC"});
      }
      reply_counts.push_back(group.size() + (is_transaction ? 2 : 0));
    }
    return reply_counts;
  }

  Result<client::Reply> run_behind_fence(const Endpoint& primary,
                                         const client::Command& command) override {
    SLOTKV_ASSIGN_OR_RETURN(client::Connection* const connection, get_connection(primary));
    Result<client::Reply> reply = connection->run_command(command);
    if (reply && reply->is_error()) {
      close_connection(primary);
    }
    return reply;
  }

  Result<uint64_t> prepare_connection(client::Connection& connection) override {
    SLOTKV_ASSIGN_OR_RETURN(const auto reply,
                            connection.run_checked_command({"CLUSTER", "NODESTATE"}));
    return parse_node_state(reply).term;
  }

  ClusterClient cluster_;
  std::optional<bool> is_incomplete_ = false;  // Absent while the shards may differ.
};

}  // namespace

Result<std::unique_ptr<MirrorTarget>> open_slotkv_target(const SourceNode& seed, uint64_t mirror_id,
                                                         Duration timeout) {
  auto target = std::make_unique<SlotkvTarget>(seed.get_options(), mirror_id, timeout);
  SLOTKV_RETURN_IF_ERROR(target->connect_cluster(seed.get_endpoint()));
  return std::unique_ptr<MirrorTarget>(std::move(target));
}

}  // namespace slotkv::cli
