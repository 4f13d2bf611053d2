#include "simulation/cross_shard_checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace slotkv::simulation {
namespace {

// A directed graph in which an edge means "precedes in the serial order".
class PrecedenceGraph {
 public:
  explicit PrecedenceGraph(size_t vertex_count) : successors_(vertex_count) {}

  size_t add_vertex() {
    successors_.emplace_back();
    return successors_.size() - 1;
  }
  void add_edge(size_t earlier, size_t later) { successors_[earlier].push_back(later); }

  // Returns the vertices of one cycle, or none.
  std::vector<size_t> find_cycle() const {
    enum class Visit : uint8_t { kNone, kOpen, kClosed };
    std::vector<Visit> visits(successors_.size());
    std::vector<size_t> edge_counts(successors_.size());
    for (size_t root = 0; root < successors_.size(); ++root) {
      for (std::vector<size_t> path{root}; !path.empty();) {
        const size_t vertex = path.back();
        if (edge_counts[vertex] == successors_[vertex].size()) {
          visits[vertex] = Visit::kClosed;
          path.pop_back();
          continue;
        }
        visits[vertex] = Visit::kOpen;
        const size_t successor = successors_[vertex][edge_counts[vertex]++];
        if (visits[successor] == Visit::kOpen) {
          return {std::ranges::find(path, successor), path.end()};
        }
        path.push_back(successor);
      }
    }
    return {};
  }

 private:
  std::vector<std::vector<size_t>> successors_;
};

class CrossShardChecker {
 public:
  CrossShardChecker(const CrossShardHistory& history, const ClockToleranceLog& clock_tolerances)
      : transactions_(history.transactions),
        journals_(history.final_journals),
        clock_tolerances_(clock_tolerances) {}

  std::vector<std::string> find_violations() {
    check_journal_records();
    for (size_t id = 0; id < transactions_.size(); ++id) {
      check_atomicity(id);
    }
    if (violations_.empty()) {
      add_journal_edges();
      for (size_t id = 0; id < transactions_.size(); ++id) {
        add_access_edges(id);
      }
      add_real_time_edges();
      check_order();
    }
    return std::move(violations_);
  }

 private:
  const RegisterAccess* find_write(size_t id, size_t register_index) const {
    const std::vector<RegisterAccess>& accesses = transactions_[id].accesses;
    const auto access =
        std::ranges::find(accesses, register_index, &RegisterAccess::register_index);
    return access != accesses.end() && access->is_write ? &*access : nullptr;
  }

  std::string describe_transaction(size_t id) const {
    const RegisterTransaction& transaction = transactions_[id];
    std::string text =
        format_text("transaction {} ({} to {} ms, connection {}{}", id,
                    transaction.start_time / 1ms, transaction.end_time / 1ms,
                    transaction.connection_id, transaction.may_be_stale ? ", READONLY" : "");
    for (const RegisterAccess& access : transaction.accesses) {
      text += format_text("; {} register {}", access.is_write ? "writes" : "reads",
                          access.register_index);
      if (transaction.outcome == Outcome::kSucceeded) {
        text += format_text(" version={} has_hold={}", access.version, access.has_hold);
      }
    }
    return text + ")";
  }

  void report_violation(size_t id, std::string_view problem) {
    violations_.push_back(format_text("cross-shard: {} {}", describe_transaction(id), problem));
  }

  void check_journal_records() {
    for (size_t index = 0; index < journals_.size(); ++index) {
      for (const size_t id : journals_[index]) {
        if (id >= transactions_.size() || find_write(id, index) == nullptr) {
          violations_.push_back(format_text(
              "cross-shard: register {} has the ID {}, which has not written it", index, id));
        }
      }
    }
  }

  void check_atomicity(size_t id) {
    const RegisterTransaction& transaction = transactions_[id];
    const bool has_succeeded = transaction.outcome == Outcome::kSucceeded;
    size_t write_count = 0;
    size_t applied_count = 0;
    for (const RegisterAccess& access : transaction.accesses) {
      const std::vector<size_t>& journal = journals_[access.register_index];
      const size_t record_count = access.is_write ? std::ranges::count(journal, id) : 0;
      if (record_count > 1) {
        return report_violation(id, "was applied twice");
      }
      if (has_succeeded && record_count == 1 &&
          (access.version >= journal.size() || journal[access.version] != id)) {
        return report_violation(id, "has not replaced the version that it returned");
      }
      if (has_succeeded && access.version > journal.size()) {
        return report_violation(id, "has read a write that is lost");
      }
      write_count += access.is_write ? 1 : 0;
      applied_count += record_count;
    }
    if (applied_count > 0 && applied_count < write_count) {
      report_violation(id, "was applied in part");
    } else if (applied_count > 0 && transaction.outcome == Outcome::kRefused) {
      report_violation(id, "was applied although refused");
    } else if (applied_count < write_count && has_succeeded) {
      report_violation(id, "is lost");
    }
  }

  // A register's events alternate: the hold of version 0 ends, write 1, its hold ends, and so on.
  void add_journal_edges() {
    for (const std::vector<size_t>& journal : journals_) {
      std::vector<size_t>& hold_ends = hold_ends_.emplace_back(1, graph_.add_vertex());
      for (const size_t id : journal) {
        graph_.add_edge(hold_ends.back(), id);
        graph_.add_edge(id, hold_ends.emplace_back(graph_.add_vertex()));
      }
    }
  }

