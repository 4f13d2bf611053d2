// A Redis or Valkey target has the fence of `import --follow`. Each transaction of the mirror lifts
// and restores it, so no other client finds it lifted. The writes are in a script, because a node
// refuses a plain write already when it is queued.

#include <sstream>

#include "cli/import/source_fence.h"
#include "cli/import/source_replicas.h"
#include "cli/mirror/mirror_target.h"
#include "cli/subcommands/subcommands.h"
#include "util/byte_size.h"

namespace slotkv::cli {
namespace {

constexpr const char* kLiftedSetting = "min-replicas-max-lag";
// ARGV has the argument count and the arguments of each command.
constexpr const char* kReplayScript =
    "local i = 1 while i <= #ARGV do local n = tonumber(ARGV[i]) "
    "redis.call(unpack(ARGV, i + 1, i + n)) i = i + n + 1 end";
constexpr size_t kMaxScriptBytes = 256 * kKiB;
constexpr size_t kMaxPipelinedBytes = 4 * kMiB;

// From this version on, a woken blocking command meets the fence again.
constexpr SourceVersion kMinBlockedClientFenceVersion{7, 2};

// A pop that has blocked since before the fence would consume what the mirror writes.
Status unblock_writers(SourceNode& node) {
  SLOTKV_ASSIGN_OR_RETURN(const auto clients, node.run_checked_command({"CLIENT", "LIST"}));
  std::istringstream lines(clients.text);
  for (std::string line; std::getline(lines, line);) {
    auto fields = parse_named_values(line, ' ');
    if (fields["flags"].find('b') != std::string::npos &&
        (fields["cmd"].starts_with('b') || fields["cmd"] == "xreadgroup")) {
      SLOTKV_RETURN_IF_ERROR(
          node.run_checked_command({"CLIENT", "UNBLOCK", fields["id"], "ERROR"}));
    }
  }
  return {};
}

// Each change of the fence runs CONFIG REWRITE. The count includes failed calls.
Result<std::string> fetch_rewrite_count(SourceNode& node) {
  SLOTKV_ASSIGN_OR_RETURN(const auto info, node.run_checked_command({"INFO", "commandstats"}));
  const auto statistics = client::find_info_field(info.text, "cmdstat_config|rewrite");
  return parse_named_values(statistics.value_or(""), ',')["calls"];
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
        name_(format_text("{}/{}", format_endpoint(seed.get_endpoint()), database_index)),
        seed_(seed.get_endpoint()) {
    get_node(seed_);
  }

  std::string get_name() const override { return name_; }

  // A restart, a failover, a resharding, an eviction and CONFIG REWRITE each change the result.
  Result<Identity> refresh_identity() override {
    SLOTKV_ASSIGN_OR_RETURN(const SourceTopology topology, fetch_any_topology());
    is_cluster_ = !topology.nodes.empty();
    members_ = {seed_};
    for (const SourceClusterNode& node : topology.nodes) {
      get_node(members_.emplace_back(node.endpoint));
    }
    set_primaries(topology.shards);
    if (std::ranges::count(primaries_by_slot_, nullptr) > 0) {
      return Error{"a slot of the target has no owner"};
    }
    std::set<std::string> lines;
    std::string rewrite_counts;
    bool is_fenced = true;
    for (const auto& [endpoint, primary] : primaries_) {
      SourceNode& node = get_node(endpoint);
      SLOTKV_ASSIGN_OR_RETURN(const SourceTopology own, node.fetch_unchecked_topology());
      const auto get_field = [&](const char* name) {
        return client::find_info_field(own.info, name).value_or("");
      };
      const auto version = parse_source_version(get_field("redis_version"));
      if (version < SourceVersion{7, 0}) {
        return make_error("the target {} needs version 7.0 or later", format_endpoint(endpoint));
      }
      if (get_field("role") != "master" ||
          (is_cluster_ && (!own.check_no_migration() || own.nodes.empty() ||
                           own.nodes.front().slots != primary.slots))) {
        return make_error("the target {} is a replica, or is moving slots",
                          format_endpoint(endpoint));
      }
      SLOTKV_ASSIGN_OR_RETURN(const bool has_fence, fetch_fence_state(node));
      is_fenced &= has_fence;
      if (has_fence && version < kMinBlockedClientFenceVersion &&
          get_field("blocked_clients") != "0") {
        SLOTKV_RETURN_IF_ERROR(unblock_writers(node));
      }
      SLOTKV_ASSIGN_OR_RETURN(const std::string rewrite_count, fetch_rewrite_count(node));
      rewrite_counts += "\n" + rewrite_count;
      lines.insert(format_text("{} {} {} {}", get_field("run_id"), get_field("master_replid"),
                               get_field("evicted_keys"), format_slot_set(primary.slots)));
    }
    std::string stable_prefix = std::to_string(database_index_);
    for (const std::string& line : lines) {
      stable_prefix += "\n" + line;
    }
    return Identity{stable_prefix + rewrite_counts, stable_prefix, is_fenced};
  }

  Status renew_fence() override {
    for (const Endpoint& endpoint : std::views::keys(primaries_)) {
      SLOTKV_RETURN_IF_ERROR(get_node(endpoint).run_command({"CONFIG", "REWRITE"}));
    }
    return {};
  }

  Status set_fenced(bool is_fenced) override {
    if (!is_fenced) {
      return unfence_source(get_node(primaries_.begin()->first));
    }
    for (const Endpoint& endpoint : std::views::keys(primaries_)) {
      SLOTKV_RETURN_IF_ERROR(check_other_databases_empty(get_node(endpoint), database_index_));
    }
    for (const Endpoint& member : members_) {
      SLOTKV_RETURN_IF_ERROR(fence_node(get_node(member), /*may_hold_pause=*/false));
    }
    return {};
  }

 private:
  SourceNode& get_node(const Endpoint& endpoint) {
    return nodes_.try_emplace(endpoint, endpoint, options_).first->second;
  }

  Result<SourceTopology> fetch_any_topology() {
    Result<SourceTopology> topology = get_node(seed_).fetch_unchecked_topology();
    for (auto member = members_.begin(); !topology && is_cluster_ && member != members_.end();
         ++member) {
      topology = get_node(seed_ = *member).fetch_unchecked_topology();
    }
    return topology;
  }

  Status prepare_connection(client::Connection& connection) override {
    if (database_index_ != 0) {
      SLOTKV_RETURN_IF_ERROR(
          connection.run_checked_command({"SELECT", std::to_string(database_index_)}));
    }
    return {};
  }

  Status scan_keys(std::vector<std::string>& keys) override {
    for (const Endpoint& endpoint : std::views::keys(primaries_)) {
      SLOTKV_RETURN_IF_ERROR(
          scan_with_cursor("SCAN", [&](const std::string& /*cursor*/) { return endpoint; }, keys));
    }
    return {};
  }

  // A failure closes `connection`, so that all of its slots are repeated.
  Status send_commands(client::Connection& connection, const CommandsBySlot& commands,
                       SlotSet& /*failed_slots*/) override {
    for (std::span remaining = commands; !remaining.empty();) {
      if (const Status status = send_pipeline(connection, remaining); !status) {
        return connection.is_open() ? connection.close_with_error(status.get_error()) : status;
      }
    }
    return {};
  }

  // Removes the commands that it sends from `commands`.
  Status send_pipeline(client::Connection& connection,
                       std::span<const CommandsBySlot::value_type>& commands) const {
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply setting,
                            connection.run_checked_command({"CONFIG", "GET", kLiftedSetting}));
    const std::string& fence_value = setting.get_field(kLiftedSetting).text;
    if (parse_int64(fence_value).value_or(0) < kFenceOffset) {
      return Error{"the node is not fenced"};
    }
    std::vector<client::Command> pipeline;
    for (size_t byte_count = 0; !commands.empty() && byte_count < kMaxPipelinedBytes;) {
      const auto [slot, first_command] = commands.front();
      client::Command script{"EVAL", kReplayScript, "1", first_command->at(1)};
      for (const size_t max_byte_count = byte_count + kMaxScriptBytes;
           !commands.empty() && byte_count < max_byte_count &&
           (!is_cluster_ || commands.front().first == slot);
           commands = commands.subspan(1)) {
        script.push_back(std::to_string(commands.front().second->size()));
        for (const std::string& argument : *commands.front().second) {
          byte_count += script.emplace_back(argument).size();
        }
      }
      pipeline.insert(pipeline.end(), {{"MULTI"}, {"CONFIG", "SET", kLiftedSetting, "0"}});
      pipeline.push_back(std::move(script));
      pipeline.insert(pipeline.end(), {{"CONFIG", "SET", kLiftedSetting, fence_value}, {"EXEC"}});
    }
    SLOTKV_ASSIGN_OR_RETURN(const auto replies, connection.run_pipeline(pipeline));
    for (const client::Reply& reply : replies) {
      const auto error = std::ranges::find_if(reply.elements, &client::Reply::is_error);
      if (reply.is_error() || error != reply.elements.end()) {
        return Error{sanitize_text(reply.is_error() ? reply.text : error->text)};
      }
    }
    return {};
  }

  const uint64_t database_index_;
  const std::string name_;
  Endpoint seed_;
  bool is_cluster_ = false;
  std::vector<Endpoint> members_;
  std::map<Endpoint, SourceNode> nodes_;
};

}  // namespace

std::unique_ptr<MirrorTarget> make_redis_target(const SourceNode& seed, uint64_t database_index,
                                                uint64_t mirror_id) {
  return std::make_unique<RedisTarget>(seed, database_index, mirror_id);
}

}  // namespace slotkv::cli
