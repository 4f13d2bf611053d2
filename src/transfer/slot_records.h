#pragma once

#include "transfer/transfer_context.h"

namespace slotkv {

// Returns the slot groups and import records of `slots`, which the shard owns.
SlotRecords read_slot_records(const Keyspace& keyspace, const SlotSet& slots);
// Removes and returns the slot groups and import records of `slots`, which the shard has given up.
SlotRecords extract_slot_records(TransferContext& context, const SlotSet& slots);
// Adds the slot groups and import records of `slots`, which the shard has activated.
void store_slot_records(TransferContext& context, const SlotSet& slots, const SlotRecords& records);

}  // namespace slotkv
