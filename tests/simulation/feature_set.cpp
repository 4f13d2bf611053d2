#include "simulation/feature_set.h"

#include <algorithm>
#include <array>

namespace slotkv::simulation {
namespace {

using enum Feature;

struct FeatureSpec {
  Feature feature;
  std::string_view name;
  double probability = 0.35;  // That a seed enables it, unless an earlier row conflicts.
};

constexpr auto kFeatures = std::to_array<FeatureSpec>({
    {kSingleFault, "single-fault", 0.25},
    {kForcedRecovery, "forced-recovery", 0.12},
    {kFlush, "flush", 0.05},
    {kAllCommands, "all-commands"},
    {kImport, "import", 0.7},
    {kManualMove, "manual-move", 0.25},
    {kReadAtDeadline, "read-at-deadline"},
    {kReplaceNode, "replace-node"},
    {kRepair, "repair", 0.5},
    {kScan, "scan"},
    {kUpgrade, "upgrade", 0.15},
    {kLowMemory, "low-memory", 0.2},
    {kSlotGroup, "slot-group"},
    {kPubSub, "pubsub", 0.25},
    {kKillProcess, "kill-process"},
    {kStopProcess, "stop-process"},
    {kPauseProcess, "pause-process"},
    {kStallEventLoop, "stall-event-loop"},
    {kSlowHost, "slow-host"},
    {kCutPower, "cut-power"},
    {kCutAllPower, "cut-all-power"},
    {kIsolateNode, "isolate-node"},
    {kCutRandomLinks, "cut-random-links"},
    {kCutMemberLink, "cut-member-link"},
    {kCutShardLink, "cut-shard-link"},
    {kDelayLinks, "delay-links"},
    {kDegradeNetwork, "degrade-network"},
    {kChangeAddress, "change-address"},
    {kRebootBesideDeadPeer, "reboot-beside-dead-peer", 0.25},
    {kOldDisk, "old-disk"},
    {kRecentCopy, "recent-copy"},
    {kEmptyDisk, "empty-disk"},
    {kCorruptDisk, "corrupt-disk"},
    {kFailDisk, "fail-disk"},
    {kStallDisk, "stall-disk"},
    {kStepWallClock, "step-wall-clock"},
    {kStepMonotonicClock, "step-monotonic-clock"},
    {kSkewWallClock, "skew-wall-clock", 0.1},
    {kSlowBothClocks, "slow-both-clocks", 0.1},
    {kSlewClocks, "slew-clocks", 0.15},
    {kFreezeClocks, "freeze-clocks", 0.1},
    {kProxy, "proxy"},
    {kQueue, "queue"},
    {kTracking, "tracking", 0.2},
    {kSharedServers, "shared-servers", 0.6},
    {kMoveNode, "move-node"},
    {kMoveCrashedNodes, "move-crashed-nodes"},
    {kStopServer, "stop-server"},
    {kKillDuringDiskTask, "kill-during-disk-task"},
    {kKillDuringLoad, "kill-during-load"},
    {kSaturateCpu, "saturate-cpu"},
    {kBreakServerLink, "break-server-link"},
    {kFailCommonLog, "fail-common-log"},
    {kFailHostDisk, "fail-host-disk"},
    {kStallDiskTasks, "stall-disk-tasks"},
    {kOldStoppedNode, "old-stopped-node"},
    {kOldHostDisk, "old-host-disk"},
    {kOldCommonLog, "old-common-log"},
    {kEmptyCommonLog, "empty-common-log"},
    {kCorruptCommonLog, "corrupt-common-log"},
    {kResetBesideDeadPeer, "reset-beside-dead-peer", 0.25},
    {kCrossShard, "cross-shard", 0.3},
    {kLowDisk, "low-disk", 0},
    {kUpgradeFromFormat4, "upgrade-from-format-4", 0},
});
static_assert(kFeatures.size() == static_cast<size_t>(kCount));

constexpr auto kConflicts = std::to_array<std::pair<Feature, Feature>>({
    // These affect several nodes or links.
    {kSingleFault, kCutAllPower},
    {kSingleFault, kCutRandomLinks},
    {kSingleFault, kDegradeNetwork},
    {kSingleFault, kForcedRecovery},
    {kSingleFault, kRebootBesideDeadPeer},
    // A flush deletes their keys.
    {kFlush, kCrossShard},
    {kFlush, kImport},
    {kFlush, kScan},
    {kFlush, kPubSub},
    {kFlush, kQueue},
    {kFlush, kTracking},
    {kFlush, kReadAtDeadline},
    // Their writes must not be refused.
    {kLowMemory, kSingleFault},
    {kLowMemory, kScan},
    {kLowMemory, kQueue},
    {kLowDisk, kSingleFault},
    {kLowDisk, kScan},
    {kLowDisk, kQueue},
    // Their operators would undo each other's changes of the membership.
    {kForcedRecovery, kReplaceNode},
});

// An operator races with automatic repairs only if a selection requires both.
constexpr auto kUndrawnPairs = std::to_array<std::pair<Feature, Feature>>({
    {kForcedRecovery, kRepair},
    {kReplaceNode, kRepair},
});

bool requires_shared_servers(Feature feature) { return feature >= kMoveNode; }

}  // namespace

Status FeatureSelection::check_compatibility() const {
  for (const auto& [first, second] : kConflicts) {
    if (std::ranges::count(required, first) > 0 && std::ranges::count(required, second) > 0) {
      return make_error("the features {} and {} cannot be combined", get_feature_name(first),
                        get_feature_name(second));
    }
  }
  return {};
}

FeatureSet::FeatureSet(const FeatureSelection& selection, Random& random) {
  for (const Feature feature : selection.required) {
    features_.set(static_cast<size_t>(feature));
    if (requires_shared_servers(feature)) {
      features_.set(static_cast<size_t>(kSharedServers));
    }
    if (feature == kUpgradeFromFormat4) {
      features_.set(static_cast<size_t>(kUpgrade));
    }
  }
  for (const FeatureSpec& spec : kFeatures) {
    if (spec.probability > 0 && random.draw_boolean(spec.probability) && selection.draws_others &&
        std::ranges::count(selection.excluded, spec.feature) == 0 && is_compatible(spec.feature)) {
      features_.set(static_cast<size_t>(spec.feature));
    }
  }
}

FormatVersion FeatureSet::get_initial_format_version() const {
  if (contains(kUpgradeFromFormat4)) {
    return kFormatVersion4;
  }
  return contains(kUpgrade) ? kMinPeerFormatVersion : kLatestFormatVersion;
}

std::string FeatureSet::format_names() const {
  std::string names;
  for (const FeatureSpec& spec : kFeatures) {
    if (contains(spec.feature)) {
      names.append(names.empty() ? "" : ",").append(spec.name);
    }
  }
  return names;
}

bool FeatureSet::is_compatible(Feature feature) const {
  if (requires_shared_servers(feature) && !contains(kSharedServers)) {
    return false;
  }
  const auto is_conflict = [&](const auto& conflict) {
    return (conflict.first == feature && contains(conflict.second)) ||
           (conflict.second == feature && contains(conflict.first));
  };
  return std::ranges::none_of(kConflicts, is_conflict) &&
         std::ranges::none_of(kUndrawnPairs, is_conflict);
}

std::string_view get_feature_name(Feature feature) {
  return std::ranges::find(kFeatures, feature, &FeatureSpec::feature)->name;
}

std::map<std::string, Feature> list_features_by_name() {
  std::map<std::string, Feature> features;
  for (const FeatureSpec& spec : kFeatures) {
    features.emplace(spec.name, spec.feature);
  }
  return features;
}

}  // namespace slotkv::simulation