  void add_access_edges(size_t id) {
    const RegisterTransaction& transaction = transactions_[id];
    if (transaction.outcome != Outcome::kSucceeded) {
      return;
    }
    for (const RegisterAccess& access : transaction.accesses) {
      const std::vector<size_t>& journal = journals_[access.register_index];
      const size_t hold_end = hold_ends_[access.register_index][access.version];
      if (access.version > 0) {
        graph_.add_edge(journal[access.version - 1], id);
      }
      if (!access.is_write) {
        access.has_hold ? graph_.add_edge(id, hold_end) : graph_.add_edge(hold_end, id);
        if (access.version < journal.size()) {
          graph_.add_edge(id, journal[access.version]);
        }
      }
      check_hold(id, access);
      // The requests of one connection that share a key take effect in order.
      const auto [last, is_first] =
          last_ids_.try_emplace({transaction.connection_id, access.register_index}, id);
      if (!is_first) {
        graph_.add_edge(std::exchange(last->second, id), id);
      }
    }
  }

  void check_hold(size_t id, const RegisterAccess& access) {
    const std::vector<size_t>& journal = journals_[access.register_index];
    const auto find_acknowledged_write = [&](size_t index) {
      return index < journal.size() && transactions_[journal[index]].outcome == Outcome::kSucceeded
                 ? find_write(journal[index], access.register_index)
                 : nullptr;
    };
    if (const RegisterAccess* next = find_acknowledged_write(access.version);
        next != nullptr && next->has_hold && !access.has_hold) {
      report_violation(id, format_text("has missed a hold that {} has found",
                                       describe_transaction(journal[access.version])));
    }
    const RegisterAccess* write = find_acknowledged_write(access.version - 1);
    if (write == nullptr) {
      return;
    }
    const RegisterTransaction& writer = transactions_[journal[access.version - 1]];
    const RegisterTransaction& reader = transactions_[id];
    const ClockTolerance at_write =
        clock_tolerances_.find_tolerance({}, writer.start_time, writer.end_time);
    const ClockTolerance at_read = clock_tolerances_.find_tolerance(
        {}, writer.start_time, reader.end_time, !reader.may_be_stale);
    const Duration earliest_end = writer.start_time + write->hold_lifetime - at_write.behind;
    const Duration latest_end = writer.end_time + write->hold_lifetime + at_write.ahead;
    const bool has_left_hold = write->has_hold || write->creates_hold;
    if (access.has_hold && (!has_left_hold || reader.start_time > latest_end + at_read.behind)) {
      report_violation(id, "has found an expired hold");
    } else if (!access.has_hold && has_left_hold &&
               reader.end_time < earliest_end - at_read.ahead) {
      report_violation(id, "has missed a live hold");
    }
  }

  // A chain of end times needs only a linear number of edges.
  void add_real_time_edges() {
    std::map<Duration, size_t> end_vertices;
    for (size_t id = 0; id < transactions_.size(); ++id) {
      if (transactions_[id].outcome == Outcome::kSucceeded) {
        const auto end = end_vertices.emplace(transactions_[id].end_time, graph_.add_vertex());
        graph_.add_edge(id, end.first->second);
      }
    }
    std::optional<size_t> previous_vertex;
    for (const auto& [end_time, vertex] : end_vertices) {
      if (const std::optional<size_t> earlier = std::exchange(previous_vertex, vertex)) {
        graph_.add_edge(*earlier, vertex);
      }
    }
    for (size_t id = 0; id < transactions_.size(); ++id) {
      const auto later_end = end_vertices.lower_bound(transactions_[id].start_time);
      if (!transactions_[id].may_be_stale && later_end != end_vertices.begin()) {
        graph_.add_edge(std::prev(later_end)->second, id);
      }
    }
  }

  void check_order() {
    std::vector<std::string> descriptions;
    for (const size_t vertex : graph_.find_cycle()) {
      if (vertex < transactions_.size()) {
        descriptions.push_back(describe_transaction(vertex));
      }
    }
    if (!descriptions.empty()) {
      violations_.push_back(format_text("cross-shard: no serial order fits the cycle {}",
                                        fmt::join(descriptions, " -> ")));
    }
  }

  const std::deque<RegisterTransaction>& transactions_;
  const std::vector<std::vector<size_t>>& journals_;
  const ClockToleranceLog& clock_tolerances_;
  PrecedenceGraph graph_{transactions_.size()};  // A transaction's vertex is its ID.
  std::vector<std::vector<size_t>> hold_ends_;   // Vertices, by register index and version.
  std::map<std::pair<size_t, size_t>, size_t> last_ids_;  // By connection ID and register index.
  std::vector<std::string> violations_;
};

}  // namespace

std::vector<std::string> check_cross_shard_history(const CrossShardHistory& history,
                                                   const ClockToleranceLog& clock_tolerances) {
  return CrossShardChecker(history, clock_tolerances).find_violations();
}

}  // namespace slotkv::simulation
