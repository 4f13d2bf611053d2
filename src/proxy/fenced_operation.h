#pragma once

#include "proxy/cluster_operation.h"

namespace slotkv {

// A ClusterOperation that takes effect on all shards between the same two cross-shard transactions.
// Each *attempt* adds a fence on every primary, runs the rounds of the subclass, and removes the
// fences. See docs/internals/cross-shard-protocol.md.
class FencedOperation : public ClusterOperation {
 public:
  FencedOperation(ProxyServices& proxy, const RequestPipeline& pipeline)
      : proxy_(proxy), frame_header_(pipeline.make_frame_header()) {}
  FencedOperation(const FencedOperation&) = delete;
  FencedOperation& operator=(const FencedOperation&) = delete;
  ~FencedOperation() override;

  std::optional<Round> plan_round(std::vector<ShardReply> replies, ReplyWriter& reply) override;
  bool can_repeat_after_error(std::string_view error) const final;

 protected:
  // Like plan_round, but without a reply. `replies` is empty at the start of each attempt. An
  // operation with effects has at most one such attempt.
  virtual std::optional<Round> plan_fenced_round(std::vector<ShardReply> replies) = 0;
  virtual void discard_results() {}  // Of a failed attempt.
  virtual bool can_repeat_fenced_round(std::string_view /*error*/) const { return false; }
  // Whether its rounds have changed the slots of one shard at different times.
  virtual bool has_split_shard() const { return false; }
  virtual void write_result(ReplyWriter& reply) const = 0;

 private:
  enum class Phase : uint8_t {
    kIdle,
    kProbing,
    kAwaitingCooldown,
    kAddingFences,
    kRunning,
    kRemovingFences
  };
  // The first two elements of the reply to a fence's part. See PartKind::kAddFence.
  struct ShardVersion {
    friend bool operator==(const ShardVersion&, const ShardVersion&) = default;

    int64_t outcome_sum = 0;
    int64_t flush_count = 0;
  };
  using ShardVersions = std::map<ShardId, ShardVersion>;

  Round schedule_attempt();
  Round begin_attempt(MonotonicTime earliest_time);
  std::optional<Round> handle_added_fences(std::span<const ShardReply> replies, ReplyWriter& reply);
  std::optional<Round> continue_attempt(std::vector<ShardReply> replies, ReplyWriter& reply);
  std::optional<Round> handle_removed_fences(std::vector<ShardReply> replies, ReplyWriter& reply);
  std::optional<Round> end_attempt(std::span<const ShardReply> replies, ReplyWriter& reply);
  Round make_fence_round(PartKind kind) const;
  // Also adopts the shards' cooldown, and detects a node without fences.
  ShardVersions parse_versions(std::span<const ShardReply> replies);
  void release_fences();

  ProxyServices& proxy_;
  const FrameHeader frame_header_;  // It names the user.
  Phase phase_ = Phase::kIdle;
  Milliseconds lease_{};
  std::vector<ShardReply> removal_replies_;  // One for each shard.
  uint32_t removal_round_count_ = 0;
  uint32_t failed_attempt_count_ = 0;
  MonotonicTime first_attempt_time_;
  MonotonicTime cooldown_end_time_;
  bool has_legacy_node_ = false;  // The operation then runs without fences.

  // The present attempt.
  TransactionId id_;
  MonotonicTime attempt_time_;
  std::vector<ShardIndex> fenced_shard_indexes_;
  ShardVersions initial_versions_;  // Also of the shards that it has reached without a fence.
  bool has_run_ = false;
};

}  // namespace slotkv
