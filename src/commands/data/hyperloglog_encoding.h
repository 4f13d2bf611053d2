#pragma once

// The string that holds a HyperLogLog, called a *sketch*. docs/internals/storage.md has the format,
// which is that of Redis and Valkey. Equal updates produce equal bytes there.
//
// Every `sketch` parameter must have passed check_header. The runs of a sparse sketch are validated
// only as far as an operation reads them.

#include <optional>
#include <string>

#include "commands/data/hyperloglog_registers.h"
#include "util/result.h"

namespace slotkv::hyperloglog {

inline constexpr size_t kCardinalityOffset = 8;

// Up to two bytes that replace those of a sketch at `offset`.
struct Patch {
  size_t offset = 0;
  size_t size = 0;
  std::array<char, 2> bytes{};

  std::string_view get_bytes() const { return {bytes.data(), size}; }
};

Status check_header(std::string_view value);
bool is_dense(std::string_view sketch);

// Returns the cardinality in the header, unless it is marked as stale.
std::optional<int64_t> find_stored_cardinality(std::string_view sketch);
Result<int64_t> compute_cardinality(std::string_view sketch);
// Raises each of `registers` to its value in `sketch`.
Status merge_registers(std::string_view sketch, Registers& registers);

// Returns the change that marks the stored cardinality as stale.
Patch make_invalidation_patch(std::string_view sketch);
// Returns the change that `update` makes to the registers of a dense sketch, if any.
std::optional<Patch> make_dense_patch(std::string_view sketch, RegisterUpdate update);

// Changes a copy of a sketch, whose stored cardinality it marks as stale.
class SketchEditor {
 public:
  // An empty `sketch` stands for one without elements.
  explicit SketchEditor(std::string_view sketch);

  std::string_view get_sketch() const { return sketch_; }

  // Returns whether the register was lower. A sparse sketch becomes dense if necessary.
  Result<bool> raise_register(RegisterUpdate update);
  // Makes the sketch dense, with the values of `registers`.
  void assign_dense_registers(const Registers& registers);

 private:
  // The start of a run in a sparse sketch.
  struct RunPosition {
    size_t offset = 0;
    size_t first_index = 0;
  };

  Result<bool> raise_sparse_register(RegisterUpdate update);
  bool raise_dense_register(RegisterUpdate update);
  Result<bool> convert_and_raise_register(RegisterUpdate update);
  // Returns the run with register `index`. Moves `cursor_` to the preceding run, if there is one.
  Result<RunPosition> seek_run(size_t index);
  void join_runs_after_cursor();

  std::string sketch_;
  RunPosition cursor_;  // Lets updates in ascending order take linear time in total.
};

}  // namespace slotkv::hyperloglog
