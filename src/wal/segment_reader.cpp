#include "wal/segment_reader.h"

#include <algorithm>
#include <deque>

namespace slotkv {
namespace {

// A batch that replaced the entries from `first_index` on.
struct SuffixReplacement {
  uint64_t batch_number = 0;
  LogIndex first_index;
};

// Reads the log twice, with one segment in memory at a time. The first pass finds the end and the
// replaced suffixes, and the second delivers the entries that remain.
class SegmentReader {
 public:
  SegmentReader(FileSystem& file_system, const DirectoryState& state)
      : file_system_(file_system),
        state_(state),
        checkpoint_index_(state.checkpoint ? state.checkpoint->position.index : LogIndex{}),
        layout_{.end = state.log_start, .last_index = checkpoint_index_},
        synced_batch_count_(state.inherited_batch_count) {}

  Result<LoadedLog> load_segments(std::span<const uint64_t> numbers, StoredStateLoader& loader) {
    for (const uint64_t number : numbers) {
      SLOTKV_RETURN_IF_ERROR(scan_segment(number));
    }
    if (layout_.end.batch_count < synced_batch_count_) {
      return make_error_at_end(format_text("the log ends after batch {}, but {} were synced",
                                           layout_.end.batch_count, synced_batch_count_));
    }
    if (layout_.end.batch_count < state_.checkpoint_batch_count) {
      // Durability::kReplicated lost batches that precede the checkpoint. They may have replaced
      // the entries that survived.
      layout_.extents = {{.start = layout_.end}};
      layout_.last_index = checkpoint_index_;
    }
    for (const SegmentExtent& extent : layout_.extents) {
      SLOTKV_RETURN_IF_ERROR(deliver_entries(extent.start, loader));
    }
    if (checkpoint_index_ + delivered_count_ != layout_.last_index) {
      return make_error_at_end("two reads of the log returned different entries");
    }
    return LoadedLog{std::move(layout_), last_segment_salt_, last_position_};
  }

 private:
  Error make_error_at_end(std::string_view reason) const {
    return make_corruption_error(format_file_name(kSegmentFile, layout_.end.segment_number),
                                 layout_.end.offset, reason);
  }

  Status read_segment(uint64_t number) {
    if (std::exchange(segment_number_, number) == number) {
      return {};
    }
    SLOTKV_RETURN_IF_ERROR(
        read_durable_file(file_system_, format_file_name(kSegmentFile, number), contents_));
    SLOTKV_ASSIGN_OR_RETURN(const uint64_t salt, read_segment_salt(contents_.get_view(), number));
    salt_ = salt;
    return {};
  }

  // If the batch that follows `cursor` is intact, decodes it into entries_ and advances `cursor`.
  bool read_batch(LogCursor& cursor) {
    const std::string_view bytes = contents_.get_view().substr(cursor.offset);
    const std::optional<BatchHeader> header = decode_batch_header(bytes, salt_);
    if (!header || header->body_bytes > bytes.size() - kBatchHeaderBytes ||
        (cursor.batch_count >= state_.inherited_batch_count && header->run_id != state_.run_id)) {
      return false;
    }
    entries_.clear();
    ByteReader reader(bytes.substr(kBatchHeaderBytes, header->body_bytes));
    do {
      Result<LogEntry> entry = LogEntry::read_from(reader);
      if (!entry) {
        return false;
      }
      entries_.push_back(*std::move(entry));
    } while (!reader.is_at_end());
    if (header->digest != compute_batch_digest(cursor.digest, header->run_id, entries_)) {
      return false;
    }
    cursor.advance_past(*header);
    return true;
  }

