#pragma once

#include "cli/import/source_file.h"

namespace slotkv::cli {

// The files that hold one state of one server.
struct FileSource {
  std::filesystem::path path;     // Of the only file, or of the manifest.
  std::vector<SourceFile> files;  // One snapshot, or the parts of an append-only file in order.
  bool is_append_only = false;
  bool is_renamed_base =
      false;  // It is complete only if its incremental files were appended to it.
};

struct SourceListing {
  std::vector<FileSource> sources;
  std::vector<SlotGroup> slot_groups;  // Of the backups among them.
  std::string restore_point;           // Names the selected state of a source that has several.
  bool is_generated = false;           // The files order their keys differently in each run.
};

// Opens options.sources: RDB files, backup directories, one continuous backup, and append-only
// files. One of several parts is named by its directory, the parent of that, its manifest or any
// part.
Result<SourceListing> open_file_sources(const ImportContext& context);

}  // namespace slotkv::cli
