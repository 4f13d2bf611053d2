// Runs simulation scenarios, one for each seed, on several threads.

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "simulation/scenario.h"
#include "util/command_line.h"
#include "util/text.h"

namespace slotkv::simulation {
namespace {

constexpr size_t kMaxPrintedViolations = 3;

struct Options {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  unsigned thread_count = std::thread::hardware_concurrency();
  uint64_t max_failure_count = 10;
  bool prints_log = false;
  FeatureSelection features;
};

// Names the seed if an invariant aborts the process.
thread_local std::string crash_message;

void report_crash(int signal_number) {
  [[maybe_unused]] const ssize_t written_bytes =
      write(STDOUT_FILENO, crash_message.data(), crash_message.size());
  std::signal(signal_number, SIG_DFL);
}

class SeedRunner {
 public:
  explicit SeedRunner(const Options& options) : options_(options) {}

  // Returns whether every seed has passed.
  bool run_seeds() {
    std::vector<std::jthread> threads(options_.prints_log ? 1 : options_.thread_count);
    for (std::jthread& thread : threads) {
      thread = std::jthread([this] { run_worker(); });
    }
    threads.clear();
    fmt::print(
        "operations: {} succeeded ({} through a proxy), {} refused, {} unknown; slot handoffs: {}; "
        "imports: {} "
        "published, {} rolled back; faults: {}\n",
        total_.succeeded_operation_count, total_.proxied_operation_count,
        total_.refused_operation_count, total_.unknown_operation_count, total_.slot_handoff_count,
        total_.published_import_count, total_.rolled_back_import_count, total_.fault_count);
    fmt::print(
        "scans: {}; messages: {}; node replacements: {}; forced recoveries: {}; upgraded shards: "
        "{}; longest "
        "outage under a single fault: {} ms\n",
        total_.scan_count, total_.delivered_message_count, total_.replacement_count,
        total_.forced_recovery_count, total_.upgraded_shard_count,
        total_.longest_single_fault_outage / 1ms);
    fmt::print("automatic repairs: {}; delivered jobs: {}; cross-shard transactions: {}\n",
               total_.repair_count, total_.delivered_job_count,
               total_.cross_shard_transaction_count);
    fmt::print(
        "shared servers: {} commits for several nodes, {} export tasks, {} reads of another log, "
        "{} waits for a tick\n",
        total_.servers.shared_commit_count, total_.servers.export_task_count,
        total_.servers.foreign_read_count, total_.servers.tick_wait_count);
    fmt::print("seeds: {} passed, {} failed\n", passed_count_, failed_count_.load());
    return failed_count_ == 0;
  }

 private:
  void run_worker() {
    for (uint64_t index = next_index_++;
         index < options_.seed_count && failed_count_ < options_.max_failure_count;
         index = next_index_++) {
      const uint64_t seed = options_.first_seed + index;
      crash_message = format_text("seed {}: crashed\n", seed);
      record_result(seed, run_scenario(seed, options_.features, options_.prints_log));
    }
  }

  void record_result(uint64_t seed, const ScenarioResult& result) {
    const std::scoped_lock lock(mutex_);
    for (size_t index = 0; index < std::min(result.violations.size(),
                                            options_.prints_log ? kMaxPrintedViolations : 1);
         ++index) {
      fmt::print("seed {}: {}\n", seed, result.violations[index]);
      std::fflush(stdout);
    }
    result.violations.empty() ? ++passed_count_ : ++failed_count_;
    total_ += result.coverage;
  }

  Options options_;
  std::atomic<uint64_t> next_index_ = 0;
  std::atomic<uint64_t> failed_count_ = 0;
  std::mutex mutex_;
  uint64_t passed_count_ = 0;
  Coverage total_;
};

void add_feature_options(CLI::App& app, FeatureSelection& selection) {
  const auto add_list = [&](const char* flag, std::vector<Feature>& list, const char* description) {
    const auto append_features = [&list](const std::vector<std::string>& names) {
      for (const std::string& name : names) {
        list.push_back(list_features_by_name().at(name));
      }
    };
    return app.add_option_function<std::vector<std::string>>(flag, append_features, description)
        ->delimiter(',')
        ->check(CLI::IsMember(list_features_by_name()))
        ->option_text("FEATURE,...");
  };
  add_list("--with", selection.required, "Features of every seed");
  add_list("--without", selection.excluded, "Features of no seed");
  add_list("--only", selection.required, "Like --with, and seeds draw no other features")
      ->each([&](const std::string& /*name*/) { selection.draws_others = false; });
  std::string footer = "Features:";
  for (const auto& [name, feature] : list_features_by_name()) {
    footer += "\n  " + name;
  }
  app.footer(footer);
  app.callback([&selection] {
    if (const Status status = selection.check_compatibility(); !status) {
      throw CLI::ValidationError(status.get_error().message);
    }
  });
}

}  // namespace
}  // namespace slotkv::simulation

int main(int argc, char** argv) {
  slotkv::simulation::Options options;
  CLI::App app("Simulates slotkv clusters under load and faults, and checks their guarantees.");
  app.set_version_flag("--version", SLOTKV_VERSION);
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.first_seed, "First seed")->transform(slotkv::normalize_decimal);
  app.add_option("--count", options.seed_count, "Number of consecutive seeds")
      ->transform(slotkv::normalize_decimal);
  app.add_option("--threads", options.thread_count, "Number of threads")
      ->transform(slotkv::normalize_decimal)
      ->check(CLI::PositiveNumber);
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds")
      ->transform(slotkv::normalize_decimal);
  app.add_flag("--log", options.prints_log, "Print the faults and the nodes' log lines");
  slotkv::simulation::add_feature_options(app, options.features);
  CLI11_PARSE(app, argc, argv);

  std::signal(SIGABRT, slotkv::simulation::report_crash);
  std::signal(SIGSEGV, slotkv::simulation::report_crash);
  return slotkv::simulation::SeedRunner(options).run_seeds() ? 0 : 1;
}
