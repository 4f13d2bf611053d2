#pragma once

#include "cli/import/import_context.h"
#include "cli/import/source_node.h"
#include "cli/import/target_cluster.h"
#include "commands/command_table.h"

namespace slotkv::cli {

// The deletions that a fenced source has replicated after its final state. Most are expiries, but a
// client's deletion while the fence was lifted looks the same. The target tells them apart, because
// it has the deadlines. Not thread-safe.
class FencedDeletions {
 public:
  // `arguments` must satisfy may_pass_fence. Ignores the keys outside `slots` and `selection`.
  void add_command(Arguments arguments, const SlotSet& slots, const KeySelection& selection);
  // Fails if `target` has a deleted key or element that has not expired by the clock of `source`.
  Status verify_expired(const ImportContext& context, SourceNode& source,
                        TargetCluster& target) const;

 private:
  Status query_target(TargetCluster& target, std::vector<int64_t>& deadlines_ms) const;

  // Each reads the deadline of one deleted key or field, or the presence of one set member.
  std::vector<client::Command> queries_;
};

}  // namespace slotkv::cli
