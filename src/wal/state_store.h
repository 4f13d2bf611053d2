#pragma once

#include <array>
#include <cstdint>
#include <memory>

#include "wal/file_system.h"
#include "wal/state_records.h"

namespace slotkv {

// Keeps a state record in two files, which are overwritten one after the other. Unlike a rename,
// that needs neither free space nor a journal commit, and it survives the corruption of one file.
template <typename State>
class StateStore {
 public:
  explicit StateStore(FileSystem& file_system) : file_system_(file_system) {}

  // The state of a new directory has generation 0.
  Status load_state();

  // The state of the last successful load or write.
  const State& get_state() const { return state_; }
  // True after a failed write: the disk then holds either that write's state or an earlier one.
  bool is_indeterminate() const { return last_generation_ != state_.generation; }

  // Assigns the generation. Once this succeeds, no restart finds an earlier state.
  Status write_state(State state);
  // The same without a new generation, so that a marker still detects an old copy. Until it
  // succeeds, a restart may find either state.
  Status rewrite_state(State state);

 private:
  static constexpr size_t kCopyCount = 2;

  Result<State> read_copy(size_t copy_index);
  Status write_copy(size_t copy_index, std::string_view contents);

  FileSystem& file_system_;
  State state_;
  uint64_t last_generation_ = 0;  // Failed writes included.
  size_t intact_copy_index_ = 1;  // Overwritten last.
  std::array<std::unique_ptr<File>, kCopyCount> files_;
};

}  // namespace slotkv
