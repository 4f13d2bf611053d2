// The input is a sequence of storage effects: a log entry's payload, or a chunk of a checkpoint,
// snapshot or migration. Whatever it holds, the keyspace must stay consistent.

#include <tuple>

#include "fuzz/fuzz_target.h"
#include "storage/effects/slot_copier.h"
#include "storage/key_writer.h"

namespace slotkv::fuzz {
namespace {

constexpr UnixTime kNow = make_unix_time(1000);
constexpr StagingId kStagingId = {1};

SlotSet get_slots() { return {{{compute_slot("{a}"), compute_slot("{a}")}}}; }

void write_every_type(Keyspace& keyspace, StagingId staging_id, const std::string& value) {
  KeyWriter writer(keyspace, kNow, staging_id);
  const KeyHasher& hasher = keyspace.get_hasher();
  writer.set_string(hasher.make_key("{a}string"), value, kNow + 1s);
  writer.write_string_range(hasher.make_key("{a}string"), 2, value);
  for (const std::string& name : {value, std::string("other")}) {
    writer.set_hash_field(hasher.make_key("{a}hash"), name, value);
    writer.set_hash_field(hasher.make_key("{a}cart"), name, value, kNow + 1s);
    writer.add_set_member(hasher.make_key("{a}set"), name);
    writer.set_sorted_set_score(hasher.make_key("{a}zset"), name, 1.5);
    writer.insert_list_item(hasher.make_key("{a}list"), 0, name);
  }
  writer.set_field_deadline(hasher.make_key("{a}cart"), "other", kNoDeadline);
  writer.copy_key(hasher.make_key("{a}cart"), hasher.make_key("{a}copy"));
  writer.set_list_item(hasher.make_key("{a}list"), 1, "item");
  writer.erase_list_items(hasher.make_key("{a}list"), 0, 1);
  writer.copy_key(hasher.make_key("{a}hash"), hasher.make_key("{a}copy"));
  writer.delete_hash_field(hasher.make_key("{a}hash"), "other");
  writer.set_deadline(hasher.make_key("{a}set"), kNow + 1h);
  writer.delete_key(hasher.make_key("{a}copy"));
}

void run_input(std::string_view input) {
  Keyspace keyspace(/*hash_seed=*/1);
  std::ignore = keyspace.apply_effects(input);
  const uint64_t digest = keyspace.compute_digest();
  std::ignore = keyspace.stage_effects(kStagingId, get_slots(), input);
  keyspace.reclaim_expired_keys(kNow + 1s, /*max_key_count=*/100);
  SLOTKV_CHECK(keyspace.verify_invariants());
  keyspace.seal_batch();
  keyspace.roll_back_batches();
  SLOTKV_CHECK(keyspace.compute_digest() == digest);
}

std::vector<std::string> make_corpus() {
  const Slot slot = compute_slot("{a}");
  std::vector<std::string> corpus;
  for (const std::string& value : {std::string("value"), std::string(300, 'v')}) {
    Keyspace keyspace(/*hash_seed=*/1);
    keyspace.set_slot_status(slot, {.state = SlotState::kStable});
    keyspace.set_record("record", value);
    write_every_type(keyspace, {}, value);
    write_every_type(keyspace, kStagingId, value);
    keyspace.publish_staged_slot(kStagingId, slot, MergePolicy{}, kNow);
    keyspace.drop_staging(kStagingId);
    corpus.emplace_back(keyspace.get_open_effects());
    keyspace.seal_batch();

    ByteBuffer chunk;
    SlotCopier(keyspace, get_slots(), SIZE_MAX).read_chunk(/*target_bytes=*/100'000, chunk);
    corpus.emplace_back(chunk.get_view());
  }
  return corpus;
}

}  // namespace

FuzzTarget get_effects_target() { return {"effects", run_input, make_corpus}; }

}  // namespace slotkv::fuzz
