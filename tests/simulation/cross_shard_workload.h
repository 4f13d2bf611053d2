#pragma once

#include <deque>
#include <vector>

#include "simulation/cross_shard_checker.h"
#include "simulation/proxy_faults.h"

namespace slotkv::simulation {

// Runs contended transactions, scripts and multi-key reads over the registers of several shards,
// through two proxies that fail.
class CrossShardWorkload final : public Actor {
 public:
  // There are registers in each of `moving_slots`, and in the pinned slot of each shard.
  CrossShardWorkload(Cluster& cluster, Duration end_time, const std::vector<Slot>& moving_slots);

  // Requires a converged cluster. Fails while a request is unanswered, or a node has a prepared
  // transaction or an outbox record.
  Status check_quiescence(bool allows_broken_transactions);
  // Requires quiescence. Advances the simulation.
  void check_transactions(const ClockToleranceLog& clock_tolerances);
  // Counts the successful transactions whose registers were on several shards.
  size_t count_cross_shard_transactions() const { return cross_shard_count_; }

 private:
  enum class Form : uint8_t { kTransaction, kScript, kMultiKeyRead };

  struct Client {
    std::shared_ptr<Socket> socket;
    size_t connection_id = 0;
    bool is_read_only = false;
    bool is_waiting = false;
    std::function<void()> on_reply;  // Runs once.
  };

  struct Request {
    size_t id = 0;
    Form form = Form::kTransaction;
    size_t register_count = 0;  // The first accesses. Another one is only watched.
    size_t reply_count = 0;
    bool must_fail = false;
    bool is_cross_shard = false;
  };

  void run_step() override;
  void connect_client(Client& client, ProxyMachine& proxy, bool is_read_only);
  std::vector<RegisterAccess> draw_accesses();
  void watch_register(Client& client);
  void start_expiry_race();
  void send_race_request(size_t proxy_index, std::vector<RegisterAccess> accesses,
                         std::function<void()> on_reply = {});
  void send_requests(Client& client, const std::vector<std::vector<RegisterAccess>>& access_lists,
                     const std::optional<RegisterAccess>& watched = {});
  std::vector<Command> build_commands(Request& request);
  std::vector<Command> build_body(const Request& request);
  void finish_request(const Request& request, const Reply& reply);
  void parse_state(const Reply& journal, const Reply& hold, RegisterAccess& access);
  std::string make_key(size_t register_index, std::string_view kind) const;
  void read_final_journals();

  std::vector<Slot> slots_;  // By register index.
  std::deque<ProxyFaults> proxies_;
  std::vector<Client> clients_;
  std::vector<Client> race_clients_;  // By proxy index.
  const Duration max_step_delay_;
  const double hot_register_share_;  // Of the transactions that write register 0.
  CrossShardHistory history_;
  size_t connection_count_ = 0;
  size_t cross_shard_count_ = 0;
};

}  // namespace slotkv::simulation
