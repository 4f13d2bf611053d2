#pragma once

#include <map>
#include <set>

#include "transfer/job_records.h"

namespace slotkv {

// Which client connections are sources of which imports. A connection itself has no import state.
class SourceConnections {
 public:
  void add_source(ClientId client_id, JobNumber number);
  void remove_client(ClientId client_id);
  void remove_job(JobNumber number);

  bool contains_client(ClientId client_id) const { return jobs_by_client_.contains(client_id); }
  size_t count_clients() const { return jobs_by_client_.size(); }
  size_t count_sources(JobNumber number) const;

 private:
  // Neither holds an empty set.
  std::map<ClientId, std::set<JobNumber>> jobs_by_client_;
  std::map<JobNumber, std::set<ClientId>> clients_by_job_;
};

}  // namespace slotkv
