// An import first spools and verifies the whole source, and only then opens jobs. So a truncated,
// corrupt or unsupported source publishes nothing, however many jobs it would need.

#include "cli/cluster/selector.h"
#include "cli/cluster/slot_groups.h"
#include "cli/console.h"
#include "cli/import/file_source.h"
#include "cli/import/fit_report.h"
#include "cli/import/group_placement.h"
#include "cli/import/progress_reporter.h"
#include "cli/import/slot_loader.h"
#include "cli/import/source_url.h"
#include "cli/subcommands/subcommands.h"
#include "client/stop_signal.h"
#include "runtime/socket/tcp_socket.h"

namespace slotkv::cli {
namespace {

class Importer {
 public:
  Importer(ClusterClient& cluster, const ImportOptions& options)
      : cluster_(cluster),
        options_(options),
        context_{options, cluster.get_timeout(), options.slots} {}

  Status import_source() {
    const MonotonicTime start_time = read_monotonic_clock();
    if (!options_.target_shard_selector.empty()) {
      SLOTKV_ASSIGN_OR_RETURN(destination_id_,
                              select_shard(cluster_, options_.target_shard_selector));
    }
    // A source has an identity only once it has answered, and another run can publish meanwhile.
    SLOTKV_ASSIGN_OR_RETURN(initial_history_, wait_for_import_history(cluster_, options_.slots));
    const bool reads_files = std::ranges::none_of(options_.sources, is_url);
    SLOTKV_RETURN_IF_ERROR(reads_files ? open_files() : discover_servers());
    if (!reads_files) {
      SLOTKV_RETURN_IF_ERROR(plan_import(topology_.identity));
    }
    SLOTKV_RETURN_IF_ERROR(context_.spool.open_file(options_.spool_directory));

    client::install_stop_signal_handler();
    Status status = spool_source();
    if (reads_files && status) {
      SLOTKV_RETURN_IF_ERROR(context_.tasks.join_tasks());
      SLOTKV_RETURN_IF_ERROR(
          plan_import(identify_file_sources(file_sources_, options_.replaces_keys)));
    }
    if (status) {
      status = check_earlier_runs();
    }
    if (options_.is_dry_run) {
      context_.tasks.report_status(status);
      SLOTKV_RETURN_IF_ERROR(context_.tasks.join_tasks());
      return report_dry_run();
    }
    context_.tasks.report_status(status ? load_spool() : status);
    should_stop_following_ = true;
    if (const Status outcome = context_.tasks.join_tasks(); !outcome) {
      if (cutover_) {
        cutover_->abandon_cutover(/*has_finished_slots=*/context_.slots != options_.slots);
      }
      print_line("Stopped with {} of {} slots published",
                 context_.counters.published_slot_count.load(), context_.slots.count_slots());
      context_.conflicts.print_report();
      return outcome.get_error();
    }
    print_summary(read_monotonic_clock() - start_time);
    return restore_groups(/*pinned_slots=*/{});
  }

 private:
  Status plan_import(const SourceIdentity& source_identity) {
    SLOTKV_RETURN_IF_ERROR(skip_finished_slots(source_identity));
    create_readers();
    if (options_.follows_source) {
      cutover_.emplace(options_, readers_, SourceMembers(context_, topology_, source_options_),
                       earlier_runs_.finished);
      SLOTKV_RETURN_IF_ERROR(cutover_->verify_source());
      SLOTKV_RETURN_IF_ERROR(check_no_earlier_copy());
      warn_of_unselected_fenced_slots();
    }
    SLOTKV_RETURN_IF_ERROR(find_moving_groups());
    return inspect_target();
  }

  Status open_files() {
    if (options_.follows_source || options_.uses_scan) {
      return Error{"--follow and --scan need a server: --from redis://HOST:PORT"};
    }
    SLOTKV_ASSIGN_OR_RETURN(SourceListing listing, open_file_sources(context_));
    file_sources_ = std::move(listing.sources);
    for (const FileSource& source : file_sources_) {
      for (const SourceFile& file : source.files) {
        file_bytes_ += file.get_size();
        ++file_count_;
      }
    }
    return select_backup_groups(listing.slot_groups);
  }

