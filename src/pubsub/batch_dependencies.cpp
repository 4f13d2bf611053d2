#include "pubsub/batch_dependencies.h"

#include <algorithm>
#include <utility>

#include "util/serialization.h"

namespace slotkv {
namespace {

bool read_dependency_effect(ByteReader& reader, Effect& effect) {
  return !reader.is_at_end() && decode_effect(reader, effect) &&
         effect.kind == EffectKind::kSetRecord && effect.name == kDependencyRecordName;
}

std::string encode_dependency_effect(const MessageDependencies& dependencies) {
  if (dependencies.empty()) {
    return {};
  }
  const std::string value = encode_value(dependencies);
  ByteBuffer output;
  encode_effect({.kind = EffectKind::kSetRecord, .name = kDependencyRecordName, .value = value},
                output);
  return std::string(output.get_view());
}

}  // namespace

std::string_view get_dependency_effect(std::string_view effects) {
  ByteReader reader(effects);
  Effect effect;
  return read_dependency_effect(reader, effect)
             ? effects.substr(0, effects.size() - reader.get_remaining().size())
             : std::string_view();
}

SharedDependencies decode_dependency_effect(std::string_view effects) {
  ByteReader reader(effects);
  Effect effect;
  return read_dependency_effect(reader, effect)
             ? std::make_shared<MessageDependencies>(decode_dependencies(effect.value))
             : nullptr;
}

uint64_t compute_dependency_digest(std::string_view effect) {
  return effect.empty() ? 0 : std::hash<std::string_view>()(effect);
}

const DependencySelector::Selection& DependencySelector::select_for_entry(std::string_view record,
                                                                          LogIndex index) {
  if (record != record_) {
    record_ = record;
    dependencies_ = decode_dependencies(record);
    applicable_count_.reset();
  }
  const ptrdiff_t count = std::ranges::count_if(
      dependencies_, [&](const auto& dependency) { return dependency.first_index <= index.value; });
  if (std::exchange(applicable_count_, count) != count) {
    selection_.effect = encode_dependency_effect(select_dependencies(dependencies_, index.value));
    selection_.dependencies = decode_dependency_effect(selection_.effect);
    selection_.digest = compute_dependency_digest(selection_.effect);
  }
  return selection_;
}

}  // namespace slotkv
