#include "wal/checkpoint_file.h"

#include <array>

#include "util/byte_size.h"
#include "util/serialization.h"
#include "wal/file_format.h"
#include "wal/read_ahead.h"

namespace slotkv {
namespace {

// Bounds the checkpoint data that a log sync may have to flush from the device's cache.
constexpr uint64_t kMaxUnsyncedBytes = 8 * kMiB;

constexpr size_t kReadAheadBytes = 4 * kMiB;

using ChunkHandler = std::function<Status(std::string_view)>;

// Consecutive records whose checksums are correct.
struct RecordBatch {
  struct Record {
    uint64_t file_offset = 0;
    size_t body_offset = 0;  // In `bytes`.
    size_t body_bytes = 0;
  };

  std::string_view get_body(const Record& record) const {
    return bytes.get_view().substr(record.body_offset, record.body_bytes);
  }

  ByteBuffer bytes;
  std::vector<Record> records;
};

class CheckpointReader {
 public:
  CheckpointReader(File& file, std::string name, uint64_t file_bytes, uint32_t salt)
      : file_(file), name_(std::move(name)), file_bytes_(file_bytes), salt_(salt) {}

  Result<CheckpointMetadata> read_file(const FileKind& kind, const CheckpointReference& reference,
                                       bool reads_ahead, const ChunkHandler& load_chunk) {
    RecordBatch batch;
    SLOTKV_ASSIGN_OR_RETURN(ByteReader header, read_bytes(kFileHeaderBytes, batch.bytes));
    SLOTKV_RETURN_IF_ERROR(read_file_header(header, kind, name_));
    SLOTKV_RETURN_IF_ERROR(load_chunks(reference.chunk_count, reads_ahead, load_chunk));
    SLOTKV_RETURN_IF_ERROR(read_records(1, batch));
    const auto metadata = decode_value<CheckpointMetadata>(batch.get_body(batch.records.front()));
    if (!metadata || metadata->position != reference.position) {
      return make_corruption_error(name_, record_offset_, "metadata contradicts the state file");
    }
    return *metadata;
  }

 private:
  // Loads each batch while the next one is read.
  Status load_chunks(uint64_t unread_count, bool reads_ahead, const ChunkHandler& load_chunk) {
    RecordBatch batch;
    RecordBatch next_batch;
    do {
      std::future<Status> next_read =
          start_read(reads_ahead, [&] { return read_records(unread_count, next_batch); });
      for (const RecordBatch::Record& record : batch.records) {
        SLOTKV_RETURN_IF_ERROR(
            add_location(load_chunk(batch.get_body(record)), record.file_offset));
      }
      SLOTKV_RETURN_IF_ERROR(next_read.get());
      unread_count -= next_batch.records.size();
      std::swap(batch, next_batch);
    } while (!batch.records.empty());
    return {};
  }

  // The result is valid until `buffer` grows again.
  Result<ByteReader> read_bytes(uint64_t byte_count, ByteBuffer& buffer) {
    if (byte_count > file_bytes_ - offset_) {
      return make_corruption_error(name_, record_offset_, "record extends beyond the file");
    }
    char* bytes = buffer.prepare_append(byte_count);
    SLOTKV_RETURN_IF_ERROR(file_.read_at(offset_, {bytes, byte_count}));
    buffer.commit_append(byte_count);
    offset_ += byte_count;
    return ByteReader({bytes, byte_count});
  }

  Status read_records(uint64_t max_count, RecordBatch& batch) {
    batch.bytes.clear();
    batch.records.clear();
    while (batch.records.size() < max_count && batch.bytes.size() < kReadAheadBytes) {
      record_offset_ = offset_;
      SLOTKV_ASSIGN_OR_RETURN(ByteReader reader, read_bytes(kRecordHeaderBytes, batch.bytes));
      const RecordHeader header = read_record_header(reader);
      batch.records.push_back({record_offset_, batch.bytes.size(), header.body_bytes});
      SLOTKV_ASSIGN_OR_RETURN(reader, read_bytes(header.body_bytes, batch.bytes));
      if (header != make_record_header(reader.get_remaining(), salt_)) {
        return make_corruption_error(name_, record_offset_, "wrong record checksum");
      }
    }
    return {};
  }

  Status add_location(const Status& status, uint64_t file_offset) const {
    if (!status) {
      return make_error("cannot load {} at offset {}: {}", name_, file_offset,
                        status.get_error().message);
    }
    return {};
  }

  File& file_;
  std::string name_;
  uint64_t file_bytes_;
  uint32_t salt_;
  uint64_t offset_ = 0;
  uint64_t record_offset_ = 0;
};

}  // namespace

Status CheckpointWriter::create_file() {
  SLOTKV_ASSIGN_OR_RETURN(file_,
                          file_system_.open_file(format_file_name(kind_, reference_.file_number),
                                                 {.should_create = true, .is_direct = true}));
  ByteBuffer header;
  append_file_header(header, kind_);
  written_bytes_ = header.size();
  return file_->write_at(0, header.get_view());
}

Status CheckpointWriter::append_chunk(std::string_view chunk) {
  ++reference_.chunk_count;
  SLOTKV_RETURN_IF_ERROR(append_record(chunk));
  return written_bytes_ - synced_bytes_ >= kMaxUnsyncedBytes ? sync_file() : Status();
}

Result<CheckpointReference> CheckpointWriter::finish_file(const CheckpointMetadata& metadata) {
  SLOTKV_RETURN_IF_ERROR(append_record(encode_value(metadata)));
  SLOTKV_RETURN_IF_ERROR(sync_file());
  SLOTKV_RETURN_IF_ERROR(file_system_.sync_directory());
  reference_.position = metadata.position;
  return reference_;
}

Status CheckpointWriter::append_record(std::string_view body) {
  ByteBuffer header;
  append_record_header(header, body, reference_.salt);
  SLOTKV_RETURN_IF_ERROR(
      file_->write_parts_at(written_bytes_, std::array{header.get_view(), body}));
  written_bytes_ += header.size() + body.size();
  return {};
}

Status CheckpointWriter::sync_file() {
  SLOTKV_RETURN_IF_ERROR(file_->sync_data());
  file_->drop_cache();  // For a file system without direct I/O.
  synced_bytes_ = written_bytes_;
  return {};
}

Result<CheckpointMetadata> read_checkpoint_file(FileSystem& file_system, const FileKind& kind,
                                                const CheckpointReference& reference,
                                                bool reads_ahead, const ChunkHandler& load_chunk) {
  std::string name = format_file_name(kind, reference.file_number);
  SLOTKV_ASSIGN_OR_RETURN(const std::unique_ptr<File> file, file_system.open_file(name, {}));
  SLOTKV_ASSIGN_OR_RETURN(const uint64_t file_bytes, file->get_size());
  return CheckpointReader(*file, std::move(name), file_bytes, reference.salt)
      .read_file(kind, reference, reads_ahead, load_chunk);
}

}  // namespace slotkv
