#include "rdb/stream_encoder.h"

#include "rdb/rdb_output.h"
#include "rdb/stream_format.h"
#include "util/text.h"

namespace slotkv {
namespace {

// A node ends at either limit, as with Valkey's default settings.
constexpr size_t kMaxNodeEntryCount = 100;
constexpr size_t kMaxNodeValueBytes = 4 * kKiB;

class ListpackBuilder {
 public:
  explicit ListpackBuilder(BackLengthWidth width) : width_(width) {}

  void append_integer(uint64_t bits) {
    const size_t start = items_.size();
    if (bits < 0x80) {
      append_fixed<uint8_t>(items_, bits);
    } else if (const auto value = static_cast<int64_t>(bits); std::in_range<int16_t>(value)) {
      append_fixed<uint8_t>(items_, 0xf1);
      append_fixed(items_, static_cast<int16_t>(value));
    } else if (std::in_range<int32_t>(value)) {
      append_fixed<uint8_t>(items_, 0xf3);
      append_fixed(items_, static_cast<int32_t>(value));
    } else {
      append_fixed<uint8_t>(items_, 0xf4);
      append_fixed(items_, value);
    }
    finish_item(start);
  }

  void append_text(std::string_view text) {
    if (const std::optional<int64_t> integer = parse_int64(text)) {
      return append_integer(*integer);
    }
    const size_t start = items_.size();
    if (text.size() < 0x40) {
      append_fixed<uint8_t>(items_, 0x80 | text.size());
    } else if (text.size() < 0x1000) {
      append_fixed(items_, __builtin_bswap16(0xe000 | text.size()));
    } else {
      append_fixed<uint8_t>(items_, 0xf0);
      append_fixed<uint32_t>(items_, text.size());
    }
    items_.append(text);
    finish_item(start);
  }

  void write_listpack(ByteBuffer& output) const {
    const size_t size = sizeof(uint32_t) + sizeof(uint16_t) + items_.size() + 1;
    append_length(output, size);
    append_fixed<uint32_t>(output, size);
    append_fixed<uint16_t>(output, std::min<size_t>(item_count_, UINT16_MAX));
    output.append(items_.get_view());
    append_fixed<uint8_t>(output, 0xff);
  }

 private:
  // Appends the item's size with 7 bits per byte.
  void finish_item(size_t start) {
    const size_t size = items_.size() - start;
    const size_t byte_count =
        size < 0x80
            ? 1
            : (std::bit_width(width_ == BackLengthWidth::kStandard ? size + 1 : size) + 6) / 7;
    for (size_t index = 0; index < byte_count; ++index) {
      append_fixed<uint8_t>(items_,
                            (size >> 7 * (byte_count - 1 - index) & 0x7f) | (index > 0 ? 0x80 : 0));
    }
    ++item_count_;
  }

  BackLengthWidth width_;
  ByteBuffer items_;
  size_t item_count_ = 0;
};

void append_id(ByteBuffer& output, StreamId id) {
  append_length(output, id.milliseconds);
  append_length(output, id.sequence);
}

void append_raw_id(ByteBuffer& output, StreamId id) {
  append_fixed(output, __builtin_bswap64(id.milliseconds));
  append_fixed(output, __builtin_bswap64(id.sequence));
}

void append_node(ByteBuffer& output, std::span<const StreamEntry> entries, BackLengthWidth width) {
  const StreamEntry& first = entries.front();
  append_length(output, sizeof(StreamId));
  append_raw_id(output, first.id);
  ListpackBuilder listpack(width);
  listpack.append_integer(entries.size());
  listpack.append_integer(0);
  listpack.append_integer(first.count_fields());
  first.visit_fields([&](std::string_view name, std::string_view) { listpack.append_text(name); });
  listpack.append_integer(0);
  for (const StreamEntry& entry : entries) {
    const bool shares_names = entry.names == first.names;
    listpack.append_integer(shares_names ? kRdbSharedNamesFlag : 0);
    listpack.append_integer(entry.id.milliseconds - first.id.milliseconds);
    listpack.append_integer(entry.id.sequence - first.id.sequence);
    if (!shares_names) {
      listpack.append_integer(entry.count_fields());
    }
    entry.visit_fields([&](std::string_view name, std::string_view value) {
      if (!shares_names) {
        listpack.append_text(name);
      }
      listpack.append_text(value);
    });
    listpack.append_integer(shares_names ? 3 + entry.count_fields() : 4 + 2 * entry.count_fields());
  }
  listpack.write_listpack(output);
}

void visit_nodes(const StreamView& stream,
                 const std::function<void(std::span<const StreamEntry>)>& visitor) {
  std::vector<StreamEntry> entries;
  for (size_t rank = 0; rank < stream.count_entries(); rank += entries.size()) {
    entries.clear();
    size_t byte_count = 0;
    stream.visit_entries(rank, std::min(kMaxNodeEntryCount, stream.count_entries() - rank),
                         VisitOrder::kAscending, [&](const StreamEntry& entry) {
                           entries.push_back(entry);
                           byte_count += entry.values.size() +
                                         (entry.names == entries[0].names ? 0 : entry.names.size());
                           return byte_count < kMaxNodeValueBytes;
                         });
    visitor(entries);
  }
}

void append_group(ByteBuffer& output, const StreamView& stream, const StreamGroup& group) {
  append_string(output, group.name);
  append_id(output, group.last_delivered_id);
  // From 8.10, Redis refuses a stream whose group has read more entries than were added.
  const uint64_t added_count = stream.get_summary().added_count;
  append_length(output, std::cmp_greater(group.read_count, added_count)
                            ? added_count
                            : static_cast<uint64_t>(group.read_count));
  append_length(output, stream.count_pending_entries(group));
  stream.visit_pending_entries(group, nullptr, {}, [&](const PendingEntry& entry) {
    append_raw_id(output, entry.id);
    append_fixed(output, entry.time_ms);
    append_length(output, entry.count);
    return true;
  });
  append_length(output, stream.count_consumers(group));
  for (const StreamConsumer& consumer : stream.list_consumers(group)) {
    append_string(output, consumer.name);
    append_fixed(output, consumer.seen_time_ms);
    append_fixed(output, consumer.active_time_ms);
    append_length(output, stream.count_pending_entries(group, &consumer));
    stream.visit_pending_entries(group, &consumer, {}, [&](const PendingEntry& entry) {
      append_raw_id(output, entry.id);
      return true;
    });
  }
}

}  // namespace

void append_rdb_stream(ByteBuffer& output, const StreamView& stream, BackLengthWidth width) {
  size_t node_count = 0;
  visit_nodes(stream, [&](std::span<const StreamEntry>) { ++node_count; });
  append_length(output, node_count);
  visit_nodes(stream,
              [&](std::span<const StreamEntry> entries) { append_node(output, entries, width); });
  const StreamSummary summary = stream.get_summary();
  append_length(output, summary.length);
  append_id(output, summary.last_id);
  append_id(output, summary.first_id);
  append_id(output, summary.max_deleted_id);
  append_length(output, summary.added_count);
  const std::vector<StreamGroup> groups = stream.list_groups();
  append_length(output, groups.size());
  for (const StreamGroup& group : groups) {
    append_group(output, stream, group);
  }
}

}  // namespace slotkv
