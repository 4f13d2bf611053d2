// The input is the header of a TXN request with its votes, which any user who may read can send.
// Each copy that the decider accepts must be safe to read and to change.

#include "fuzz/fuzz_target.h"
#include "storage/streams/stream_editor.h"
#include "storage/streams/stream_validation.h"
#include "transaction/decider.h"
#include "transaction/part_decoder.h"
#include "util/serialization.h"

namespace slotkv::fuzz {
namespace {

constexpr UnixTime kNow = make_unix_time(1000);
constexpr ShardId kDeciderId{1};

void exercise_stream(KeyWriter& writer, const SlotKey& key) {
  StreamEditor stream(writer, key, writer.find_key(key));
  stream.visit_entries(0, stream.get_summary().length, VisitOrder::kAscending,
                       [](const StreamEntry& entry) {
                         entry.visit_fields([](std::string_view, std::string_view) {});
                         return true;
                       });
  while (!stream.list_groups().empty()) {
    const StreamGroup group = stream.list_groups().front();
    while (stream.count_consumers(group) > 0) {
      const StreamConsumer consumer = stream.list_consumers(group).front();
      stream.visit_pending_entries(group, &consumer, {}, [&](const PendingEntry& entry) {
        return stream.get_consumer_name(group, entry.consumer_number) == consumer.name;
      });
      stream.delete_consumer(group, consumer);
    }
    SLOTKV_CHECK(stream.count_pending_entries(group) == 0);
    stream.delete_group(stream.list_groups().front());
  }
  stream.trim_entries(stream.count_entries());
  SLOTKV_CHECK(is_valid_stream(*writer.find_key(key)));
}

void run_input(std::string_view input) {
  PartHeader header;
  std::vector<Vote> votes;
  if (!decode_part(input, kDeciderId, header, votes)) {
    return;
  }
  Keyspace keyspace(/*hash_seed=*/1);
  const uint64_t digest = keyspace.compute_digest();
  find_excessive_time_spread(votes, kNow, header.max_time_spread);
  if (BorrowedKeys copies(keyspace, votes); copies.load_keys(kNow)) {
    KeyWriter writer(keyspace, kNow);
    for (const Vote& vote : votes) {
      for (const ExportedValue& value : vote.exports) {
        const SlotKey key = keyspace.get_hasher().make_key(value.name);
        if (const Entry* entry = writer.find_key(key);
            entry != nullptr && entry->get_type() == ValueType::kStream) {
          exercise_stream(writer, key);
        }
      }
    }
    std::vector<Outcome> outcomes(votes.size());
    copies.return_keys(kMaxExportBytes, outcomes);
  }
  SLOTKV_CHECK(keyspace.compute_digest() == digest);
}

void write_stream(KeyWriter& writer, const SlotKey& key, const std::string& value) {
  StreamEditor stream(writer, key, nullptr);
  const std::array<StreamId, 3> ids{{{1, 1}, {1, 2}, {2, 0}}};
  for (const StreamId id : ids) {
    stream.append_entry(id, std::array<std::string_view, 4>{"field", value, "count", "-7"});
  }
  stream.create_group("group", {});
  const StreamGroup group = *stream.find_group("group");
  const StreamConsumer consumer = stream.create_consumer(group, "consumer", {});
  stream.set_pending_entries(group, ids, {.consumer_number = consumer.number});
}

std::vector<std::string> make_corpus() {
  std::vector<std::string> corpus;
  for (const std::string& value : {std::string("value"), std::string(600, 'v')}) {
    Keyspace keyspace(/*hash_seed=*/2);
    keyspace.set_slot_status(compute_slot("{a}"), {.state = SlotState::kStable});
    KeyWriter writer(keyspace, kNow);
    const KeyHasher& hasher = keyspace.get_hasher();
    writer.set_string(hasher.make_key("{a}string"), value, kNow + 1s);
    writer.set_hash_field(hasher.make_key("{a}hash"), "field", value, kNow + 1s);
    writer.set_sorted_set_score(hasher.make_key("{a}zset"), value, 1.5);
    write_stream(writer, hasher.make_key("{a}stream"), value);
    SLOTKV_CHECK(is_valid_stream(*writer.find_key(hasher.make_key("{a}stream"))));
    for (const std::string_view name : {"{a}string", "{a}hash", "{a}zset", "{a}stream"}) {
      ByteBuffer effects;
      keyspace.export_key(hasher.make_key(name), kMaxExportBytes, effects);
      const std::string vote = encode_value(Vote{.decider_id = kDeciderId,
                                                 .participant_id = {2},
                                                 .exports = {{name, true, effects.get_view()}},
                                                 .rules = OwnerRules{.missed_keys = {name}}});
      corpus.push_back(encode_value(PartHeader{.kind = PartKind::kDecide, .votes = {vote}}));
    }
  }
  return corpus;
}

}  // namespace

FuzzTarget get_part_target() {
  return {"part", run_input, make_corpus, /*test_input_count=*/10'000};
}

}  // namespace slotkv::fuzz
