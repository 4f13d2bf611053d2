// Three passes, after one that applies --until. The first collects the keys that commands name. The
// second loads those keys from the base snapshot and runs the commands on them. The third streams
// the rest of the snapshot.

#include "cli/import/aof_replayer.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "cli/import/rdb_handlers.h"
#include "cli/import/replayed_server.h"
#include "cli/import/source_commands.h"
#include "cli/import/source_node.h"

namespace slotkv::cli {
namespace {

// A hash collision only loads one more key.
class KeyHashSet {
 public:
  void insert_key(std::string_view key) { hashes_.insert(hasher_.hash_bytes(key)); }
  bool contains(std::string_view key) const {
    return key.size() <= kMaxKeyBytes && hashes_.contains(hasher_.hash_bytes(key));
  }

 private:
  KeyHasher hasher_{0};
  boost::unordered_flat_set<uint64_t> hashes_;
};

class NamedKeyLoader final : public RdbKeyRouter {
 public:
  NamedKeyLoader(const KeyHashSet& named_keys, ReplayedServer& server)
      : named_keys_(named_keys), server_(server) {}

  Status begin_value(const RdbKey& key, ValueType type) override {
    SLOTKV_ASSIGN_OR_RETURN(database_, server_.open_database(key.database_index));
    return RdbKeyRouter::begin_value(key, type);
  }
  Status handle_unsupported(const RdbKey* key, std::string_view description) override {
    if (key == nullptr) {
      return {};
    }
    SLOTKV_ASSIGN_OR_RETURN(database_, server_.open_database(key->database_index));
    if (named_keys_.contains(key->name)) {
      database_->mark_unsupported(key->name, description);
    }
    return {};
  }
  Status handle_function_library(std::string_view source) override {
    server_.add_library(source);
    return {};
  }
  Status handle_slot_import(std::string_view job_name, const SlotSet& slots) override {
    server_.begin_slot_import(job_name, slots);
    return {};
  }

 private:
  RdbHandler* select_handler(RdbKey& key) override {
    return named_keys_.contains(key.name) ? &database_->get_values() : nullptr;
  }

  const KeyHashSet& named_keys_;
  ReplayedServer& server_;
  ReplayedDatabase* database_ = nullptr;
};

class UnnamedKeyFilter final : public RdbKeyRouter {
 public:
  UnnamedKeyFilter(const KeyHashSet& named_keys, const ReplayedServer& server, RdbHandler& output)
      : named_keys_(named_keys), server_(server), output_(output) {}

  Status handle_unsupported(const RdbKey* key, std::string_view description) override {
    if (key == nullptr) {
      return output_.handle_unsupported(nullptr, description);
    }
    RdbKey final_key = *key;
    return select_handler(final_key) != nullptr
               ? output_.handle_unsupported(&final_key, description)
               : Status{};
  }
  void handle_slot_header() override { output_.handle_slot_header(); }

 private:
  RdbHandler* select_handler(RdbKey& key) override {
    const std::optional<uint64_t> database_index = server_.find_final_database(key);
    if (!database_index || named_keys_.contains(key.name)) {
      return nullptr;
    }
    key.database_index = *database_index;
    return &output_;
  }

