// Ends a mirror, completes its last position on the target, and lifts the target's fence.

#include <thread>

#include "cli/backup/restore_time.h"
#include "cli/console.h"
#include "cli/mirror/cluster_fence.h"
#include "cli/mirror/target_checks.h"
#include "cli/mirror/target_claim.h"
#include "cli/mirror/target_libraries.h"
#include "cli/random_id.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"
#include "wal/posix_file_system.h"

namespace slotkv::cli {
namespace {

constexpr const char* kReadOnlySourceAdvice =
    "The source may be read-only now: repeat the command with a running mirror, or run `slotkv "
    "config unset read-only` on the source unless it is a standby itself";
constexpr const char* kLostSourceAdvice =
    "If the source is lost, make sure that no client can write to it, and pass --source-fenced";
// For this long, the mirror's report of the drained source counts if `promote` cannot ask the
// source itself, as without its credentials.
constexpr Duration kMaxDrainReportAge = 10s;

Result<MirrorState> read_existing_mirror_state(const std::string& directory) {
  SLOTKV_ASSIGN_OR_RETURN(std::optional<MirrorState> state, read_mirror_state(directory));
  if (!state) {
    return make_error("{} is not the directory of a mirror", directory);
  }
  if (!state->time) {
    return Error{"the mirror has not finished its first copy"};
  }
  return *std::move(state);
}

class Promotion {
 public:
  Promotion(const MirrorOptions& options, client::Credentials source_credentials,
            MirrorTarget& target, MirrorState state, Duration timeout)
      : options_(options),
        source_credentials_(std::move(source_credentials)),
        target_(target),
        state_(std::move(state)),
        timeout_(timeout) {}

  Status promote_target() {
    target_.load_server_records(state_);
    // Neither a wrong --to nor a stalled replica may stop the source's writes.
    SLOTKV_RETURN_IF_ERROR(verify_target());
    SLOTKV_RETURN_IF_ERROR(wait_for_replicas());
    initial_clock_offset_ = identity_.clock_offset;
    SLOTKV_RETURN_IF_ERROR(end_mirror());
    SLOTKV_ASSIGN_OR_RETURN(state_, read_existing_mirror_state(options_.directory));
    target_.load_server_records(state_);
    state_.replaces_libraries |= options_.replaces_keys;
    if (state_.stage == MirrorStage::kPromoted) {
      print_result(is_source_drained());
      return {};
    }
    if (options_.is_source_fenced) {
      state_.drain_request_id.clear();  // The source may have accepted writes again since then.
    }
    if (state_.stage == MirrorStage::kFollowing) {
      if (!options_.is_source_fenced && state_.drain_request_id.empty()) {
        return make_error("a planned switch needs a running `slotkv mirror`. {}",
                          kLostSourceAdvice);
      }
      if (const Status status = complete_position(); !status) {
        return make_error(
            "{}. {}", status.get_error().message,
            options_.is_source_fenced ? "Nothing was promoted" : kReadOnlySourceAdvice);
      }
    }
    SLOTKV_RETURN_IF_ERROR(lift_fence());
    print_result(!options_.is_source_fenced);
    return {};
  }

 private:
  // Locks the directory once the mirror has ended.
  Status end_mirror() {
    SLOTKV_ASSIGN_OR_RETURN(
        const FileDescriptor request,
        open_mirror_request(
            options_.directory,
            options_.is_source_fenced ? MirrorRequest::kStop : MirrorRequest::kDrain, request_id_));
    for (const MonotonicTime deadline = read_monotonic_clock() + timeout_;;
         std::this_thread::sleep_for(10ms)) {
      const MonotonicTime now = read_monotonic_clock();
      if (auto directory = open_posix_file_system(options_.directory)) {
        directory_ = *std::move(directory);
        return {};
      }
      mirror_running_time_ = now;
      if (const Status status = check_drain_refusal(options_.directory, request_id_); !status) {
        return make_error("the planned switch is refused: {}", status.get_error().message);
      }
      if (now >= deadline) {
        return make_error(
            "the mirror has not ended within {} s, and its output names the cause. {}",
            timeout_ / 1s,
            options_.is_source_fenced ? "Kill it, and repeat the command" : kReadOnlySourceAdvice);
      }
    }
  }

