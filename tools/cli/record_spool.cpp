#include "cli/record_spool.h"

#include <array>
#include <cstdlib>

#include "util/byte_codec.h"
#include "util/byte_size.h"

namespace slotkv::cli {
namespace {

// A page ends with the offset of the next one. No page has offset zero.
constexpr size_t kPageBytes = 4 * kKiB;
constexpr size_t kPayloadBytes = kPageBytes - sizeof(uint64_t);

}  // namespace

Status RecordSpool::check_page_transfer(ssize_t byte_count, std::string_view operation) const {
  if (byte_count == kPageBytes) {
    return {};
  }
  const int error_number = byte_count < 0 ? errno : ENOSPC;
  return make_system_error(format_text("{} the file in {}", operation, flag_name_), error_number);
}

Status RecordSpool::open_file(const std::filesystem::path& directory, std::string_view flag_name) {
  flag_name_ = flag_name;
  std::string path = directory / "slotkv-spool-XXXXXX";
  file_ = FileDescriptor(::mkstemp(path.data()));
  if (!file_ || ::unlink(path.c_str()) != 0) {
    return make_system_error(format_text("create a file in {} {}", flag_name, directory.string()));
  }
  return {};
}

Status RecordSpool::append_record(size_t sequence_index, const SpoolRecord& record) {
  std::array<char, 2 * kMaxVarintBytes> header;
  char* header_end = store_varint(header.data(), record.tag);
  header_end = store_varint(header_end, record.bytes.size());

  Sequence& sequence = sequences_[sequence_index];
  const std::scoped_lock lock(sequence.mutex);
  if (sequence.first_page_offset == 0) {
    sequence.first_page_offset = sequence.last_page_offset = ++page_count_ * kPageBytes;
    sequence.last_page.reserve(kPageBytes);
  }
  SLOTKV_RETURN_IF_ERROR(append_bytes(sequence, {header.data(), header_end}));
  return append_bytes(sequence, record.bytes);
}

Status RecordSpool::append_bytes(Sequence& sequence, std::string_view bytes) {
  std::string& page = sequence.last_page;
  while (page.size() + bytes.size() >= kPayloadBytes) {
    const size_t byte_count = kPayloadBytes - page.size();
    page.append(bytes, 0, byte_count).resize(kPageBytes);
    bytes.remove_prefix(byte_count);
    const uint64_t next_offset = ++page_count_ * kPageBytes;
    store_fixed(&page[kPayloadBytes], next_offset);
    const ssize_t written_bytes = ::pwrite(file_.get(), page.data(), kPageBytes,
                                           static_cast<off_t>(sequence.last_page_offset));
    page.resize(kPayloadBytes);
    SLOTKV_RETURN_IF_ERROR(check_page_transfer(written_bytes, "write"));
    sequence.last_page_offset = next_offset;
    page.clear();
  }
  page.append(bytes);
  return {};
}

void RecordSpool::clear_sequence(size_t sequence_index) {
  Sequence& sequence = sequences_[sequence_index];
  const std::scoped_lock lock(sequence.mutex);
  sequence.first_page_offset = sequence.last_page_offset = 0;
  sequence.last_page.clear();
}

Result<bool> RecordSpool::read_page(Cursor& cursor, ByteBuffer& output) const {
  const Sequence& sequence = sequences_[cursor.sequence_index];
  const std::scoped_lock lock(sequence.mutex);
  if (cursor.page_offset == 0) {
    cursor.page_offset = sequence.first_page_offset;
  }
  if (cursor.page_offset == sequence.last_page_offset) {
    output.append(std::string_view(sequence.last_page).substr(cursor.position));
    cursor.position = sequence.last_page.size();
    return true;
  }
  std::array<char, kPageBytes> page;
  SLOTKV_RETURN_IF_ERROR(check_page_transfer(
      ::pread(file_.get(), page.data(), kPageBytes, static_cast<off_t>(cursor.page_offset)),
      "read"));
  output.append({&page[cursor.position], &page[kPayloadBytes]});
  cursor.page_offset = load_fixed<uint64_t>(&page[kPayloadBytes]);
  cursor.position = 0;
  return false;
}

// A last page ends with a whole record, so `buffer_` never mixes parts of two records.
Result<bool> RecordReader::read_record(SpoolRecord& record) {
  while (true) {
    ByteReader reader(buffer_.get_view());
    record = {reader.read_varint(), reader.read_sized_bytes()};
    if (!reader.has_failed()) {
      buffer_.consume_front(buffer_.size() - reader.get_remaining().size());
      return true;
    }
    if (cursor_index_ == cursors_.size()) {
      cursor_index_ = 0;
      return false;
    }
    SLOTKV_ASSIGN_OR_RETURN(const bool is_last_page,
                            spool_.read_page(cursors_[cursor_index_], buffer_));
    cursor_index_ += is_last_page ? 1 : 0;
  }
}

}  // namespace slotkv::cli
