#include "transfer/source_connections.h"

namespace slotkv {
namespace {

// Removes `key` from both directions of a many-to-many relation.
template <typename Key, typename Value>
void remove_key(Key key, std::map<Key, std::set<Value>>& forward,
                std::map<Value, std::set<Key>>& backward) {
  const auto removed = forward.extract(key);
  if (!removed) {
    return;
  }
  for (const Value value : removed.mapped()) {
    const auto position = backward.find(value);
    position->second.erase(key);
    if (position->second.empty()) {
      backward.erase(position);
    }
  }
}

}  // namespace

void SourceConnections::add_source(ClientId client_id, JobNumber number) {
  if (jobs_by_client_[client_id].insert(number).second) {
    clients_by_job_[number].insert(client_id);
  }
}

void SourceConnections::remove_client(ClientId client_id) {
  remove_key(client_id, jobs_by_client_, clients_by_job_);
}

void SourceConnections::remove_job(JobNumber number) {
  remove_key(number, clients_by_job_, jobs_by_client_);
}

size_t SourceConnections::count_sources(JobNumber number) const {
  const auto position = clients_by_job_.find(number);
  return position == clients_by_job_.end() ? 0 : position->second.size();
}

}  // namespace slotkv
