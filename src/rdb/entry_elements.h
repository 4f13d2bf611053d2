#pragma once

// Converts between stored values and the elements that an RdbHandler receives.

#include "rdb/rdb_format.h"
#include "storage/key_writer.h"

namespace slotkv {

// Adds `element`, which has `index` in its value, to `key`. Only a string receives `deadline`.
// Omits an expired field. Returns false for a duplicate.
bool insert_rdb_element(KeyWriter& writer, const SlotKey& key, ValueType type,
                        const RdbElement& element, size_t index, UnixTime deadline);

void visit_rdb_elements(const Entry& entry, const RdbElementVisitor& visitor);

}  // namespace slotkv
