// The input is the tag and value of a DUMP payload, and also the records of a snapshot. Whatever
// RESTORE accepts must leave a consistent keyspace, and survive DUMP and RESTORE unchanged.

#include <tuple>

#include "fuzz/fuzz_target.h"
#include "rdb/rdb_reader.h"
#include "rdb/rdb_writer.h"
#include "rdb/value_restorer.h"
#include "support/rdb_samples.h"

namespace slotkv::fuzz {
namespace {

struct DiscardingHandler final : RdbHandler {
  Status begin_value(const RdbKey& /*key*/, ValueType /*type*/) override { return {}; }
  Status add_element(const RdbElement& /*element*/) override { return {}; }
  Status end_value() override { return {}; }
  Status handle_unsupported(const RdbKey* /*key*/, std::string_view /*text*/) override {
    return {};
  }
};

void read_snapshot(std::string_view bytes) {
  RdbInput input([&] {
    const std::string_view block = bytes.substr(0, 13);
    bytes.remove_prefix(block.size());
    return block;
  });
  DiscardingHandler handler;
  std::ignore = read_rdb_snapshot(input, handler);
}

void decode_input(std::string_view input) {
  read_snapshot(std::string("REDIS0014").append(input));
  read_snapshot(std::string("VALKEY080").append(input));
  DiscardingHandler handler;
  std::ignore = read_dump_payload(add_dump_footer(input), {}, handler);
}

void restore_input(std::string_view input) {
  Keyspace keyspace(/*hash_seed=*/1);
  KeyWriter writer(keyspace, {}, StagingId{1});
  const SlotKey key = keyspace.get_hasher().make_key("key");
  if (!restore_dump_payload(writer, key, add_dump_footer(input), kNoDeadline)) {
    return;
  }
  SLOTKV_CHECK(keyspace.verify_invariants());
  const uint64_t digest = keyspace.compute_digest();
  const ByteBuffer payload = encode_dump_payload(writer, *writer.find_key(key));
  writer.delete_key(key);
  SLOTKV_CHECK(has_valid_dump_footer(payload.get_view()));
  SLOTKV_CHECK(restore_dump_payload(writer, key, payload.get_view(), kNoDeadline));
  // The records of a stream depend on the order in which its groups and consumers were created.
  const Entry& entry = *writer.find_key(key);
  SLOTKV_CHECK(entry.get_type() == ValueType::kStream
                   ? encode_dump_payload(writer, entry).get_view() == payload.get_view()
                   : keyspace.compute_digest() == digest);
}

std::vector<std::string> make_corpus() {
  std::vector<std::string> corpus;
  for (RdbSample& sample : list_rdb_samples()) {
    corpus.push_back(sample.encoded);
    corpus.push_back(decode_hexadecimal("fa 0161 0162 fe00 fb0101 fc 0100000000000000") +
                     sample.encoded.insert(1, "\x01k") + decode_hexadecimal("ff 0000000000000000"));
  }
  return corpus;
}

}  // namespace

FuzzTarget get_rdb_target() { return {"rdb", decode_input, make_corpus}; }

FuzzTarget get_restore_target() { return {"restore", restore_input, make_corpus}; }

}  // namespace slotkv::fuzz
