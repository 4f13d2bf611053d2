#pragma once

#include <array>
#include <lua.hpp>
#include <span>

#include "commands/server_context.h"
#include "scripting/table_rehash.h"

namespace slotkv {

enum class AbortReason : uint8_t { kNone, kTimeout, kMemory, kStack, kHost };

// Enforces the time, memory and C stack limits of the scripts of one Lua state.
//
// An abort travels as a Lua memory error, for which Lua calls no xpcall handler. Every function
// that catches errors calls raise_if_aborted afterwards, so a script cannot suppress an abort.
//
// Work is measured in bytes processed, and the clock is read after each kWorkPerClockRead of them.
// One instruction, with the C function that it may call, counts as one pass over the largest
// object of the heap. That includes the garbage of earlier scripts, because Lua reuses an equal
// string without allocating. A C function that can do more without allocating must call
// charge_work.
class ScriptLimiter {
 public:
  static constexpr size_t kMaxStackBytes = 3 * kMiB;

  // The state's allocator and hook refer to this object.
  lua_State* create_state();
  static ScriptLimiter& get_instance(lua_State* lua);

  // `deadline` is a batch duration.
  void begin_script(NodeControl& control, Duration deadline, size_t max_added_bytes);
  AbortReason end_script();

  MonotonicTime read_time() const { return control_->read_profiling_time(); }  // During a script.
  size_t get_heap_bytes() const { return heap_bytes_; }
  // Rounded up to a power of two.
  size_t find_largest_block_bytes() const;
  size_t get_available_bytes() const {
    return max_heap_bytes_ - std::min(max_heap_bytes_, heap_bytes_);
  }

  // Each of these raises an error in `lua` if the script is or becomes aborted.
  void raise_if_aborted(lua_State* lua) {
    if (abort_reason_ != AbortReason::kNone) [[unlikely]] {
      abort_script(lua, abort_reason_);
    }
  }
  void check_deadline(lua_State* lua);
  // Precedes an xpcall message handler. Lua runs it on top of the C frames of the failed call, and
  // again on top of its own if it fails too.
  void begin_message_handler(lua_State* lua);
  void charge_work(lua_State* lua, size_t byte_count) {
    work_bytes_ += byte_count;
    if (work_bytes_ >= kWorkPerClockRead) [[unlikely]] {
      check_deadline(lua);
    }
  }
  void charge_instruction(lua_State* lua) { charge_work(lua, largest_object_bytes_); }
  // Lua hashes only a sample of a long string's bytes, so interning one may search a long collision
  // chain, and allocates nothing if the string exists. Aborts like a failed allocation.
  void charge_interning(lua_State* lua, size_t byte_count);
  [[noreturn]] void abort_script(lua_State* lua, AbortReason reason);

  // While a key is inserted into `table`, the allocation of its new nodes aborts the script if the
  // rehash would end after the deadline. No Lua code may run until it is null again.
  void set_growing_table(const LuaTable* table) { growing_table_ = table; }

  // Call whenever control passes to another coroutine.
  void set_running_thread(lua_State* thread);

  // For a C parser that would leak if an allocation failed. While `input` is not empty, an abort
  // overwrites it with zeros instead, so that the parser fails through its own error path. The
  // parser must have freed its memory before it raises an error.
  void set_parser_input(std::span<char> input) { parser_input_ = input; }

 private:
  static constexpr size_t kWorkPerClockRead = 8 * kMiB;
  static constexpr size_t kMinObjectBytes = 8 * kKiB;

  static void* reallocate_block(void* instance, void* block, size_t old_size, size_t new_size);
  static void handle_count_hook(lua_State* lua, lua_Debug* event);
  bool admit_growth(size_t old_size, size_t new_size);
  bool is_rehash_too_slow(size_t allocated_bytes) const;
  void count_block(size_t byte_count, int increment);
  void poll_clock();

  NodeControl* control_ = nullptr;  // Null between scripts.
  lua_State* main_thread_ = nullptr;
  lua_State* running_thread_ = nullptr;
  Duration deadline_{};
  size_t heap_bytes_ = 0;
  size_t max_heap_bytes_ = 0;
  size_t max_object_bytes_ = 0;  // Bounds the time of one instruction, which cannot be interrupted.
  size_t work_bytes_ = 0;        // Since the last clock reading.
  size_t largest_object_bytes_ = kMinObjectBytes;  // Rounded up to a power of two.
  // The number of blocks above kMinObjectBytes, by the base-2 logarithm of their rounded-up size.
  std::array<int, 64> block_counts_{};
  uintptr_t stack_start_ = 0;
  std::span<char> parser_input_;
  const LuaTable* growing_table_ = nullptr;
  AbortReason abort_reason_ = AbortReason::kNone;
};

}  // namespace slotkv
