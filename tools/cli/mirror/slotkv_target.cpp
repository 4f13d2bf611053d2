// A slotkv cluster is fenced by its setting read-only=yes. It loses acknowledged writes only in a
// forced recovery, or when a shard is recreated.

#include "cli/cluster/settings_report.h"
#include "cli/mirror/mirror_target.h"
#include "cli/subcommands/subcommands.h"
#include "util/recovery_epoch.h"

namespace slotkv::cli {
namespace {

class SlotkvTarget final : public MirrorTarget {
 public:
  SlotkvTarget(const client::ConnectionOptions& options, uint64_t mirror_id, Duration timeout)
      : MirrorTarget(options, mirror_id), cluster_(options.credentials, timeout) {}

  Status connect_cluster(const Endpoint& seed) { return cluster_.wait_for_seed(seed); }
  ClusterId get_cluster_id() const override { return cluster_.get_map().get_cluster_id(); }
  std::string get_name() const override { return format_identifier(get_cluster_id()); }
  Status renew_fence() override { return set_fenced(true); }

  Result<Identity> refresh_identity() override {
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
    const auto keys = std::views::keys(primaries_);
    const std::vector<Endpoint> endpoints(keys.begin(), keys.end());
    StoredSetting latest;
    for (Result<StoredSettings>& settings : fetch_stored_settings(cluster_, endpoints)) {
      SLOTKV_RETURN_IF_ERROR(settings);
      if (const StoredSetting& setting = (*settings)["read-only"];
          setting.sequence > latest.sequence) {
        latest = setting;
      }
    }
    std::string stable_prefix =
        format_text("{} {}", get_name(), map.get_removed_shard_ids().size());
    for (const auto& [shard_id, shard] : map.get_shards()) {
      if (const RecoveryEpoch epoch = get_recovery_epoch(shard.term); epoch.value > 0) {
        stable_prefix += format_text(" {}:{}", format_identifier(shard_id), epoch.value);
      }
    }
    stable_prefix += ';';  // No list of epochs is then a prefix of another.
    return Identity{stable_prefix + std::to_string(latest.sequence), stable_prefix,
                    equals_ignoring_case(latest.value.value_or(""), "yes")};
  }

  Status set_fenced(bool is_fenced) override {
    return is_fenced ? run_config_set(cluster_, {"read-only", "yes"})
                     : run_config_unset(cluster_, {"read-only"});
  }

 private:
  Status scan_keys(std::vector<std::string>& keys) override {
    return scan_with_cursor(
        "CLUSTERSCAN",
        [this](const std::string& cursor) {
          return *primaries_by_slot_[compute_slot(cursor).value];
        },
        keys);
  }

  Status send_commands(client::Connection& connection, const CommandsBySlot& commands,
                       SlotSet& failed_slots) override {
    constexpr size_t kMaxPipelineLength = 10'000;
    Status status;
    for (size_t index = 0, queued_count = 0; index < commands.size(); ++index) {
      for (; queued_count < std::min(commands.size(), index + kMaxPipelineLength); ++queued_count) {
        connection.queue_command(*commands[queued_count].second);
      }
      if (const Result<client::Reply> reply = connection.read_checked_reply(); !reply) {
        failed_slots.insert_slot(commands[index].first);
        status = status ? reply.get_error() : status;
      }
      if (!connection.is_open()) {
        break;
      }
    }
    return status;
  }

  ClusterClient cluster_;
};

}  // namespace

Result<std::unique_ptr<MirrorTarget>> open_slotkv_target(const SourceNode& seed, uint64_t mirror_id,
                                                         Duration timeout) {
  auto target = std::make_unique<SlotkvTarget>(seed.get_options(), mirror_id, timeout);
  SLOTKV_RETURN_IF_ERROR(target->connect_cluster(seed.get_endpoint()));
  return std::unique_ptr<MirrorTarget>(std::move(target));
}

}  // namespace slotkv::cli
