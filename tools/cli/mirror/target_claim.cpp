#include "cli/mirror/target_claim.h"

#include "cli/mirror/target_checks.h"
#include "cli/retry.h"

namespace slotkv::cli {

// Only an empty target is fenced here, so a command with the wrong --to changes no live data.
Status claim_target(MirrorTarget& target, MirrorState& state, FileSystem& directory,
                    bool replaces_keys, Duration timeout) {
  TargetIdentity identity;
  size_t key_count = 0;
  const auto inspect_target = [&]() -> Status {
    SLOTKV_ASSIGN_OR_RETURN(identity, target.refresh_identity());
    SLOTKV_ASSIGN_OR_RETURN(const std::vector<std::string> keys, target.list_keys());
    key_count = keys.size();
    return {};
  };
  target.load_server_records(state);
  SLOTKV_RETURN_IF_ERROR(retry_until_success(timeout, inspect_target));
  if (holds_fence(state, identity)) {
    SLOTKV_RETURN_IF_ERROR(adopt_legacy_fence(target, identity, state, directory));
  } else {
    if (!identity.is_fenced() && key_count > 0) {
      return make_error(
          "the target has {} keys and accepts writes, so it may be in use. A target must be empty, "
          "or fenced by `slotkv import --follow` or by the setting read-only=yes",
          key_count);
    }
    if (!identity.is_fenced()) {
      SLOTKV_RETURN_IF_ERROR(target.set_fence());
      SLOTKV_RETURN_IF_ERROR(retry_until_success(timeout, inspect_target));
    }
    // A service that restarts with --replace in its command line must not use it a second time.
    // A Redis target has many addresses, so another name does not show that it is another target.
    if (key_count > 0 && !state.target_name.empty()) {
      return make_error(
          "the target's fence was lifted, or claimed with another --dir, or --dir belongs to "
          "another target, so its {} keys may have newer writes. A mirror with a new --dir and "
          "--replace overwrites them",
          key_count);
    }
    if (key_count > 0 && !replaces_keys) {
      return make_error(
          "the target has {} keys. --replace overwrites them, and deletes those that the source "
          "lacks",
          key_count);
    }
    state = {.mirror_id = state.mirror_id,
             .source_id = state.source_id,
             .target_name = state.target_name,
             .has_fence_owner = true};
    target.load_server_records(state);
    SLOTKV_RETURN_IF_ERROR(write_mirror_state(directory, state));
    SLOTKV_RETURN_IF_ERROR(target.store_fence_owner());
  }
  state.target_name = target.get_name();
  state.replaces_libraries |= replaces_keys;
  return write_mirror_state(directory, state);
}

Status adopt_legacy_fence(MirrorTarget& target, const TargetIdentity& identity, MirrorState& state,
                          FileSystem& directory) {
  if (state.has_fence_owner) {
    return {};
  }
  SLOTKV_RETURN_IF_ERROR(target.store_fence_owner());
  state.target_identity = has_acknowledged_writes(state, identity) ? identity.data_history : "";
  state.position_number = find_max_position_number(identity) + 1;
  state.has_fence_owner = true;
  return write_mirror_state(directory, state);
}

}  // namespace slotkv::cli
