#pragma once

// What the import and migration commands share.

#include "commands/server_context.h"
#include "transfer/transfer_context.h"

namespace slotkv {

inline constexpr CommandFlags kChangesTransferJobs = {
    .is_admin = true, .forbids_transaction = true, .requires_primary = true};
inline constexpr CommandFlags kAppliesImportedCommand = [] {
  CommandFlags flags = kChangesTransferJobs;
  flags.skips_control_phases = true;
  return flags;
}();
inline constexpr CommandFlags kReadsTransferJobs = {.is_admin = true,
                                                    .reads_replicated_state = true};

// Parses "SLOTSRANGE first last [first last ...]" up to `terminator` or the end, and removes it
// from the front of `arguments`.
Result<SlotSet> consume_slot_ranges(Arguments& arguments, std::string_view terminator);

Result<Slot> parse_slot_argument(std::string_view text);

// Answers OK if the step is done, and otherwise makes the command run again.
void reply_or_retry(StepProgress progress, ServerContext& context, ReplyWriter& reply);

}  // namespace slotkv
