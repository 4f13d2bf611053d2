#include <CLI/CLI.hpp>

#include "benchmarks/storage/scenarios.h"
#include "util/command_line.h"

int main(int argument_count, char** arguments) {
  using namespace slotkv::storage_bench;
  // Memory comes first, while the process has no freed pages to reuse.
  const std::vector<std::pair<std::string, void (*)(const Options&)>> scenarios = {
      {"memory", measure_memory},     {"strings", measure_strings},
      {"carts", measure_carts},       {"expiry", measure_expiry},
      {"transfer", measure_transfer}, {"collections", measure_collections},
  };
  Options options;
  std::set<std::string> selected_names;
  CLI::App app("Measures the storage layer on one core, without a network or disk.");
  app.option_defaults()->always_capture_default();
  app.add_option("scenarios", selected_names, "Scenarios to run; all by default")
      ->check(CLI::IsMember(scenarios));
  app.add_option("--keys", options.key_count, "Number of keys")
      ->transform(slotkv::normalize_decimal)
      ->check(CLI::PositiveNumber);
  app.add_option("--tags", options.tag_count, "Number of hash tags; 0 uses all slots")
      ->transform(slotkv::normalize_decimal)
      ->check(CLI::Range(0, 10000));
  app.add_option("--operations", options.operation_count, "Operations per measurement")
      ->transform(slotkv::normalize_decimal)
      ->check(CLI::PositiveNumber);
  app.add_option("--batch-size", options.batch_size, "Operations per batch")
      ->transform(slotkv::normalize_decimal)
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);
  for (const auto& [name, run_scenario] : scenarios) {
    if (selected_names.empty() || selected_names.contains(name)) {
      run_scenario(options);
    }
  }
  return 0;
}
