// A Redis or Valkey target has the fence of `import --follow`, with a token of the mirror.

#include <sstream>

#include "cli/concurrency.h"
#include "cli/console.h"
#include "cli/import/source_fence.h"
#include "cli/import/source_replicas.h"
#include "cli/mirror/census_check.h"
#include "cli/mirror/fence_marker.h"
#include "cli/mirror/fenced_servers.h"
#include "cli/mirror/mirror_target.h"
#include "cli/mirror/redis_fence_bypass.h"
#include "cli/mirror/redis_limits.h"
#include "cli/subcommands/subcommands.h"

namespace slotkv::cli {
namespace {

// The fence refuses MIGRATE, so a slot with keys stays open. An empty one moves at once.
constexpr Duration kMaxOpenSlotAge = 2s;

// From this version on, a woken blocking command meets the fence again.
constexpr SourceVersion kMinBlockedClientFenceVersion{7, 2};

// For the legacy generation. Each change of the fence runs CONFIG REWRITE. The count includes
// failed calls.
Result<std::string> fetch_rewrite_count(SourceNode& node) {
  SLOTKV_ASSIGN_OR_RETURN(const auto info, node.run_checked_command({"INFO", "commandstats"}));
  const auto statistics = client::find_info_field(info.text, "cmdstat_config|rewrite");
  return parse_named_values(statistics.value_or(""), ',')["calls"];
}

// A node closes connections whose requests exceed either limit. The margin is for the last key of a
// group, and for the node's copies of a request. Readers see no part of a group, so one holds as
// many slots as possible. Its request counts against `maxmemory`, and can evict keys. `info` is the
// node's reply to INFO.
Result<GroupLimits> fetch_group_limits(SourceNode& node, std::string_view info) {
  constexpr std::array kLimitSettings{"client-query-buffer-limit", "maxmemory-clients"};
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply,
                          node.run_checked_command({"CONFIG", "GET", kLimitSettings[0],
                                                    kLimitSettings[1], "maxmemory"}));
  const int64_t max_memory = parse_int64(reply.get_field("maxmemory").text).value_or(0);
  size_t max_bytes = kMaxSlotGroupBytes;
  for (const char* name : kLimitSettings) {
    const std::string& text = reply.get_field(name).text;
    const int64_t value = parse_int64(text.substr(0, text.find('%'))).value_or(0);
    if (const int64_t limit = text.ends_with('%') ? max_memory / 100 * value : value; limit > 0) {
      max_bytes = std::min<size_t>(max_bytes, limit / 4);
    }
  }
  const int64_t free_memory =
      max_memory -
      parse_int64(client::find_info_field(info, "used_memory").value_or("")).value_or(max_memory);
  const size_t max_shard_bytes =
      max_memory > 0 ? std::max<int64_t>(free_memory / 16, kMaxShardGroupBytes) : max_bytes;
  return GroupLimits{std::min(max_shard_bytes, max_bytes), max_bytes};
}

// The fence covers all databases of a node.
Status check_other_databases_empty(SourceNode& node, uint64_t database_index) {
  SLOTKV_ASSIGN_OR_RETURN(const auto info, node.run_checked_command({"INFO", "keyspace"}));
  std::istringstream lines(info.text);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("db") && !line.starts_with(format_text("db{}:", database_index))) {
      return make_error("the target has keys in {} and accepts writes, so it may be in use",
                        sanitize_text(line.substr(0, line.find(':'))));
    }
  }
  return {};
}

class RedisTarget final : public MirrorTarget {
 public:
  RedisTarget(const SourceNode& seed, uint64_t database_index, uint64_t mirror_id)
      : MirrorTarget(seed.get_options(), mirror_id),
        database_index_(database_index),
        token_(static_cast<int64_t>((mirror_id + database_index) % kMaxFenceToken) + 1),
        name_(format_text("{}/{}", format_endpoint(seed.get_endpoint()), database_index)),
        seed_(seed.get_endpoint()),
        fenced_servers_(options_, token_) {
    get_node(seed_);
  }

  std::string get_name() const override { return name_; }