  Status discover_servers() {
    if (options_.sources.size() > 1) {
      return Error{"--from takes either one URL or any number of files"};
    }
    SLOTKV_ASSIGN_OR_RETURN(SourceNode seed, SourceNode::parse_url(options_.sources.front(),
                                                                   options_.source_credentials));
    source_options_ = seed.get_options();
    SLOTKV_ASSIGN_OR_RETURN(topology_, seed.fetch_topology());

    SlotSet unowned_slots = options_.slots;
    for (const SourceShard& shard : topology_.shards) {
      unowned_slots.erase_set(shard.slots);
      if (!shard.slots.overlaps(options_.slots)) {
        continue;
      }
      SourceNode primary(shard.endpoint, source_options_);
      if (!topology_.nodes.empty()) {
        SLOTKV_ASSIGN_OR_RETURN(const client::Reply info, primary.run_checked_command({"INFO"}));
        add_replication_hints(info.text, topology_.identity);
      }
      add_file_hints(primary);
    }
    add_replica_file_hints();
    if (!unowned_slots.is_empty()) {
      return make_error("no node of the source owns slots {}. Select the others with --slots",
                        sanitize_text(format_slot_set(unowned_slots)));
    }
    return {};
  }

  // An append-only file has no replication ID, nor has an RDB file saved without a backlog.
  void add_file_hints(SourceNode& node) {
    for (const std::string& path : node.fetch_file_paths()) {
      topology_.identity.file_hints.push_back(make_path_hint(path));
    }
  }

  void add_replica_file_hints() {
    client::ConnectionOptions replica_options = source_options_;
    replica_options.reply_timeout = kReplicaReplyTimeout;
    for (const SourceClusterNode& node : topology_.nodes) {
      if (std::ranges::any_of(topology_.shards, [&](const SourceShard& shard) {
            return node.may_replicate(shard) && shard.slots.overlaps(options_.slots);
          })) {
        SourceNode replica(node.endpoint, replica_options);
        add_file_hints(replica);
      }
    }
  }

  // As with keys, the target's own groups win.
  Status select_backup_groups(const std::vector<SlotGroup>& backup_groups) {
    if (backup_groups.empty()) {
      return {};
    }
    SLOTKV_ASSIGN_OR_RETURN(const auto target_groups, fetch_slot_groups(cluster_));
    std::vector<SlotGroup> groups(target_groups.begin(), target_groups.end());
    for (const SlotGroup& group : backup_groups) {
      if (!group.slots.overlaps(options_.slots) || std::ranges::count(groups, group) > 0) {
        continue;
      }
      SlotSet omitted_slots = group.slots;
      omitted_slots.erase_set(options_.slots);
      if (const Status status = omitted_slots.is_empty()
                                    ? check_new_group(groups, group)
                                    : Error{"--slots omits some of its slots"}) {
        groups.push_back(group);
        missing_groups_.push_back(group);
      } else {
        print_warning("slot group '{}' is not restored: {}", sanitize_text(group.name),
                      status.get_error().message);
      }
    }
    return {};
  }

  // Adds the missing groups that have none of `pinned_slots`. That can change the owners of slots.
  Status restore_groups(const SlotSet& pinned_slots) {
    SLOTKV_ASSIGN_OR_RETURN(
        const std::vector<OwnedSlotGroup> groups,
        plan_restored_groups(cluster_, context_.spool, missing_groups_, pinned_slots));
    for (const OwnedSlotGroup& group : groups) {
      SLOTKV_RETURN_IF_ERROR(run_group_add(cluster_, group, group.owner));
      std::erase(missing_groups_, group);
    }
    return {};
  }

