#include "util/check.h"

#include <cstdio>
#include <cstdlib>

namespace slotkv {

void abort_on_failed_check(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: invariant violated: %s\n", file, line, condition);
  std::abort();
}

}  // namespace slotkv
