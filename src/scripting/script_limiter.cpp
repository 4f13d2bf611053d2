#include "scripting/script_limiter.h"

#include <bit>
#include <cmath>
#include <cstdlib>
#include <memory>
#include <new>

namespace slotkv {
namespace {

uintptr_t get_stack_address() { return reinterpret_cast<uintptr_t>(__builtin_frame_address(0)); }

// Returns the result of `insert_key`, which may rehash `table`.
template <typename Insertion>
LuaValue* limit_insertion(lua_State* lua, const LuaTable& table, Insertion insert_key) {
  constexpr uint8_t kMinLog2NodeCount = 9;  // Fewer keys take under a millisecond.
  if (table.log2_node_count < kMinLog2NodeCount) [[likely]] {
    return insert_key();
  }
  const auto clear_table = [](ScriptLimiter* limiter) { limiter->set_growing_table(nullptr); };
  const std::unique_ptr<ScriptLimiter, decltype(clear_table)> limiter(
      &ScriptLimiter::get_instance(lua));
  limiter->set_growing_table(&table);
  return insert_key();
}

}  // namespace

lua_State* ScriptLimiter::create_state() {
  main_thread_ = lua_newstate(reallocate_block, this);
  SLOTKV_CHECK(main_thread_ != nullptr);
  // Lua panics if it cannot grow the stack of a suspended coroutine. The protected call of the
  // resuming thread catches the exception.
  lua_atpanic(main_thread_, [](lua_State*) -> int { throw std::bad_alloc(); });
  return main_thread_;
}

ScriptLimiter& ScriptLimiter::get_instance(lua_State* lua) {
  void* instance = nullptr;
  lua_getallocf(lua, &instance);
  return *static_cast<ScriptLimiter*>(instance);
}

void ScriptLimiter::begin_script(NodeControl& control, Duration deadline, size_t max_added_bytes) {
  control_ = &control;
  deadline_ = deadline;
  max_heap_bytes_ = heap_bytes_ + max_added_bytes;
  max_object_bytes_ = max_added_bytes / 4;
  largest_object_bytes_ = find_largest_block_bytes();
  stack_start_ = get_stack_address();
  work_bytes_ = 0;
  set_running_thread(main_thread_);
}

AbortReason ScriptLimiter::end_script() {
  control_ = nullptr;
  return std::exchange(abort_reason_, AbortReason::kNone);
}

size_t ScriptLimiter::find_largest_block_bytes() const {
  for (size_t exponent = std::bit_width(heap_bytes_); exponent > 0; --exponent) {
    if (block_counts_[exponent] > 0) {
      return size_t{1} << exponent;
    }
  }
  return kMinObjectBytes;
}

void ScriptLimiter::begin_message_handler(lua_State* lua) {
  parser_input_ = {};
  if (stack_start_ - get_stack_address() > kMaxStackBytes) {
    abort_script(lua, AbortReason::kStack);
  }
  check_deadline(lua);
}

void ScriptLimiter::check_deadline(lua_State* lua) {
  poll_clock();
  raise_if_aborted(lua);
}

void ScriptLimiter::charge_interning(lua_State* lua, size_t byte_count) {
  constexpr size_t kMinSampledBytes = 32;
  // A chain can span the heap, but comparing bytes is faster than other work.
  constexpr size_t kHeapDivisor = 4;
  if (byte_count < kMinSampledBytes || control_ == nullptr) {
    return;
  }
  work_bytes_ += heap_bytes_ / kHeapDivisor;
  if (work_bytes_ < kWorkPerClockRead) [[likely]] {
    return;
  }
  poll_clock();
  if (parser_input_.empty()) {
    raise_if_aborted(lua);
  } else if (abort_reason_ != AbortReason::kNone) {
    std::ranges::fill(parser_input_, '\0');
  }
}

void ScriptLimiter::abort_script(lua_State* lua, AbortReason reason) {
  if (abort_reason_ == AbortReason::kNone) {
    abort_reason_ = reason;
  }
  parser_input_ = {};
  lua_newuserdata(lua, 1);  // Throws, because admit_growth now refuses.
  std::abort();
}

void ScriptLimiter::set_running_thread(lua_State* thread) {
  running_thread_ = thread;
  const size_t instruction_count = std::max<size_t>(kWorkPerClockRead / largest_object_bytes_, 1);
  lua_sethook(thread, handle_count_hook, LUA_MASKCOUNT, static_cast<int>(instruction_count));
}

void* ScriptLimiter::reallocate_block(void* instance, void* block, size_t old_size,
                                      size_t new_size) {
  ScriptLimiter& limiter = *static_cast<ScriptLimiter*>(instance);
  if (new_size > old_size && !limiter.admit_growth(old_size, new_size)) {
    return nullptr;
  }
  limiter.heap_bytes_ += new_size - old_size;
  limiter.count_block(old_size, -1);
  limiter.count_block(new_size, 1);
  if (new_size == 0) {
    std::free(block);
    return nullptr;
  }
  void* new_block = block == nullptr ? std::malloc(new_size) : std::realloc(block, new_size);
  SLOTKV_CHECK(new_block != nullptr);
  return new_block;
}

void ScriptLimiter::handle_count_hook(lua_State* lua, lua_Debug* /*event*/) {
  get_instance(lua).check_deadline(lua);
}

bool ScriptLimiter::admit_growth(size_t old_size, size_t new_size) {
  if (control_ != nullptr && abort_reason_ == AbortReason::kNone) [[likely]] {
    work_bytes_ += std::max(new_size, kMinObjectBytes);
    if (heap_bytes_ + (new_size - old_size) > max_heap_bytes_ || new_size > max_object_bytes_)
        [[unlikely]] {
      abort_reason_ = AbortReason::kMemory;
    } else if (growing_table_ != nullptr && is_rehash_too_slow(new_size)) [[unlikely]] {
      abort_reason_ = AbortReason::kTimeout;
    } else if (new_size > largest_object_bytes_) [[unlikely]] {
      largest_object_bytes_ = std::bit_ceil(new_size);
      set_running_thread(running_thread_);
      poll_clock();
    } else if (work_bytes_ >= kWorkPerClockRead) [[unlikely]] {
      poll_clock();
    }
    if (abort_reason_ != AbortReason::kNone) [[unlikely]] {
      std::ranges::fill(parser_input_, '\0');
    }
  }
  return abort_reason_ == AbortReason::kNone || !parser_input_.empty();
}

bool ScriptLimiter::is_rehash_too_slow(size_t allocated_bytes) const {
  // An upper bound, so that no script is ended that could finish. We measured 300 to 700.
  constexpr uint64_t kCollisionsPerMicrosecond = 1000;
  // The only other allocation, of the array part, is a power of two.
  if (allocated_bytes % sizeof(LuaTableNode) != 0) {
    return false;
  }
  const uint64_t collision_count =
      count_key_collisions(*growing_table_, allocated_bytes / sizeof(LuaTableNode));
  return control_->read_batch_duration() +
             1us * static_cast<int64_t>(collision_count / kCollisionsPerMicrosecond) >
         deadline_;
}

void ScriptLimiter::count_block(size_t byte_count, int increment) {
  if (byte_count > kMinObjectBytes) [[unlikely]] {
    block_counts_[std::bit_width(byte_count - 1)] += increment;
  }
}

void ScriptLimiter::poll_clock() {
  work_bytes_ = 0;
  if (abort_reason_ == AbortReason::kNone && control_->read_batch_duration() > deadline_) {
    abort_reason_ = AbortReason::kTimeout;
  }
}

}  // namespace slotkv