  // Slots move fastest while they are empty. Reserved slots cannot move yet, and with --to-shard
  // the import itself gathers each group.
  Status restore_groups_before_keys() {
    if (!missing_groups_.empty() && !destination_id_) {
      SLOTKV_RETURN_IF_ERROR(restore_groups(reserved_slots_));
      SLOTKV_ASSIGN_OR_RETURN(slots_by_owner_, target_->group_by_owner(context_.slots));
    }
    return {};
  }

  Status skip_finished_slots(const SourceIdentity& source_identity) {
    target_.emplace(cluster_, RunIdentity(source_identity, destination_id_.value, options_),
                    options_.is_dry_run);
    SLOTKV_ASSIGN_OR_RETURN(
        earlier_runs_, target_->resolve_earlier_runs(options_, std::exchange(initial_history_, {}),
                                                     context_.tasks));
    for (const FinishedSlots& finished : earlier_runs_.finished) {
      context_.slots.erase_set(finished.slots);
      for (const Slot slot : finished.slots.list_slots()) {
        context_.spool.clear_slot(slot);  // Files have been spooled by now.
      }
    }
    // An earlier run may have stopped before adding the groups of the slots that it has finished.
    if (!options_.is_dry_run) {
      SLOTKV_RETURN_IF_ERROR(restore_groups(/*pinned_slots=*/context_.slots));
    }
    // Advice that omits finished slots has to wait for check_earlier_runs.
    if (!earlier_runs_.uncertain_slots.is_empty() &&
        (options_.follows_source || context_.slots == options_.slots)) {
      return describe_uncertain_slots(earlier_runs_);
    }
    // Only --follow can verify that the source has not changed since.
    if (context_.slots.is_empty() && !options_.follows_source) {
      return make_error(
          "nothing was copied, because an earlier run has finished all {} slots. Add --restart to "
          "copy the keys that the target lacks, or --restart --replace to also overwrite its keys. "
          "Neither deletes a key: for an exact copy, empty those slots first",
          options_.slots.count_slots());
    }
    return {};
  }

  // The part of the decision about earlier runs that needs the source's keys.
  Status check_earlier_runs() {
    EarlierRuns& runs = earlier_runs_;
    // Any earlier source may be this one under another identity. --follow has a stricter rule.
    if (options_.replaces_keys && !options_.follows_source &&
        !context_.find_spooled_slots(runs.slots_with_imported_keys).is_empty()) {
      runs.uncertain_slots.insert_set(context_.slots);
      runs.uncertainty_cause =
          "--replace would overwrite keys in slots that an import may already have "
          "published, possibly from this source";
    }
    const auto has_persistent_key = [this](Slot slot, const std::vector<client::Reply>& names) {
      return !options_.follows_source && std::ranges::any_of(readers_, [&](ShardReader& reader) {
        return reader.get_shard().slots.contains(slot) && reader.has_persistent_key(names);
      });
    };
    // Clients and an operator who undoes a run both delete keys one by one. In the run's other
    // slots, a key with a name of the source may have been written since.
    for (const PublishedSlots& published : runs.published) {
      SLOTKV_ASSIGN_OR_RETURN(const SlotSet emptied_slots,
                              target_->find_emptied_slots(published, context_.source_keys,
                                                          has_persistent_key, context_.tasks));
      if (!emptied_slots.is_empty()) {
        runs.uncertain_slots.insert_set(published.slots);
        runs.uncertainty_cause = format_text("the target lacks the source's keys in slots {}",
                                             sanitize_text(format_slot_set(emptied_slots)));
      }
    }
    if (!runs.uncertain_slots.is_empty()) {
      return describe_uncertain_slots(runs);
    }
    if (context_.slots != options_.slots) {
      print_warning(
          "skipping {} slots that an earlier run has finished. Later writes to them on the source "
          "{}. --restart imports them again",
          options_.slots.count_slots() - context_.slots.count_slots(),
          options_.follows_source ? "fail this run" : "are not copied");
    }
    return {};
  }

