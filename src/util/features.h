#pragma once

// The features that wait for the end of a rolling upgrade. A shard's format version is that of its
// oldest member, and code outside this table never compares it with a number.

#include <string_view>

#include "util/format_version.h"
#include "util/result.h"

namespace slotkv {

struct Feature {
  std::string_view description;  // A plural noun phrase, for error messages.
  FormatVersion min_version;

  constexpr bool is_enabled(FormatVersion shard_version) const {
    return shard_version >= min_version;
  }
  // Returns the reason, without an error prefix, why the feature is disabled.
  Error describe_requirement(FormatVersion shard_version) const {
    return make_error("{} need shard_format_version={}, not {}; finish the upgrade first",
                      description, int{min_version}, int{shard_version});
  }
  // Returns the error that a client gets while the feature is disabled.
  Status check_enabled(FormatVersion shard_version) const {
    if (is_enabled(shard_version)) [[likely]] {
      return {};
    }
    return Error{"ERR " + describe_requirement(shard_version).message};
  }
};

inline constexpr Feature kTransfersFeature{"migrations and imports", kFormatVersion4};
inline constexpr Feature kTopologyChangesFeature{"new and removed shards", kFormatVersion4};
inline constexpr Feature kRecoveryPlansFeature{"recovery plans", kFormatVersion4};
inline constexpr Feature kRetainedSlotsFeature{"retained slots", kFormatVersion4};
inline constexpr Feature kCommittedFeedFeature{"resumable feeds", kFormatVersion4};
inline constexpr Feature kImportTimesFeature{"stored times of imports", kFormatVersion5};
inline constexpr Feature kMessageOrderFeature{"ordered messages of several shards",
                                              kFormatVersion5};
inline constexpr Feature kSortStoreFeature{"stored results of SORT", kFormatVersion4};
inline constexpr Feature kGeoStoreFeature{"stored results of geospatial searches", kFormatVersion4};
inline constexpr Feature kSilentVotersFeature{"restarts beside silent voters", kFormatVersion4};
inline constexpr Feature kZoneRepairsFeature{"repairs into other zones", kFormatVersion4};
inline constexpr Feature kLoggedRepliesFeature{"logged replies", kFormatVersion4};
inline constexpr Feature kScriptCatalogFeature{"function libraries", kFormatVersion4};
inline constexpr Feature kCatalogSequencerFeature{"sequenced catalog changes", kFormatVersion5};
inline constexpr Feature kClusterSettingsFeature{"cluster settings", kFormatVersion4};
inline constexpr Feature kCrossShardFeature{"cross-shard transactions", kFormatVersion4};
inline constexpr Feature kHotSlotsFeature{"automatic moves of hot slots", kFormatVersion4};
inline constexpr Feature kStreamsFeature{"streams", kFormatVersion4};
inline constexpr Feature kContinuousBackupFeature{"continuous backups", kFormatVersion4};
inline constexpr Feature kReplicaDrainsFeature{"drains of locks for replicas", kFormatVersion5};
inline constexpr Feature kResumableBackupFeature{"resumable continuous backups", kFormatVersion5};
inline constexpr Feature kMemberProbesFeature{"probes between members", kFormatVersion5};
inline constexpr Feature kMirrorOwnersFeature{"owned fences of mirrors", kFormatVersion5};

// This one depends on the version of a link.
inline constexpr Feature kSharedLinksFeature{"links shared by nodes", kFormatVersion4};

}  // namespace slotkv
