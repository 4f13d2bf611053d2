#pragma once

#include "cli/top/cluster_activity.h"
#include "cli/top/text_table.h"

namespace slotkv::cli {

struct ViewOptions {
  size_t width = SIZE_MAX;
  size_t height = SIZE_MAX;
  size_t sort_index = 0;  // Selects an order of the shards, modulo the number of orders.
  bool shows_nodes = false;
};

std::string_view get_sort_name(const ViewOptions& options);

// Returns at most `options.height` lines. Unhealthy shards come first, so they are not cut off.
std::vector<StyledLine> lay_out_activity(ClusterActivity activity, const ViewOptions& options);

}  // namespace slotkv::cli
