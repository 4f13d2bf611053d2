#pragma once

#include <memory>

#include "commands/command_table.h"
#include "proxy/key_probe.h"

namespace slotkv {

struct ProxyServices;

// A blocking pop whose keys are on several shards. See journal/cross-shard-pops.md.
//
// It alternates between two phases. An *attempt* is a transaction that pops from one key and
// asserts that the preceding keys are absent, so it alone decides the result. Between attempts, a
// KeyProbe on each shard finds the first existing key, or waits for one.
class CrossShardPop : public AutoUnlinkHook {
 public:
  struct ProbeResult {
    bool has_found_key = false;  // An attempt has begun.
    bool is_blocked = false;     // All keys are absent.
    ShardLinks* unavailable_shard = nullptr;
    Duration unavailable_duration{};  // Since the first refusal, with the time of the later probes.
    std::string error;                // Encoded.
  };

  static bool is_supported(const Request& request) {
    return !request.command->keys.follows_streams_option;
  }

  // Begins an attempt on the first key, which also validates the arguments.
  CrossShardPop(ProxyServices& proxy, RequestPipeline& pipeline, const Request& request);

  RequestPipeline& get_pipeline() const { return pipeline_; }
  MonotonicTime get_start_time() const { return start_time_; }
  // Requires that an attempt has ended without an error.
  std::chrono::milliseconds get_timeout() const;
  // Whether the element that it finds may have arrived long after the command.
  bool has_waited() const;

  bool has_attempt() const { return attempted_key_index_.has_value(); }
  // Returns MULTI, the commands of the attempt, and EXEC.
  std::string encode_attempt() const;
  // Takes the reply to EXEC. Returns the client's reply, or nothing if the pop must continue.
  // If it then still has an attempt, that must be encoded and sent again.
  std::optional<std::string> finish_attempt(std::string_view reply);

  // Sends the probes that are due, and evaluates the replies. Requires that there is no attempt.
  ProbeResult advance_probes();

 private:
  // The awaited keys of one shard.
  struct KeyGroup {
    ShardLinks* shard = nullptr;
    std::vector<size_t> key_indexes;
    std::unique_ptr<KeyProbe> probe;
    std::unique_ptr<KeyProbe> reserving_probe;  // The previous one, if its state was kReady.
    MonotonicTime retry_time;
  };

  std::string_view get_key(size_t key_index) const {
    return arguments_[first_key_argument_ + key_index];
  }
  bool has_outdated_groups() const;
  void group_keys();
  void update_probe(KeyGroup& group);

  ProxyServices& proxy_;
  RequestPipeline& pipeline_;
  MonotonicTime start_time_;
  const CommandSpec& command_;
  std::vector<std::string> arguments_;
  size_t first_key_argument_;
  std::vector<Slot> slots_;  // Of the awaited keys, which exclude the destination of BLMOVE.
  std::optional<size_t> attempted_key_index_ = 0;
  bool needs_assertion_ = false;  // The user has require-transaction-guard.
  bool has_repeated_probe_ = false;
  std::optional<MonotonicTime> unavailable_since_;
  std::vector<KeyGroup> groups_;  // In the order of their first keys.
};

}  // namespace slotkv
