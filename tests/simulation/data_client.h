#pragma once

#include <map>
#include <set>

#include "simulation/actor.h"
#include "simulation/command_generator.h"
#include "simulation/feature_set.h"
#include "simulation/history.h"

namespace slotkv::simulation {

// An uncommitted write blocks the reads of a cut-off primary, and so would hide stale ones. An
// intermittent writer pauses for longer than an election, and then finds the new primary at once.
enum class WritePattern : uint8_t { kContinuous, kIntermittent, kNone };

// An application that pipelines reads, writes and transactions, follows redirects, and records
// everything in the history. It also sends requests to the wrong nodes.
class DataClient final : public Actor {
 public:
  // With a `proxy`, all requests go there.
  DataClient(Cluster& cluster, Duration end_time, History& history, const FeatureSet& features,
             size_t client_index, WritePattern write_pattern, SocketServer* proxy);

 private:
  struct Connection {
    std::shared_ptr<Socket> socket;
    Machine* machine = nullptr;  // Null for the proxy.
    bool is_readonly = false;
    uint64_t number = 0;
  };

  // Receives the reply to the command or to EXEC, or null if the connection closed first.
  using ResultHandler = std::function<void(const Reply*)>;

  void run_step() override;
  bool may_write() const;
  void start_operation(const KeyGroup& group);
  void start_watched_write(const KeyGroup& group, Machine& machine, bool is_readonly);
  Operation& create_operation(const KeyGroup& group, bool is_write);
  void send_operation(Operation& operation, const Connection& connection);
  void finish_operation(Operation& operation, const Reply* reply);
  void start_listing();
  void start_cluster_listing();
  void start_import_probe();

  Connection open_connection(Machine& machine, bool is_readonly);
  // Returns the connection that requests share, after reopening it if it has closed.
  const Connection& get_connection(Machine& machine, bool is_readonly);
  // Sends one command, or several as a transaction, and returns the invocation's start.
  Invocation send_request(const Connection& connection, std::vector<Command> commands,
                          ResultHandler handler, bool allows_command_errors = false);

  History& history_;
  FeatureSet features_;
  std::optional<CommandGenerator> generator_;  // If the first group is table-driven.
  WritePattern write_pattern_;
  SocketServer* proxy_;
  std::set<std::string> existing_journal_keys_;
  uint64_t next_connection_number_;
  size_t pending_count_ = 0;
  std::vector<Machine*> routes_;  // The presumed primary of each group.
  std::map<std::pair<size_t, bool>, Connection> connections_;  // By server index and READONLY.
};

}  // namespace slotkv::simulation
