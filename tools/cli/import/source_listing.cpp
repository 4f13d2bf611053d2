#include "cli/import/source_listing.h"

#include "cli/backup/archive_restore.h"
#include "cli/backup/restore_time.h"
#include "cli/console.h"
#include "cli/import/aof_manifest.h"
#include "client/stop_signal.h"

namespace slotkv::cli {
namespace {

using Path = std::filesystem::path;

// Whether `path` is an RDB file other than the base of an append-only file.
bool is_standalone_snapshot(const Path& path) {
  const Result<SourceFile> file = SourceFile::open_file(path);
  auto fields = file ? file->read_auxiliary_fields() : std::map<std::string, std::string>();
  return (path.extension() == ".rdb" || !fields.empty()) && fields["aof-base"] != "1";
}

// The replication ID and offset of a snapshot. The ID is empty if it is unknown.
std::pair<std::string, int64_t> get_replication_position(const FileSource& source) {
  auto fields = source.files.front().read_auxiliary_fields();
  return {source.is_append_only ? "" : fields["repl-id"],
          parse_int64(fields["repl-offset"]).value_or(0)};
}

class SourceLister {
 public:
  explicit SourceLister(const ImportContext& context) : context_(context) {}

  Result<SourceListing> open_sources() {
    for (const std::string& path : context_.options.sources) {
      SLOTKV_RETURN_IF_ERROR(std::filesystem::is_directory(path, ignored_error_)
                                 ? add_directory(path)
                                 : add_file(path));
    }
    SLOTKV_RETURN_IF_ERROR(omit_superseded_snapshots());
    SLOTKV_ASSIGN_OR_RETURN(std::string restore_point, describe_restore_point());
    return SourceListing{.sources = std::move(sources_),
                         .slot_groups = std::move(slot_groups_),
                         .restore_point = std::move(restore_point)};
  }

 private:
  Result<std::string> describe_restore_point() const {
    const std::optional<UnixTime>& time = context_.options.until_time;
    if (!time) {
      return std::string();
    }
    for (const FileSource& source : sources_) {
      if (!source.is_append_only) {
        return make_error(
            "--until needs a continuous backup or append-only files, and {} is neither",
            source.path.string());
      }
    }
    if (time->time_since_epoch() % 1s != 0s) {
      return Error{
          "--until needs whole seconds for an append-only file, whose timestamps have no fraction"};
    }
    return "until " + format_unix_seconds(*time);
  }

  Status add_directory(const Path& directory) {
    if (!std::filesystem::exists(directory / kBackupManifestName, ignored_error_)) {
      SLOTKV_ASSIGN_OR_RETURN(const std::optional<Path> path, find_append_only_file(directory));
      if (path) {
        SLOTKV_RETURN_IF_ERROR(add_file(*path));
        return check_no_later_snapshot(directory, sources_.back());
      }
    }
    SLOTKV_ASSIGN_OR_RETURN(const BackupManifest manifest, read_backup_manifest(directory));
    SLOTKV_RETURN_IF_ERROR(check_reserved_slots(manifest.reserved_slots, context_.options.slots));
    std::ranges::copy(manifest.slot_groups, std::back_inserter(slot_groups_));
    for (const std::string& name : manifest.file_names) {
      SLOTKV_RETURN_IF_ERROR(add_single_file(directory / name));
    }
    return {};
  }

  // A server keeps its append-only file after `appendonly no`. Its snapshot can have any name.
  Status check_no_later_snapshot(const Path& directory, const FileSource& source) {
    const auto log_time =
        std::filesystem::last_write_time(source.files.back().get_path(), ignored_error_);
    for (const auto& entry : std::filesystem::directory_iterator(directory, ignored_error_)) {
      const Path& path = entry.path();
      if (entry.is_regular_file(ignored_error_) &&
          entry.last_write_time(ignored_error_) > log_time && is_standalone_snapshot(path) &&
          std::ranges::count(source.files, path, &SourceFile::get_path) == 0) {
        return make_error(
            "{} is newer than the append-only file {}, which may be stale. Give --from the one "
            "that the server loads",
            path.string(), source.path.string());
      }
    }
    return {};
  }

  Status add_file(const Path& path) {
    if (is_aof_manifest(path)) {
      return add_manifest(path);
    }
    const std::optional<Path> manifest_path = find_manifest_of_part(path);
    return manifest_path ? add_manifest(*manifest_path) : add_single_file(path);
  }

  Status add_manifest(const Path& path) {
    std::erase_if(sources_, [&](const FileSource& source) {
      return std::filesystem::equivalent(source.path, path, ignored_error_);
    });
    SLOTKV_ASSIGN_OR_RETURN(const std::vector<Path> part_paths, read_aof_manifest(path));
    FileSource source{.path = path, .is_append_only = true};
    for (const Path& part_path : part_paths) {
      SLOTKV_ASSIGN_OR_RETURN(source.files.emplace_back(), SourceFile::open_file(part_path));
    }
    sources_.push_back(std::move(source));
    return {};
  }