// The linker (--wrap) redirects every call of lua_pushlstring here, also those of the cjson
// archive.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp)
extern "C" void __real_lua_pushlstring(lua_State* lua, const char* bytes, size_t byte_count);

extern "C" [[gnu::used]] void __wrap_lua_pushlstring(lua_State* lua, const char* bytes,
                                                     size_t byte_count) {
  slotkv::ScriptLimiter::get_instance(lua).charge_interning(lua, byte_count);
  __real_lua_pushlstring(lua, bytes, byte_count);
}

// Likewise for luaH_set, luaH_setnum and luaH_setstr, through which Lua inserts every key.
extern "C" {
using slotkv::LuaTable;
using slotkv::LuaValue;

LuaValue* __real__Z8luaH_setP9lua_StateP5TablePK10lua_TValue(lua_State*, LuaTable*,
                                                             const LuaValue*);
LuaValue* __real__Z11luaH_setnumP9lua_StateP5Tablei(lua_State*, LuaTable*, int);
LuaValue* __real__Z11luaH_setstrP9lua_StateP5TableP7TString(lua_State*, LuaTable*, void*);

[[gnu::used]] LuaValue* __wrap__Z8luaH_setP9lua_StateP5TablePK10lua_TValue(lua_State* lua,
                                                                           LuaTable* table,
                                                                           const LuaValue* key) {
  const auto insert_key = [&] {
    return __real__Z8luaH_setP9lua_StateP5TablePK10lua_TValue(lua, table, key);
  };
  // Such a key raises an error, whose handler may run Lua code.
  const bool is_invalid =
      key->type == LUA_TNIL || (key->type == LUA_TNUMBER && std::isnan(key->number));
  return is_invalid ? insert_key() : slotkv::limit_insertion(lua, *table, insert_key);
}

[[gnu::used]] LuaValue* __wrap__Z11luaH_setnumP9lua_StateP5Tablei(lua_State* lua, LuaTable* table,
                                                                  int key) {
  return slotkv::limit_insertion(
      lua, *table, [&] { return __real__Z11luaH_setnumP9lua_StateP5Tablei(lua, table, key); });
}

[[gnu::used]] LuaValue* __wrap__Z11luaH_setstrP9lua_StateP5TableP7TString(lua_State* lua,
                                                                          LuaTable* table,
                                                                          void* key) {
  return slotkv::limit_insertion(lua, *table, [&] {
    return __real__Z11luaH_setstrP9lua_StateP5TableP7TString(lua, table, key);
  });
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp)
