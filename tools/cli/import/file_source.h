#pragma once

#include "cli/import/import_context.h"

namespace slotkv::cli {

struct SourceFiles {
  std::vector<std::filesystem::path> paths;
  uint64_t total_bytes = 0;
  std::string identity;  // Changes if any file is replaced or modified.
};

// Each of `sources` is an RDB file or the output directory of `slotkv backup`.
Result<SourceFiles> list_source_files(std::span<const std::string> sources);

// Reads the files in order. If several have a key, the last one's value counts.
Status spool_source_files(ImportContext& context, const SourceFiles& files);

}  // namespace slotkv::cli
