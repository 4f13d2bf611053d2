#include "transfer/slot_records.h"

#include "transfer/group_records.h"
#include "transfer/import_fingerprints.h"
#include "transfer/slot_imports.h"

namespace slotkv {

SlotRecords read_slot_records(const Keyspace& keyspace, const SlotSet& slots) {
  return {.groups = read_slot_groups(keyspace, slots),
          .fingerprint_pages = read_import_fingerprints(keyspace, slots),
          .imports = read_slot_imports(keyspace, slots)};
}

SlotRecords extract_slot_records(TransferContext& context, const SlotSet& slots) {
  SlotRecords records{extract_slot_groups(context.keyspace, slots),
                      extract_import_fingerprints(context.keyspace, slots)};
  extract_slot_imports(context.keyspace, slots, context.environment.format_version, records);
  return records;
}

void store_slot_records(TransferContext& context, const SlotSet& slots,
                        const SlotRecords& records) {
  for (const SlotGroup& group : records.groups) {
    write_slot_group(context.keyspace, group);
  }
  merge_import_fingerprints(context.keyspace, records.fingerprint_pages);
  context.needs_fingerprint_compaction = true;
  merge_slot_imports(context.keyspace, slots, records);
}

}  // namespace slotkv
