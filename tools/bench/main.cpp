#include <cstdio>
#include <fstream>
#include <span>
#include <sstream>

#include "bench/command_line.h"
#include "bench/onsale_run.h"
#include "util/file_descriptor.h"

namespace slotkv::bench {
namespace {

constexpr int kExitPassed = 0;
constexpr int kExitCheckFailed = 1;
constexpr int kExitError = 2;

Result<Report> read_report(const std::string& path) {
  const std::ifstream file(path);
  if (!file) {
    return make_system_error("cannot open the file");
  }
  std::ostringstream contents;
  contents << file.rdbuf();
  return parse_report_json(contents.view());
}

Result<Report> merge_reports(const std::vector<std::string>& paths) {
  std::optional<Report> merged;
  const auto add_report = [&](const std::string& path) -> Status {
    Result<Report> report = read_report(path);
    SLOTKV_RETURN_IF_ERROR(report);
    if (merged) {
      return merged->merge_from(*report);
    }
    merged = *std::move(report);
    return {};
  };
  for (const std::string& path : paths) {
    if (const Status status = add_report(path); !status) {
      return make_error("{}: {}", path, status.get_error().message);
    }
  }
  // The keys of a missing process were not audited.
  merged->statistics[Metric::kAuditFailures] +=
      merged->run.process_count - merged->process_indexes.size();
  if (merged->run.process_count > 1) {
    merged->statistics.audit_hot_counters();
  }
  return *merged;
}

void print_examples(std::span<const std::string> examples) {
  for (const std::string& example : examples) {
    std::fprintf(stderr, "slotkv-bench: %s\n", example.c_str());
  }
}

Result<int> run_program(std::vector<std::string> arguments) {
  const Result<CommandLine> command_line = parse_command_line(std::move(arguments));
  SLOTKV_RETURN_IF_ERROR(command_line);
  if (!command_line->help_text.empty()) {
    std::fputs(command_line->help_text.c_str(), stdout);
    return kExitPassed;
  }
  const Result<Report> report = command_line->onsale ? run_onsale(*command_line->onsale)
                                                     : merge_reports(command_line->merge_paths);
  SLOTKV_RETURN_IF_ERROR(report);
  if (command_line->onsale && command_line->onsale->is_preload_only) {
    return kExitPassed;
  }
  const std::string text =
      command_line->prints_json ? format_report_json(*report) : format_report_text(*report);
  if (std::fputs(text.c_str(), stdout) == EOF || std::fflush(stdout) != 0) {
    return make_system_error("cannot write the report");
  }
  if (command_line->prints_json) {
    // A script may keep only some figures of the report.
    print_examples(report->statistics.violation_examples);
    print_examples(report->statistics.error_examples);
  }
  return report->has_passed() ? kExitPassed : kExitCheckFailed;
}

}  // namespace
}  // namespace slotkv::bench

int main(int argument_count, char** arguments) {
  const slotkv::Result<int> exit_status =
      slotkv::bench::run_program({arguments + 1, arguments + argument_count});
  if (!exit_status) {
    std::fprintf(stderr, "slotkv-bench: %s\n", exit_status.get_error().message.c_str());
    return slotkv::bench::kExitError;
  }
  return *exit_status;
}
