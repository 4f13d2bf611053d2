#pragma once

// The changes to an import's replicated state.

#include "transfer/transfer_context.h"

namespace slotkv {

// The last applied sequence number of a source name, or zero for an unknown name.
uint64_t read_source_sequence(const Keyspace& keyspace, JobNumber number,
                              std::string_view source_name);
void write_source_sequence(Keyspace& keyspace, JobNumber number, std::string_view source_name,
                           uint64_t sequence);

// The deletions that precede the publication of a large job may not fit in one log entry. Performs
// a part of them, and requests a wakeup if more remain. `pull` holds the keys of arriving slots.
StepProgress advance_replacement_deletions(TransferContext& context, const ImportJob& job,
                                           const IncomingMigration* pull = nullptr);

// Fails if `job` refuses conflicts and has any. `pull` holds the keys of arriving slots.
Status check_no_conflicts(const TransferContext& context, const ImportJob& job,
                          const IncomingMigration* pull = nullptr);

// The two ways in which an import ends. Both erase `job`.

// Merges the staged keys into the job's slots, all of which must be stable or reserved.
void publish_import(TransferContext& context, const ImportJob& job);
void roll_back_import(TransferContext& context, const ImportJob& job, std::string reason,
                      ImportReasonCode reason_code);

}  // namespace slotkv