  Error describe_uncertain_slots(const EarlierRuns& runs) const {
    const std::string problem = format_text(
        "nothing was copied, because it is uncertain whether slots {} have the data of an earlier "
        "run: {}",
        sanitize_text(format_slot_set(runs.uncertain_slots)), runs.uncertainty_cause);
    // A cut-over verifies no slot that --slots omits.
    if (options_.follows_source) {
      return make_error(
          "{}. Unless clients have already moved to the target, delete the keys of all imported "
          "slots there and add --restart",
          problem);
    }
    SlotSet unfinished_slots = context_.slots;
    unfinished_slots.erase_set(runs.uncertain_slots);
    SlotSet restart_slots = context_.slots;
    restart_slots.insert_set(runs.uncertain_slots);
    const bool restarts_all_slots = restart_slots == options_.slots;
    return make_error(
        "{}. Add --restart{} to import them again, which also revives keys that clients have "
        "deleted{}{}",
        problem, restarts_all_slots ? "" : " --slots " + format_slot_set(restart_slots),
        unfinished_slots.is_empty() ? ""
                                    : ". To import only the unfinished slots, use --slots " +
                                          format_slot_set(unfinished_slots),
        restarts_all_slots && unfinished_slots.is_empty() ? "" : ". Omit any other --slots");
  }

  // A key of an earlier copy would hide the source's later write or, even with --replace, survive
  // its deletion there. Only finished slots have the drained offsets that exclude both.
  Status check_no_earlier_copy() {
    if (options_.merges_imports) {
      return {};
    }
    SLOTKV_ASSIGN_OR_RETURN(const SlotSet slots,
                            target_->fetch_slots_with_imported_keys(context_.slots));
    if (slots.is_empty()) {
      return {};
    }
    return make_error(
        "{} slots of the target ({}) may hold stale keys of an earlier import. To resume that "
        "import, repeat its options without --restart. Otherwise delete the keys of all imported "
        "slots, or add --merge if none of them came from this source",
        slots.count_slots(), sanitize_text(format_slot_set(slots)));
  }

  // The source shards whose slots are all finished are read too, for check_earlier_runs. A cut-over
  // also pauses and follows them.
  void create_readers() {
    for (const SourceShard& shard : topology_.shards) {
      if (shard.slots.overlaps(options_.slots)) {
        read_shards_.push_back(shard);
        readers_.emplace_back(context_, shard, read_shards_, source_options_);
      }
    }
  }

  Status find_moving_groups() {
    if (!destination_id_) {
      return {};
    }
    SLOTKV_ASSIGN_OR_RETURN(const std::vector<OwnedSlotGroup> groups, fetch_slot_groups(cluster_));
    for (const OwnedSlotGroup& group : groups) {
      if (group.owner != destination_id_) {
        context_.moving_groups.push_back({group.name, group.slots});
      }
    }
    return check_moves_whole_groups(context_.moving_groups, context_.slots);
  }

  void warn_of_unselected_fenced_slots() const {
    SlotSet slots;
    for (const ShardReader& reader : readers_) {
      slots.insert_set(reader.get_shard().slots);
    }
    slots.erase_set(options_.slots);
    if (!slots.is_empty() && !options_.skips_fence) {
      print_warning(
          "the cut-over fences whole nodes, which also stops the source's writes to slots {}. "
          "--no-fence only pauses them",
          sanitize_text(format_slot_set(slots)));
    }
    if (options_.keys.is_partial() && !options_.skips_fence) {
      print_warning(
          "the cut-over fences whole nodes, which also stops the source's writes to the databases "
          "and keys that are not selected. --no-fence only pauses them");
    }
  }

