#include "topology/message_dependency.h"

#include <algorithm>
#include <map>

#include "util/serialization.h"

namespace slotkv {
namespace {

// A lagging consumer still needs the dependencies that later ones have superseded. Beyond this
// count they are coalesced, down to one for each source.
constexpr size_t kMaxSupersededCount = 32;

bool precedes(const MessageDependency& first, const MessageDependency& second) {
  return std::pair(first.source_term, first.source_index) <
         std::pair(second.source_term, second.source_index);
}

}  // namespace

MessageDependencies select_dependencies(const MessageDependencies& dependencies, uint64_t index) {
  std::map<ShardId, MessageDependency> latest;
  for (const MessageDependency& dependency : dependencies) {
    if (dependency.first_index <= index) {
      latest[dependency.source_id] = dependency;
    }
  }
  MessageDependencies selected;
  for (const auto& [source_id, dependency] : latest) {
    selected.push_back(dependency);
  }
  return selected;
}

void merge_dependencies(MessageDependencies& dependencies, const MessageDependencies& added,
                        uint64_t first_index) {
  std::map<ShardId, MessageDependency> latest;
  for (const MessageDependency& dependency : dependencies) {
    latest[dependency.source_id] = dependency;
  }
  for (MessageDependency dependency : added) {
    if (MessageDependency& known = latest[dependency.source_id]; precedes(known, dependency)) {
      dependency.first_index = first_index;
      known = dependency;
      dependencies.push_back(dependency);
    }
  }
  // Each source keeps its oldest dependency, which absorbs the superseded ones that follow it.
  std::map<ShardId, size_t> oldest_indexes;
  for (size_t index = 0;
       index < dependencies.size() && dependencies.size() > latest.size() + kMaxSupersededCount;) {
    const MessageDependency dependency = dependencies[index];
    const auto [oldest, is_oldest] = oldest_indexes.try_emplace(dependency.source_id, index);
    if (is_oldest || !precedes(dependency, latest[dependency.source_id])) {
      ++index;
      continue;
    }
    dependencies[oldest->second].source_term = dependency.source_term;
    dependencies[oldest->second].source_index = dependency.source_index;
    dependencies.erase(dependencies.begin() + static_cast<ptrdiff_t>(index));
  }
}

MessageDependencies decode_dependencies(std::string_view value) {
  return decode_value<MessageDependencies>(value).value_or(MessageDependencies());
}

}  // namespace slotkv
