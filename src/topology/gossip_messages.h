#pragma once

// The messages of PeerChannel::kGossip. A change travels as one MapDelta. Repair between nodes A
// and B takes up to four messages, and stops at the first step that finds no difference:
//
//   A -> B  RootDigest
//   B -> A  BucketDigests   all of B's buckets
//   A -> B  BucketContents  A's records of the buckets that differ
//   B -> A  MapDelta        B's records of the buckets that still differ

#include <variant>
#include <vector>

#include "topology/map_digest.h"
#include "util/clock.h"

namespace slotkv {

struct BucketDigest {
  uint8_t bucket_index = 0;
  uint64_t digest = 0;

  bool is_valid() const { return bucket_index < kMapBucketCount; }
};

struct GossipMessage {
  struct RootDigest {
    uint64_t digest = 0;
  };
  struct BucketDigests {
    std::vector<BucketDigest> digests;
  };
  struct BucketContents {
    std::vector<BucketDigest> digests;
    MapDelta records;
  };
  // The sender's GossipClock. It accompanies each RootDigest.
  struct ClockReport {
    Duration time{};

    bool is_valid() const { return time >= Duration::zero() && time < Duration::max() / 4; }
  };
  // From a process that needs proof that its node was not discarded (node/membership_check.h).
  struct MembershipQuery {
    ShardId shard_id;
    NodeId node_id;
    uint64_t term = 0;
    uint64_t nonce = 0;
  };
  // Sent only by a node that knows of no such repair. A version 1 node drops both messages.
  struct MembershipReply {
    uint64_t nonce = 0;
    NodeId sender_id;
    bool is_confirmed_member = false;  // The sender is in the same shard and has its own proof.
  };
  using Body = std::variant<MapDelta, RootDigest, BucketDigests, BucketContents, ClockReport,
                            MembershipQuery, MembershipReply>;

  ClusterId cluster_id;
  Body body;
};

}  // namespace slotkv
