#pragma once

#include <map>
#include <optional>

#include "transfer/source_connections.h"
#include "transfer/transfer_context.h"

namespace slotkv {

// The volatile state of one running import.
struct ImportSession {
  // What the open batch has applied, and the control records do not show yet.
  struct BatchProgress {
    std::map<std::string, uint64_t, std::less<>> sequences;
    uint64_t command_count = 0;
    uint64_t new_source_name_count = 0;
  };

  MonotonicTime last_progress_time;
  std::optional<MonotonicTime> grace_deadline;  // Present while the job has no source.
  uint64_t refused_bytes = 0;        // What the budget refused, if nothing was staged since.
  uint64_t observed_used_bytes = 0;  // Of the budget, when a waiting commit last checked it.
  bool awaits_expiry_backlog = false;
  bool lacks_serving_memory = false;  // That has refused the latest command that takes memory.
  BatchProgress batch;
};

// A primary's sessions and source connections. None of them is replicated.
class ImportSessions {
 public:
  explicit ImportSessions(TransferContext& context) : context_(context) {}

  // Both create the session of `job` if it has none.
  ImportSession& get_session(const ImportJob& job);
  ImportSession& register_source(ClientId client_id, const ImportJob& job);

  const SourceConnections& get_connections() const { return connections_; }
  // Includes the commands of the open batch.
  uint64_t count_applied_commands(const ImportJob& job) const;
  uint64_t compute_max_refused_bytes() const;
  bool lacks_serving_memory(const ImportJob& job) const {
    const auto position = sessions_.find(job.number);
    return position != sessions_.end() && position->second.lacks_serving_memory;
  }

  void handle_client_closed(ClientId client_id) { connections_.remove_client(client_id); }
  // Must follow each change of the node's role or term. Leases start again.
  void reset_sessions();
  void remove_ended_sessions();

  // Both add the sequence numbers and counts of the open batch's commands to that batch.
  void record_progress();
  void record_job_progress(const ImportJob& job);

 private:
  TransferContext& context_;
  SourceConnections connections_;
  std::map<JobNumber, ImportSession> sessions_;
};

}  // namespace slotkv