  // A restart, a failover, a resharding and an eviction each change the data history.
  Result<TargetIdentity> refresh_identity() override {
    SLOTKV_ASSIGN_OR_RETURN(SourceTopology topology, fetch_any_topology());
    is_cluster_ = !topology.nodes.empty();
    members_ = {seed_};
    for (const SourceClusterNode& node : topology.nodes) {
      get_node(members_.emplace_back(node.endpoint));
    }
    set_primaries(topology.shards);
    if (std::ranges::count(primaries_by_slot_, nullptr) > 0) {
      return Error{"a slot of the target has no owner"};
    }
    TargetIdentity identity{.data_history = std::to_string(database_index_),
                            .primary_count = primaries_.size()};
    std::set<std::string> lines;
    primary_infos_.clear();
    Status status;
    for (const auto& [endpoint, primary] : primaries_) {
      identity.primary_slots.push_back(primary.slots);
      if (Result<std::string> line = inspect_primary(get_node(endpoint), primary.slots, identity)) {
        lines.insert(*std::move(line));
      } else {
        status = line.get_error();
      }
    }
    clock_offset_ = identity.clock_offset;
    SLOTKV_RETURN_IF_ERROR(status);
    for (const std::string& line : lines) {
      identity.data_history += "\n" + line;
    }
    SLOTKV_RETURN_IF_ERROR(identity.is_owned() ? verify_primaries(identity) : Status{});
    if (identity.is_owned() && is_cluster_) {
      fence_new_members(topology);
    } else if (identity.is_owned()) {
      SLOTKV_RETURN_IF_ERROR(fence_and_count_replicas(std::move(topology)));
    }
    identity.sync_record = sync_record_;
    identity.fenced_servers = fenced_servers_.get_servers();
    return identity;
  }

  std::optional<Duration> get_clock_offset() const override { return clock_offset_; }

  Status store_fence_owner() override {
    for (const Endpoint& endpoint : std::views::keys(primaries_)) {
      SLOTKV_RETURN_IF_ERROR(store_fence_token(get_node(endpoint), token_));
    }
    return {};
  }

  Status store_fence_markers() override {
    for (const auto& [endpoint, info] : primary_infos_) {
      const std::string marker =
          format_fence_marker(token_, client::find_info_field(info, "master_replid").value_or(""));
      // `unfence` deletes the marker before the token, so a missing one must not be loaded again.
      if (loaded_markers_[endpoint] == marker) {
        continue;
      }
      SLOTKV_ASSIGN_OR_RETURN(const std::string refusal, load_marker(endpoint, marker));
      if (refusal.empty()) {
        loaded_markers_[endpoint] = marker;
      } else if (!std::exchange(has_reported_marker_refusal_, true)) {
        print_warning(
            "{} refuses the function library {}. Without it, the mirror waits for all servers "
            "after a failover: {}",
            format_endpoint(endpoint), kFenceMarkerName, refusal);
      }
    }
    return {};
  }

  Status check_not_replaced(bool asks_all_servers) override {
    if (!asks_all_servers || is_cluster_) {
      return fenced_servers_.check_not_replaced(
          primary_infos_,
          asks_all_servers ? std::set(members_.begin(), members_.end()) : std::set<Endpoint>(),
          asks_all_servers);
    }
    const auto members = std::views::keys(fetch_sentinel_members());
    SLOTKV_RETURN_IF_ERROR(fenced_servers_.check_not_replaced(
        primary_infos_, {members.begin(), members.end()}, asks_all_servers));
    return fenced_servers_.check_sentinel_primary(primary_infos_, fetch_sentinel_members());
  }

  // A Sentinel promotes only the replicas that it lists.
  Status check_no_unseen_replica() override {
    if (!sync_record_ || sync_record_->unassigned_count <= 0 || !fetch_sentinel_members().empty()) {
      return {};
    }
    return make_error(
        "the target's primary has served {} synchronizations to servers that no mirror has fenced, "
        "so one of them may have been promoted. Check that none has, and pass --confirm-primary",
        sync_record_->unassigned_count);
  }

  void enable_census_check(const std::filesystem::path& directory) override {
    census_directory_ = directory;
  }

