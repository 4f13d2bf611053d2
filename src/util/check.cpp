#include "util/check.h"

#include <atomic>
#include <cstdio>
#include <cstdlib>

#include "util/abort_handler.h"

namespace slotkv {
namespace {

std::atomic<void (*)()> abort_handler = nullptr;

}  // namespace

void set_abort_handler(void (*handler)()) { abort_handler = handler; }

void abort_on_failed_check(const char* condition, const char* file, int line) {
  if (const auto handler = abort_handler.load()) {
    handler();
  }
  std::fprintf(stderr, "%s:%d: invariant violated: %s\n", file, line, condition);
  std::abort();
}

}  // namespace slotkv
