// Keeps a fenced target at the newest position of a cluster. See docs/operating/standby.md.

#include <future>

#include "cli/backup/restore_time.h"
#include "cli/console.h"
#include "cli/mirror/change_encoder.h"
#include "cli/mirror/cluster_fence.h"
#include "cli/mirror/target_checks.h"
#include "cli/mirror/target_claim.h"
#include "cli/mirror/target_libraries.h"
#include "cli/random_id.h"
#include "cli/subcommands/subcommands.h"
#include "client/stop_signal.h"
#include "wal/posix_file_system.h"

namespace slotkv::cli {
namespace {

constexpr Duration kMirrorStepInterval = 20ms;
constexpr Milliseconds kTargetCheckInterval = 1s;
constexpr Duration kRefusedKeyRetryInterval = 200ms;

enum class SourceFence : uint8_t { kUnset, kSet, kRefused };

class Mirror {
 public:
  Mirror(ClusterClient& source, const MirrorOptions& options, MirrorTarget& target,
         FileSystem& directory, MirrorState state, UnixTime early_expiry_time)
      : options_(options),
        target_(target),
        directory_(directory),
        state_(std::move(state)),
        credentials_(source.get_connections().get_options().credentials),
        feed_(source),
        early_expiry_time_(early_expiry_time) {}

  // Returns after a stop signal, a request of `promote`, or an error that a retry cannot resolve.
  Status follow_source() {
    while (!client::has_received_stop_signal() &&
           find_mirror_request(options_.directory, MirrorRequest::kStop).empty()) {
      const auto next_step_time = std::chrono::steady_clock::now() + kMirrorStepInterval;
      feed_.advance_shards();
      SLOTKV_RETURN_IF_ERROR(update_drain_request());
      SLOTKV_ASSIGN_OR_RETURN(const bool is_target_ready, check_target());
      if (is_target_ready && read_monotonic_clock() >= next_apply_time_ &&
          refresh_census_primaries()) {
        // A newer position also replaces what the target has yet to apply of the previous one.
        SLOTKV_RETURN_IF_ERROR(feed_.visit_position(
            [this](const FeedPosition& position) { return store_position(position); }));
        SLOTKV_RETURN_IF_ERROR(is_position_pending_ ? apply_position() : Status{});
      }
      if (is_drained()) {
        next_check_time_ = MonotonicTime::min();
        SLOTKV_RETURN_IF_ERROR(check_target());
      }
      if (is_drained()) {
        print_line("The source is read-only, and the target has all of its writes");
        return {};
      }
      std::this_thread::sleep_until(next_step_time);
    }
    print_line("Stopped. The target stays fenced until `slotkv promote`");
    return {};
  }

 private:
  void print_new_warning(const std::string& message) {
    if (std::exchange(last_warning_, message) != message) {
      print_warning("{}", message);
    }
  }

  bool is_drained() const {
    return is_target_current_ && !request_id_.empty() && state_.drain_request_id == request_id_;
  }

  // The result changes back only at half the limit, because each change sends all keys again.
  bool is_target_clock_ahead() const {
    if (!target_clock_offset_) {
      return false;
    }
    const std::optional<Duration> source_offset = feed_.estimate_clock_offset();
    const UnixTime source_time =
        source_offset ? compute_present_time(*source_offset) : estimate_source_time(state_);
    return compute_present_time(*target_clock_offset_) - source_time >
           kMaxTargetClockLead / (is_clock_ahead_ ? 2 : 1);
  }

  bool is_expiring_keys_early() const {
    return is_clock_ahead_ && (!is_copy_stored_ || encoder_->has_encoded_deadline());
  }

  // Needs no position, because the source may be lost.
  Status store_early_expiry_time() {
    if (!is_expiring_keys_early()) {
      return {};
    }
    is_target_current_ = false;
    UnixTime time = compute_present_time(target_clock_offset_.value_or(Duration()));
    // `promote` compares the stored time with this host's clock, which may have the same error.
    if (const std::optional<Duration> source_offset = feed_.estimate_clock_offset()) {
      time += std::max<Milliseconds>(
          estimate_source_time(state_) - compute_present_time(*source_offset), 0ms);
    }
    return time > early_expiry_time_
               ? write_early_expiry_time(directory_,
                                         early_expiry_time_ = time + kTargetCheckInterval)
               : Status{};
  }

  // Needs no position either. `state_` may lack commands of the stored one, so that is updated.
  Status store_server_records(const TargetIdentity& identity) {
    const bool has_changed = state_.fenced_servers != identity.fenced_servers ||
                             state_.sync_record != identity.sync_record;
    state_.fenced_servers = identity.fenced_servers;
    state_.sync_record = identity.sync_record;
    if (!has_changed || !identity.sync_record) {
      return {};
    }
    SLOTKV_ASSIGN_OR_RETURN(auto stored_state, read_mirror_state(options_.directory));
    if (!stored_state) {
      return {};
    }
    stored_state->fenced_servers = identity.fenced_servers;
    stored_state->sync_record = identity.sync_record;
    return write_mirror_state(directory_, *stored_state);
  }

