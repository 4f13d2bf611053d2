#pragma once

#include <map>

#include "clients/client_table.h"
#include "proxy/resp_text.h"
#include "proxy/routing_table.h"

namespace slotkv {

// Sums the primaries' key counts for INFO. Clients share each round of queries. Libraries send INFO
// when they connect, so a shard that does not answer keeps its last count instead of failing it.
class KeyCounter {
 public:
  struct Counts {
    uint64_t key_count = 0;
    uint64_t expiring_key_count = 0;
  };

  KeyCounter(RoutingTable& routes, ClientTable& clients, const MonotonicTime& now)
      : routes_(routes), clients_(clients), now_(now) {}

  uint64_t count_started_rounds() const { return started_round_count_; }
  // Whether the last round is recent enough for a request that does not name the section.
  bool has_recent_counts() const;
  // Returns whether that round has ended. Otherwise it wakes the client once the present one has.
  bool await_round(uint64_t round_number, const Session& session);
  void run_timers();
  Counts sum_counts() const;

 private:
  struct ShardQuery final : CircuitReceiver {
    explicit ShardQuery(KeyCounter& owner) : counter(owner) {}

    void handle_circuit_data(LinkCircuit& source, std::string_view bytes,
                             ReadPosition position) override;
    void handle_circuit_closed(bool is_clean) override;

    KeyCounter& counter;
    LinkCircuit* circuit = nullptr;
    ReplyScanner scanner;
    std::string reply;
    Counts counts;
  };

  void start_round(size_t credential_index);

  RoutingTable& routes_;
  ClientTable& clients_;
  const MonotonicTime& now_;
  std::map<ShardId, ShardQuery> queries_;
  uint64_t started_round_count_ = 0;
  MonotonicTime start_time_;
  size_t unanswered_count_ = 0;
  std::vector<ClientId> waiting_client_ids_;
};

}  // namespace slotkv
