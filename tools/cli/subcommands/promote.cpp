// Ends a mirror, completes its last position on the target, and lifts the target's fence.

#include <thread>

#include "cli/backup/restore_time.h"
#include "cli/console.h"
#include "cli/mirror/mirror_state.h"
#include "cli/mirror/mirror_target.h"
#include "cli/random_id.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"
#include "wal/posix_file_system.h"

namespace slotkv::cli {
namespace {

constexpr const char* kReadOnlySourceAdvice =
    "The source may be read-only now: repeat the command with a running mirror, or run `slotkv "
    "config unset read-only` on the source unless it is a standby itself";

Result<MirrorState> read_existing_mirror_state(const std::string& directory) {
  SLOTKV_ASSIGN_OR_RETURN(std::optional<MirrorState> state, read_mirror_state(directory));
  if (!state) {
    return make_error("{} is not the directory of a mirror", directory);
  }
  return *std::move(state);
}

// Retries `action` while the target is unavailable. Fails at once if the target is not that of
// `state`, before or after `action`, or may have changed.
Status run_on_unchanged_target(MirrorTarget& target, const MirrorState& state, Duration timeout,
                               const std::function<Status()>& action) {
  Status identity_status;
  const auto check_identity = [&]() -> Status {
    SLOTKV_ASSIGN_OR_RETURN(const MirrorTarget::Identity identity, target.refresh_identity());
    if (identity.text != state.target_identity || !identity.is_fenced) {
      identity_status = Error{
          "--to is not the mirror's target, may have lost writes or its fence, or was claimed with "
          "another --dir. `slotkv mirror` must copy all keys first"};
    }
    return identity_status;
  };
  const auto run_attempt = [&]() -> Status {
    SLOTKV_RETURN_IF_ERROR(check_identity());
    SLOTKV_RETURN_IF_ERROR(action());
    return check_identity();
  };
  return retry_until_success(timeout, run_attempt, [&] { return identity_status; });
}

// An interrupted run may have lifted the fence of some nodes, or of all.
Status finish_promotion(MirrorTarget& target, const MirrorState& state, Duration timeout) {
  Status identity_status;
  const auto check_identity = [&]() -> Status {
    SLOTKV_ASSIGN_OR_RETURN(const MirrorTarget::Identity identity, target.refresh_identity());
    if (!state.target_identity.starts_with(identity.stable_prefix)) {
      identity_status =
          Error{"--to is not the mirror's target, or may have lost writes during the promotion"};
    }
    return identity_status;
  };
  const auto get_identity_status = [&] { return identity_status; };
  const auto replace_libraries = [&]() -> Status {
    SLOTKV_RETURN_IF_ERROR(check_identity());
    return target.replace_libraries(state.libraries);
  };
  SLOTKV_RETURN_IF_ERROR(retry_until_success(timeout, check_identity, get_identity_status));
  SLOTKV_RETURN_IF_ERROR(target.set_fenced(false));
  return retry_until_success(timeout, replace_libraries, get_identity_status);
}

// Returns the locked directory once the mirror has ended.
Result<std::unique_ptr<FileSystem>> end_mirror(const MirrorOptions& options,
                                               const std::string& request_id, Duration timeout) {
  SLOTKV_ASSIGN_OR_RETURN(
      const FileDescriptor request,
      open_mirror_request(options.directory,
                          options.is_source_fenced ? MirrorRequest::kStop : MirrorRequest::kDrain,
                          request_id));
  for (const MonotonicTime deadline = read_monotonic_clock() + timeout;;
       std::this_thread::sleep_for(10ms)) {
    auto directory = open_posix_file_system(options.directory);
    if (directory) {
      return directory;
    }
    if (read_monotonic_clock() >= deadline) {
      return make_error(
          "the mirror has not ended within {} s, and its output names the cause. {}", timeout / 1s,
          options.is_source_fenced ? "Kill it, and repeat the command" : kReadOnlySourceAdvice);
    }
  }
}

}  // namespace

Status run_promote(const MirrorOptions& options, Duration timeout) {
  SLOTKV_ASSIGN_OR_RETURN(MirrorState state, read_existing_mirror_state(options.directory));
  SLOTKV_ASSIGN_OR_RETURN(const auto target,
                          MirrorTarget::open_target(options, state.mirror_id, timeout));
  if (!state.time) {
    return Error{"the mirror has not finished its first copy"};
  }
  if (state.stage == MirrorStage::kFollowing) {  // A wrong --to must not stop the source's writes.
    SLOTKV_RETURN_IF_ERROR(
        run_on_unchanged_target(*target, state, timeout, [] { return Status{}; }));
  }
  const std::string request_id = std::to_string(draw_random_id());
  SLOTKV_ASSIGN_OR_RETURN(const auto directory, end_mirror(options, request_id, timeout));
  SLOTKV_ASSIGN_OR_RETURN(state, read_existing_mirror_state(options.directory));

  if (state.stage == MirrorStage::kFollowing) {
    if (options.is_source_fenced) {
      state.drain_request_id.clear();  // The source may have accepted writes again since then.
    } else if (state.drain_request_id != request_id) {
      return Error{
          "a planned switch needs a running `slotkv mirror`. If the source is lost, make sure that "
          "no client can write to it, and pass --source-fenced"};
    }
    SlotSet pending_slots{{kAllSlots}};
    if (const Status status = run_on_unchanged_target(
            *target, state, timeout,
            [&] { return target->apply_commands(state.commands, pending_slots); });
        !status) {
      return make_error("{}. {}", status.get_error().message,
                        options.is_source_fenced ? "Nothing was promoted" : kReadOnlySourceAdvice);
    }
    state.stage = MirrorStage::kPromoting;
    state.commands = {};
    SLOTKV_RETURN_IF_ERROR(write_mirror_state(*directory, state));
  }
  if (state.stage == MirrorStage::kPromoting) {
    SLOTKV_RETURN_IF_ERROR(finish_promotion(*target, state, timeout));
    SLOTKV_RETURN_IF_ERROR(remove_mirror_metrics(*directory));
    state.stage = MirrorStage::kPromoted;
    SLOTKV_RETURN_IF_ERROR(write_mirror_state(*directory, state));
  }
  const std::string time_text = describe_restore_time(state.time.value_or(UnixTime{}));
  if (state.drain_request_id.empty()) {
    print_line("Promoted. Writes of the source after {} may be missing", time_text);
  } else {
    print_line("Promoted. No write is missing. The source became read-only before {}", time_text);
  }
  return {};
}

}  // namespace slotkv::cli
