#include "cli/import/import_context.h"

#include "cli/console.h"

namespace slotkv::cli {

Status ImportContext::report_unsupported(std::string_view subject, std::string_view description) {
  if (!options.skips_unsupported) {
    return make_error("{} has {}, which slotkv cannot store. --skip-unsupported omits such data",
                      subject, description);
  }
  ++counters.skipped_count;
  print_line("Skipped: {} has {}", subject, description);
  return {};
}

}  // namespace slotkv::cli
