#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "util/clock.h"
#include "util/duration_histogram.h"
#include "util/random.h"
#include "util/slot.h"

namespace slotkv {

struct CommandStatistics {
  uint64_t call_count = 0;
  uint64_t rejected_count = 0;  // Refused before it ran.
  uint64_t failed_count = 0;

  // The first calls of each second are all timed, and later ones are sampled, because two clock
  // reads cost a large part of a simple command. See journal/command-timing.md.
  uint32_t skip_count = 0;        // Calls before the next timed one.
  uint32_t sample_weight = 1;     // The calls for which the next timed one stands.
  uint32_t timed_call_count = 0;  // In the second that ends at `next_second`.
  MonotonicTime next_second;
  DurationHistogram durations;

  // Adds to `durations`, and selects the next timed call.
  void record_timed_call(Duration duration, MonotonicTime now, Random& random);
};

// Counts error replies by their code. Scripts can return any code, so unusual ones and those beyond
// a limit count as OTHER.
class ErrorStatistics {
 public:
  using Counts = std::map<std::string, uint64_t, std::less<>>;

  // Returns the first word, or enough of it to show that it is too long for a code.
  static std::string_view extract_code(std::string_view message);
  // Without `may_add_code`, an unknown code counts as OTHER, because every user can read the codes.
  void record_error(std::string_view message, bool may_add_code = true);
  uint64_t count_errors() const;
  const Counts& get_counts() const { return counts_; }

 private:
  static constexpr size_t kMaxCodeBytes = 32;

  // Prometheus sees no increase in the first sample of a series, so these start at zero.
  Counts counts_ = {{"ASK", 0},     {"CLUSTERDOWN", 0}, {"ERR", 0},       {"IMPORTFULL", 0},
                    {"MOVED", 0},   {"NOAUTH", 0},      {"NOPERM", 0},    {"OOM", 0},
                    {"UNKNOWN", 0}, {"WRONGPASS", 0},   {"WRONGTYPE", 0}, {"ASSERTFAILED", 0}};
};

struct CallCountSample {
  MonotonicTime time;
  uint64_t call_count = 0;
};

// Accesses to the keys of one slot.
struct SlotStatistics {
  uint64_t read_count = 0;
  uint64_t write_count = 0;
};

struct PubSubStatistics {
  uint64_t delivered_message_count = 0;  // Once for each subscription.
  uint64_t evicted_subscriber_count = 0;
};

// What this node has done as a primary. See ShardRepairer.
struct RepairStatistics {
  uint64_t started_count = 0;
  uint64_t completed_count = 0;
  uint64_t canceled_count = 0;
  uint64_t blocked_count = 0;  // A repair was due and could not start, for a new reason.
};

// Counters since the process started.
struct NodeStatistics {
  MonotonicTime start_time;
  uint64_t run_id = 0;
  uint64_t script_flush_sequence = 0;  // Of the last SCRIPT FLUSH. Proxies receive it.
  uint64_t accepted_connection_count = 0;
  uint64_t rejected_connection_count = 0;
  uint64_t evicted_connection_count = 0;  // Closed at a buffer limit or for not authenticating.
  uint64_t input_count = 0;               // Reads that returned data.
  uint64_t input_bytes = 0;
  uint64_t output_bytes = 0;
  uint64_t request_count = 0;
  uint64_t lockstep_request_count = 0;  // See LockstepDetector.
  uint64_t shed_request_count = 0;      // See LoadShedder.
  uint64_t batch_count = 0;
  uint64_t redirect_count = 0;
  uint64_t barrier_wait_count = 0;
  uint64_t rolled_back_transaction_count = 0;
  uint64_t unknown_outcome_count = 0;
  uint64_t keyspace_hit_count = 0;
  uint64_t keyspace_miss_count = 0;
  uint64_t expired_key_count = 0;
  uint64_t expired_field_count = 0;
  uint64_t slow_request_count = 0;
  uint64_t disk_error_count = 0;
  uint64_t replica_withdrawal_count = 0;
  uint64_t won_election_count = 0;
  RepairStatistics repairs;
  std::vector<CommandStatistics> commands;  // Parallel to get_command_table.
  std::vector<SlotStatistics> slots = std::vector<SlotStatistics>(kSlotCount);
  ErrorStatistics errors;
  PubSubStatistics pubsub;
  DurationHistogram commit_durations;             // Of batches with a log entry.
  DurationHistogram read_confirmation_durations;  // Of a primary's other batches.
  // The older sample comes first.
  std::array<CallCountSample, 2> call_count_samples = {{{start_time}, {start_time}}};

  uint64_t count_calls() const;
  void sample_call_count(MonotonicTime now) {
    if (now - call_count_samples.back().time >= 1s) [[unlikely]] {
      call_count_samples = {call_count_samples.back(), {now, count_calls()}};
    }
  }
  // Averages over the last one to two seconds.
  uint64_t compute_calls_per_second(MonotonicTime now) const;
};

}  // namespace slotkv