  Status add_single_file(const Path& path) {
    FileSource source{.path = path};
    SLOTKV_ASSIGN_OR_RETURN(source.files.emplace_back(), SourceFile::open_file(path));
    const SourceFile& file = source.files.back();
    if (path.stem().extension() == ".incr") {
      return make_error(
          "{} is an incremental part of an append-only file, and no manifest beside it lists it as "
          "current. Import the directory with the manifest",
          path.string());
    }
    auto fields = file.read_auxiliary_fields();
    if (path.stem().extension() == ".base") {
      SLOTKV_RETURN_IF_ERROR(file.add_path(context_.report_incomplete(kDetachedAofBaseMessage)));
    } else {
      source.is_renamed_base = fields["aof-base"] == "1";
    }
    source.is_append_only = file.starts_with_commands() || fields["aof-base"] == "1" ||
                            fields["aof-preamble"] == "1" ||
                            (path.extension() == ".aof" && file.get_size() > 0);
    sources_.push_back(std::move(source));
    return {};
  }

  // The union of two states of one shard, such as those of its primary and of a lagging replica,
  // would have stale values and deleted keys.
  Status omit_superseded_snapshots() {
    // A file without keys may have been filtered, so it supersedes only files without keys.
    using Rank = std::pair<bool, int64_t>;
    std::map<std::string, std::pair<Rank, size_t>> latest_by_id;  // With the index of the source.
    for (size_t index = 0; index < sources_.size(); ++index) {
      if (const auto [id, offset] = get_replication_position(sources_[index]); !id.empty()) {
        const Rank rank{!sources_[index].files.front().is_snapshot_without_keys(), offset};
        auto& latest = latest_by_id.try_emplace(id, rank, index).first->second;
        latest = rank > latest.first ? std::pair(rank, index) : latest;
      }
    }
    std::vector<FileSource> selected_sources;
    for (size_t index = 0; index < sources_.size(); ++index) {
      const auto [id, offset] = get_replication_position(sources_[index]);
      const std::string path = sources_[index].path;
      if (id.empty() || latest_by_id[id].second == index) {
        selected_sources.push_back(std::move(sources_[index]));
      } else if (const int64_t latest_offset = latest_by_id[id].first.second;
                 offset > latest_offset) {
        SLOTKV_RETURN_IF_ERROR(context_.report_incomplete(format_text(
            "{} has no keys, but is newer than another file of the same shard, which may thus be "
            "stale. Omit it if it has only function libraries, which each snapshot includes",
            path)));
      } else {
        print_warning(
            "omitting {}: another file has the same shard at replication offset {}, and this one "
            "at {}",
            path, latest_offset, offset);
      }
    }
    sources_ = std::move(selected_sources);
    return {};
  }

  const ImportContext& context_;
  std::vector<FileSource> sources_;
  std::vector<SlotGroup> slot_groups_;
  std::error_code ignored_error_;  // Opening a file reports why it is inaccessible.
};

// The RDB files have no name once they are open.
Result<SourceListing> open_archive(const ImportOptions& options) {
  if (options.sources.size() > 1) {
    return Error{"--from takes a continuous backup only as the single source"};
  }
  SLOTKV_ASSIGN_OR_RETURN(const ArchiveIndex index, read_archive_index(options.sources.front()));
  SLOTKV_ASSIGN_OR_RETURN(
      const RestorePoint point,
      select_restore_point(index, options.until_time, options.event_time, options.slots));
  print_line("Restoring the state {}", point.description);
  std::string directory = Path(options.spool_directory) / "slotkv-restore-XXXXXX";
  if (::mkdtemp(directory.data()) == nullptr) {
    return make_system_error("create a directory in --spool-dir " + options.spool_directory);
  }
  client::install_stop_signal_handler();
  const auto open_restored_files = [&]() -> Result<SourceListing> {
    SLOTKV_ASSIGN_OR_RETURN(
        BackupManifest manifest,
        write_restored_files(options.sources.front(), point, options.slots, directory));
    SourceListing listing{{}, std::move(manifest.slot_groups), point.description, true};
    for (const std::string& name : manifest.file_names) {
      FileSource& source = listing.sources.emplace_back(FileSource{.path = Path(directory) / name});
      SLOTKV_ASSIGN_OR_RETURN(source.files.emplace_back(), SourceFile::open_file(source.path));
    }
    return listing;
  };
  Result<SourceListing> listing = open_restored_files();
  std::error_code ignored_error;
  std::filesystem::remove_all(directory, ignored_error);
  return listing;
}

}  // namespace

Result<SourceListing> open_file_sources(const ImportContext& context) {
  if (std::ranges::any_of(context.options.sources, has_archive_index)) {
    return open_archive(context.options);
  }
  if (context.options.event_time) {
    return Error{"--before needs the directory of a continuous backup"};
  }
  return SourceLister(context).open_sources();
}

}  // namespace slotkv::cli
