#pragma once

// What the simulated clients sent and received.
//
// Keys form groups, each spanning several slots. Every write to a group also appends its operation
// ID to the group's journal key, and every read also reads the journal's length. So the final
// journal names the applied writes in order, and each reply names the version of the group that it
// saw.

#include <array>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "simulation/clock_tolerance.h"
#include "simulation/cluster.h"

namespace slotkv::simulation {

inline constexpr size_t kJournalRecordBytes = 5;
inline constexpr size_t kTimeRecordBytes = 13;

struct KeyGroup {
  static constexpr size_t kHoldCount = 3;
  static constexpr size_t kRegisterCount = 30;

  size_t index = 0;
  std::array<Slot, 3> slots;
  // Whether its commands come from the command table, and not from those that GroupModel knows.
  bool is_table_driven = false;

  std::string make_key(std::string_view kind, size_t number = 0) const {
    return format_text("{}:g{}:{}{}", get_hash_tag(slots[number % slots.size()]), index, kind,
                       number);
  }
  std::string make_journal_key() const { return make_key("journal"); }
  Command make_journal_append(size_t operation_id) const {
    return {"APPEND", make_journal_key(), format_text("{:0{}}", operation_id, kJournalRecordBytes)};
  }
  // Each write to a table-driven group appends its shard time, in Unix milliseconds, to this key.
  std::string make_time_journal_key() const { return make_key("times"); }
};

enum class Outcome : uint8_t { kUnknown, kSucceeded, kRefused };

struct Invocation {
  Duration start_time{};
  Duration end_time = Duration::max();  // Stays so if the outcome is unknown.
  ShardId shard_id;                     // Of the node that received the request. Zero for a proxy.
  uint64_t connection_number = 0;
  bool is_linearizable = true;  // False where a replica may answer.
};

struct Watch {
  std::string key;
  size_t version = 0;  // Read after WATCH, on the same connection.
};

// One command or transaction on one group.
struct Operation : Invocation {
  size_t id = 0;  // Its index in History::operations.
  size_t group_index = 0;
  bool is_write = false;
  Outcome outcome = Outcome::kUnknown;
  std::vector<Command> commands;
  std::optional<Watch> watch;
  // Only if it has succeeded:
  std::vector<Reply> replies;
  size_t version = 0;  // The number of writes in the journal, a write itself included.
};

// The result of KEYS * and DBSIZE in one transaction.
struct Listing : Invocation {
  std::vector<std::string> keys;
  int64_t key_count = 0;
};

// The result of one EXISTS with all keys of an import.
struct ImportProbe : Invocation {
  int64_t existing_count = 0;
};

struct Import {
  std::string id;
  size_t group_index = 0;
  // Nonzero if the job claims its slots first, which displaces every other claim.
  uint64_t run_id = 0;
  std::optional<Duration> claim_start_time;
  std::optional<Duration> claim_end_time;
  std::vector<Command> commands;
  std::map<std::string, std::string> expected_values;
  std::optional<Duration> commit_start_time;
  Duration commit_end_time = Duration::max();
  Outcome outcome = Outcome::kRefused;  // Until COMMIT is sent.
  std::vector<ImportProbe> probes;
  std::map<std::string, std::string> final_values;
};

// The shard that owned a slot from `start_time` until that of the next epoch.
struct OwnershipPeriod {
  ShardId owner;
  Duration start_time{};
};

struct History {
  std::vector<KeyGroup> groups;
  std::deque<Operation> operations;
  std::vector<Listing> listings;
  std::deque<Import> imports;
  std::vector<std::string> final_journals;  // Parallel to `groups`.
  std::string final_time_journal;           // Of the one table-driven group.
  // Has an entry for each slot with keys.
  std::map<Slot, std::map<SlotEpoch, OwnershipPeriod>> ownership;
  ClockToleranceLog clock_tolerances;

  ClockTolerance find_clock_tolerance(const Invocation& invocation) const {
    return clock_tolerances.find_tolerance(invocation.shard_id, invocation.start_time,
                                           invocation.end_time, invocation.is_linearizable);
  }
};

// Both return a short, printable text.
std::string abbreviate_bytes(std::string_view bytes);
std::string describe_operation(const Operation& operation);

// Returns the shard time if `operation` ended with TIME and succeeded on a primary.
std::optional<UnixTime> find_reported_time(const Operation& operation);

}  // namespace slotkv::simulation
