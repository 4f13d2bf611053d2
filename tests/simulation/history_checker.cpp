#include "simulation/history_checker.h"

#include <algorithm>

#include "simulation/group_model.h"
#include "simulation/reference_checker.h"

namespace slotkv::simulation {
namespace {

using Violations = std::vector<std::string>;

void check_reported_time(const Operation& operation, ClockTolerance tolerance,
                         Violations& violations) {
  const std::optional<UnixTime> time = find_reported_time(operation);
  if (!time) {
    return;
  }
  const Milliseconds error = *time - std::clamp(*time, World::to_wall_time(operation.start_time),
                                                World::to_wall_time(operation.end_time));
  if (error > tolerance.ahead || -error > tolerance.behind) {
    violations.push_back(format_text("clock: the time of shard {} was off by {} ms: {}",
                                     operation.shard_id.value, error.count(),
                                     describe_operation(operation)));
  }
}

// Checks the operations on one group against the order in its final journal.
class GroupChecker {
 public:
  GroupChecker(const History& history, size_t group_index, Violations& violations)
      : history_(history), group_index_(group_index), violations_(violations) {}

  void check_group() {
    const size_t initial_count = violations_.size();
    check_journal();
    check_version_order();
    if (violations_.size() > initial_count) {
      return;
    }
    const KeyGroup& group = history_.groups[group_index_];
    if (!group.is_table_driven) {
      replay_operations();
    } else if (const Status status = check_against_reference(history_, group, applied_writes_,
                                                             list_reads_by_version());
               !status) {
      violations_.push_back(status.get_error().message);
    }
  }

 private:
  void report_violation(std::string_view description, const Operation& operation) {
    violations_.push_back(format_text("{}: {}", description, describe_operation(operation)));
  }

  void check_journal() {
    const std::string& journal = history_.final_journals[group_index_];
    std::map<size_t, size_t> versions;
    for (size_t offset = 0; offset < journal.size(); offset += kJournalRecordBytes) {
      const Operation& write =
          history_.operations.at(std::stoul(journal.substr(offset, kJournalRecordBytes)));
      applied_writes_.push_back(&write);
      if (!versions.emplace(write.id, applied_writes_.size()).second) {
        report_violation("P2: a write was applied twice", write);
      }
      if (write.outcome == Outcome::kRefused) {
        report_violation("P2: a refused write was applied", write);
      }
    }
    for (const Operation& operation : history_.operations) {
      if (operation.group_index != group_index_ || operation.outcome != Outcome::kSucceeded) {
        continue;
      }
      succeeded_.push_back(&operation);
      if (operation.is_write && versions[operation.id] != operation.version) {
        report_violation("P1: an acknowledged write was lost", operation);
      } else if (operation.version > applied_writes_.size()) {
        report_violation("P4: a read saw a write that was lost", operation);
      }
    }
  }

  void check_version_order() {
    std::vector<const Operation*> by_end_time = succeeded_;
    std::ranges::sort(by_end_time, {}, &Operation::end_time);
    auto next_ended = by_end_time.begin();
    size_t ended_version = 0;
    std::map<uint64_t, size_t> connection_versions;
    for (const Operation* operation : succeeded_) {
      for (; next_ended != by_end_time.end() && (*next_ended)->end_time < operation->start_time;
           ++next_ended) {
        ended_version = std::max(ended_version, (*next_ended)->version);
      }
      const size_t observed_version = operation->version - (operation->is_write ? 1 : 0);
      if (operation->is_linearizable && observed_version < ended_version) {
        report_violation(format_text("P6: version {} was visible before", ended_version),
                         *operation);
      }
      size_t& connection_version = connection_versions[operation->connection_number];
      if (observed_version < connection_version) {
        report_violation(format_text("P4: the connection had seen version {}", connection_version),
                         *operation);
      }
      connection_version = operation->version;
    }
  }

  std::vector<std::vector<const Operation*>> list_reads_by_version() const {
    std::vector<std::vector<const Operation*>> reads(applied_writes_.size() + 1);
    for (const Operation* operation : succeeded_) {
      if (!operation->is_write) {
        reads[operation->version].push_back(operation);
      }
    }
    return reads;
  }

  // Assigns each operation the earliest shard time that explains its replies. Shard time never
  // decreases, so a key that was seen expired cannot be explained as live later.
  void replay_operations() {
    const std::vector<std::vector<const Operation*>> reads = list_reads_by_version();
    UnixTime time = check_reads(reads[0], UnixTime{});
    for (size_t index = 0; index < applied_writes_.size(); ++index) {
      time = find_execution_time(*applied_writes_[index], time);
      for (const Command& command : applied_writes_[index]->commands) {
        model_.apply_command(command);
      }
      time = check_reads(reads[index + 1], time);
    }
  }

  // Checks the reads of the model's version, and returns the latest time that one of them needs.
  UnixTime check_reads(const std::vector<const Operation*>& reads, UnixTime version_time) {
    std::vector<std::pair<const Operation*, UnixTime>> advancing_reads;
    UnixTime latest_time = version_time;
    for (const Operation* read : reads) {
      UnixTime earliest_time = version_time;
      for (const auto& [earlier, time] : advancing_reads) {
        if (earlier->connection_number == read->connection_number ||
            (read->is_linearizable && earlier->end_time < read->start_time)) {
          earliest_time = std::max(earliest_time, time);
        }
      }
      if (const UnixTime time = find_execution_time(*read, earliest_time); time > earliest_time) {
        advancing_reads.emplace_back(read, time);
        latest_time = std::max(latest_time, time);
      }
    }
    return latest_time;
  }

