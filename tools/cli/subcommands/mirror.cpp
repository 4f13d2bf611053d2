// Keeps a fenced target at the newest position of a cluster. See docs/operating/standby.md.

#include <future>

#include "cli/backup/restore_time.h"
#include "cli/console.h"
#include "cli/mirror/change_encoder.h"
#include "cli/mirror/mirror_state.h"
#include "cli/mirror/mirror_target.h"
#include "cli/random_id.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"
#include "client/stop_signal.h"
#include "util/mirror_names.h"
#include "wal/posix_file_system.h"

namespace slotkv::cli {
namespace {

constexpr Duration kMirrorStepInterval = 20ms;
constexpr Duration kTargetCheckInterval = 1s;
constexpr Duration kSourceFenceTimeout = 5s;

enum class SourceFence : uint8_t { kUnset, kSet, kRefused };

// Returns kRefused and changes nothing if another mirror is connected to a primary of `source`,
// because read-only=yes does not stop that mirror's writes.
Result<SourceFence> fence_source(ClusterClient& source) {
  for (const auto& [shard_id, shard] : source.get_map().get_shards()) {
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply clients,
                            source.run_on_primary(shard_id, {"CLIENT", "LIST"}));
    if (clients.is_error()) {
      return make_error("CLIENT LIST failed: {}", sanitize_text(clients.text));
    }
    if (clients.text.find(format_text(" name={}", kMirrorClientPrefix)) != std::string::npos) {
      return SourceFence::kRefused;
    }
  }
  SLOTKV_RETURN_IF_ERROR(run_config_set(source, {"read-only", "yes"}));
  return SourceFence::kSet;
}

class Mirror {
 public:
  Mirror(ClusterClient& source, const MirrorOptions& options, MirrorTarget& target,
         MirrorState state)
      : options_(options),
        target_(target),
        state_(std::move(state)),
        credentials_(source.get_connections().get_options().credentials),
        feed_(source) {}

  // Returns after a stop signal, a request of `promote`, or an error that a retry cannot resolve.
  Status follow_source(FileSystem& directory) {
    while (!client::has_received_stop_signal() &&
           find_mirror_request(options_.directory, MirrorRequest::kStop).empty()) {
      const auto next_step_time = std::chrono::steady_clock::now() + kMirrorStepInterval;
      feed_.advance_shards();
      update_drain_request();
      SLOTKV_ASSIGN_OR_RETURN(const bool is_target_ready, check_target());
      if (is_target_ready && pending_slots_.is_empty()) {
        SLOTKV_RETURN_IF_ERROR(feed_.visit_position(
            [&](const FeedPosition& position) { return store_position(directory, position); }));
      }
      if (is_target_ready && !pending_slots_.is_empty()) {
        SLOTKV_ASSIGN_OR_RETURN(const bool is_applied, apply_position());
        if (is_applied && !state_.drain_request_id.empty() &&
            state_.drain_request_id == request_id_) {
          print_line("The source is read-only, and the target has all of its writes");
          return {};
        }
      }
      std::this_thread::sleep_until(next_step_time);
    }
    print_line("Stopped. The target stays fenced until `slotkv promote`");
    return {};
  }

 private:
  // Returns whether `status` is a success. Otherwise the next step checks the target again.
  bool record_target_status(const Status& status) {
    if (!status) {
      next_check_time_ = MonotonicTime::min();
      if (const std::string& message = status.get_error().message;
          std::exchange(last_error_, message) != message) {
        print_warning("cannot update the target, retrying: {}", message);
      }
    }
    return static_cast<bool>(status);
  }

  // Returns false if the target is unavailable.
  Result<bool> check_target() {
    if (read_monotonic_clock() < next_check_time_) {
      return true;
    }
    const Result<MirrorTarget::Identity> identity = target_.refresh_identity();
    if (!identity) {
      return record_target_status(identity.get_error());
    }
    if (!identity->is_fenced) {
      return Error{"the target is no longer fenced, so it may have other writes"};
    }
    if (!encoder_ || identity->text != state_.target_identity) {
      const Result<std::vector<std::string>> keys = target_.list_keys();
      if (!keys) {
        return record_target_status(keys.get_error());
      }
      if (encoder_) {
        print_warning("the target may have lost writes, so all keys are sent again");
      }
      encoder_.emplace(*keys,
                       /*is_slotkv_target=*/static_cast<bool>(target_.get_cluster_id()));
      state_.target_identity = identity->text;
      is_first_position_ = true;
      pending_slots_ = {};
      feed_.mark_all_slots_changed();
    }
    next_check_time_ = read_monotonic_clock() + kTargetCheckInterval;
    return true;
  }

  Status store_position(FileSystem& directory, const FeedPosition& position) {
    SLOTKV_ASSIGN_OR_RETURN(state_.commands, encoder_->encode_changes(position));
    state_.time = position.time;
    state_.libraries = position.libraries;
    state_.drain_request_id =
        position.is_immutable && fence_state_ == SourceFence::kSet ? request_id_ : "";
    pending_slots_ = {{kAllSlots}};
    return write_mirror_state(directory, state_);
  }

  // The feed advances concurrently, until the function returns.
  Result<bool> apply_position() {
    const std::jthread feed_thread([this] { feed_.advance_shards(); });
    if (!record_target_status(target_.apply_commands(state_.commands, pending_slots_))) {
      return false;
    }
    last_error_.clear();
    SLOTKV_RETURN_IF_ERROR(write_mirror_metrics(options_.directory, *state_.time));
    state_.commands = {};
    if (std::exchange(is_first_position_, false)) {
      print_line("Mirroring from {}", describe_restore_time(*state_.time));
    }
    return true;
  }

