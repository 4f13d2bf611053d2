#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "util/result.h"
#include "util/slot_set.h"

namespace slotkv::cli {

struct ImportContext;
class RunClaims;
class TargetCluster;

// The function libraries of all nodes or files of the source. They reach the target together,
// directly before the first commit. Thread-safe.
class SourceLibraries {
 public:
  // Reports a library without a valid name, or one that differs from an earlier one of its name.
  // Ignores the marker of a mirror's fence, for which has_library is always true.
  Status add_library(std::string_view source, ImportContext& context);
  bool has_libraries();
  bool has_library(std::string_view source);

  // Selects the libraries to publish, and changes nothing. Reports those that the target cannot
  // load. One that differs there needs --replace or --merge. A run that selects keys or slots
  // of files replaces no library, and adds none of a backup.
  Status plan_libraries(ImportContext& context, TargetCluster& target, const RunClaims& claims);
  // Applies these rules to the libraries that the target has gained since plan_libraries.
  Status update_plan(const ImportContext& context, TargetCluster& target);
  // Precedes each commit, which has `slots`. Only the first call has an effect.
  Status publish_libraries(const ImportContext& context, TargetCluster& target,
                           const RunClaims& claims, const SlotSet& slots);
  // Follows a failure that has published no slot. Keeps libraries that another run may depend on.
  void revert_libraries(const ImportContext& context, TargetCluster& target,
                        const RunClaims& claims);

 private:
  using Libraries = std::map<std::string, std::string>;  // Sources by name.

  Status load_libraries(const ImportContext& context, TargetCluster& target,
                        const std::function<Status()>& check_precondition);
  bool restore_previous_libraries(const ImportContext& context, TargetCluster& target);

  std::mutex mutex_;
  Libraries sources_;
  // Not under `mutex_`, which would stop the followers of the source while the target is silent.
  Libraries planned_libraries_;
  Libraries replaced_libraries_;        // The target's versions of `planned_libraries_`.
  std::set<uint64_t> earlier_run_ids_;  // They have published their libraries before this run.
  std::once_flag publication_flag_;
  Status publication_status_;
  bool may_have_loaded_ = false;
};

}  // namespace slotkv::cli
