// LCS: the longest common subsequence of two strings.

#include <algorithm>
#include <ranges>
#include <string>
#include <vector>

#include "commands/data/family_support.h"

namespace slotkv {
namespace {

// Bounds the time and memory of the quadratic algorithm.
constexpr size_t kMaxTableCellCount = 16 * 1024 * 1024;

// Bytes of the subsequence that are adjacent in both strings.
struct CommonRun {
  size_t left_offset = 0;
  size_t right_offset = 0;
  size_t length = 0;
};

struct SubsequenceOptions {
  bool returns_length = false;
  bool returns_runs = false;
  bool returns_run_lengths = false;
  int64_t min_run_length = 0;
};

Result<SubsequenceOptions> parse_subsequence_options(Arguments arguments) {
  SubsequenceOptions options;
  for (OptionReader reader(arguments, 3); reader.has_more();) {
    if (reader.consume_keyword("len")) {
      options.returns_length = true;
    } else if (reader.consume_keyword("idx")) {
      options.returns_runs = true;
    } else if (reader.consume_keyword("withmatchlen")) {
      options.returns_run_lengths = true;
    } else if (reader.consume_keyword("minmatchlen", 1)) {
      SLOTKV_ASSIGN_OR_RETURN(options.min_run_length, parse_integer(reader.consume_argument()));
    } else {
      return make_error(kSyntaxError);
    }
  }
  if (options.returns_length && options.returns_runs) {
    return Error{"ERR If you want both the length and indexes, please just use IDX."};
  }
  return options;
}

// Returns the runs of one longest common subsequence, last run first.
std::vector<CommonRun> find_common_runs(std::string_view left, std::string_view right) {
  // The shorter string has fewer than sqrt(kMaxTableCellCount) bytes, so a length fits 16 bits.
  std::vector<uint16_t> table((left.size() + 1) * (right.size() + 1));
  const auto get_length = [&](size_t left_size, size_t right_size) -> uint16_t& {
    return table[left_size * (right.size() + 1) + right_size];
  };
  for (size_t row = 1; row <= left.size(); ++row) {
    for (size_t column = 1; column <= right.size(); ++column) {
      get_length(row, column) =
          left[row - 1] == right[column - 1]
              ? get_length(row - 1, column - 1) + 1
              : std::max(get_length(row - 1, column), get_length(row, column - 1));
    }
  }
  std::vector<CommonRun> runs;
  for (size_t row = left.size(), column = right.size(); row > 0 && column > 0;) {
    if (left[row - 1] == right[column - 1]) {
      if (runs.empty() || runs.back().left_offset != row || runs.back().right_offset != column) {
        runs.emplace_back();
      }
      runs.back() = {--row, --column, runs.back().length + 1};
    } else if (get_length(row - 1, column) > get_length(row, column - 1)) {
      --row;
    } else {
      --column;
    }
  }
  return runs;
}

void write_runs(std::vector<CommonRun> runs, const SubsequenceOptions& options,
                ReplyWriter& reply) {
  std::erase_if(runs, [&](const CommonRun& run) {
    return static_cast<int64_t>(run.length) < options.min_run_length;
  });
  reply.write_array_header(runs.size());
  for (const CommonRun& run : runs) {
    reply.write_array_header(options.returns_run_lengths ? 3 : 2);
    for (const size_t offset : {run.left_offset, run.right_offset}) {
      reply.write_array_header(2);
      reply.write_count(offset);
      reply.write_count(offset + run.length - 1);
    }
    if (options.returns_run_lengths) {
      reply.write_count(run.length);
    }
  }
}

// LCS key1 key2 [LEN] [IDX] [MINMATCHLEN length] [WITHMATCHLEN]
void execute_lcs(ReadContext& context, ReplyWriter& reply) {
  const Result<const Entry*> left_entry = find_string(context, 0);
  const Result<const Entry*> right_entry = find_string(context, 1);
  if (!left_entry || !right_entry) {
    return reply.write_error("ERR The specified keys must contain string values");
  }
  SLOTKV_ASSIGN_OR_REPLY(const SubsequenceOptions options,
                         parse_subsequence_options(context.arguments), reply);
  const std::string_view left = get_string_or_empty(*left_entry);
  const std::string_view right = get_string_or_empty(*right_entry);
  if (const size_t cell_count = (left.size() + 1) * (right.size() + 1);
      cell_count > kMaxTableCellCount) {
    return reply.write_error(
        make_error("ERR strings are too long for LCS: cell_count={} exceeds {}", cell_count,
                   kMaxTableCellCount));
  }
  std::vector<CommonRun> runs = find_common_runs(left, right);
  std::string subsequence;
  for (const CommonRun& run : std::views::reverse(runs)) {
    subsequence += left.substr(run.left_offset, run.length);
  }
  if (options.returns_length) {
    return reply.write_count(subsequence.size());
  }
  if (!options.returns_runs) {
    return reply.write_bulk_string(subsequence);
  }
  reply.write_map_header(2);
  reply.write_bulk_string("matches");
  write_runs(std::move(runs), options, reply);
  reply.write_bulk_string("len");
  reply.write_count(subsequence.size());
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"lcs", -3, execute_lcs, kTwoKeys, kSlow,
     "Finds the longest common subsequence of two strings."},
});

}  // namespace

std::span<const CommandSpec> get_subsequence_commands() { return kCommands; }

}  // namespace slotkv