  // Returns whether `status` is a success. Otherwise the next step checks the target again.
  bool record_target_status(const Status& status) {
    if (!status) {
      is_target_current_ = false;
      next_check_time_ = MonotonicTime::min();
      print_new_warning("cannot update the target, retrying: " + status.get_error().message);
    }
    return static_cast<bool>(status);
  }

  // Returns false if the target is unavailable or has changed.
  bool refresh_census_primaries() {
    if (census_primaries_) {
      return true;
    }
    Result<std::vector<CensusPrimary>> primaries = target_.fetch_census_primaries();
    if (!primaries) {
      return record_target_status(primaries.get_error());
    }
    census_primaries_ = *std::move(primaries);
    return true;
  }

  // Returns false if the target is unavailable.
  Result<bool> check_target() {
    if (read_monotonic_clock() < next_check_time_ && is_target_clock_ahead() == is_clock_ahead_) {
      return true;
    }
    Result<TargetIdentity> identity = target_.refresh_identity();
    if (!identity) {
      // An unreachable primary may still be ahead, so only a complete check ends the error.
      target_clock_offset_ = std::max(target_clock_offset_, target_.get_clock_offset());
      is_clock_ahead_ = is_clock_ahead_ || is_target_clock_ahead();
      SLOTKV_RETURN_IF_ERROR(store_early_expiry_time());
      return record_target_status(identity.get_error());
    }
    if (!identity->is_owned()) {
      SLOTKV_RETURN_IF_ERROR(write_mirror_metrics(options_.directory, {}));
      return Error{"the target is no longer fenced for this mirror, so it may have other writes"};
    }
    SLOTKV_RETURN_IF_ERROR(store_server_records(*identity));
    census_primaries_.reset();
    target_clock_offset_ = identity->clock_offset;
    const bool was_clock_ahead = std::exchange(is_clock_ahead_, is_target_clock_ahead());
    needs_copy_ |= was_clock_ahead && !is_clock_ahead_;
    SLOTKV_RETURN_IF_ERROR(store_early_expiry_time());
    if (is_expiring_keys_early()) {
      print_new_warning("the target's clock is ahead of the source's, so it expires keys early");
    }
    if (!record_target_status(target_.store_fence_markers())) {
      return false;
    }
    primary_status_ = target_.check_not_replaced(/*asks_all_servers=*/false);
    is_target_current_ &= static_cast<bool>(primary_status_);
    const bool has_lost_writes = !has_acknowledged_writes(state_, *identity);
    if (has_lost_writes) {
      SLOTKV_RETURN_IF_ERROR(write_mirror_metrics(options_.directory, {}));
    }
    if (needs_copy_ || has_lost_writes || encoder_->get_limits() != identity->limits) {
      const Result<std::vector<std::string>> keys = target_.list_keys();
      if (!keys) {
        return record_target_status(keys.get_error());
      }
      if (encoder_ && has_lost_writes) {
        print_warning("the target may have lost writes, so all keys are sent again");
      }
      restart_copy(*identity, *keys);
    }
    next_check_time_ = read_monotonic_clock() + kTargetCheckInterval;
    return true;
  }

  // The stored state stays valid for what it has recorded until the next position replaces it.
  void restart_copy(const TargetIdentity& identity, const std::vector<std::string>& target_keys) {
    encoder_.emplace(target_keys, identity);
    state_.target_identity = identity.data_history;
    state_.shard_positions = identity.shard_positions;
    state_.position_number = std::max(state_.position_number, find_max_position_number(identity));
    state_.commands = {};
    needs_copy_ = false;
    is_copy_stored_ = false;
    is_first_position_ = true;
    is_position_pending_ = false;
    is_target_current_ = false;
    feed_.mark_all_slots_changed();
  }

  // The substitute of a lost shard is empty, and the target may have the only copy of its keys.
  Status check_source_not_recreated() {
    const RecreationMarker marker = compute_recreation_marker(*feed_.get_map());
    if (state_.source_marker && marker.follows_recreation(*state_.source_marker)) {
      return Error{
          "a shard of the source was recreated, so the target may have the only copy of its keys. "
          "Back the target up or promote it. A mirror with a new --dir and --replace overwrites "
          "it"};
    }
    state_.source_marker = marker;
    return {};
  }

