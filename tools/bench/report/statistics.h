#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace slotkv::bench {

// Totals that add up over threads and processes. docs/reference/benchmark.md defines each of them.
enum class Metric : uint8_t {
  kReads,
  kReplicaReads,
  kFailedOperations,
  kUnknownOperations,
  kUnsentOperations,
  kRequests,
  kBatches,
  kRedirects,
  kRetries,
  kShedRequests,
  kReconnects,
  kPrimaryChanges,
  kReplicaReadsRefused,
  kReplicaWritesRefused,
  kReplicaWritesAccepted,
  kHoldsGranted,
  kHoldsDenied,
  kHoldsRenewed,
  kExpiredHoldChecks,
  kOrdersConfirmed,
  kOrdersDeclined,
  kOrdersRecovered,
  kCheckoutsRegrouped,
  kSeatsSold,
  kHotCounterIncrements,
  kHotCounterReplies,
  kHotCounterReplySum,
  kHotCounterValue,  // The maximum of all threads and processes, instead of their sum.
  kMigrations,
  kMigratedSlots,
  kMigratedKeys,
  kImportsCommitted,
  kImportsRolledBack,
  kImportedBytes,
  kImportReconnects,
  kImportRefusals,
  kAuditReads,
  kAuditFailures,
  kServerUserCpuUs,
  kServerSystemCpuUs,
  kPrimaryCpuUs,
  kGeneratorCpuUs,
};

inline constexpr auto kMetricNames = std::to_array<std::string_view>({
    "reads",
    "replica_reads",
    "failed_operations",
    "unknown_operations",
    "unsent_operations",
    "requests",
    "batches",
    "redirects",
    "retries",
    "shed_requests",
    "reconnects",
    "primary_changes",
    "replica_reads_refused",
    "replica_writes_refused",
    "replica_writes_accepted",
    "holds_granted",
    "holds_denied",
    "holds_renewed",
    "expired_hold_checks",
    "orders_confirmed",
    "orders_declined",
    "orders_recovered",
    "checkouts_regrouped",
    "seats_sold",
    "hot_counter_increments",
    "hot_counter_replies",
    "hot_counter_reply_sum",
    "hot_counter_value",
    "migrations",
    "migrated_slots",
    "migrated_keys",
    "imports_committed",
    "imports_rolled_back",
    "imported_bytes",
    "import_reconnects",
    "import_refusals",
    "audit_reads",
    "audit_failures",
    "server_user_cpu_us",
    "server_system_cpu_us",
    "primary_cpu_us",
    "generator_cpu_us",
});
static_assert(kMetricNames.size() == static_cast<size_t>(Metric::kGeneratorCpuUs) + 1);

enum class Violation : uint8_t {
  kSeatSoldTwice,
  kLostWrite,           // A primary lacks a write that was acknowledged or read earlier.
  kPhantomWrite,        // A write took effect twice, or although it was refused.
  kExpiredHoldSeen,     // Returned, listed, renewed or sold after its deadline.
  kRevivedHold,         // Present on a primary after it was deleted or seen absent.
  kBackwardRead,        // Older than a state that the same connection has shown.
  kPartialTransaction,  // An order and its seats disagree.
  kPartialImport,       // A key of a committed job is missing, or one of another job is visible.
  kWrongReply,          // A reply of the wrong type, or a value that no one wrote.
};

inline constexpr auto kViolationNames = std::to_array<std::string_view>(
    {"seat_sold_twice", "lost_write", "phantom_write", "expired_hold_seen", "revived_hold",
     "backward_read", "partial_transaction", "partial_import", "wrong_reply"});
static_assert(kViolationNames.size() == static_cast<size_t>(Violation::kWrongReply) + 1);

// Each thread has its own instance.
struct Statistics {
  std::array<uint64_t, kMetricNames.size()> metrics{};
  std::array<uint64_t, kViolationNames.size()> violation_counts{};
  // The first few distinct messages of each list.
  std::vector<std::string> violation_examples;
  std::vector<std::string> error_examples;

  uint64_t& operator[](Metric metric) { return metrics[static_cast<size_t>(metric)]; }
  uint64_t operator[](Metric metric) const { return metrics[static_cast<size_t>(metric)]; }

  void record_violation(Violation violation, std::string_view description);
  // Records a failure that breaks no guarantee, such as an OOM reply.
  void record_error(std::string_view message);
  uint64_t count_violations() const;
  void merge_from(const Statistics& other);
  // Compares the final value of the hot counters with the confirmed checkouts and their replies.
  // Requires the statistics of all threads and processes.
  void audit_hot_counters();

  friend bool operator==(const Statistics&, const Statistics&) = default;
};

}  // namespace slotkv::bench