  Status scan_segment(uint64_t number) {
    SLOTKV_RETURN_IF_ERROR(read_segment(number));
    const bool is_first = number == state_.log_start.segment_number;
    LogCursor cursor = is_first ? layout_.end : layout_.end.move_to_segment(number);
    if (cursor.offset > contents_.size()) {
      return make_error_at_end("the file ends before the start of the log");
    }
    SegmentExtent extent = {.start = cursor};
    while (read_batch(cursor)) {
      SLOTKV_RETURN_IF_ERROR(record_batch(cursor.batch_count));
      extent.max_index = std::max(extent.max_index, layout_.last_index);
      layout_.end = cursor;
    }
    if (layout_.end.segment_number == number) {
      layout_.extents.push_back(extent);
      last_segment_salt_ = salt_;
    }
    scan_unreachable_headers(contents_.get_view().substr(cursor.offset));
    return {};
  }

  Status record_batch(uint64_t batch_number) {
    const LogIndex first_index = entries_.front().get_position().index;
    if (first_index > layout_.last_index + 1 || !are_consecutive(entries_)) {
      return make_error_at_end(format_text("the batch at index {} leaves a gap after index {}",
                                           first_index.value, layout_.last_index.value));
    }
    if (first_index <= layout_.last_index) {
      while (!replacements_.empty() && replacements_.back().first_index >= first_index) {
        replacements_.pop_back();
      }
      replacements_.push_back({batch_number, first_index});
    }
    layout_.last_index = std::max(checkpoint_index_, entries_.back().get_position().index);
    return {};
  }

  // Even an abandoned batch states truthfully how many batches had been synced before it.
  void scan_unreachable_headers(std::string_view bytes) {
    const std::string_view pattern(reinterpret_cast<const char*>(&salt_), sizeof(salt_));
    for (size_t offset = bytes.find(pattern); offset != std::string_view::npos;
         offset = bytes.find(pattern, offset + 1)) {
      if (const auto header = decode_batch_header(bytes.substr(offset), salt_)) {
        synced_batch_count_ = std::max(synced_batch_count_, header->synced_batch_count);
      }
    }
  }

  Status deliver_entries(LogCursor cursor, StoredStateLoader& loader) {
    SLOTKV_RETURN_IF_ERROR(read_segment(cursor.segment_number));
    while (read_batch(cursor)) {
      while (!replacements_.empty() && replacements_.front().batch_number <= cursor.batch_count) {
        replacements_.pop_front();
      }
      for (LogEntry& entry : entries_) {
        const LogIndex index = entry.get_position().index;
        if (index <= checkpoint_index_ ||
            (!replacements_.empty() && index >= replacements_.front().first_index)) {
          continue;
        }
        last_position_ = entry.get_position();
        if (const Status status = loader.load_entry(std::move(entry)); !status) {
          return make_error("cannot load entry {} from {}: {}", index.value,
                            format_file_name(kSegmentFile, cursor.segment_number),
                            status.get_error().message);
        }
        ++delivered_count_;
      }
    }
    return {};
  }

  FileSystem& file_system_;
  const DirectoryState& state_;
  LogIndex checkpoint_index_;

  LogLayout layout_;
  uint64_t last_segment_salt_ = 0;
  uint64_t synced_batch_count_;
  uint64_t delivered_count_ = 0;
  LogPosition last_position_ = state_.checkpoint ? state_.checkpoint->position : LogPosition{};
  std::deque<SuffixReplacement> replacements_;  // Ascending in both fields.

  // The segment in memory, and its last decoded batch.
  uint64_t segment_number_ = 0;
  ByteBuffer contents_;
  uint64_t salt_ = 0;
  std::vector<LogEntry> entries_;
};

}  // namespace

Result<LoadedLog> load_log(FileSystem& file_system, const DirectoryState& state,
                           StoredStateLoader& loader) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_names());
  const uint64_t first_number = state.log_start.segment_number;
  std::vector<uint64_t> numbers = find_file_numbers(kSegmentFile, names);
  std::erase_if(numbers, [&](uint64_t number) { return number < first_number; });
  SLOTKV_RETURN_IF_ERROR(require_file(kSegmentFile, first_number, names));
  return SegmentReader(file_system, state).load_segments(numbers, loader);
}

}  // namespace slotkv
