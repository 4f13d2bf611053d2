#pragma once

// A *part* is the element in which a stream passes through an RdbHandler and XRESTORE: an entry,
// the counters, a group, a consumer or a pending entry. Each follows the parts that it refers to.

#include "rdb/rdb_format.h"
#include "storage/key_writer.h"
#include "storage/streams/stream_view.h"

namespace slotkv {

// Passes each part to `visitor` as the text of an element.
class StreamPartWriter {
 public:
  explicit StreamPartWriter(const RdbElementVisitor& visitor) : visitor_(visitor) {}

  void write_entry(StreamId id, StreamFields fields);
  void write_counters(const StreamSummary& summary);
  void write_group(std::string_view name, const GroupState& group);
  void write_consumer(std::string_view group_name, std::string_view name,
                      const ConsumerState& consumer);
  void write_pending_entry(std::string_view group_name, std::string_view consumer_name,
                           const PendingEntry& entry);

 private:
  const RdbElementVisitor& visitor_;
  ByteBuffer buffer_;
};

void visit_stream_parts(const StreamView& stream, const RdbElementVisitor& visitor);

// Returns the kind, ID and texts of the well-formed part with `bytes`, without its counts and
// times.
std::string omit_part_numbers(std::string_view bytes);

// Adds the part with the untrusted `bytes` to `key`, which must be a live stream or not live.
// Returns false if it is malformed or contradicts the stream.
[[nodiscard]] bool restore_stream_part(KeyWriter& writer, const SlotKey& key,
                                       std::string_view bytes);

}  // namespace slotkv
