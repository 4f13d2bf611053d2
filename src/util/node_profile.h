#pragma once

#include <string>
#include <string_view>

namespace slotkv {

inline constexpr size_t kMaxLocationNameBytes = 128;

// Whether `name` can be a zone or a host ID, which appear in INFO lines and log messages.
bool is_valid_location_name(std::string_view name);

// What the operator has declared about a node. The node is the authority, and reports it to its
// primary, which publishes it in the cluster map. Part of the disk and peer formats.
struct NodeProfile {
  std::string zone;     // Empty if unknown.
  std::string host_id;  // Empty if the announced host identifies the machine.
  // The node is about to stop. It votes and replicates, but should neither lead nor serve reads.
  bool is_draining = false;

  bool is_valid() const { return is_valid_location_name(zone) && is_valid_location_name(host_id); }
  friend auto operator<=>(const NodeProfile&, const NodeProfile&) = default;
};

}  // namespace slotkv
