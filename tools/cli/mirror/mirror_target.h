#pragma once

#include <functional>
#include <map>
#include <memory>
#include <ranges>

#include "cli/cluster/cluster_client.h"
#include "cli/import/source_node.h"
#include "cli/mirror/mirror_options.h"

namespace slotkv::cli {

// The cluster or server that a mirror writes to. While it is *fenced*, it refuses other writers.
class MirrorTarget {
 public:
  struct Identity {
    // Changes whenever the target may have lost a write of the mirror, or accepted another one.
    std::string text;
    // The prefix of `text` that does not depend on the fence. It covers lost writes.
    std::string stable_prefix;
    bool is_fenced = false;
  };

  static Result<std::unique_ptr<MirrorTarget>> open_target(const MirrorOptions& options,
                                                           uint64_t mirror_id, Duration timeout);
  virtual ~MirrorTarget() = default;

  // Also finds the primaries, which the other functions require.
  virtual Result<Identity> refresh_identity() = 0;
  virtual Status set_fenced(bool is_fenced) = 0;
  // Changes the identity of a fenced target, which invalidates the states of all other mirrors.
  virtual Status renew_fence() = 0;
  // Unlike the identity, it survives restarts and failovers.
  virtual std::string get_name() const = 0;
  // Zero unless the target is a slotkv cluster.
  virtual ClusterId get_cluster_id() const { return {}; }

  Result<std::vector<std::string>> list_keys();
  // Runs those of `commands` whose keys are in `pending_slots`, and erases the slots that succeed.
  // Afterwards no command of an earlier connection can run, even if its process was killed.
  Status apply_commands(const std::vector<client::Command>& commands, SlotSet& pending_slots);
  // A Redis or Valkey target must not be fenced.
  Status replace_libraries(const std::vector<std::string>& libraries);

 protected:
  using CommandsBySlot = std::vector<std::pair<Slot, const client::Command*>>;

  MirrorTarget(client::ConnectionOptions options, uint64_t mirror_id);

  // Adds the slots whose commands may not have run to `failed_slots`, unless `connection` closes.
  virtual Status send_commands(client::Connection& connection, const CommandsBySlot& commands,
                               SlotSet& failed_slots) = 0;
  virtual Status scan_keys(std::vector<std::string>& keys) = 0;
  virtual Status prepare_connection(client::Connection& /*connection*/) { return {}; }
  void set_primaries(const std::vector<SourceShard>& shards);
  // Calls for different primaries may be concurrent.
  Result<client::Connection*> get_connection(const Endpoint& primary);
  // Runs the iteration of `command_name`, and sends each cursor to the result of `select_primary`.
  Status scan_with_cursor(const std::string& command_name,
                          const std::function<Endpoint(const std::string& cursor)>& select_primary,
                          std::vector<std::string>& keys);

  struct Primary {
    SlotSet slots;
    std::optional<client::Connection> connection;
  };

  const client::ConnectionOptions options_;
  std::map<Endpoint, Primary> primaries_;
  std::vector<const Endpoint*> primaries_by_slot_;

 private:
  Status close_earlier_connections(client::Connection& connection) const;

  const std::string client_name_;
};

std::unique_ptr<MirrorTarget> make_redis_target(const SourceNode& seed, uint64_t database_index,
                                                uint64_t mirror_id);
Result<std::unique_ptr<MirrorTarget>> open_slotkv_target(const SourceNode& seed, uint64_t mirror_id,
                                                         Duration timeout);

}  // namespace slotkv::cli
