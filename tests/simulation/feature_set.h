#pragma once

#include <bitset>
#include <map>
#include <string>
#include <vector>

#include "util/format_version.h"
#include "util/random.h"
#include "util/result.h"

namespace slotkv::simulation {

// An optional part of a scenario. Each seed enables a random subset, because a part that is always
// present can mask the bugs that another would reach.
enum class Feature : uint8_t {
  // Injects one fault at a time, and checks liveness while it lasts.
  kSingleFault,

  // Activities.
  kAllCommands,
  kCrossShard,  // Transactions over several shards, through two more proxies.
  kFlush,       // Like kAllCommands, but flushes commit, so no other workload can keep keys.
  kImport,
  kLowMemory,
  kManualMove,
  kProxy,  // All data clients but the first use a proxy, which fails too.
  kPubSub,
  kQueue,
  kReadAtDeadline,
  kRepair,  // The empty machines are spares, which any shard claims after a short delay.
  kReplaceNode,
  kScan,
  kSharedServers,  // Each host runs one node of every shard, at first in one server.
  kSlotGroup,
  kTracking,
  kUpgrade,
  kLowDisk,
  kUpgradeFromFormat4,  // Implies kUpgrade, which otherwise starts from kMinPeerFormatVersion.

  // Faults.
  kKillProcess,
  kStopProcess,
  kPauseProcess,
  kStallEventLoop,
  kSlowHost,
  kCutPower,
  kCutAllPower,
  kIsolateNode,
  kCutRandomLinks,
  kCutMemberLink,
  kCutShardLink,
  kDelayLinks,
  kDegradeNetwork,
  kChangeAddress,
  kRebootBesideDeadPeer,
  kResetBesideDeadPeer,
  kOldDisk,
  kRecentCopy,
  kEmptyDisk,
  kCorruptDisk,
  kFailDisk,
  kStallDisk,
  kStepWallClock,
  kSkewWallClock,
  kStepMonotonicClock,
  kSlewClocks,
  kSlowBothClocks,
  kFreezeClocks,
  kForcedRecovery,

  // Faults that imply kSharedServers. They must come last.
  kMoveNode,
  kMoveCrashedNodes,
  kStopServer,
  kKillDuringDiskTask,
  kKillDuringLoad,
  kSaturateCpu,
  kBreakServerLink,
  kFailCommonLog,
  kFailHostDisk,
  kStallDiskTasks,
  kOldStoppedNode,
  kOldHostDisk,
  kOldCommonLog,
  kEmptyCommonLog,
  kCorruptCommonLog,

  kCount,
};

struct FeatureSelection {
  std::vector<Feature> required;
  std::vector<Feature> excluded;
  bool draws_others = true;

  // Fails if two required features conflict.
  Status check_compatibility() const;
};

class FeatureSet {
 public:
  // Takes the required features, and draws the others that are compatible with them.
  FeatureSet(const FeatureSelection& selection, Random& random);

  bool contains(Feature feature) const { return features_.test(static_cast<size_t>(feature)); }
  FormatVersion get_initial_format_version() const;
  std::string format_names() const;

 private:
  bool is_compatible(Feature feature) const;

  std::bitset<static_cast<size_t>(Feature::kCount)> features_;
};

std::string_view get_feature_name(Feature feature);
std::map<std::string, Feature> list_features_by_name();

}  // namespace slotkv::simulation
