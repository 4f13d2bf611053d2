#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "util/clock.h"
#include "util/result.h"

namespace slotkv {

// A rolling restart ends only the drains that it has begun.
enum class DrainReason : uint8_t { kNone, kRestart, kOperator };

// Indexed by DrainReason.
inline constexpr auto kDrainReasonNames =
    std::to_array<std::string_view>({"none", "restart", "operator"});

inline std::string_view get_drain_reason_name(DrainReason reason) {
  return kDrainReasonNames[static_cast<size_t>(reason)];
}

struct NodeServices;
using NodeCheck = std::function<Status(const NodeServices&)>;

// What an admin can ask of a node's process.
class ProcessControl {
 public:
  virtual ~ProcessControl() = default;

  // Whether the next run would find no data, although this one keeps writing to its open files.
  virtual bool is_data_directory_deleted() const = 0;
  virtual DrainReason get_drain_reason() const = 0;
  // Later runs of this node start with `reason`, and after a power loss once it is synced.
  virtual Status store_drain_reason(DrainReason reason) = 0;
  virtual bool is_drain_reason_synced() const = 0;
  // Stops the node after this iteration, and starts it again. In a dedicated server, that is
  // request_server_restart. Fails if the node's settings are invalid.
  virtual Status request_restart(bool should_erase_data) = 0;
  // Stops all nodes of the process, and replaces it with the installed program. Fails if that
  // program rejects their settings, or if `check_node` fails for one of them.
  virtual Status request_server_restart(const NodeCheck& check_node) = 0;
  // Changes once a new agent has written its nodes' configuration. Empty if no agent runs.
  virtual std::string read_agent_run_id() const = 0;
  virtual Duration read_agent_uptime() const = 0;  // Since that change. Zero if no agent has run.
  virtual Status restart_agent() = 0;
  // Reads the passwords, users and cluster secrets again. A failure changes none of them.
  virtual Status reload_credentials() = 0;
};

}  // namespace slotkv