  Result<std::vector<CensusPrimary>> fetch_census_primaries() override {
    const std::vector<Endpoint> endpoints = list_library_nodes();
    std::vector<Result<CensusPrimary>> results(endpoints.size(), Error{});
    run_concurrently(endpoints.size(), [&](size_t index) {
      results[index] = fetch_census_primary(nodes_.at(endpoints[index]));
    });
    std::vector<CensusPrimary> primaries;
    for (Result<CensusPrimary>& result : results) {
      SLOTKV_ASSIGN_OR_RETURN(primaries.emplace_back(), std::move(result));
    }
    return primaries;
  }

  Result<UnixTime> find_latest_missing_deadline(const std::filesystem::path& directory,
                                                const MirrorState& state,
                                                UnixTime min_time) override {
    SLOTKV_ASSIGN_OR_RETURN(const CensusCheck check, CensusCheck::load_census(directory, state));
    if (!check.has_deadline_after(min_time)) {
      return UnixTime{};
    }
    const std::vector<Endpoint> endpoints = list_library_nodes();
    std::vector<Result<UnixTime>> results(endpoints.size(), Error{});
    run_concurrently(endpoints.size(), [&](size_t index) {
      results[index] = [&]() -> Result<UnixTime> {
        std::vector<std::string> keys;
        SLOTKV_RETURN_IF_ERROR(scan_primary(endpoints[index], keys));
        SLOTKV_ASSIGN_OR_RETURN(auto* const connection, get_connection(endpoints[index]));
        const SlotSet& slots = primaries_.at(endpoints[index]).slots;
        TargetLimits limits;
        apply_version_limits(primary_infos_.at(endpoints[index]), slots, limits);
        return check.find_latest_missing_deadline(*connection, slots, std::move(keys),
                                                  limits.has_field_deadlines);
      }();
    });
    UnixTime deadline;
    for (const Result<UnixTime>& result : results) {
      SLOTKV_RETURN_IF_ERROR(result);
      deadline = std::max(deadline, *result);
    }
    return deadline;
  }

  Status wait_for_replicas(Duration timeout) override {
    return fenced_servers_.wait_for_replicas(primary_infos_, timeout);
  }

  Status set_fence() override {
    for (const Endpoint& endpoint : std::views::keys(primaries_)) {
      SLOTKV_RETURN_IF_ERROR(check_other_databases_empty(get_node(endpoint), database_index_));
    }
    for (const Endpoint& member : members_) {
      SLOTKV_RETURN_IF_ERROR(fence_node(get_node(member), /*may_hold_pause=*/false));
    }
    return {};
  }

  void load_server_records(const MirrorState& state) override {
    fenced_servers_.set_servers(state.fenced_servers);
    sync_record_ = state.sync_record;
    sync_history_.clear();
    full_sync_history_.clear();
  }

  Status lift_fence(bool skips_unreachable) override {
    SLOTKV_RETURN_IF_ERROR(unfence_source(get_node(primaries_.begin()->first)));
    // A cluster lists its disconnected nodes, so the traversal has covered them.
    return is_cluster_
               ? Status{}
               : fenced_servers_.unfence_servers(fetch_sentinel_members(), skips_unreachable);
  }

 private:
  SourceNode& get_node(const Endpoint& endpoint) {
    return nodes_.try_emplace(endpoint, endpoint, options_).first->second;
  }

  // Returns the servers that a Sentinel of the target knows. Only the first call asks, because it
  // waits for an announcement.
  const SentinelServers& fetch_sentinel_members() {
    if (!sentinel_members_) {
      Result<SentinelServers> servers = fetch_sentinel_records(get_node(primaries_.begin()->first));
      if (!servers) {
        print_warning(
            "a disconnected server may stay fenced or have been promoted, since Sentinel cannot be "
            "asked: {}",
            servers.get_error().message);
      }
      sentinel_members_ = servers ? *std::move(servers) : SentinelServers();
    }
    return *sentinel_members_;
  }

  bool has_own_token(SourceNode& node) const {
    const Result<int64_t> token = fetch_fence_token(node);
    return token && *token == token_;
  }

  // Returns the cause of a refusal, or an empty text.
  Result<std::string> load_marker(const Endpoint& primary, const std::string& marker) {
    SLOTKV_ASSIGN_OR_RETURN(client::Connection* const connection, get_connection(primary));
    // Without the permission for WAIT, the bypass would fail only after a timeout.
    SLOTKV_ASSIGN_OR_RETURN(client::Reply reply, connection->run_command({"WAIT", "0", "0"}));
    if (!reply.is_error()) {
      SLOTKV_ASSIGN_OR_RETURN(reply,
                              run_behind_fence(primary, {"FUNCTION", "LOAD", "REPLACE", marker}));
    }
    return reply.is_error() ? sanitize_text(reply.text) : "";
  }