  // A shard that does not answer is left to its loader, which retries.
  Status inspect_target() {
    SLOTKV_ASSIGN_OR_RETURN(slots_by_owner_, target_->group_by_owner(context_.slots));
    uint64_t key_count = 0;
    for (const auto& [owner_id, slots] : slots_by_owner_) {
      const Result<NodeState> state = cluster_.fetch_primary_state(owner_id);
      if (!state) {
        continue;
      }
      if (destination_id_ && destination_id_ != owner_id && state->reserved_slots.overlaps(slots)) {
        return make_error("slots {} are reserved, and cannot move until they are imported",
                          sanitize_text(format_slot_set(state->reserved_slots)));
      }
      key_count += state->key_count;
      reserved_slots_.insert_set(state->reserved_slots);
    }
    if (key_count > 0 && !options_.replaces_keys) {
      print_line("The target shards have {} keys, which win over imported ones without --replace",
                 key_count);
    }
    return {};
  }

  Status spool_source() {
    for (ShardReader& reader : readers_) {
      ++pending_snapshot_count_;
      context_.tasks.start_task([&] { return reader.add_endpoint(read_shard(reader)); });
    }
    if (readers_.empty()) {
      ++pending_snapshot_count_;
      context_.tasks.start_task([this]() -> Status {
        SLOTKV_RETURN_IF_ERROR(spool_file_sources(context_, file_sources_));
        --pending_snapshot_count_;
        return {};
      });
    }
    ProgressReporter progress(context_);
    SLOTKV_RETURN_IF_ERROR(context_.tasks.wait_until([&] {
      progress.report_reading();
      return pending_snapshot_count_ == 0;
    }));
    print_line(
        "Read {} keys, {}, from {} {}", context_.counters.read_key_count.load(),
        format_byte_size(file_bytes_ > 0 ? file_bytes_ : context_.counters.read_bytes.load()),
        readers_.size() + file_count_, readers_.empty() ? "files" : "shards");
    return {};
  }

  Status read_shard(ShardReader& reader) {
    SLOTKV_RETURN_IF_ERROR(reader.spool_snapshot());
    --pending_snapshot_count_;
    return options_.follows_source && !options_.is_dry_run
               ? reader.follow_stream(should_stop_following_)
               : Status{};
  }

  // Fails if the import would.
  Status report_dry_run() {
    if (!destination_id_) {
      SLOTKV_ASSIGN_OR_RETURN(
          const std::vector<OwnedSlotGroup> groups,
          plan_restored_groups(cluster_, context_.spool, missing_groups_, reserved_slots_));
      slots_by_owner_ = apply_group_owners(slots_by_owner_, groups);
    }
    SLOTKV_RETURN_IF_ERROR(report_import_fit(context_, cluster_, slots_by_owner_, destination_id_));
    if (context_.counters.skipped_count > 0 && !options_.skips_unsupported) {
      return make_error("the source has {} unsupported items. --skip-unsupported omits them",
                        context_.counters.skipped_count.load());
    }
    return {};
  }

  void set_witnesses() {
    constexpr size_t kMaxUndividedBytes = 4 * kKiB;
    const SlotWitnesses witnesses = context_.source_keys.make_witnesses(context_.slots);
    target_->set_witnesses(witnesses);
    // Otherwise the origins of repeated resumptions would displace that of the first run.
    if (context_.slots != options_.slots && witnesses.encode_bytes().size() > kMaxUndividedBytes) {
      const auto loader_slots = slots_by_owner_ | std::views::values;
      target_->set_witness_bands(plan_witness_bands({loader_slots.begin(), loader_slots.end()}));
    }
  }

