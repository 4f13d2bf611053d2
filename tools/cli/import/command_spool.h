#pragma once

#include <functional>
#include <span>

#include "cli/record_spool.h"
#include "util/slot_set.h"

namespace slotkv::cli {

struct SpooledCommand {
  size_t argument_count = 0;
  std::string_view encoded_arguments;  // RESP bulk strings.
};

// One append-only sequence of commands for each slot, in a temporary file. All slots together take
// at most 64 MiB of memory. Thread-safe.
class CommandSpool {
 public:
  Status open_file(const std::filesystem::path& directory);

  Status append_command(Slot slot, const SpooledCommand& command);
  // `digest` replaces that of the command's bytes in compute_digest.
  Status append_command(Slot slot, const SpooledCommand& command, uint64_t digest);
  Status append_command(Slot slot, std::span<const std::string_view> arguments);
  Status append_command(Slot slot, std::initializer_list<std::string_view> arguments) {
    return append_command(slot, std::span(arguments));
  }
  // No SpoolReader may have read `slot`.
  void clear_slot(Slot slot);

  Status visit_commands(
      Slot slot, const std::function<Status(std::span<const std::string_view>)>& visitor) const;

  // The sum of the sizes of all `encoded_arguments`.
  uint64_t count_argument_bytes() const;
  // Does not depend on the order of the commands.
  uint64_t compute_digest(const SlotSet& slots) const;
  // Estimates the memory that the commands of `slot` occupy on a server.
  uint64_t estimate_staged_bytes(Slot slot, uint64_t overhead_bytes_per_argument = 16) const;

 private:
  friend class SpoolReader;

  struct SlotTotals {
    std::atomic<uint64_t> argument_count = 0;
    std::atomic<uint64_t> argument_bytes = 0;
    std::atomic<uint64_t> digest = 0;
  };

  RecordSpool records_{kSlotCount};
  std::vector<SlotTotals> totals_{kSlotCount};
};

// Reads the commands of some slots in passes. A pass returns those appended since the last one, in
// the order of each slot.
class SpoolReader {
 public:
  SpoolReader(const CommandSpool& spool, const SlotSet& slots);

  // Returns false at the end of a pass. `command` is valid until the next call.
  Result<bool> read_command(SpooledCommand& command);

 private:
  RecordReader reader_;
};

}  // namespace slotkv::cli
