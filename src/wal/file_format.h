#pragma once

// What the files of a data directory have in common: a versioned header, checksummed records and
// numbered names. docs/internals/formats.md describes the layouts.

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "util/byte_codec.h"
#include "util/format_version.h"
#include "util/result.h"

namespace slotkv {

struct FileKind {
  std::string_view name_prefix;
  std::string_view magic;  // 8 bytes.
};

inline constexpr FileKind kStateFile = {"state-", "SLOTKVST"};
inline constexpr FileKind kCheckpointFile = {"checkpoint-", "SLOTKVCP"};
inline constexpr FileKind kEntryFile = {"entries-", "SLOTKVEN"};
inline constexpr FileKind kLogStateFile = {"wal-state-", "SLOTKVWS"};
inline constexpr FileKind kSegmentFile = {"wal-", "SLOTKVWL"};
inline constexpr FileKind kLegacySegmentFile = {"log-", "SLOTKVLG"};  // Of versions 1 to 3.
// The state files come first, so that an interrupted move or removal leaves a corrupt directory.
inline constexpr std::array kDataFileKinds = {kStateFile,    kCheckpointFile, kEntryFile,
                                              kLogStateFile, kSegmentFile,    kLegacySegmentFile};

inline constexpr size_t kFileHeaderBytes = 16;
inline constexpr size_t kRecordHeaderBytes = 12;

std::string format_file_name(const FileKind& kind, uint64_t number);
// Returns the numbers of the files of `kind` among `names`, in ascending order.
std::vector<uint64_t> find_file_numbers(const FileKind& kind, std::span<const std::string> names);

Error make_corruption_error(std::string_view file_name, uint64_t offset, std::string_view reason);
// Reports corruption unless the file is among the sorted `names`.
Status require_file(const FileKind& kind, uint64_t number, std::span<const std::string> names);

void append_file_header(ByteBuffer& output, const FileKind& kind,
                        uint32_t version = kLatestFormatVersion);
// An intact header of a newer version is an error, but not corruption.
Status read_file_header(ByteReader& reader, const FileKind& kind, std::string_view file_name);

struct RecordHeader {
  uint64_t body_bytes = 0;
  uint32_t checksum = 0;

  friend bool operator==(const RecordHeader&, const RecordHeader&) = default;
};

RecordHeader make_record_header(std::string_view body, uint32_t salt = 0);
void append_record_header(ByteBuffer& output, std::string_view body, uint32_t salt = 0);
RecordHeader read_record_header(ByteReader& reader);

// A file header and one record, with which state files and segments start.
ByteBuffer encode_leading_record(const FileKind& kind, std::string_view body);
Result<std::string_view> read_leading_record(ByteReader& reader, const FileKind& kind,
                                             std::string_view file_name);

}  // namespace slotkv
