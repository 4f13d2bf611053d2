#pragma once

#include <map>
#include <vector>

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
  struct JobEntry {
    size_t bit_index = 0;  // Reused after the job's removal.
    size_t source_count = 0;
  };
  // One bit for each job, because thousands of connections can each use a thousand jobs.
  struct JobSet {
    std::vector<bool> bits;
    size_t job_count = 0;

    bool contains(const JobEntry& job) const {
      return job.bit_index < bits.size() && bits[job.bit_index];
    }
  };

  JobEntry& get_job(JobNumber number);

  std::map<ClientId, JobSet> jobs_by_client_;  // Holds no empty set.
  std::map<JobNumber, JobEntry> jobs_;
  std::vector<size_t> free_bit_indexes_;
};

}  // namespace slotkv
