#include "rdb/stream_parts.h"

#include <boost/container/small_vector.hpp>

#include "storage/streams/stream_editor.h"

namespace slotkv {
namespace {

enum class PartKind : uint8_t { kEntry, kCounters, kGroup, kConsumer, kPendingEntry };

// The encoding is the kind, five varints, and each text with its size.
struct StreamPart {
  PartKind kind;
  StreamId id;
  std::array<uint64_t, 3> numbers{};
  std::span<const std::string_view> texts;
};

void visit_part(const StreamPart& part, ByteBuffer& buffer, const RdbElementVisitor& visitor) {
  buffer.clear();
  buffer.push_back(static_cast<char>(part.kind));
  append_varint(buffer, part.id.milliseconds);
  append_varint(buffer, part.id.sequence);
  for (const uint64_t number : part.numbers) {
    append_varint(buffer, number);
  }
  for (const std::string_view text : part.texts) {
    append_sized_bytes(buffer, text);
  }
  visitor({buffer.get_view()});
}

// Returns `number` as a signed integer, or `min` if that is greater.
int64_t decode_signed(uint64_t number, int64_t min) {
  return std::max(static_cast<int64_t>(number), min);
}

bool restore_group_part(StreamEditor& stream, const StreamPart& part) {
  if (part.texts.size() != (part.kind == PartKind::kGroup ? 1 : 2) ||
      std::max(part.texts.front().size(), part.texts.back().size()) > kMaxStreamNameBytes) {
    return false;
  }
  const std::optional<StreamGroup> group = stream.find_group(part.texts[0]);
  if (!group) {
    if (part.kind == PartKind::kGroup) {
      stream.create_group(part.texts[0],
                          {.last_delivered_id = part.id,
                           .read_count = decode_signed(part.numbers[0], kUnknownReadCount)});
    }
    return part.kind == PartKind::kGroup;
  }
  const std::optional<StreamConsumer> consumer = stream.find_consumer(*group, part.texts.back());
  if (part.kind == PartKind::kConsumer && !consumer) {
    stream.create_consumer(
        *group, part.texts[1],
        {.seen_time_ms = decode_signed(part.numbers[0], 0),
         .active_time_ms = decode_signed(part.numbers[1], ConsumerState::kNeverActive)});
    return true;
  }
  if (part.kind == PartKind::kPendingEntry && consumer) {
    stream.set_pending_entries(
        *group, {&part.id, 1},
        {consumer->number, decode_signed(part.numbers[0], 0), part.numbers[1]});
    return true;
  }
  return false;
}

}  // namespace

void StreamPartWriter::write_entry(StreamId id, StreamFields fields) {
  visit_part({PartKind::kEntry, id, {}, fields}, buffer_, visitor_);
}

void StreamPartWriter::write_counters(const StreamSummary& summary) {
  const auto [milliseconds, sequence] = summary.max_deleted_id;
  visit_part({PartKind::kCounters, summary.last_id, {summary.added_count, milliseconds, sequence}},
             buffer_, visitor_);
}

void StreamPartWriter::write_group(std::string_view name, const GroupState& group) {
  visit_part({PartKind::kGroup,
              group.last_delivered_id,
              {static_cast<uint64_t>(group.read_count)},
              {&name, 1}},
             buffer_, visitor_);
}

void StreamPartWriter::write_consumer(std::string_view group_name, std::string_view name,
                                      const ConsumerState& consumer) {
  const std::array<uint64_t, 3> times{static_cast<uint64_t>(consumer.seen_time_ms),
                                      static_cast<uint64_t>(consumer.active_time_ms)};
  visit_part({PartKind::kConsumer, {}, times, std::array{group_name, name}}, buffer_, visitor_);
}

void StreamPartWriter::write_pending_entry(std::string_view group_name,
                                           std::string_view consumer_name,
                                           const PendingEntry& entry) {
  const std::array<uint64_t, 3> numbers{static_cast<uint64_t>(entry.time_ms), entry.count};
  visit_part({PartKind::kPendingEntry, entry.id, numbers, std::array{group_name, consumer_name}},
             buffer_, visitor_);
}

void visit_stream_parts(const StreamView& stream, const RdbElementVisitor& visitor) {
  StreamPartWriter parts(visitor);
  std::vector<std::string> texts;
  stream.visit_entries(
      0, stream.count_entries(), VisitOrder::kAscending, [&](const StreamEntry& entry) {
        texts.clear();
        entry.visit_fields([&](std::string_view name, std::string_view value) {
          texts.emplace_back(name);
          texts.emplace_back(value);
        });
        parts.write_entry(entry.id, std::vector<std::string_view>(texts.begin(), texts.end()));
        return true;
      });
  parts.write_counters(stream.get_summary());
  for (const StreamGroup& group : stream.list_groups()) {
    parts.write_group(group.name, group);
    for (const StreamConsumer& consumer : stream.list_consumers(group)) {
      parts.write_consumer(group.name, consumer.name, consumer);
    }
    stream.visit_pending_entries(group, nullptr, {}, [&](const PendingEntry& entry) {
      parts.write_pending_entry(group.name, stream.get_consumer_name(group, entry.consumer_number),
                                entry);
      return true;
    });
  }
}

std::string omit_part_numbers(std::string_view bytes) {
  ByteReader reader(bytes);
  StreamPart part{PartKind{reader.read_fixed<uint8_t>()},
                  {reader.read_varint(), reader.read_varint()}};
  const std::string header(bytes.substr(0, bytes.size() - reader.get_remaining().size()));
  std::ranges::generate(part.numbers, [&] { return reader.read_varint(); });
  return header + std::string(reader.get_remaining());
}

bool restore_stream_part(KeyWriter& writer, const SlotKey& key, std::string_view bytes) {
  ByteReader reader(bytes);
  StreamPart part{PartKind{reader.read_fixed<uint8_t>()},
                  {reader.read_varint(), reader.read_varint()},
                  {reader.read_varint(), reader.read_varint(), reader.read_varint()}};
  boost::container::small_vector<std::string_view, 16> texts;
  while (!reader.is_at_end() && texts.size() <= 2 * kMaxStreamFieldCount) {
    texts.push_back(reader.read_sized_bytes());
  }
  if (reader.has_failed() || !reader.is_at_end()) {
    return false;
  }
  part.texts = {texts.data(), texts.size()};
  StreamEditor stream(writer, key, writer.find_key(key));
  if (part.kind == PartKind::kEntry) {
    if (part.id <= stream.get_last_id() || texts.empty() || texts.size() % 2 != 0 ||
        !fits_stream_entry(part.texts)) {
      return false;
    }
    stream.append_entry(part.id, part.texts);
    return true;
  }
  if (part.kind == PartKind::kCounters && part.id >= stream.get_top_id()) {
    stream.set_counters(part.id, part.numbers[0], {part.numbers[1], part.numbers[2]});
    return true;
  }
  return part.kind >= PartKind::kGroup && restore_group_part(stream, part);
}

}  // namespace slotkv
