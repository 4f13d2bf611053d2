#include "transfer/source_connections.h"

namespace slotkv {

SourceConnections::JobEntry& SourceConnections::get_job(JobNumber number) {
  const auto [position, is_new] = jobs_.try_emplace(number, JobEntry{.bit_index = jobs_.size()});
  if (is_new && !free_bit_indexes_.empty()) {
    position->second.bit_index = free_bit_indexes_.back();
    free_bit_indexes_.pop_back();
  }
  return position->second;
}

void SourceConnections::add_source(ClientId client_id, JobNumber number) {
  JobEntry& job = get_job(number);
  if (JobSet& jobs = jobs_by_client_[client_id]; !jobs.contains(job)) {
    jobs.bits.resize(std::max(jobs.bits.size(), job.bit_index + 1));
    jobs.bits[job.bit_index] = true;
    ++jobs.job_count;
    ++job.source_count;
  }
}

void SourceConnections::remove_client(ClientId client_id) {
  if (const auto removed = jobs_by_client_.extract(client_id)) {
    for (auto& [number, job] : jobs_) {
      job.source_count -= removed.mapped().contains(job) ? 1 : 0;
    }
  }
}

void SourceConnections::remove_job(JobNumber number) {
  const auto removed = jobs_.extract(number);
  if (!removed) {
    return;
  }
  const JobEntry& job = removed.mapped();
  free_bit_indexes_.push_back(job.bit_index);
  for (auto& [client_id, jobs] : jobs_by_client_) {
    if (jobs.contains(job)) {
      jobs.bits[job.bit_index] = false;
      --jobs.job_count;
    }
  }
  std::erase_if(jobs_by_client_, [](const auto& entry) { return entry.second.job_count == 0; });
}

size_t SourceConnections::count_sources(JobNumber number) const {
  const auto position = jobs_.find(number);
  return position == jobs_.end() ? 0 : position->second.source_count;
}

}  // namespace slotkv
