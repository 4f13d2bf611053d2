#include <gtest/gtest.h>

#include "config/secret_stretching.h"
#include "node/keyspace_state_machine.h"
#include "util/sha1.h"

namespace slotkv {
namespace {

TEST(HashSeedTest, DependsOnTheSecretOnlyThroughItsStretchedForm) {
  const ShardId shard_id{7};
  EXPECT_EQ(derive_hash_seed("secret", shard_id),
            KeyHasher(0).hash_bytes(compute_sha1(format_text(
                "hash seed {} {}", format_identifier(shard_id), stretch_secret("secret")))));
}

}  // namespace
}  // namespace slotkv
