#include "cli/mirror/cluster_fence.h"

#include "cli/subcommands/subcommands.h"
#include "util/mirror_names.h"

namespace slotkv::cli {
namespace {

constexpr Duration kSourceFenceTimeout = 5s;

Result<std::unique_ptr<ClusterClient>> connect_source(const client::Credentials& credentials,
                                                      ClusterId source_id,
                                                      const std::vector<Endpoint>& endpoints) {
  Error error{"--dir has no address of the source"};
  for (const Endpoint& endpoint : endpoints) {
    auto source = std::make_unique<ClusterClient>(credentials, kSourceFenceTimeout);
    if (const Status status = source->fetch_map(endpoint); !status) {
      error = status.get_error();
    } else if (source->get_map().get_cluster_id() != source_id) {
      error = make_error("{} belongs to another cluster", format_endpoint(endpoint));
    } else {
      SLOTKV_RETURN_IF_ERROR(source->refresh_map());
      return source;
    }
  }
  return error;
}

}  // namespace

Result<ClusterFence> fetch_cluster_fence(ClusterClient& cluster) {
  std::vector<Endpoint> endpoints;
  for (const auto& [shard_id, shard] : cluster.get_map().get_shards()) {
    endpoints.push_back(shard.get_primary().address.get_client_endpoint());
  }
  StoredSettings newest;
  for (const Result<StoredSettings>& settings : fetch_stored_settings(cluster, endpoints)) {
    SLOTKV_RETURN_IF_ERROR(settings);
    for (const auto& [name, setting] : *settings) {
      if (setting.sequence > newest[name].sequence) {
        newest[name] = setting;
      }
    }
  }
  const StoredSetting& fence = newest["read-only"];
  const bool is_set = fence.value == "yes";
  return ClusterFence{is_set, fence.sequence,
                      is_set ? newest[std::string(kMirrorOwnerSetting)].value.value_or("") : "",
                      newest[std::string(kMirrorIncompleteSetting)].value == "yes"};
}

Result<bool> fence_source(const client::Credentials& credentials, ClusterId source_id,
                          const std::vector<Endpoint>& endpoints) {
  SLOTKV_ASSIGN_OR_RETURN(const auto source, connect_source(credentials, source_id, endpoints));
  SLOTKV_ASSIGN_OR_RETURN(const ClusterFence fence, fetch_cluster_fence(*source));
  if (!fence.owner.empty()) {
    return false;
  }
  // A mirror of release 0.4.0 stores no owner.
  for (const auto& [shard_id, shard] : source->get_map().get_shards()) {
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply clients,
                            source->run_on_primary(shard_id, {"CLIENT", "LIST"}));
    if (fence.is_set &&
        clients.text.find(format_text(" name={}", kMirrorClientPrefix)) != std::string::npos) {
      return false;
    }
  }
  SLOTKV_RETURN_IF_ERROR(run_config_set(*source, {"read-only", "yes"}));
  return true;
}

Result<bool> verify_source_fence(const client::Credentials& credentials, const MirrorState& state) {
  SLOTKV_ASSIGN_OR_RETURN(const auto source,
                          connect_source(credentials, state.source_id, state.source_endpoints));
  SLOTKV_ASSIGN_OR_RETURN(const ClusterFence fence, fetch_cluster_fence(*source));
  return fence.is_set && fence.sequence == state.source_fence_sequence && fence.owner.empty();
}

}  // namespace slotkv::cli
