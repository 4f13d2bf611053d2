#pragma once

#include "cli/import/source_file.h"

namespace slotkv::cli {

struct ReplayOutcome {
  bool has_commands = false;
  // Some keys may be the partial copy of a slot, although the handler has received no slot import.
  bool may_have_unmarked_import = false;
};

// Passes the final state of an append-only file to `handler`, as read_rdb_snapshot would. `files`
// are its parts in order. Only the keys that its commands name are held in memory.
Result<ReplayOutcome> replay_append_only_file(ImportContext& context, std::span<SourceFile> files,
                                              RdbHandler& handler);

// The number of bytes that replay_append_only_file reads at most.
uint64_t count_replayed_bytes(std::span<const SourceFile> files);

}  // namespace slotkv::cli