  const KeyHashSet& named_keys_;
  const ReplayedServer& server_;
  RdbHandler& output_;
};

// Also excludes an incomplete command or transaction at the end of `file` from later passes.
Status collect_named_keys(ImportContext& context, SourceFile& file, bool is_last_file,
                          KeyHashSet& named_keys) {
  NullRdbHandler ignored_snapshot;
  const auto visit_command = [&](Arguments arguments) {
    return ReplayedServer::visit_named_keys(
        arguments, [&](std::string_view key) { named_keys.insert_key(key); });
  };
  SLOTKV_ASSIGN_OR_RETURN(const uint64_t complete_bytes,
                          file.read_log(context, ignored_snapshot, visit_command));
  if (complete_bytes == file.get_size()) {
    return {};
  }
  file.limit_size(complete_bytes);
  const std::string message = format_text(
      "the append-only file is truncated inside the command or transaction at offset {}",
      complete_bytes);
  return is_last_file ? context.report_incomplete(message) : Error{message};
}

// Ends the log before its first timestamp after `until_time`, as `redis-check-aof
// --truncate-to-timestamp` does. Returns the files that remain.
Result<std::span<SourceFile>> truncate_log(ImportContext& context, std::span<SourceFile> files,
                                           UnixTime until_time) {
  const int64_t until_seconds = until_time.time_since_epoch() / 1s;
  const std::string path = files.front().get_path();
  const std::optional<int64_t> base_seconds =
      parse_int64(files.front().read_auxiliary_fields()["ctime"]);
  if (base_seconds > until_seconds) {
    return make_error("{} was rewritten at {}, and has no state for --until {}", path,
                      *base_seconds, until_seconds);
  }
  bool has_timestamp = false;
  bool has_untimed_command = false;  // No accepted timestamp precedes or follows it.
  std::optional<int64_t> rejected_seconds;
  const auto visit_command = [&](Arguments /*arguments*/) {
    has_untimed_command = !has_timestamp;
    return Status{};
  };
  const auto accepts_timestamp = [&](int64_t seconds) {
    if (seconds > until_seconds) {
      rejected_seconds = seconds;
      return false;
    }
    has_timestamp = true;
    has_untimed_command = false;
    return true;
  };
  const uint64_t old_read_bytes = context.counters.read_bytes;
  size_t file_count = 0;
  for (NullRdbHandler ignored_snapshot; file_count < files.size() && !rejected_seconds;) {
    SourceFile& file = files[file_count++];
    const auto result = file.read_log(context, ignored_snapshot, visit_command, accepts_timestamp);
    SLOTKV_RETURN_IF_ERROR(file.add_path(result ? Status{} : result.get_error()));
  }
  context.counters.read_bytes = old_read_bytes;  // count_replayed_bytes omits this pass.
  if (has_untimed_command && !rejected_seconds) {
    return make_error("{} has no timestamps, which --until needs: see aof-timestamp-enabled", path);
  }
  if (rejected_seconds && !has_timestamp && (has_untimed_command || !base_seconds)) {
    return make_error("{} has its first timestamp at {}, and no state for --until {}", path,
                      *rejected_seconds, until_seconds);
  }
  return files.first(file_count);
}

// From kMinClaimCleanupVersion, a server appends only to incremental files. Its base file without a
// preamble claims each pending entry once, so make_claim_reset has no effect there.
bool may_claim_deleted_entries(const SourceFile& file) {
  auto fields = file.read_auxiliary_fields();
  return file.get_path().stem().extension() != ".incr" && !fields.contains("valkey-ver") &&
         parse_source_version(fields["redis-ver"]) < kMinClaimCleanupVersion;
}

Status replay_file(ImportContext& context, SourceFile& file, const KeyHashSet& named_keys,
                   bool has_clamped_counts, ReplayedServer& server) {
  NamedKeyLoader loader(named_keys, server);
  server.begin_file();
  const bool has_legacy_claims = may_claim_deleted_entries(file);
  std::vector<std::string_view> translated_arguments;
  SLOTKV_RETURN_IF_ERROR(file.read_log(context, loader, [&](Arguments arguments) -> Status {
    if (has_clamped_counts) {
      arguments = translate_read_count(arguments, translated_arguments);
    }
    if (const auto reset = has_legacy_claims ? make_claim_reset(arguments) : std::nullopt) {
      SLOTKV_RETURN_IF_ERROR(server.replay_command(*reset));
    }
    return server.replay_command(arguments);
  }));
  return {};
}

}  // namespace

Result<ReplayOutcome> replay_append_only_file(ImportContext& context, std::span<SourceFile> files,
                                              RdbHandler& handler) {
  if (context.options.until_time) {
    SLOTKV_ASSIGN_OR_RETURN(files, truncate_log(context, files, *context.options.until_time));
  }
  KeyHashSet named_keys;
  for (SourceFile& file : files) {
    if (&file != &files.front() && file.starts_with_snapshot()) {
      return make_error("{} does not start with a command", file.get_path().string());
    }
    SLOTKV_RETURN_IF_ERROR(
        file.add_path(collect_named_keys(context, file, &file == &files.back(), named_keys)));
  }
  ReplayedServer server;
  auto fields = files.front().read_auxiliary_fields();
  const bool has_clamped_counts = clamps_read_count(fields["redis-ver"], fields["valkey-ver"]);
  for (SourceFile& file : files) {
    SLOTKV_RETURN_IF_ERROR(
        file.add_path(replay_file(context, file, named_keys, has_clamped_counts, server)));
  }
  SLOTKV_RETURN_IF_ERROR(files.back().add_path(server.export_state(handler)));
  if (SourceFile& base = files.front(); base.starts_with_snapshot()) {
    UnnamedKeyFilter filter(named_keys, server, handler);
    const Result<bool> result = base.read_snapshot(context, filter);
    SLOTKV_RETURN_IF_ERROR(base.add_path(result ? Status{} : result.get_error()));
  }
  return ReplayOutcome{server.has_replayed_commands(), server.may_have_unmarked_import()};
}

uint64_t count_replayed_bytes(std::span<const SourceFile> files) {
  uint64_t byte_count = files.front().starts_with_snapshot() ? files.front().get_size() : 0;
  for (const SourceFile& file : files) {
    byte_count += 2 * file.get_size();
  }
  return byte_count;
}

}  // namespace slotkv::cli