  // Fences the source on a thread, because it may be unreachable.
  void update_drain_request() {
    if (source_fence_.valid() && source_fence_.wait_for(0s) != std::future_status::ready) {
      return;
    }
    if (source_fence_.valid()) {
      const Result<SourceFence> fence = source_fence_.get();
      fence_state_ = fence ? *fence : SourceFence::kUnset;
      if (!fence) {
        print_warning("cannot set read-only on the source: {}", fence.get_error().message);
      } else if (*fence == SourceFence::kSet) {
        feed_.require_current_writes();
      } else {
        print_warning(
            "the planned switch is refused: the source is a standby, and read-only=yes does not "
            "stop its own mirror. Promote the source first");
      }
    }
    if (const std::string id = find_mirror_request(options_.directory, MirrorRequest::kDrain);
        std::exchange(request_id_, id) != id) {
      fence_state_ = SourceFence::kUnset;
    }
    // Writes stop only once the target is current, so that the first copy causes no outage.
    if (!request_id_.empty() && fence_state_ == SourceFence::kUnset && encoder_ &&
        !is_first_position_ && last_error_.empty()) {
      source_fence_ =
          std::async(std::launch::async, [this, map = feed_.get_map()]() -> Result<SourceFence> {
            ClusterClient source(credentials_, kSourceFenceTimeout);
            Status status;
            for (const Endpoint& endpoint : list_endpoints(*map)) {
              if (status = source.fetch_map(endpoint); status) {
                break;
              }
            }
            SLOTKV_RETURN_IF_ERROR(status);
            return fence_source(source);
          });
    }
  }

  const MirrorOptions& options_;
  MirrorTarget& target_;
  MirrorState state_;
  const client::Credentials credentials_;
  ClusterFeed feed_;

  std::optional<ChangeEncoder> encoder_;
  bool is_first_position_ = true;  // Of `encoder_`.
  SlotSet pending_slots_;          // The target may lack their part of state_.commands.
  MonotonicTime next_check_time_ = MonotonicTime::min();
  std::string last_error_;

  std::string request_id_;                         // Of the present drain request.
  SourceFence fence_state_ = SourceFence::kUnset;  // For that request.
  std::future<Result<SourceFence>> source_fence_;
};

// Only an empty target is fenced here, so a command with the wrong --to changes no live data.
Status claim_target(MirrorTarget& target, const MirrorState& state, bool replaces_keys,
                    Duration timeout) {
  MirrorTarget::Identity identity;
  size_t key_count = 0;
  const auto inspect_target = [&]() -> Status {
    SLOTKV_ASSIGN_OR_RETURN(identity, target.refresh_identity());
    SLOTKV_ASSIGN_OR_RETURN(const std::vector<std::string> keys, target.list_keys());
    key_count = keys.size();
    return {};
  };
  SLOTKV_RETURN_IF_ERROR(retry_until_success(timeout, inspect_target));
  if (!identity.is_fenced && key_count > 0) {
    return make_error(
        "the target has {} keys and accepts writes, so it may be in use. A target must be empty, "
        "or fenced by `slotkv import --follow` or by the setting read-only=yes",
        key_count);
  }
  const bool was_fenced = identity.is_fenced;
  if (!was_fenced) {
    SLOTKV_RETURN_IF_ERROR(target.set_fenced(true));
    SLOTKV_RETURN_IF_ERROR(retry_until_success(timeout, inspect_target));
  }
  if (key_count > 0 && !replaces_keys && target.get_name() != state.target_name) {
    return make_error(
        "the target has {} keys. --replace overwrites them, and deletes those that the source "
        "lacks",
        key_count);
  }
  if (!was_fenced || identity.text == state.target_identity) {
    return {};
  }
  // Otherwise `promote` would replay the position of another directory over newer values.
  return retry_until_success(timeout, [&]() -> Status {
    SLOTKV_ASSIGN_OR_RETURN(identity, target.refresh_identity());
    return identity.is_fenced ? target.renew_fence() : Status{};
  });
}

}  // namespace

Status run_mirror(ClusterClient& source, const MirrorOptions& options) {
  SLOTKV_RETURN_IF_ERROR(check_feature_enabled(source, kContinuousBackupFeature));
  SLOTKV_ASSIGN_OR_RETURN(auto directory, open_posix_file_system(options.directory));
  SLOTKV_ASSIGN_OR_RETURN(auto stored_state, read_mirror_state(options.directory));
  const ClusterId source_id = source.get_map().get_cluster_id();
  const bool is_new = !stored_state;
  MirrorState state = std::move(stored_state).value_or(MirrorState{draw_random_id(), source_id});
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
  SLOTKV_RETURN_IF_ERROR(claim_target(*target, state, options.replaces_keys, source.get_timeout()));
  state.target_name = target->get_name();
  if (is_new) {
    SLOTKV_RETURN_IF_ERROR(write_mirror_state(*directory, state));
  }
  SLOTKV_RETURN_IF_ERROR(write_mirror_metrics(options.directory, state.time.value_or(UnixTime{})));
  client::install_stop_signal_handler();
  Mirror mirror(source, options, *target, std::move(state));
  Status status = mirror.follow_source(*directory);
  directory.reset();  // `promote` need not wait for the threads that read a silent source.
  return status;
}

}  // namespace slotkv::cli