  // Retries `action` while the target is unavailable. Fails at once if the target is not that of
  // the state, or may have changed.
  Status run_on_verified_target(const std::function<Status()>& action) {
    Status verdict;
    const auto run_attempt = [&]() -> Status {
      SLOTKV_ASSIGN_OR_RETURN(identity_, target_.refresh_identity());
      verdict = check_promotable(state_, identity_, /*is_mirror_running=*/!directory_);
      SLOTKV_RETURN_IF_ERROR(verdict);
      SLOTKV_RETURN_IF_ERROR(store_early_expiry_time());
      return action();
    };
    return retry_until_success(timeout_, run_attempt, [&] { return verdict; });
  }

  Status verify_target() {
    SLOTKV_RETURN_IF_ERROR(run_on_verified_target([] { return Status{}; }));
    if (state_.stage == MirrorStage::kPromoted || options_.skips_refused) {
      return {};
    }
    SLOTKV_RETURN_IF_ERROR(target_.check_not_replaced(/*asks_all_servers=*/true));
    return options_.is_primary_confirmed ? Status{} : target_.check_no_unseen_replica();
  }

  Status wait_for_replicas() {
    return state_.stage == MirrorStage::kPromoted || options_.skips_refused
               ? Status{}
               : target_.wait_for_replicas(timeout_);
  }

  bool is_ahead_of_source(UnixTime time) const {
    UnixTime source_time = estimate_source_time(state_);
    // The mirror has compared that offset with the source's clock, from which this host's may
    // differ.
    if (state_.drain_request_id == request_id_ && initial_clock_offset_) {
      source_time = std::max(source_time, compute_present_time(*initial_clock_offset_));
    }
    return time > source_time + kMaxTargetClockLead;
  }

  // A correction of the clock restores no key, so a repeated command must know of the error.
  Status store_early_expiry_time() {
    if (!directory_ || !identity_.clock_offset || state_.stage == MirrorStage::kPromoted) {
      return {};
    }
    const UnixTime time = compute_present_time(*identity_.clock_offset);
    SLOTKV_ASSIGN_OR_RETURN(const UnixTime stored_time, read_early_expiry_time(options_.directory));
    return is_ahead_of_source(time) && time > stored_time
               ? write_early_expiry_time(*directory_, time)
               : Status{};
  }

  // A clock that was ahead only between two checks has left no trace but the missing keys. A mirror
  // that has drained the source for this command has just checked those keys.
  Status find_missing_deadline() {
    if (!state_.census || state_.drain_request_id == request_id_ || !identity_.is_owned()) {
      return {};
    }
    const auto scan_target = [this]() -> Status {
      SLOTKV_ASSIGN_OR_RETURN(missing_deadline_,
                              target_.find_latest_missing_deadline(
                                  options_.directory, state_, estimate_min_source_time(state_)));
      return {};
    };
    const Status status =
        options_.skips_refused ? scan_target() : run_on_verified_target(scan_target);
    if (status) {
      return {};
    }
    const std::string message =
        "cannot check the target for keys that it has expired early: " + status.get_error().message;
    if (options_.skips_refused) {
      print_warning("{}", message);
      return {};
    }
    return make_error("{}. --source-fenced and --skip-refused promote without that check", message);
  }

  // The keys that have expired early stop mattering once the source's time reaches their deadlines.
  Status check_no_early_expiry() const {
    SLOTKV_ASSIGN_OR_RETURN(const UnixTime stored_time, read_early_expiry_time(options_.directory));
    const UnixTime time = std::max(stored_time, missing_deadline_);
    // This host can have the target's clock error.
    if (!is_ahead_of_source(stored_time) &&
        missing_deadline_ <= estimate_min_source_time(state_) + kMaxTargetClockLead) {
      return {};
    }
    const std::string message = format_text(
        "the target may lack the keys with deadlines before {}, because its clock is ahead or has "
        "been",
        describe_restore_time(time));
    if (options_.skips_refused) {
      print_warning("{}", message);
      return {};
    }
    return make_error(
        "{}. Correct the clock and let `slotkv mirror` send them again, or wait until that time, "
        "or "
        "pass --source-fenced and --skip-refused to promote without them. {}",
        message, options_.is_source_fenced ? "Nothing was promoted" : kReadOnlySourceAdvice);
  }