  Status store_position(const FeedPosition& position) {
    SLOTKV_RETURN_IF_ERROR(check_source_not_recreated());
    SLOTKV_ASSIGN_OR_RETURN(state_.commands, encoder_->encode_changes(position, state_.commands));
    state_.refused_keys = encoder_->list_refused_keys();
    state_.census = encoder_->take_census();
    if (state_.census && census_primaries_) {
      state_.census->primaries = *census_primaries_;
    }
    if (const std::optional<Duration> source_offset = feed_.estimate_clock_offset()) {
      state_.source_clock = make_source_clock(*source_offset);
    }
    ++state_.position_number;
    state_.time = position.time;
    state_.libraries = position.libraries;
    state_.reserved_slots = position.reserved_slots;
    state_.import_records = position.import_records;
    const bool is_final = position.fence_sequence != 0 && fence_state_ == SourceFence::kSet;
    state_.drain_request_id = is_final ? request_id_ : "";
    state_.source_fence_sequence = is_final ? position.fence_sequence : 0;
    state_.source_endpoints = is_final ? list_endpoints(*feed_.get_map()) : std::vector<Endpoint>();
    is_position_pending_ = true;
    is_target_current_ = false;
    const bool has_all_keys = !std::exchange(is_copy_stored_, true);
    SLOTKV_RETURN_IF_ERROR(store_early_expiry_time());
    SLOTKV_RETURN_IF_ERROR(write_mirror_state(directory_, state_));
    if (const auto base = encoder_->take_census_base()) {
      SLOTKV_RETURN_IF_ERROR(write_census_base(directory_, *base));
    }
    return has_all_keys && !is_expiring_keys_early() && early_expiry_time_ != UnixTime{}
               ? write_early_expiry_time(directory_, early_expiry_time_ = {})
               : Status{};
  }

  // The feed advances concurrently, until the function returns.
  Status apply_position() {
    const std::jthread feed_thread([this] { feed_.advance_shards(); });
    std::vector<RefusedKey> refused_keys = state_.refused_keys;
    if (!state_.commands.empty()) {
      census_primaries_.reset();
    }
    if (!record_target_status(target_.apply_commands(state_, refused_keys))) {
      return {};
    }
    is_position_pending_ = !state_.commands.empty();
    if (is_position_pending_) {
      next_apply_time_ = read_monotonic_clock() + kRefusedKeyRetryInterval;
    }
    if (is_expiring_keys_early()) {
      return {};
    }
    if (!refused_keys.empty()) {
      print_new_warning("the target is incomplete while it refuses keys, such as " +
                        std::ranges::min(refused_keys, {}, &RefusedKey::key).describe_refusal());
      return {};
    }
    if (!primary_status_) {
      print_new_warning(primary_status_.get_error().message);
      return {};
    }
    is_target_current_ = true;
    last_warning_.clear();
    SLOTKV_RETURN_IF_ERROR(write_mirror_metrics(options_.directory, *state_.time));
    if (std::exchange(is_first_position_, false)) {
      print_line("Mirroring from {}", describe_restore_time(*state_.time));
    }
    return {};
  }

  Status refuse_drain_request(const Error& cause) {
    fence_state_ = SourceFence::kRefused;
    print_warning("the planned switch is refused: {}", cause.message);
    return write_drain_refusal(options_.directory, request_id_, cause);
  }

  // A clock that was ahead only between two checks has left no trace but the missing keys. Requires
  // a current target.
  bool may_lack_expiring_keys() {
    const Result<UnixTime> deadline = target_.find_latest_missing_deadline(
        options_.directory, state_, estimate_min_source_time(state_));
    if (!deadline) {
      print_warning("cannot count the target's keys with deadlines, so they are sent again: {}",
                    deadline.get_error().message);
    }
    return !deadline || *deadline > estimate_min_source_time(state_) + kMaxTargetClockLead;
  }