  Status load_spool() {
    // The first PSYNC of a server changes its replication ID.
    for (const ShardReader& reader : readers_) {
      if (!reader.get_replication_id().empty()) {
        target_->add_source_hint(reader.get_replication_id());
      }
    }
    // No other source can change between runs: the content identifies files, and --follow verifies
    // offsets.
    if (!readers_.empty() && !options_.follows_source) {
      set_witnesses();
    }
    SLOTKV_RETURN_IF_ERROR(restore_groups_before_keys());
    for (const auto& [owner_id, slots] : slots_by_owner_) {
      SlotLoader& loader =
          loaders_.emplace_back(context_, *target_, cutover_ ? &*cutover_ : nullptr, slots,
                                destination_id_, destination_id_ ? slots_by_owner_.size() : 1);
      context_.tasks.start_task([&loader] { return loader.load_slots(); });
    }
    ProgressReporter progress(context_);
    if (cutover_) {
      SLOTKV_RETURN_IF_ERROR(wait_for_cutover(progress));
      SLOTKV_RETURN_IF_ERROR(check_no_earlier_copy());
      SLOTKV_RETURN_IF_ERROR(cutover_->pause_and_drain());
    }
    SLOTKV_RETURN_IF_ERROR(wait_for_loaders(progress, &SlotLoader::is_finished));
    SLOTKV_RETURN_IF_ERROR(target_->verify_origins());
    return cutover_ ? cutover_->finish_cutover() : Status{};
  }

  Status wait_for_cutover(ProgressReporter& progress) {
    SLOTKV_RETURN_IF_ERROR(wait_for_loaders(progress, &SlotLoader::is_caught_up));
    uint64_t deferred_bytes = 0;
    for (const SlotLoader& loader : loaders_) {
      deferred_bytes += loader.get_deferred_bytes();
    }
    if (deferred_bytes > 0) {
      print_warning("about {} exceeds the import budget, and is sent while the source is paused",
                    format_byte_size(deferred_bytes));
    }
    if (options_.cutover_file.empty()) {
      return {};
    }
    print_line("Following the source. Create {} to cut over", options_.cutover_file);
    SLOTKV_RETURN_IF_ERROR(context_.tasks.wait_until([this] {
      cutover_->observe_source();
      std::error_code ignored;
      return std::filesystem::exists(options_.cutover_file, ignored);
    }));
    return wait_for_loaders(progress, &SlotLoader::is_caught_up);
  }

  Status wait_for_loaders(ProgressReporter& progress, bool (SlotLoader::*condition)() const) {
    return context_.tasks.wait_until([&] {
      progress.report_loading();
      return std::ranges::all_of(loaders_, condition);
    });
  }

  void print_summary(Duration elapsed) const {
    const ImportCounters& counters = context_.counters;
    print_line("Imported {} keys into {} slots with {} jobs in {:.1f} s",
               counters.published_key_count.load(), counters.published_slot_count.load(),
               counters.published_job_count.load(), std::chrono::duration<double>(elapsed).count());
    context_.conflicts.print_report();
    if (counters.excluded_key_count > 0) {
      print_line("Omitted {} keys that are not selected", counters.excluded_key_count.load());
    }
    if (counters.skipped_count > 0) {
      print_warning("skipped {} unsupported items", counters.skipped_count.load());
    }
  }

  ClusterClient& cluster_;
  const ImportOptions& options_;
  ImportContext context_;

  std::vector<FileSource> file_sources_;
  size_t file_count_ = 0;
  uint64_t file_bytes_ = 0;
  SourceTopology topology_;
  client::ConnectionOptions source_options_{.reply_timeout = 30s};
  std::vector<SourceShard> read_shards_;
  std::deque<ShardReader> readers_;
  std::atomic<size_t> pending_snapshot_count_ = 0;
  std::atomic<bool> should_stop_following_ = false;
  std::optional<ImportHistory> initial_history_;  // Until plan_import.
  EarlierRuns earlier_runs_;
  std::optional<Cutover> cutover_;

  ShardId destination_id_;
  std::optional<TargetCluster> target_;
  std::map<ShardId, SlotSet> slots_by_owner_;
  SlotSet reserved_slots_;
  std::vector<SlotGroup> missing_groups_;  // Those of a backup that the target does not have yet.
  std::deque<SlotLoader> loaders_;
};

}  // namespace

Status run_import(ClusterClient& cluster, const ImportOptions& options) {
  raise_descriptor_limit();  // Each shard of the source takes up to three connections.
  return Importer(cluster, options).import_source();
}

}  // namespace slotkv::cli
