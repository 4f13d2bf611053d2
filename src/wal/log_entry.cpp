#include "wal/log_entry.h"

#include <algorithm>

#include "util/crc32c.h"

namespace slotkv {
namespace {

// The encoding is u32 checksum, u32 payload size, u64 term, u64 index, u64 commit index, i64 shard
// time, u8 type and the payload. The checksum covers all that follows it.
constexpr size_t kChecksumBytes = sizeof(uint32_t);

template <std::integral... Integers>
char* store_fields(char* destination, Integers... values) {
  ((store_fixed(destination, values), destination += sizeof(values)), ...);
  return destination;
}

}  // namespace

LogEntry::LogEntry(const LogEntryHeader& header, std::string_view payload)
    : header_(header), size_(kHeaderBytes + payload.size()) {
  SLOTKV_CHECK(size_ <= UINT32_MAX);
  std::shared_ptr<char[]> bytes = std::make_shared_for_overwrite<char[]>(size_);
  char* checked_bytes = bytes.get() + kChecksumBytes;
  char* payload_bytes =
      store_fields(checked_bytes, static_cast<uint32_t>(payload.size()), header.position.term.value,
                   header.position.index.value, header.commit_index.value,
                   to_unix_ms(header.shard_time), static_cast<uint8_t>(header.type));
  payload.copy(payload_bytes, payload.size());
  store_fixed(bytes.get(), compute_crc32c({checked_bytes, size_ - kChecksumBytes}));
  bytes_ = std::move(bytes);
}

Result<LogEntry> LogEntry::read_from(ByteReader& reader) {
  const std::string_view input = reader.get_remaining();
  const auto checksum = reader.read_fixed<uint32_t>();
  const auto payload_bytes = reader.read_fixed<uint32_t>();
  LogEntry entry;
  entry.header_.position.term.value = reader.read_fixed<uint64_t>();
  entry.header_.position.index.value = reader.read_fixed<uint64_t>();
  entry.header_.commit_index.value = reader.read_fixed<uint64_t>();
  entry.header_.shard_time = make_unix_time(reader.read_fixed<int64_t>());
  entry.header_.type = static_cast<LogEntryType>(reader.read_fixed<uint8_t>());
  reader.read_bytes(payload_bytes);
  if (reader.has_failed()) {
    return make_error("log entry is truncated: payload_bytes={} available_bytes={}", payload_bytes,
                      input.size());
  }

  const std::string_view encoded = input.substr(0, kHeaderBytes + payload_bytes);
  if (compute_crc32c(encoded.substr(kChecksumBytes)) != checksum) {
    return make_error("log entry has a wrong checksum");
  }
  if (entry.header_.type > LogEntryType::kMembership) {
    return make_error("log entry has unknown type={}", static_cast<int>(entry.header_.type));
  }
  std::shared_ptr<char[]> bytes = std::make_shared_for_overwrite<char[]>(encoded.size());
  encoded.copy(bytes.get(), encoded.size());  // GCC 12 compiles std::ranges::copy to a byte loop.
  entry.bytes_ = std::move(bytes);
  entry.size_ = encoded.size();
  return entry;
}

bool are_consecutive(std::span<const LogEntry> entries) {
  return std::ranges::adjacent_find(entries, [](const LogEntry& previous, const LogEntry& next) {
           return next.get_position().index != previous.get_position().index + 1;
         }) == entries.end();
}

bool decode_entries(std::string_view bytes, std::vector<LogEntry>& entries) {
  entries.clear();
  ByteReader reader(bytes);
  do {
    Result<LogEntry> entry = LogEntry::read_from(reader);
    if (!entry) {
      return false;
    }
    entries.push_back(*std::move(entry));
  } while (!reader.is_at_end());
  return true;
}

}  // namespace slotkv
