#include "replication/messages.h"

#include "util/serialization.h"

namespace slotkv {
namespace {

bool are_times_valid(UnixTime unix_time, std::optional<MonotonicTime> send_time = std::nullopt) {
  return is_in_time_range(unix_time.time_since_epoch()) &&
         (!send_time || is_in_time_range(send_time->time_since_epoch()));
}

bool is_valid_echo(const ClockEcho& echo) {
  return are_times_valid(echo.reading.wall, echo.reading.monotonic) &&
         are_times_valid(echo.receive_time) && echo.round_trip >= Duration{} &&
         is_in_time_range(echo.round_trip);
}

bool read_entries(ByteReader& reader, LogPosition previous, ReplicationMessage& message) {
  while (!reader.is_at_end()) {
    Result<LogEntry> entry = LogEntry::read_from(reader);
    if (!entry || !is_valid_successor(previous, *entry)) {
      return false;
    }
    previous = entry->get_position();
    message.entries.push_back(*std::move(entry));
  }
  return previous.term <= message.header.term;
}

bool read_trailer(ByteReader& reader, ReplicationMessage& message) {
  if (const auto* request = std::get_if<AppendRequest>(&message.body)) {
    return read_entries(reader, request->previous, message);
  }
  if (const auto* reply = std::get_if<FetchReply>(&message.body)) {
    return read_entries(reader, reply->previous, message);
  }
  message.chunk_data = reader.get_remaining();
  return reader.is_at_end() || std::holds_alternative<SnapshotChunk>(message.body);
}

}  // namespace

bool AppendRequest::is_valid() const {
  return are_times_valid(shard_time, send_time) && is_in_time_range(election_timeout) &&
         (!clock_echo || is_valid_echo(*clock_echo));
}

bool AppendReply::is_valid() const {
  return are_times_valid(wall_time, send_time) && are_times_valid(shard_time) &&
         (!clock_report || are_times_valid(clock_report->estimate.value_or(UnixTime{}),
                                           clock_report->monotonic_time));
}

bool ReadIndexRequest::is_valid() const { return are_times_valid(wall_time.value_or(UnixTime{})); }

bool ReadIndexReply::is_valid() const { return are_times_valid(shard_time); }

bool SnapshotChunk::is_valid() const {
  return !metadata ||
         (are_times_valid(metadata->shard_time) && decode_membership(metadata->membership));
}

bool is_valid_successor(LogPosition previous, const LogEntry& entry) {
  const LogEntryHeader& header = entry.get_header();
  if (header.position.index != previous.index + 1 || header.position.term < previous.term ||
      header.commit_index > header.position.index || !are_times_valid(header.shard_time)) {
    return false;
  }
  if (header.type != LogEntryType::kMembership) {
    return true;
  }
  const std::optional<Membership> membership = decode_membership(entry.get_payload());
  return membership && membership->position == header.position;
}

// The header's fields have a fixed width: most are random, so varints would be longer and slower.
void encode_replication_message(const ReplicationHeader& header, const ReplicationBody& body,
                                FormatVersion version, ByteBuffer& output,
                                AddressEpoch sender_address_epoch) {
  boost::pfr::for_each_field(header, [&](auto field) { append_fixed(output, field.value); });
  append_versioned_value(output, body, version);
  append_varint(output, sender_address_epoch.value);
}

std::optional<ReplicationMessage> decode_replication_message(std::string_view bytes) {
  ByteReader reader(bytes);
  ReplicationMessage message;
  ReplicationHeader& header = message.header;
  boost::pfr::for_each_field(header,
                             [&](auto& field) { field.value = reader.read_fixed<uint64_t>(); });
  read_versioned_value(reader, message.body);
  message.sender_address_epoch.value = reader.read_varint();
  if (reader.has_failed() || !header.shard_id || !header.sender_id || !header.recipient_id ||
      header.sender_id == header.recipient_id || !header.sender_incarnation ||
      !read_trailer(reader, message)) {
    return std::nullopt;
  }
  return message;
}

}  // namespace slotkv
