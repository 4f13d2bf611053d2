#include <nlohmann/json.hpp>

#include "cli/backup/cluster_events.h"
#include "cli/backup/restore_time.h"
#include "cli/backup/stream_file.h"
#include "cli/console.h"
#include "cli/subcommands/subcommands.h"
#include "util/byte_size.h"

namespace slotkv::cli {
namespace {

Status check_stream_file(const std::string& directory, const ArchivedStream& stream,
                         bool verifies_checksums) {
  SLOTKV_ASSIGN_OR_RETURN(auto reader, StreamFileReader::open_file(directory, stream));
  while (verifies_checksums && !reader.is_at_end()) {
    SLOTKV_RETURN_IF_ERROR(reader.read_chunk());
  }
  return reader.check_size();
}

// Omits the files that a running follower has deleted since `index` was read.
Result<std::vector<std::string>> list_file_errors(const std::string& directory,
                                                  const ArchiveIndex& index,
                                                  bool verifies_checksums) {
  std::map<uint64_t, std::string> errors_by_id;
  for (const ArchivedStream& stream : index.streams) {
    if (const Status status = check_stream_file(directory, stream, verifies_checksums); !status) {
      errors_by_id[stream.id] = format_text(
          "{}. It holds the times from {} to {}", status.get_error().message,
          format_unix_seconds(stream.times.start), format_unix_seconds(stream.times.end));
    }
  }
  SLOTKV_ASSIGN_OR_RETURN(const ArchiveIndex current_index, read_archive_index(directory));
  std::vector<std::string> errors;
  for (const ArchivedStream& stream : current_index.streams) {
    if (errors_by_id.contains(stream.id)) {
      errors.push_back(errors_by_id[stream.id]);
    }
  }
  return errors;
}

struct ArchiveStatus {
  std::vector<RestorablePeriod> periods;
  std::vector<ClusterEvent> events;
  std::optional<Milliseconds> age;  // Of the newest restorable time, for the slot with the oldest.
  uint64_t byte_count = 0;

  bool is_restorable(UnixTime time) const {
    return std::ranges::any_of(periods,
                               [&](const auto& period) { return period.times.contains(time); });
  }
};

void print_archive_json(const ArchiveStatus& status, const std::vector<std::string>& errors) {
  nlohmann::json report{{"ranges", nlohmann::json::array()},
                        {"events", nlohmann::json::array()},
                        {"age_ms", nullptr},
                        {"bytes", status.byte_count},
                        {"errors", errors}};
  for (const auto& [times, lost_slots] : status.periods) {
    report["ranges"].push_back(
        {{"start", format_unix_seconds(times.start)}, {"end", format_unix_seconds(times.end)}});
    if (!lost_slots.is_empty()) {
      report["ranges"].back()["lost_slots"] = format_slot_set(lost_slots);
    }
  }
  if (status.age) {
    report["age_ms"] = status.age->count();
  }
  for (const ClusterEvent& event : status.events) {
    report["events"].push_back(
        {{"time", format_unix_seconds(event.time)},
         {"kind", event.kind == ArchiveEventKind::kFlush ? "flushall" : "import"},
         {"name", sanitize_text(event.name)},
         {"shard_count", event.shard_times.size()},
         {"is_restorable", status.is_restorable(event.time)}});
  }
  print_line("{}",
             report.dump(2, ' ', /*ensure_ascii=*/false, nlohmann::json::error_handler_t::replace));
}

void print_archive_text(const ArchiveIndex& index, const ArchiveStatus& status) {
  std::optional<UnixTime> next_time;
  for (const auto& [times, lost_slots] : status.periods) {
    if (next_time && *next_time < times.start) {
      print_line("  {}", describe_gap(index, {*next_time, times.start - 1ms}));
    }
    next_time = times.end + 1ms;
    print_line("Restorable from {} to {}{}", describe_restore_time(times.start),
               describe_restore_time(times.end),
               lost_slots.is_empty() ? "" : ", only without slots " + format_slot_set(lost_slots));
  }
  for (const ClusterEvent& event : status.events) {
    print_line("Event {}: {} on {} shards{}", describe_restore_time(event.time),
               event.describe_kind(), event.shard_times.size(),
               status.is_restorable(event.time) ? "" : ", not at a restorable time");
  }
  if (status.age) {
    print_line("The newest restorable time is {} ms old. The files have {}", status.age->count(),
               format_byte_size(status.byte_count));
  }
}

}  // namespace

Status run_backup_status(const std::string& directory, bool verifies_checksums, bool is_json) {
  SLOTKV_ASSIGN_OR_RETURN(const ArchiveIndex index, read_archive_index(directory));
  ArchiveStatus status{list_restorable_periods(index), list_cluster_events(index)};
  if (!status.periods.empty()) {
    const std::vector<UnixTime> times = list_newest_slot_times(index);
    status.age =
        read_clocks().wall - (times.empty() ? status.periods.back().times.end : times.back());
  }
  for (const ArchivedStream& stream : index.streams) {
    status.byte_count += stream.file_bytes;
  }
  SLOTKV_ASSIGN_OR_RETURN(const auto errors,
                          list_file_errors(directory, index, verifies_checksums));
  is_json ? print_archive_json(status, errors) : print_archive_text(index, status);
  for (const std::string& error : errors) {
    print_warning("{}", error);
  }
  if (!errors.empty()) {
    return make_error("{} of the {} stream files are damaged", errors.size(), index.streams.size());
  }
  if (status.periods.empty()) {
    return make_error("no time is restorable: {}", describe_empty_archive(index));
  }
  return {};
}

}  // namespace slotkv::cli
