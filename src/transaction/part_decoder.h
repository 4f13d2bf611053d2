#pragma once

// Any user who may read can send TXN, so its header and its votes are untrusted input.

#include "storage/keyspace.h"
#include "transaction/part_protocol.h"
#include "transaction/vote.h"

namespace slotkv {

// Decodes the header of a part for `shard_id`, and its votes. Sorts the exports by name and the
// votes by participant. Returns false if one is malformed, or if they are inconsistent.
bool decode_part(std::string_view encoded_header, ShardId shard_id, PartHeader& header,
                 std::vector<Vote>& votes);

// Stores the result of Keyspace::export_key for `key`, whose slot is borrowed. Returns false if
// `effects` cannot be such a result. The caller must then roll back.
bool load_exported_value(Keyspace& keyspace, const SlotKey& key, std::string_view effects);

}  // namespace slotkv
