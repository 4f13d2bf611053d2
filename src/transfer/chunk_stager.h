#pragma once

#include <map>

#include "transfer/transfer_context.h"

namespace slotkv {

// Applies migration chunks, and bounds the memory that they hold until they commit. An effect of a
// few bytes can keep a whole entry for undo, so that memory is measured, and a chunk can take
// several commits. The offset within it is replicated.
class ChunkStager {
 public:
  struct StagingSavepoint {
    Savepoint keyspace_savepoint;
    uint64_t undo_bytes = 0;  // Of the open batch.
  };

  explicit ChunkStager(TransferContext& context) : context_(context) {}

  // Forgets the uncommitted batches, when the node's role or term changes.
  void reset_batches() { undo_bytes_by_index_.clear(); }
  // Whether staging has to wait for a commit.
  bool is_at_undo_limit() const;
  // Continues the next chunk of `job`, which has `effects`. Returns kPending if the limit leaves a
  // part for a later call. After an error, the caller must roll back what this call has changed.
  Result<StepProgress> stage_effects(const IncomingMigration& job, std::string_view effects);
  StagingSavepoint get_savepoint() const;
  // Also uncounts the undo memory, because a batch that is left without effects never commits.
  void roll_back_to(const StagingSavepoint& savepoint);
  // Drops the staged keys of `job`, and its offset.
  void drop_staging(const IncomingMigration& job);

 private:
  TransferContext& context_;
  std::map<uint64_t, uint64_t> undo_bytes_by_index_;  // The key is a log index.
};

}  // namespace slotkv
