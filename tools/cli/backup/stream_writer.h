#pragma once

#include <set>

#include "cli/backup/archive_index.h"
#include "cli/backup/clock_mapping.h"
#include "cli/backup/effect_splitter.h"
#include "cli/backup/stream_chunk.h"
#include "transfer/job_records.h"

namespace slotkv::cli {

// Describes only what is durable.
struct StreamProgress {
  ArchivedStream stream;
  // The shards that the slot statuses name, since the stream was last resumed.
  std::set<ShardId> slot_owner_ids;
  // At stream.times.end, the shard has no slot and no outcome of a transaction.
  bool is_drained = false;
};

// Appends the chunks of a resumable stream to its file, and derives its entry of the index. That
// entry always ends with a mark from which the stream can resume.
class StreamWriter {
 public:
  // Continues `stream`, and overwrites what `file` has beyond stream.file_bytes.
  StreamWriter(File& file, ArchivedStream stream);

  const StreamProgress& get_progress() const { return progress_; }
  bool has_file_error() const { return has_file_error_; }
  // Maps the node's clock to that of the archive. It should have a sample from after each chunk.
  ClockMapping& get_clock_mapping() { return clock_mapping_; }

  // `request_time` is the time on the archive's clock before `chunk` was requested.
  Status write_chunk(const StreamChunk& chunk, MonotonicTime request_time);

 private:
  Status handle_effect(const Effect& effect, std::string_view bytes);
  void detect_event(const Effect& effect);
  void detect_standby_setting(const Effect& effect);
  void record_incomplete_change(UnixTime time, bool is_incomplete);
  void handle_mark(UnixTime time, const MarkDetails& details);
  Status write_output();
  void record_lost_slots(const SlotSet& slots, UnixTime previous_end_time);

  File& file_;
  StreamProgress progress_;
  ClockMapping clock_mapping_;
  EffectSplitter splitter_;
  bool has_file_error_ = false;

  // These five include what follows the last mark with a position.
  uint64_t file_bytes_;
  uint64_t mark_count_;
  ByteBuffer output_;
  std::vector<StreamEvent> untimed_events_;  // The next mark has their time.
  std::vector<StreamEvent> timed_events_;

  // The settings that check_standby_complete reads. The index stores only their conjunction, and a
  // resumed stream assumes an owner, since only a mirror sets the other.
  bool has_mirror_owner_;
  bool is_mirror_incomplete_ = false;
  bool was_incomplete_ = false;  // The conjunction at the last mark.
  // The times of the marks at which it has changed, since the last mark with a position.
  std::vector<std::pair<UnixTime, bool>> incomplete_changes_;

  size_t resumable_output_bytes_ = 0;  // Of `output_`, through the last mark with a position.
  UnixTime last_catch_up_end_time_;
  std::set<std::string> import_names_;
  JobNumber last_import_number_;  // Before the first mark.
};

}  // namespace slotkv::cli
