#pragma once

#include "cli/import/import_context.h"
#include "cli/import/source_node.h"
#include "commands/command_table.h"
#include "protocol/request_parser.h"
#include "rdb/rdb_reader.h"

namespace slotkv::cli {

// The replica's side of the PSYNC protocol. Only get_offset is thread-safe.
class ReplicationLink {
 public:
  ReplicationLink(ImportContext& context, const Endpoint& endpoint,
                  const client::ConnectionOptions& options)
      : context_(context), node_(endpoint, options) {}

  // Connects and asks for a full resynchronization. Returns the source's error reply if it does not
  // allow PSYNC, and otherwise nothing.
  Result<std::optional<std::string>> request_snapshot();
  Status read_snapshot(RdbHandler& handler);
  // Instead of a snapshot: connects and continues after `offset`, from the source's backlog.
  Status request_backlog(const std::string& replication_id, int64_t offset);

  // Passes the buffered commands to `handle_command`, then waits briefly for more. Resumes at the
  // same offset after a lost connection.
  Status poll_commands(const std::function<Status(Arguments)>& handle_command);

  bool is_connected() const { return connection_ && connection_->is_open(); }
  // Constant after request_snapshot.
  const std::string& get_replication_id() const { return replication_id_; }
  // The source's replication offset after the last handled command.
  int64_t get_offset() const { return offset_; }

 private:
  // Returns the reply line.
  Result<std::string> send_psync(const std::string& replication_id, int64_t offset);
  Status request_continuation();
  Status resume_stream();
  // Fails if the presence of this link harms the source.
  Status check_source_state();
  Status receive_input();
  Status wait_for_input(size_t byte_count);
  // Skips the empty lines that keep the connection alive.
  Result<std::string> read_line();

  ImportContext& context_;
  SourceNode node_;  // Has a second connection, for check_source_state.
  std::optional<client::Connection> connection_;
  MonotonicTime last_input_time_;
  MonotonicTime next_check_time_;
  MonotonicTime next_acknowledgement_time_;

  std::string replication_id_;
  std::atomic<int64_t> offset_ = 0;
  RequestParser parser_;
};

}  // namespace slotkv::cli
