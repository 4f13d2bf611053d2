#pragma once

// A control record holds the shard's OwnerPosition, because a forced recovery appends to the log
// and no checkpoint keeps its former end. The record exists from the shard's first outgoing
// migration. Every seal and freeze advances it, and so does the first entry with effects of every
// term.

#include "placement/copy_version.h"
#include "transfer/transfer_context.h"

namespace slotkv {

// Returns zero if the record does not exist.
OwnerPosition read_owner_position(const Keyspace& keyspace);
// Sets the record to the position of the open batch.
void record_owner_position(TransferContext& context);
// Advances an existing record if the open batch is the first of its term to have effects.
void record_owner_term(TransferContext& context);
// Returns the version of the current contents of `slots`, which the shard owns.
CopyVersion read_copy_version(const Keyspace& keyspace, const SlotSet& slots);
// Returns the version that `slots` have once the open batch has recorded its position.
CopyVersion make_seal_version(const TransferContext& context, const SlotSet& slots);

}  // namespace slotkv
