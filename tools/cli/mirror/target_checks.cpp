#include "cli/mirror/target_checks.h"

#include <algorithm>

namespace slotkv::cli {
namespace {

// An interrupted promotion may have lifted the fence of some primaries, or of all.
bool has_other_fence(const MirrorState& state, const TargetIdentity& identity) {
  if (state.has_fence_owner) {
    return identity.fenced_count > identity.owned_count;
  }
  return identity.is_fenced() ? !holds_fence(state, identity) : identity.foreign_count > 0;
}

}  // namespace

bool holds_fence(const MirrorState& state, const TargetIdentity& identity) {
  return identity.is_owned() ||
         (!state.has_fence_owner && identity.is_fenced() && identity.foreign_count == 0 &&
          state.target_identity == identity.data_history + identity.legacy_generation);
}

bool has_acknowledged_writes(const MirrorState& state, const TargetIdentity& identity) {
  const auto is_stored = [&](const ShardPosition& expected) {
    const auto stored =
        std::ranges::find(identity.shard_positions, expected.shard_id, &ShardPosition::shard_id);
    return stored != identity.shard_positions.end() && stored->value >= expected.value;
  };
  return (state.has_fence_owner ? state.target_identity == identity.data_history
                                : state.target_identity.starts_with(identity.data_history)) &&
         std::ranges::all_of(state.shard_positions, is_stored);
}

uint64_t find_max_position_number(const TargetIdentity& identity) {
  uint64_t number = 0;
  for (const ShardPosition& position : identity.shard_positions) {
    number = std::max(number, position.get_position_number());
  }
  return number;
}

Status check_promotable(const MirrorState& state, const TargetIdentity& identity,
                        bool is_mirror_running) {
  if (state.stage == MirrorStage::kPromoted) {
    return identity.fenced_count == 0
               ? Status{}
               : Error{"the target of this --dir was promoted earlier, but --to is fenced now"};
  }
  if (state.stage == MirrorStage::kPromoting) {
    if (!has_acknowledged_writes(state, identity)) {
      return Error{"--to is not the mirror's target, or may have lost writes during the promotion"};
    }
    return has_other_fence(state, identity)
               ? Error{"the target was fenced again, or claimed with another --dir, during the "
                       "promotion. That fence stays"}
               : Status{};
  }
  if (!holds_fence(state, identity) || !has_acknowledged_writes(state, identity)) {
    return Error{
        "--to is not the mirror's target, may have lost writes or its fence, or was claimed with "
        "another --dir. `slotkv mirror` must copy all keys first. If the source is lost, check the "
        "target's "
        "data, and run `slotkv unfence` on Redis, or unset read-only on a standby"};
  }
  if (const uint64_t number = find_max_position_number(identity);
      state.has_fence_owner && !is_mirror_running && number > state.position_number) {
    return make_error("--dir is an old copy: it has position {}, and the target has position {}",
                      state.position_number, number);
  }
  return {};
}

}  // namespace slotkv::cli