  bool is_source_drained() const {
    if (state_.drain_request_id.empty()) {
      return false;
    }
    const Result<bool> is_unchanged = verify_source_fence(source_credentials_, state_);
    return is_unchanged && *is_unchanged;
  }

  // Fails unless the source can have no write that the state lacks, or the operator accepts that.
  Status verify_source() const {
    if (options_.is_source_fenced) {
      return {};
    }
    bool is_unchanged = false;
    const auto ask_source = [&]() -> Status {
      const Result<bool> result = verify_source_fence(source_credentials_, state_);
      const bool has_recent_report =
          state_.drain_request_id == request_id_ && mirror_running_time_ &&
          read_monotonic_clock() < *mirror_running_time_ + kMaxDrainReportAge;
      is_unchanged = result ? *result : has_recent_report;
      return result || has_recent_report ? Status{} : result.get_error();
    };
    const Duration timeout = state_.source_endpoints.empty() ? Duration() : timeout_;
    if (const Status status = retry_until_success(timeout, ask_source); !status) {
      return make_error(
          "cannot verify that the source is still read-only: {}. Give its credentials as for "
          "`slotkv mirror`. {}",
          status.get_error().message, kLostSourceAdvice);
    }
    if (!is_unchanged) {
      return make_error(
          "the source's setting read-only has changed since it was drained, so the target may lack "
          "writes. A planned switch needs a running `slotkv mirror`{}. {}",
          state_.stage == MirrorStage::kFollowing ? "" : " with a new --dir", kLostSourceAdvice);
    }
    return {};
  }

  // Fails if there are `refusals`, unless the operator accepts them.
  Status report_refusals(const std::vector<std::string>& refusals) const {
    for (const std::string& refusal : refusals) {
      print_warning("the target {} {}", options_.skips_refused ? "omits" : "refuses", refusal);
    }
    if (refusals.empty() || options_.skips_refused) {
      return {};
    }
    return make_error(
        "the target refuses {} keys, libraries or reservations. Remove the cause, or pass "
        "--source-fenced and "
        "--skip-refused to promote without them",
        refusals.size());
  }

  // Leaves the stored redo log whole.
  Result<std::vector<RefusedKey>> apply_commands(std::vector<client::Command> commands) {
    MirrorState progress{.commands = std::move(commands),
                         .position_number = state_.position_number,
                         .refused_keys = state_.refused_keys};
    std::vector<RefusedKey> refused_keys;
    SLOTKV_RETURN_IF_ERROR(run_on_verified_target([&] {
      refused_keys.clear();
      progress.shard_positions = identity_.shard_positions;
      Status status = target_.apply_commands(progress, refused_keys);
      state_.shard_positions = progress.shard_positions;
      return status;
    }));
    return refused_keys;
  }

  Result<std::vector<std::string>> load_libraries(bool passes_fence) {
    std::vector<std::string> refusals;
    SLOTKV_RETURN_IF_ERROR(run_on_verified_target([&]() -> Status {
      SLOTKV_ASSIGN_OR_RETURN(refusals, copy_libraries(target_, state_, *directory_, passes_fence));
      return {};
    }));
    return refusals;
  }

  // Gives the fenced target all keys, libraries and import records.
  Status complete_position() {
    SLOTKV_RETURN_IF_ERROR(run_on_verified_target(
        [this] { return adopt_legacy_fence(target_, identity_, state_, *directory_); }));
    SLOTKV_ASSIGN_OR_RETURN(std::vector<RefusedKey> refused_keys, apply_commands(state_.commands));
    std::ranges::copy(state_.refused_keys, std::back_inserter(refused_keys));
    SLOTKV_ASSIGN_OR_RETURN(auto refusals, load_libraries(/*passes_fence=*/true));
    if (!state_.reserved_slots.is_empty()) {
      refusals.push_back(state_.describe_reserved_slots());
    }
    std::vector<client::Command> deletions;  // A refused key may have an earlier value.
    for (const RefusedKey& key : refused_keys) {
      refusals.push_back(key.describe_refusal());
      deletions.push_back({"DEL", key.key});
    }
    SLOTKV_RETURN_IF_ERROR(report_refusals(refusals));
    if (!deletions.empty()) {
      SLOTKV_ASSIGN_OR_RETURN(refused_keys, apply_commands(std::move(deletions)));
      if (!refused_keys.empty()) {
        return make_error("the target refuses to delete {}", refused_keys[0].describe_refusal());
      }
    }
    if (state_.import_records.empty()) {  // Release 0.4.0 stored none.
      return {};
    }
    return run_on_verified_target(
        [this] { return target_.replace_import_records(state_.import_records); });
  }

