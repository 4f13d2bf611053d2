#pragma once

#include "cli/import/source_listing.h"

namespace slotkv::cli {

// Reads `sources` in order. If several have a key, the last one's value counts.
Status spool_file_sources(ImportContext& context, std::span<FileSource> sources);
// Covers the bytes that spool_file_sources has read.
uint64_t compute_content_digest(std::span<const FileSource> sources);

}  // namespace slotkv::cli
