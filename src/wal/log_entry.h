#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "util/byte_codec.h"
#include "util/clock.h"
#include "util/identifiers.h"
#include "util/result.h"

namespace slotkv {

using Term = Ordinal<struct TermTag>;
using LogIndex = Ordinal<struct LogIndexTag>;  // The first entry has index 1.

// Orders logs as Raft elections do: by term, then by index.
struct LogPosition {
  Term term;
  LogIndex index;

  friend auto operator<=>(const LogPosition&, const LogPosition&) = default;
};

enum class LogEntryType : uint8_t {
  kEffects,     // Storage effects. An empty payload only advances the shard time.
  kMembership,  // The shard's new membership.
};

struct LogEntryHeader {
  LogPosition position;
  LogIndex commit_index;  // The primary's commit index when it appended the entry.
  UnixTime shard_time;
  LogEntryType type = LogEntryType::kEffects;
};

// An immutable, checksummed log record. It is encoded once, and the same bytes go to the disk and
// to the replicas. Copies share the bytes and may be used on other threads.
class LogEntry {
 public:
  static constexpr size_t kHeaderBytes = 41;

  LogEntry(const LogEntryHeader& header, std::string_view payload);

  // Copies one entry from `reader` after verifying its checksum.
  static Result<LogEntry> read_from(ByteReader& reader);

  const LogEntryHeader& get_header() const { return header_; }
  LogPosition get_position() const { return header_.position; }
  std::string_view get_payload() const { return get_encoded().substr(kHeaderBytes); }
  uint32_t get_checksum() const { return load_fixed<uint32_t>(bytes_.get()); }
  std::string_view get_encoded() const { return {bytes_.get(), size_}; }

 private:
  LogEntry() = default;

  LogEntryHeader header_;
  std::shared_ptr<const char[]> bytes_;
  size_t size_ = 0;
};

// True if each index is one more than the previous one.
bool are_consecutive(std::span<const LogEntry> entries);
// Replaces `entries` with those that `bytes` consists of. Returns false if it has none, or if one
// is invalid.
bool decode_entries(std::string_view bytes, std::vector<LogEntry>& entries);

}  // namespace slotkv