  // For a standalone target.
  Status fence_and_count_replicas(SourceTopology topology) {
    SourceNode& node = get_node(topology.shards.front().endpoint);
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply info,
                            node.run_checked_command({"INFO", "default", "commandstats"}));
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply links,
                            node.run_checked_command({"CLIENT", "LIST", "TYPE", "replica"}));
    SyncRecord& record = sync_record_ ? *sync_record_ : sync_record_.emplace();
    topology.info = info.text;
    fence_new_members(topology);
    // A new replica needs a full synchronization, so known ones have made any others.
    const std::string history =
        format_text("{} {}", client::find_info_field(info.text, "run_id").value_or(""),
                    client::find_info_field(info.text, "sync_full").value_or(""));
    record.update_counts(
        info.text, links.text, fenced_members_,
        /*ignores_closed_links=*/std::exchange(full_sync_history_, history) == history);
    std::erase_if(record.full_sync_counts, [&](const FullSyncCount& server) {
      return std::ranges::count(fenced_servers_.get_servers(), server.run_id,
                                &FencedServer::run_id) == 0;
    });
    return {};
  }

  Result<CensusPrimary> fetch_census_primary(SourceNode& node) const {
    // The token follows the offset, and the same connection proves that the process is the same.
    const std::array<client::Command, 2> commands{{{"INFO", "replication"}, make_fence_query()}};
    SLOTKV_ASSIGN_OR_RETURN(client::Connection* const connection, node.get_connection());
    SLOTKV_ASSIGN_OR_RETURN(const auto replies, connection->run_pipeline(commands));
    const auto get_field = [&](const char* name) {
      return client::find_info_field(replies[0].text, name).value_or("");
    };
    if (parse_effective_token(replies[1]) != token_ ||
        get_field("master_replid") !=
            client::find_info_field(primary_infos_.at(node.get_endpoint()), "master_replid")) {
      return make_error("{} has another fence or replication ID than at the last check",
                        format_endpoint(node.get_endpoint()));
    }
    return CensusPrimary{primaries_.at(node.get_endpoint()).slots,
                         std::string(get_field("master_replid")),
                         parse_int64(get_field("master_repl_offset")).value_or(0)};
  }

  // A fence that CONFIG SET has lifted leaves no trace on another process, except for the writes.
  Result<bool> detect_other_writes(const Endpoint& endpoint, PrimaryHistory history) {
    if (history == PrimaryHistory::kFenced || history == PrimaryHistory::kUnfenced ||
        !census_directory_) {
      return history == PrimaryHistory::kUnfenced;
    }
    SLOTKV_ASSIGN_OR_RETURN(const auto state, read_mirror_state(*census_directory_));
    if (!state || !state->census) {
      return false;
    }
    const auto get_field = [&](const char* name) {
      return client::find_info_field(primary_infos_.at(endpoint), name).value_or("");
    };
    const std::vector<CensusPrimary>& old_primaries = state->census->primaries;
    auto predecessor = std::ranges::find(old_primaries, get_field("master_replid2"),
                                         &CensusPrimary::replication_id);
    if (predecessor != old_primaries.end()) {
      // The field has the offset of the first byte that the predecessor has not sent.
      if (parse_int64(get_field("second_repl_offset")) <= predecessor->offset + 1) {
        return false;
      }
    } else {
      predecessor =
          std::ranges::find(old_primaries, primaries_.at(endpoint).slots, &CensusPrimary::slots);
      // A restarted server can have any earlier state.
      if (predecessor == old_primaries.end() || history == PrimaryHistory::kRestarted) {
        return false;
      }
    }
    SLOTKV_ASSIGN_OR_RETURN(const auto check, CensusCheck::load_census(*census_directory_, *state));
    std::vector<std::string> keys;
    SLOTKV_RETURN_IF_ERROR(scan_primary(endpoint, keys));
    SLOTKV_ASSIGN_OR_RETURN(client::Connection* const connection, get_connection(endpoint));
    TargetLimits limits;
    apply_version_limits(primary_infos_.at(endpoint), predecessor->slots, limits);
    SLOTKV_ASSIGN_OR_RETURN(
        const UnixTime deadline,
        check.find_latest_changed_deadline(*connection, predecessor->slots, std::move(keys),
                                           limits.has_field_deadlines));
    SLOTKV_ASSIGN_OR_RETURN(const auto early_expiry_time,
                            read_early_expiry_time(*census_directory_));
    const UnixTime max_expiry_time =
        std::max({early_expiry_time, estimate_source_time(*state),
                  compute_present_time(clock_offset_.value_or(Duration()))});
    if (deadline <= max_expiry_time + std::chrono::ceil<Milliseconds>(kMaxTargetClockLead)) {
      return false;
    }
    print_warning(
        "the keys of the new primary {} differ from those that the mirror has sent, so it may have "
        "newer writes. A mirror with a new --dir and --replace overwrites them",
        sanitize_text(format_endpoint(endpoint)));
    return true;
  }

  // All primaries have the token. Makes `identity` foreign if it is stale on one of them.
  Status verify_primaries(TargetIdentity& identity) {
    for (const Endpoint& endpoint : std::views::keys(primary_infos_)) {
      SLOTKV_ASSIGN_OR_RETURN(const PrimaryHistory history,
                              fenced_servers_.verify_primary(get_node(endpoint), primary_infos_));
      SLOTKV_ASSIGN_OR_RETURN(const bool has_other_writes, detect_other_writes(endpoint, history));
      if (has_other_writes) {
        identity.foreign_count = std::exchange(identity.owned_count, 0);
        return {};
      }
    }
    for (const auto& [endpoint, info] : primary_infos_) {
      fenced_servers_.record_server(endpoint, info);
    }
    if (is_cluster_) {
      fenced_servers_.retain_servers(members_);
    }
    return {};
  }

  // For a standalone target, the result is that of its primary, even after a failover.
  Result<SourceTopology> fetch_any_topology() {
    Result<SourceTopology> topology = get_node(seed_).fetch_unchecked_topology();
    std::vector<Endpoint> candidates = members_;
    candidates.insert(candidates.end(), fenced_members_.begin(), fenced_members_.end());
    for (auto member = candidates.begin(); !topology && member != candidates.end(); ++member) {
      topology = get_node(seed_ = *member).fetch_unchecked_topology();
    }
    // A replica that was promoted before its primary failed is no longer among those members.
    for (const FencedServer& server : fenced_servers_.get_servers()) {
      if (!topology && std::ranges::count(candidates, server.endpoint) == 0 &&
          has_own_token(get_node(server.endpoint))) {
        topology = get_node(seed_ = server.endpoint).fetch_unchecked_topology();
      }
    }
    if (topology && topology->nodes.empty()) {
      if (const std::optional<Endpoint> upstream = parse_upstream(topology->info);
          upstream && has_own_token(get_node(seed_))) {
        fenced_members_.insert(seed_);
        topology = get_node(seed_ = *upstream).fetch_unchecked_topology();
      }
    }
    return topology;
  }

  // Adds the primary of `slots` to `identity`, and returns its line of the data history.
  Result<std::string> inspect_primary(SourceNode& node, const SlotSet& slots,
                                      TargetIdentity& identity) {
    const std::string address = format_endpoint(node.get_endpoint());
    SLOTKV_ASSIGN_OR_RETURN(const SourceTopology own, node.fetch_unchecked_topology());
    const auto get_field = [&](const char* name) {
      return client::find_info_field(own.info, name).value_or("");
    };
    const Duration time =
        std::chrono::microseconds(parse_int64(get_field("server_time_usec")).value_or(0));
    identity.clock_offset = std::max(
        identity.clock_offset, std::optional(time - read_monotonic_clock().time_since_epoch()));
    const auto version = parse_source_version(get_field("redis_version"));
    if (version < SourceVersion{7, 0}) {
      return make_error("the target {} needs version 7.0 or later", address);
    }
    if (!own.nodes.empty()) {
      SLOTKV_RETURN_IF_ERROR(close_stalled_slot(node, own.nodes.front().migrating_slot));
    }
    if (get_field("role") != "master" ||
        (is_cluster_ &&
         (!own.check_no_migration() || own.nodes.empty() || own.nodes.front().slots != slots))) {
      return make_error("the target {} is a replica, or is moving slots", address);
    }
    SLOTKV_ASSIGN_OR_RETURN(const bool has_fence, fetch_fence_state(node));
    SLOTKV_ASSIGN_OR_RETURN(const int64_t token, fetch_fence_token(node));
    identity.fenced_count += has_fence ? 1 : 0;
    if (has_fence && token != 0) {
      ++(token == token_ ? identity.owned_count : identity.foreign_count);
    }
    if (has_fence && version < kMinBlockedClientFenceVersion &&
        get_field("blocked_clients") != "0") {
      // A pop that has blocked since before the fence would consume what the mirror writes.
      SLOTKV_RETURN_IF_ERROR(disconnect_blocked_writers(node));
    }
    SLOTKV_ASSIGN_OR_RETURN(const std::string rewrite_count, fetch_rewrite_count(node));
    identity.legacy_generation += "\n" + rewrite_count;
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply limit,
                            node.run_checked_command({"CONFIG", "GET", kArgumentLimitSetting}));
    apply_argument_limit(limit, identity.limits);
    SLOTKV_ASSIGN_OR_RETURN(primaries_.at(node.get_endpoint()).group_limits,
                            fetch_group_limits(node, own.info));
    apply_version_limits(own.info, slots, identity.limits);
    primary_infos_[node.get_endpoint()] = own.info;
    return format_text("{} {} {} {}", get_field("run_id"), get_field("master_replid"),
                       get_field("evicted_keys"), format_slot_set(slots));
  }

  // `slot` is the one that `node` is migrating or importing, or empty.
  Status close_stalled_slot(SourceNode& node, const std::string& slot) {
    auto& [open_slot, first_time] = open_slots_[node.get_endpoint()];
    const MonotonicTime now = read_monotonic_clock();
    if (std::exchange(open_slot, slot) != slot) {
      first_time = now;
    }
    if (!slot.empty() && now >= first_time + kMaxOpenSlotAge && has_own_token(node)) {
      print_warning("cancelling the migration of slot {} on {}, because the fence refuses MIGRATE",
                    sanitize_text(slot), format_endpoint(node.get_endpoint()));
      SLOTKV_RETURN_IF_ERROR(node.run_checked_command({"CLUSTER", "SETSLOT", slot, "STABLE"}));
    }
    return {};
  }

  // Any of them can become a primary. One that fails is tried again only after a delay.
  void fence_new_members(const SourceTopology& topology) {
    constexpr Duration kMemberRetryInterval = 30s;
    std::set<Endpoint> endpoints = list_unlisted_replicas(topology);
    for (const SourceClusterNode& node : topology.nodes) {
      endpoints.insert(node.endpoint);
    }
    // A replica that has synchronized may have restarted, or the primary may have changed.
    std::string sync_history;
    for (const char* name : {"run_id", "master_replid", "sync_full", "sync_partial_ok"}) {
      sync_history += format_text("{} ", client::find_info_field(topology.info, name).value_or(""));
    }
    if (!is_cluster_ && std::exchange(sync_history_, sync_history) != sync_history) {
      unverified_members_ = fenced_members_;
    }
    std::erase_if(fenced_members_, [&](const Endpoint& item) { return !endpoints.contains(item); });
    for (const Endpoint& endpoint : endpoints) {
      if ((fenced_members_.contains(endpoint) && !unverified_members_.contains(endpoint)) ||
          (retry_times_.contains(endpoint) && read_monotonic_clock() < retry_times_.at(endpoint))) {
        continue;
      }
      if (const Status status = fence_member(get_node(endpoint), topology)) {
        fenced_members_.insert(endpoint);
        unverified_members_.erase(endpoint);
      } else {
        print_warning("cannot fence {}: {}", sanitize_text(format_endpoint(endpoint)),
                      status.get_error().message);
        retry_times_[endpoint] = read_monotonic_clock() + kMemberRetryInterval;
      }
    }
  }

  Status fence_member(SourceNode& node, const SourceTopology& topology) {
    SLOTKV_ASSIGN_OR_RETURN(const SourceTopology own, node.fetch_unchecked_topology());
    if (own.nodes.empty() ? !is_replica_of(own.info, seed_, topology.info)
                          : std::ranges::count(topology.nodes, own.nodes.front().id,
                                               &SourceClusterNode::id) == 0) {
      return Error{"the server at that address does not belong to the target"};
    }
    if (!primaries_.contains(node.get_endpoint()) &&
        !(is_node_fenced(node) && has_own_token(node))) {
      SLOTKV_RETURN_IF_ERROR(fence_node(node, /*may_hold_pause=*/false));
      SLOTKV_RETURN_IF_ERROR(store_fence_token(node, token_));
    }
    if (!primaries_.contains(node.get_endpoint())) {  // verify_primaries records the others.
      fenced_servers_.record_server(node.get_endpoint(), own.info);
    }
    if (sync_record_) {
      SLOTKV_ASSIGN_OR_RETURN(const client::Reply info,
                              node.run_checked_command({"INFO", "default", "commandstats"}));
      sync_record_->update_full_sync_count(info.text);
    }
    return {};
  }

  Result<uint64_t> prepare_connection(client::Connection& connection) override {
    // The transaction of one key can exceed maxmemory-clients. An ACL may forbid this subcommand.
    SLOTKV_RETURN_IF_ERROR(connection.run_command({"CLIENT", "NO-EVICT", "ON"}));
    if (database_index_ != 0) {
      SLOTKV_RETURN_IF_ERROR(
          connection.run_checked_command({"SELECT", std::to_string(database_index_)}));
    }
    return uint64_t{0};
  }

  Status scan_keys(std::vector<std::string>& keys) override {
    for (const Endpoint& endpoint : std::views::keys(primaries_)) {
      SLOTKV_RETURN_IF_ERROR(scan_primary(endpoint, keys));
    }
    return {};
  }

  Status scan_primary(const Endpoint& primary, std::vector<std::string>& keys) {
    constexpr size_t kPageKeyCount = 1000;  // A reply counts against `maxmemory`.
    return scan_with_cursor(
        "SCAN", [&](const std::string& /*cursor*/) { return primary; }, keys, kPageKeyCount);
  }

  GroupScope get_widest_scope() const override {
    return is_cluster_ ? GroupScope::kSlot : GroupScope::kShard;
  }

  Result<std::vector<size_t>> queue_groups(client::Connection& connection,
                                           std::span<const CommandGroup> groups) override {
    return queue_fenced_groups(connection, token_, groups);
  }

  Result<client::Reply> run_behind_fence(const Endpoint& primary,
                                         const client::Command& command) override {
    SLOTKV_ASSIGN_OR_RETURN(client::Connection* const connection, get_connection(primary));
    return run_fenced_command(*connection, get_node(primary), token_, command);
  }

  const uint64_t database_index_;
  const int64_t token_;
  const std::string name_;
  Endpoint seed_;
  FencedServers fenced_servers_;
  bool is_cluster_ = false;
  std::vector<Endpoint> members_;
  std::optional<SentinelServers> sentinel_members_;
  std::optional<SyncRecord> sync_record_;
  std::optional<std::filesystem::path> census_directory_;
  FencedServers::PrimaryInfos primary_infos_;  // From refresh_identity.
  std::optional<Duration> clock_offset_;
  std::map<Endpoint, std::string> loaded_markers_;
  bool has_reported_marker_refusal_ = false;
  std::set<Endpoint> fenced_members_;
  std::string sync_history_;                       // Of a standalone primary.
  std::string full_sync_history_;                  // Of that primary, at the last check.
  std::set<Endpoint> unverified_members_;          // Since the last change of `sync_history_`.
  std::map<Endpoint, MonotonicTime> retry_times_;  // Of the members that could not be fenced.
  std::map<Endpoint, std::pair<std::string, MonotonicTime>> open_slots_;
  std::map<Endpoint, SourceNode> nodes_;
};

}  // namespace

std::unique_ptr<MirrorTarget> make_redis_target(const SourceNode& seed, uint64_t database_index,
                                                uint64_t mirror_id) {
  return std::make_unique<RedisTarget>(seed, database_index, mirror_id);
}

}  // namespace slotkv::cli
