#include "pubsub/prepare_markers.h"

#include "storage/transaction_records.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr std::string_view kSkippedPreparesName = "skipped-prepares";

}  // namespace

std::string encode_skipped_prepares(const std::vector<TransactionId>& ids) {
  const std::string value = encode_value(ids);
  ByteBuffer effects;
  encode_effect({.kind = EffectKind::kSetRecord, .name = kSkippedPreparesName, .value = value},
                effects);
  return std::string(effects.get_view());
}

std::vector<TransactionId> decode_skipped_prepares(std::string_view effects) {
  ByteReader reader(effects);
  Effect effect;
  if (!decode_effect(reader, effect) || effect.kind != EffectKind::kSetRecord ||
      effect.name != kSkippedPreparesName) [[likely]] {
    return {};
  }
  return decode_value<std::vector<TransactionId>>(effect.value)
      .value_or(std::vector<TransactionId>());
}

std::optional<TransactionId> find_removed_prepare(const Effect& effect) {
  if (effect.kind != EffectKind::kChangeTransactions) {
    return std::nullopt;
  }
  const std::optional<TransactionChange> change = decode_value<TransactionChange>(effect.value);
  const auto* removal = change ? std::get_if<PrepareRemoval>(&change->record) : nullptr;
  return removal != nullptr ? std::optional(removal->id) : std::nullopt;
}

std::optional<ResolvedPrepare> take_resolved_prepare(std::string_view& effects) {
  Effect effect;
  for (ByteReader reader(effects); !reader.is_at_end() && decode_effect(reader, effect);) {
    if (const std::optional<TransactionId> id = find_removed_prepare(effect)) {
      const std::string_view all_effects = std::exchange(effects, reader.get_remaining());
      return ResolvedPrepare{*id, all_effects.substr(0, all_effects.size() - effects.size())};
    }
  }
  return std::nullopt;
}

}  // namespace slotkv