  // Fences the source on a thread, because it may be unreachable.
  Status update_drain_request() {
    if (source_fence_.valid() && source_fence_.wait_for(0s) != std::future_status::ready) {
      return {};
    }
    if (source_fence_.valid()) {
      if (const Result<bool> is_fenced = source_fence_.get(); !is_fenced) {
        print_warning("cannot set read-only on the source: {}", is_fenced.get_error().message);
      } else if (*is_fenced) {
        fence_state_ = SourceFence::kSet;
        feed_.require_current_writes();
      } else {
        SLOTKV_RETURN_IF_ERROR(refuse_drain_request(
            {"the source is a standby, and may lack writes of its own source. Promote it first"}));
      }
    }
    if (const std::string id = find_mirror_request(options_.directory, MirrorRequest::kDrain);
        std::exchange(request_id_, id) != id) {
      fence_state_ = SourceFence::kUnset;
      needs_deadline_check_ = !id.empty();
    }
    if (is_target_current_ && std::exchange(needs_deadline_check_, false) && state_.census &&
        encoder_->has_encoded_deadline()) {
      if (may_lack_expiring_keys()) {
        encoder_->repeat_expiring_keys();
        feed_.mark_all_slots_changed();
      }
      // The second position has the writes that the source accepts meanwhile.
      min_drain_position_number_ = state_.position_number + 2;
    }
    // Writes stop only once the target is current and has accepted the libraries, so that neither
    // causes an outage.
    if (request_id_.empty() || fence_state_ != SourceFence::kUnset || !is_target_current_ ||
        state_.position_number < min_drain_position_number_) {
      return {};
    }
    if (!state_.reserved_slots.is_empty()) {
      return refuse_drain_request({"the target refuses " + state_.describe_reserved_slots()});
    }
    state_.replaces_libraries |= request_id_.ends_with(kReplaceRequestSuffix);
    const auto refusals = copy_libraries(target_, state_, directory_, /*passes_fence=*/true);
    if (!refusals) {
      record_target_status(refusals.get_error());
      return {};
    }
    if (!refusals->empty()) {
      return refuse_drain_request({"the target refuses " + refusals->front()});
    }
    source_fence_ = std::async(std::launch::async, fence_source, credentials_, state_.source_id,
                               list_endpoints(*feed_.get_map()));
    return {};
  }

  const MirrorOptions& options_;
  MirrorTarget& target_;
  FileSystem& directory_;
  MirrorState state_;  // Unlike the stored state, it omits the commands that are applied.
  const client::Credentials credentials_;
  ClusterFeed feed_;
  UnixTime early_expiry_time_;  // The stored one.

  std::optional<ChangeEncoder> encoder_;
  std::optional<std::vector<CensusPrimary>> census_primaries_;  // Read after the last write.
  bool needs_copy_ = true;
  bool is_copy_stored_ = false;       // A position of `encoder_` is.
  bool is_clock_ahead_ = false;       // Of the target, at the last check.
  bool is_first_position_ = true;     // Of `encoder_`.
  bool is_position_pending_ = false;  // The target has yet to apply `state_`.
  bool is_target_current_ = false;    // It has all keys of `state_`.
  MonotonicTime next_check_time_ = MonotonicTime::min();
  MonotonicTime next_apply_time_ = MonotonicTime::min();
  std::string last_warning_;
  std::optional<Duration> target_clock_offset_;  // See TargetIdentity::clock_offset.
  Status primary_status_;                        // Of MirrorTarget::check_not_replaced.

  std::string request_id_;                         // Of the present drain request.
  SourceFence fence_state_ = SourceFence::kUnset;  // For that request.
  bool needs_deadline_check_ = false;              // For that request.
  uint64_t min_drain_position_number_ = 0;
  std::future<Result<bool>> source_fence_;
};

}  // namespace

Status run_mirror(ClusterClient& source, const MirrorOptions& options) {
  SLOTKV_RETURN_IF_ERROR(check_feature_enabled(source, kContinuousBackupFeature));
  SLOTKV_ASSIGN_OR_RETURN(auto directory, open_posix_file_system(options.directory));
  SLOTKV_ASSIGN_OR_RETURN(auto stored_state, read_mirror_state(options.directory));
  const ClusterId source_id = source.get_map().get_cluster_id();
  MirrorState state =
      std::move(stored_state)
          .value_or(MirrorState{
              .mirror_id = draw_random_id(), .source_id = source_id, .has_fence_owner = true});
  if (state.source_id != source_id) {
    return make_error("{} belongs to a mirror of cluster {}, not of cluster {}", options.directory,
                      format_identifier(state.source_id), format_identifier(source_id));
  }
  if (state.stage != MirrorStage::kFollowing) {
    return make_error("the target of {} was promoted. A new mirror needs another --dir",
                      options.directory);
  }
  SLOTKV_ASSIGN_OR_RETURN(
      const auto target, MirrorTarget::open_target(options, state.mirror_id, source.get_timeout()));
  if (target->get_cluster_id() == source_id) {
    return Error{"--seed and --to name the same cluster"};
  }
  target->enable_census_check(options.directory);
  SLOTKV_RETURN_IF_ERROR(
      claim_target(*target, state, *directory, options.replaces_keys, source.get_timeout()));
  // The stored position may be unapplied, so only the previous metric says what the target has.
  if (!state.time || !has_mirror_metrics(options.directory)) {
    SLOTKV_RETURN_IF_ERROR(write_mirror_metrics(options.directory, {}));
  }
  SLOTKV_ASSIGN_OR_RETURN(const UnixTime early_expiry_time,
                          read_early_expiry_time(options.directory));
  client::install_stop_signal_handler();
  Mirror mirror(source, options, *target, *directory, std::move(state), early_expiry_time);
  Status status = mirror.follow_source();
  directory.reset();  // `promote` need not wait for the threads that read a silent source.
  return status;
}

}  // namespace slotkv::cli
