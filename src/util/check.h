#pragma once

namespace slotkv {

[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line);

}  // namespace slotkv

// Aborts the process if an internal invariant does not hold. Active in every build. Invalid input
// and I/O failures are reported with Result instead.
#define SLOTKV_CHECK(condition)                      \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? static_cast<void>(0)                        \
       : ::slotkv::abort_on_failed_check(#condition, __FILE__, __LINE__))
