#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>
#include <span>
#include <vector>

#include "util/byte_buffer.h"
#include "util/file_descriptor.h"
#include "util/slot_set.h"

namespace slotkv::cli {

struct SpooledCommand {
  size_t argument_count = 0;
  std::string_view encoded_arguments;  // RESP bulk strings.
};

// One append-only sequence of commands for each slot, in a temporary file that has no name. Each
// sequence is a linked list of pages. Only its last page is in memory, so all slots together take
// at most 64 MiB. Thread-safe.
class CommandSpool {
 public:
  Status open_file(const std::filesystem::path& directory);

  Status append_command(Slot slot, const SpooledCommand& command);
  Status append_command(Slot slot, std::span<const std::string_view> arguments);
  Status append_command(Slot slot, std::initializer_list<std::string_view> arguments) {
    return append_command(slot, std::span(arguments));
  }
  // No SpoolReader may have read `slot`.
  void clear_slot(Slot slot);

  // The sum of the sizes of all `encoded_arguments`.
  uint64_t count_argument_bytes() const;
  // Estimates the memory that the commands of `slot` occupy on a server.
  uint64_t estimate_staged_bytes(Slot slot) const;

 private:
  friend class SpoolReader;

  struct Sequence {
    mutable std::mutex mutex;
    uint64_t first_page_offset = 0;
    uint64_t last_page_offset = 0;
    std::string last_page;
    uint64_t argument_count = 0;
    uint64_t argument_bytes = 0;
  };

  struct Cursor {
    Slot slot;
    uint64_t page_offset = 0;  // Zero before the first page is known.
    size_t position = 0;       // In the page.
  };

  Status append_bytes(Sequence& sequence, std::string_view bytes);
  // Appends the rest of the cursor's page to `output`. Returns whether that was the last page.
  Result<bool> read_page(Cursor& cursor, ByteBuffer& output) const;

  FileDescriptor file_;
  std::atomic<uint64_t> page_count_ = 0;
  std::vector<Sequence> sequences_{kSlotCount};
};

// Reads the commands of some slots in passes. A pass returns those appended since the last one, in
// the order of each slot.
class SpoolReader {
 public:
  SpoolReader(const CommandSpool& spool, const SlotSet& slots);

  // Returns false at the end of a pass. `command` is valid until the next call.
  Result<bool> read_command(SpooledCommand& command);

 private:
  const CommandSpool& spool_;
  std::vector<CommandSpool::Cursor> cursors_;
  size_t cursor_index_ = 0;
  ByteBuffer buffer_;
};

}  // namespace slotkv::cli
