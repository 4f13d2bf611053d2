#include "wal/segment_reader.h"

#include <algorithm>
#include <array>
#include <deque>

#include "wal/read_ahead.h"

namespace slotkv {
namespace {

constexpr size_t kReadAheadSegmentCount = 3;

// Reads the log once. A later batch can replace an uncommitted entry, so each entry is held back
// until another one shows it to be committed, or the log ends.
class SegmentReader {
 public:
  SegmentReader(FileSystem& file_system, const DirectoryState& state, StoredStateLoader& loader)
      : file_system_(file_system),
        state_(state),
        loader_(loader),
        checkpoint_index_(state.checkpoint ? state.checkpoint->position.index : LogIndex{}),
        layout_{.end = state.log_start, .last_index = checkpoint_index_},
        synced_batch_count_(state.inherited_batch_count) {}

  Result<LoadedLog> load_segments(std::span<const uint64_t> numbers, bool reads_ahead) {
    SLOTKV_RETURN_IF_ERROR(scan_segments(numbers, reads_ahead));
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
    SLOTKV_RETURN_IF_ERROR(deliver_entries(layout_.last_index));
    return LoadedLog{std::move(layout_), last_segment_salt_, last_position_};
  }

 private:
  Error make_error_at_end(std::string_view reason) const {
    return make_corruption_error(format_file_name(kSegmentFile, layout_.end.segment_number),
                                 layout_.end.offset, reason);
  }

  Status scan_segments(std::span<const uint64_t> numbers, bool reads_ahead) {
    std::array<ByteBuffer, kReadAheadSegmentCount> buffers;
    std::deque<std::future<Status>> reads;
    for (size_t index = 0; index < numbers.size(); ++index) {
      for (size_t next = index + reads.size();
           next < std::min(index + buffers.size(), numbers.size()); ++next) {
        reads.push_back(start_read(reads_ahead, [&, next] {
          return read_durable_file(file_system_, format_file_name(kSegmentFile, numbers[next]),
                                   buffers[next % buffers.size()]);
        }));
      }
      SLOTKV_RETURN_IF_ERROR(reads.front().get());
      reads.pop_front();
      contents_ = buffers[index % buffers.size()].get_view();
      SLOTKV_RETURN_IF_ERROR(scan_segment(numbers[index]));
    }
    return {};
  }

  // If the batch that follows `cursor` is intact, decodes it into entries_ and advances `cursor`.
  bool read_batch(LogCursor& cursor) {
    const std::string_view bytes = contents_.substr(cursor.offset);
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
    SLOTKV_ASSIGN_OR_RETURN(const uint64_t salt, read_segment_salt(contents_, number));
    salt_ = salt;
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
    scan_unreachable_headers(contents_.substr(cursor.offset));
    return {};
  }

  Status record_batch(uint64_t batch_number) {
    const LogIndex first_index = entries_.front().get_position().index;
    if (first_index > layout_.last_index + 1 || !are_consecutive(entries_)) {
      return make_error_at_end(format_text("the batch at index {} leaves a gap after index {}",
                                           first_index.value, layout_.last_index.value));
    }
    if (last_position_.index > checkpoint_index_ && first_index <= last_position_.index) {
      return make_error_at_end(
          format_text("the batch at index {} replaces committed entries", first_index.value));
    }
    layout_.last_index = std::max(checkpoint_index_, entries_.back().get_position().index);
    while (!held_entries_.empty() && held_entries_.back().get_position().index >= first_index) {
      held_entries_.pop_back();
    }
    const LogEntryHeader last = entries_.back().get_header();
    for (LogEntry& entry : entries_) {
      if (entry.get_position().index > checkpoint_index_) {
        held_entries_.push_back(std::move(entry));
      }
    }
    // An entry that commits itself may have been written without ever taking effect.
    const bool is_commit_final =
        last.commit_index < last.position.index && batch_number >= state_.checkpoint_batch_count;
    return is_commit_final ? deliver_entries(std::min(last.commit_index, first_index - 1))
                           : Status();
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

  Status deliver_entries(LogIndex last_index) {
    for (; !held_entries_.empty() && held_entries_.front().get_position().index <= last_index;
         held_entries_.pop_front()) {
      last_position_ = held_entries_.front().get_position();
      if (const Status status = loader_.load_entry(std::move(held_entries_.front())); !status) {
        return make_error(
            "cannot load entry {} from {} or an earlier segment: {}", last_position_.index.value,
            format_file_name(kSegmentFile, layout_.end.segment_number), status.get_error().message);
      }
    }
    return {};
  }

  FileSystem& file_system_;
  const DirectoryState& state_;
  StoredStateLoader& loader_;
  LogIndex checkpoint_index_;

  LogLayout layout_;
  uint64_t last_segment_salt_ = 0;
  uint64_t synced_batch_count_;
  LogPosition last_position_ = state_.checkpoint ? state_.checkpoint->position : LogPosition{};
  std::deque<LogEntry> held_entries_;  // Those after last_position_.

  // The segment that is being scanned, and its last decoded batch.
  std::string_view contents_;
  uint64_t salt_ = 0;
  std::vector<LogEntry> entries_;
};

}  // namespace

Result<LoadedLog> load_log(FileSystem& file_system, const DirectoryState& state, bool reads_ahead,
                           StoredStateLoader& loader) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_names());
  const uint64_t first_number = state.log_start.segment_number;
  std::vector<uint64_t> numbers = find_file_numbers(kSegmentFile, names);
  std::erase_if(numbers, [&](uint64_t number) { return number < first_number; });
  SLOTKV_RETURN_IF_ERROR(require_file(kSegmentFile, first_number, names));
  return SegmentReader(file_system, state, loader).load_segments(numbers, reads_ahead);
}

}  // namespace slotkv
