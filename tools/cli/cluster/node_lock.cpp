#include "cli/cluster/node_lock.h"

#include <ranges>
#include <thread>

#include "cli/cluster/bootstrap.h"
#include "cli/retry.h"

namespace slotkv::cli {
namespace {

// Commands that set their names at the same time all withdraw, and must not retry in step.
constexpr Duration kMaxLockJitter = 50ms;
constexpr std::string_view kNamePrefix = "slotkv-lock-";

Status set_connection_names(ConnectionPool& connections, std::span<const Endpoint> endpoints,
                            const std::string& name) {
  for (const auto& reply : connections.broadcast_command(endpoints, {"CLIENT", "SETNAME", name})) {
    SLOTKV_RETURN_IF_ERROR(reply);
  }
  return {};
}

// Each command sets its name before it lists the names, so at least one of two sees the other.
Status try_lock_nodes(ConnectionPool& connections, std::span<const Endpoint> endpoints,
                      const std::string& name) {
  SLOTKV_RETURN_IF_ERROR(set_connection_names(connections, endpoints, name));
  const std::string lock_field = format_text(" name={}", kNamePrefix);
  const auto replies = connections.broadcast_command(endpoints, {"CLIENT", "LIST"});
  for (size_t index = 0; index < replies.size(); ++index) {
    SLOTKV_RETURN_IF_ERROR(replies[index]);
    for (const auto range : std::views::split(replies[index]->text, '\n')) {
      const std::string_view line(range.begin(), range.end());
      if (line.find(lock_field) != std::string_view::npos &&
          line.find(name) == std::string_view::npos) {
        return make_error(
            "another slotkv command has locked {}; wait for it, or end it (its connection has {})",
            format_endpoint(endpoints[index]), line.substr(0, line.find(" laddr=")));
      }
    }
  }
  return {};
}

}  // namespace

Result<NodeLock> NodeLock::acquire_nodes(ConnectionPool& connections,
                                         const std::vector<Endpoint>& endpoints, Duration timeout) {
  Random random = make_id_generator();
  const std::string name = format_text("{}{:016x}", kNamePrefix, random());
  SLOTKV_RETURN_IF_ERROR(retry_until_success(timeout, [&] {
    Status status = try_lock_nodes(connections, endpoints, name);
    if (!status) {
      std::ignore = set_connection_names(connections, endpoints, "");
      std::this_thread::sleep_for(Duration(random.draw_below(kMaxLockJitter.count())));
    }
    return status;
  }));
  return NodeLock(connections, endpoints);
}

NodeLock::~NodeLock() { std::ignore = set_connection_names(connections_, endpoints_, ""); }

}  // namespace slotkv::cli
