#pragma once

#include "cli/import/source_identity.h"
#include "cli/import/source_listing.h"

namespace slotkv::cli {

// Reads `sources` in order. If several have a key, the last one's value counts.
Status spool_file_sources(ImportContext& context, std::span<FileSource> sources);
// Follows spool_file_sources, since only its content identifies a pipe.
SourceIdentity identify_file_sources(std::span<const FileSource> sources, bool replaces_keys);

}  // namespace slotkv::cli