  UnixTime find_execution_time(const Operation& operation, UnixTime earliest_time) {
    std::set<UnixTime> candidates = model_.list_deadlines();
    const auto time =
        std::find_if(candidates.insert(earliest_time).first, candidates.end(),
                     [&](UnixTime candidate) { return matches_model(operation, candidate); });
    if (time == candidates.end()) {
      candidates.insert(UnixTime{});
      const bool matches_earlier = std::ranges::any_of(
          candidates, [&](UnixTime candidate) { return matches_model(operation, candidate); });
      report_violation(matches_earlier ? "P3: an expired key was revived"
                                       : "P2: the replies differ from the state at that version",
                       operation);
      return earliest_time;
    }
    const ClockTolerance tolerance = history_.find_clock_tolerance(operation);
    if (operation.outcome == Outcome::kSucceeded &&
        *time > World::to_wall_time(operation.end_time + tolerance.ahead)) {
      report_violation("P1: a key expired early", operation);
    }
    if (const UnixTime start_time = World::to_wall_time(operation.start_time - tolerance.behind);
        start_time > *time && !matches_model(operation, start_time)) {
      report_violation("P3: a key was live after its deadline", operation);
    }
    return *time;
  }

  bool matches_model(const Operation& operation, UnixTime time) const {
    for (size_t index = 0; index < operation.commands.size(); ++index) {
      const Command& command = operation.commands[index];
      const std::optional<std::string> expected = model_.evaluate_command(command, time);
      // The only reads in a write are assertions, and they held if it was applied.
      if (expected &&
          *expected !=
              (operation.is_write ? "OK" : normalize_reply(command, operation.replies[index]))) {
        return false;
      }
    }
    return true;
  }

  const History& history_;
  size_t group_index_;
  Violations& violations_;
  std::vector<const Operation*> applied_writes_;
  std::vector<const Operation*> succeeded_;  // By start time.
  GroupModel model_;
};

// Whether another job has certainly claimed the slots between the claim and the commit of `job`.
bool has_lost_claim(const History& history, const Import& job) {
  return job.claim_end_time && std::ranges::any_of(history.imports, [&](const Import& other) {
           return other.group_index == job.group_index && other.claim_end_time &&
                  other.claim_start_time > job.claim_end_time &&
                  other.claim_end_time < job.commit_start_time;
         });
}

void check_import(const History& history, const Import& job, Violations& violations) {
  const auto report_violation = [&](std::string_view description) {
    violations.push_back(format_text("P5: import {} {}", job.id, description));
  };
  const bool is_published = !job.final_values.empty();
  if (is_published && job.final_values != job.expected_values) {
    report_violation("has missing or wrong keys");
  }
  if (job.outcome == (is_published ? Outcome::kRefused : Outcome::kSucceeded)) {
    report_violation(is_published ? "was published without a successful COMMIT" : "was lost");
  }
  if (is_published && has_lost_claim(history, job)) {
    report_violation("was published after another run had claimed its slots");
  }
  Duration visible_time = job.commit_end_time;
  for (const ImportProbe& probe : job.probes) {
    visible_time = probe.existing_count > 0 ? std::min(visible_time, probe.end_time) : visible_time;
  }
  for (const ImportProbe& probe : job.probes) {
    if (probe.existing_count == 0) {
      if (probe.is_linearizable && probe.start_time > visible_time) {
        report_violation("was invisible after it had been published");
      }
    } else if (probe.existing_count != std::ssize(job.expected_values)) {
      report_violation("was partly visible");
    } else if (!is_published || probe.end_time < job.commit_start_time.value_or(Duration::max())) {
      report_violation("was visible without being committed");
    }
  }
}

bool was_owner(const std::map<SlotEpoch, OwnershipPeriod>& periods, const Listing& listing) {
  for (auto period = periods.begin(); period != periods.end(); ++period) {
    const auto next = std::next(period);
    if (period->second.owner == listing.shard_id && period->second.start_time <= listing.end_time &&
        (next == periods.end() || next->second.start_time >= listing.start_time)) {
      return true;
    }
  }
  return false;
}

void check_listing(const History& history, const Listing& listing, Violations& violations) {
  const std::set<std::string_view> distinct_keys(listing.keys.begin(), listing.keys.end());
  if (distinct_keys.size() != listing.keys.size() ||
      listing.key_count != std::ssize(listing.keys)) {
    violations.push_back(format_text(
        "P3: at {} us DBSIZE was {} and KEYS listed {} keys, {} of them distinct",
        listing.start_time.count(), listing.key_count, listing.keys.size(), distinct_keys.size()));
  }
  for (const std::string& key : listing.keys) {
    if (!was_owner(history.ownership.at(compute_slot(key)), listing)) {
      violations.push_back(format_text("P3: at {} us shard {} listed the unowned key {}",
                                       listing.start_time.count(), listing.shard_id.value, key));
      return;
    }
  }
}

}  // namespace

std::vector<std::string> check_history(const History& history) {
  Violations violations;
  for (const KeyGroup& group : history.groups) {
    GroupChecker(history, group.index, violations).check_group();
  }
  for (const Operation& operation : history.operations) {
    check_reported_time(operation, history.find_clock_tolerance(operation), violations);
  }
  for (const Import& job : history.imports) {
    check_import(history, job, violations);
  }
  for (const Listing& listing : history.listings) {
    check_listing(history, listing, violations);
  }
  return violations;
}

}  // namespace slotkv::simulation
