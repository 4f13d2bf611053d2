#pragma once

#include <string>
#include <vector>

#include "cli/import/key_selection.h"
#include "client/credentials.h"
#include "util/clock.h"
#include "util/endpoint.h"
#include "util/slot_set.h"

namespace slotkv::cli {

struct ImportOptions {
  std::vector<std::string> sources;  // One URL, or files and directories.
  client::CredentialOptions source_credentials;
  SlotSet slots{{kAllSlots}};
  KeySelection keys;
  std::string target_shard_selector;  // Empty to leave each slot with its owner.
  std::string spool_directory = "/var/tmp";
  bool replaces_keys = false;
  bool skips_unsupported = false;
  bool merges_imports = false;  // Unless `replaces_keys` is set, the keys of the target win.
  bool resumes_run = false;
  bool restarts_run = false;
  bool uses_scan = false;
  bool allows_incomplete_files = false;
  bool has_stable_slots = false;      // No slot moved while the files of the source were saved.
  bool is_primary_confirmed = false;  // No unreachable replica of the source accepts writes.
  bool is_dry_run = false;
  std::optional<UnixTime> until_time;
  std::optional<UnixTime> event_time;  // Of the event that a restore precedes.

  bool follows_source = false;
  std::string cutover_file;  // If not empty, the cut-over waits until it exists.
  // Servers that have replicated a standalone source, which forgets them at a restart.
  std::vector<Endpoint> source_replicas;
  bool skips_fence = false;
  bool allows_volatile_fence = false;  // A restart of a source node may end its fence.
  int64_t pause_seconds = 300;
};

}  // namespace slotkv::cli
