#include <gtest/gtest.h>

#include "config/secret_stretching.h"
#include "node/keyspace_state_machine.h"
#include "util/sha1.h"

namespace slotkv {
namespace {

TEST(HashSeedTest, DependsOnTheSecretOnlyThroughItsStretchedForm) {
  const ShardId shard_id{7};
  EXPECT_EQ(derive_hash_seed("secret", shard_id),
            KeyHasher(0).hash_bytes(
                compute_sha1(format_text("hash seed cluster {}", stretch_secret("secret")))));
}

TEST(HashSeedTest, IsNoPublicConstantWithoutASecret) {
  EXPECT_NE(derive_hash_seed("", ShardId{7}), derive_hash_seed("", ShardId{8}));
}

}  // namespace
}  // namespace slotkv
