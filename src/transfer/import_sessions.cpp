#include "transfer/import_sessions.h"

#include "transfer/import_records.h"

namespace slotkv {

ImportSession& ImportSessions::get_session(const ImportJob& job) {
  const auto [position, is_new] = sessions_.try_emplace(job.number);
  if (is_new) {
    position->second.last_progress_time = context_.environment.now;
  }
  return position->second;
}

ImportSession& ImportSessions::register_source(ClientId client_id, const ImportJob& job) {
  connections_.add_source(client_id, job.number);
  ImportSession& session = get_session(job);
  session.grace_deadline.reset();
  return session;
}

uint64_t ImportSessions::count_applied_commands(const ImportJob& job) const {
  const auto session = sessions_.find(job.number);
  return job.command_count + (session == sessions_.end() ? 0 : session->second.batch.command_count);
}

uint64_t ImportSessions::compute_max_refused_bytes() const {
  uint64_t max_bytes = 0;
  for (const auto& [number, session] : sessions_) {
    max_bytes = std::max(max_bytes, session.refused_bytes);
  }
  return max_bytes;
}

void ImportSessions::reset_sessions() {
  sessions_.clear();
  connections_ = {};
}

void ImportSessions::remove_ended_sessions() {
  for (auto position = sessions_.begin(); position != sessions_.end();) {
    if (context_.jobs.imports.find_by_number(position->first)) {
      ++position;
    } else {
      connections_.remove_job(position->first);
      position = sessions_.erase(position);
    }
  }
}

void ImportSessions::record_progress() {
  remove_ended_sessions();
  for (const auto& [number, session] : sessions_) {
    if (session.batch.command_count > 0) {
      record_job_progress(*context_.jobs.imports.find_by_number(number));
    }
  }
}

void ImportSessions::record_job_progress(const ImportJob& job) {
  const ImportSession::BatchProgress batch = std::exchange(get_session(job).batch, {});
  for (const auto& [source_name, sequence] : batch.sequences) {
    write_source_sequence(context_.keyspace, job.number, source_name, sequence);
  }
  context_.jobs.imports.modify_record(job, [&](ImportJob& record) {
    record.command_count += batch.command_count;
    record.source_name_count += batch.new_source_name_count;
  });
}

}  // namespace slotkv