  Status store_stage(MirrorStage stage) {
    state_.stage = stage;
    state_.commands = {};
    return write_mirror_state(*directory_, state_);
  }

  Status lift_fence() {
    SLOTKV_RETURN_IF_ERROR(verify_target());
    SLOTKV_RETURN_IF_ERROR(wait_for_replicas());
    SLOTKV_RETURN_IF_ERROR(find_missing_deadline());
    SLOTKV_RETURN_IF_ERROR(verify_source());
    SLOTKV_RETURN_IF_ERROR(check_no_early_expiry());
    state_.fenced_servers = identity_.fenced_servers;
    state_.sync_record = identity_.sync_record;
    SLOTKV_RETURN_IF_ERROR(store_stage(MirrorStage::kPromoting));
    SLOTKV_RETURN_IF_ERROR(verify_target());  // The source may have taken long to answer.
    SLOTKV_RETURN_IF_ERROR(options_.skips_refused ? Status{} : check_no_early_expiry());
    SLOTKV_RETURN_IF_ERROR(target_.lift_fence(options_.skips_refused));
    if (!state_.has_fence_owner) {  // Release 0.4.0 has begun, which loaded the libraries last.
      SLOTKV_ASSIGN_OR_RETURN(const auto refusals, load_libraries(/*passes_fence=*/false));
      SLOTKV_RETURN_IF_ERROR(report_refusals(refusals));
    }
    // Lifting the fence can take long, and status 0 must describe the present.
    SLOTKV_RETURN_IF_ERROR(verify_target());
    SLOTKV_RETURN_IF_ERROR(verify_source());
    SLOTKV_RETURN_IF_ERROR(remove_mirror_metrics(*directory_));
    return store_stage(MirrorStage::kPromoted);
  }

  void print_result(bool is_complete) const {
    const std::string time_text = describe_restore_time(state_.time.value_or(UnixTime{}));
    if (is_complete) {
      print_line("Promoted. No write is missing. The source became read-only before {}", time_text);
    } else {
      print_line("Promoted. Writes of the source after {} may be missing", time_text);
    }
  }

  const MirrorOptions& options_;
  const client::Credentials source_credentials_;
  MirrorTarget& target_;
  MirrorState state_;
  const Duration timeout_;
  const std::string request_id_ =
      std::to_string(draw_random_id()) + (options_.replaces_keys ? kReplaceRequestSuffix : "");
  std::unique_ptr<FileSystem> directory_;             // Null until the mirror has ended.
  std::optional<MonotonicTime> mirror_running_time_;  // The last at which it had not ended.
  std::optional<Duration> initial_clock_offset_;      // Of the target, before the mirror has ended.
  UnixTime missing_deadline_;  // The latest with which the target lacks a key or field.
  TargetIdentity identity_;    // The last one read.
};

}  // namespace

Status run_promote(const MirrorOptions& options,
                   const client::CredentialOptions& source_credentials, Duration timeout) {
  SLOTKV_ASSIGN_OR_RETURN(client::Credentials credentials,
                          client::load_credentials(source_credentials));
  SLOTKV_ASSIGN_OR_RETURN(MirrorState state, read_existing_mirror_state(options.directory));
  SLOTKV_ASSIGN_OR_RETURN(const auto target,
                          MirrorTarget::open_target(options, state.mirror_id, timeout));
  return Promotion(options, std::move(credentials), *target, std::move(state), timeout)
      .promote_target();
}

}  // namespace slotkv::cli
