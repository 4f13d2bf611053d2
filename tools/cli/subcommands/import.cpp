// An import first spools and verifies the whole source, and only then opens jobs. So a truncated,
// corrupt or unsupported source publishes nothing, however many jobs it would need.

#include <random>

#include "cli/cluster/selector.h"
#include "cli/cluster/slot_groups.h"
#include "cli/console.h"
#include "cli/import/file_source.h"
#include "cli/import/fit_report.h"
#include "cli/import/group_placement.h"
#include "cli/import/key_conflicts.h"
#include "cli/import/progress_reporter.h"
#include "cli/import/slot_loader.h"
#include "cli/import/source_clock.h"
#include "cli/import/source_url.h"
#include "cli/subcommands/subcommands.h"
#include "client/stop_signal.h"
#include "runtime/socket/tcp_socket.h"
#include "util/slot_filter.h"

namespace slotkv::cli {
namespace {

constexpr Feature kClampedReadCountsFeature{"clamped read counts of imports", kFormatVersion5};

class Importer {
 public:
  Importer(ClusterClient& cluster, ImportOptions options)
      : cluster_(cluster),
        options_(std::move(options)),
        context_{options_, cluster.get_timeout(), options_.slots},
        target_(cluster) {}

  Status import_source() {
    const MonotonicTime start_time = read_monotonic_clock();
    if (!options_.target_shard_selector.empty()) {
      SLOTKV_ASSIGN_OR_RETURN(destination_id_,
                              select_shard(cluster_, options_.target_shard_selector));
    }
    const bool reads_files = std::ranges::none_of(options_.sources, is_url);
    SLOTKV_RETURN_IF_ERROR(reads_files ? open_files() : discover_servers());
    SLOTKV_RETURN_IF_ERROR(context_.spool.open_file(options_.spool_directory));

    client::install_stop_signal_handler();
    std::random_device random;
    const uint64_t run_id = std::uniform_int_distribution<uint64_t>(1, INT64_MAX)(random);
    claims_.emplace(
        target_, context_.tasks, context_.timeout,
        make_run_request(options_, source_location_, destination_id_, run_id,
                         std::chrono::floor<Milliseconds>(std::chrono::system_clock::now())));
    if (const Status status = copy_slots(); !status) {
      claims_->release_claims(options_.slots);
      return status;
    }
    if (options_.is_dry_run) {
      return {};
    }
    print_summary(read_monotonic_clock() - start_time);
    return restore_groups(/*pinned_slots=*/{});
  }

 private:
  Status copy_slots() {
    SLOTKV_RETURN_IF_ERROR(plan_import());
    Status status = spool_source();
    if (status) {
      status = skip_finished_slots();
    }
    if (status) {
      status = check_conflicts();
    }
    if (status) {
      status = context_.libraries.plan_libraries(context_, target_, *claims_);
    }
    if (options_.is_dry_run) {
      context_.tasks.report_status(status);
      SLOTKV_RETURN_IF_ERROR(context_.tasks.join_tasks());
      return report_dry_run();
    }
    context_.tasks.report_status(status ? load_spool() : status);
    should_stop_following_ = true;
    if (const Status outcome = context_.tasks.join_tasks(); !outcome) {
      if (!claims_->may_have_published()) {
        context_.libraries.revert_libraries(context_, target_, *claims_);
      }
      if (cutover_) {
        cutover_->abandon_cutover(/*has_finished_slots=*/context_.slots != options_.slots);
      }
      print_line("Stopped with {} of {} slots published",
                 context_.counters.published_slot_count.load(), context_.slots.count_slots());
      context_.conflicts.print_report();
      return outcome.get_error();
    }
    return {};
  }

  // The source can have renamed a key into a slot that the interrupted run has finished. So
  // --resume selects those slots too, and then verifies and skips them. Returns the added ones.
  Result<SlotSet> select_finished_slots() {
    if (!options_.resumes_run || options_.slots.count_slots() == kSlotCount) {
      return SlotSet{};
    }
    if (options_.allows_incomplete_files) {
      print_warning("finished slots outside --slots are not compared with the source");
      return SlotSet{};
    }
    Result<InterruptedSlots> interrupted = claims_->fetch_interrupted_slots(options_.slots);
    if (!interrupted) {
      return make_error(
          "cannot find the finished slots of the interrupted run: {}. --allow-incomplete reads "
          "only the records of --slots",
          interrupted.get_error().message);
    }
    SlotSet added_slots = interrupted->finished_slots;
    added_slots.erase_set(options_.slots);
    options_.slots.insert_set(added_slots);
    context_.slots = options_.slots;
    if (!topology_.shards.empty() && !options_.follows_source) {
      context_.slots.insert_set(interrupted->digested_slots);
    }
    return added_slots;
  }

  Status plan_import() {
    SLOTKV_ASSIGN_OR_RETURN(const SlotSet added_slots, select_finished_slots());
    SLOTKV_RETURN_IF_ERROR(claims_->claim_slots(options_.slots, options_.is_dry_run));
    const RunPlan& plan = claims_->get_plan();
    if (plan.pending_slots.overlaps(added_slots)) {
      return make_error(
          "nothing was copied, because slots {} of the interrupted run are no longer finished. "
          "Add them to --slots",
          sanitize_text(format_slot_set(intersect_slots(plan.pending_slots, added_slots))));
    }
    // Only the source's content shows whether another address or path had the same data, and
    // whether the missing groups belong to the finished slots.
    const RunRequest& request = claims_->get_request();
    if (missing_groups_.empty() &&
        request.resumed_source_digests == std::set{request.description.source_digest}) {
      SLOTKV_RETURN_IF_ERROR(check_has_pending_slots());
    }
    create_readers();
    if (options_.follows_source) {
      context_.slots = plan.pending_slots;
      context_.target_clamps_read_counts =
          static_cast<bool>(check_feature_enabled(cluster_, kClampedReadCountsFeature));
      cutover_.emplace(options_, target_, readers_,
                       SourceMembers(context_, topology_, source_options_),
                       list_finished_slots(plan));
      SLOTKV_RETURN_IF_ERROR(cutover_->verify_source());
      warn_of_unselected_fenced_slots();
    }
    SLOTKV_RETURN_IF_ERROR(find_moving_groups());
    SLOTKV_RETURN_IF_ERROR(check_clocks());
    return inspect_target();
  }

  Status check_clocks() {
    return check_source_clocks(read_shards_, source_options_, target_, options_.slots,
                               context_.timeout);
  }

  // Only --follow can verify that the source has not changed since its slots were finished.
  Status check_has_pending_slots() const {
    if (claims_->get_plan().pending_slots.is_empty() && !options_.follows_source) {
      return make_error(
          "nothing was copied, because an earlier run has finished all {} slots. --restart --merge "
          "copies the keys that the target lacks, and --restart --replace also overwrites its "
          "keys. Neither deletes a key: for an exact copy, empty those slots first",
          options_.slots.count_slots());
    }
    return {};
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
    for (const std::string& path : options_.sources) {
      std::error_code ignored;
      source_location_ +=
          (source_location_.empty() ? "" : " ") +
          (std::filesystem::absolute(path, ignored) / "").lexically_normal().parent_path().string();
    }
    if (!listing.restore_point.empty()) {
      source_location_ += " " + listing.restore_point;
    }
    has_generated_files_ = listing.is_generated;
    return options_.keys.patterns.empty() ? select_backup_groups(listing.slot_groups) : Status{};
  }

  Status discover_servers() {
    if (options_.sources.size() > 1) {
      return Error{"--from takes either one URL or any number of files"};
    }
    if (options_.until_time || options_.event_time) {
      return Error{"--until and --before need files, because a server has only its present state"};
    }
    SLOTKV_ASSIGN_OR_RETURN(SourceNode seed, SourceNode::parse_url(options_.sources.front(),
                                                                   options_.source_credentials));
    source_options_ = seed.get_options();
    source_location_ = format_endpoint(seed.get_endpoint());
    SLOTKV_ASSIGN_OR_RETURN(topology_, seed.fetch_topology());

    SlotSet unowned_slots = options_.slots;
    for (const SourceShard& shard : topology_.shards) {
      unowned_slots.erase_set(shard.slots);
    }
    if (!unowned_slots.is_empty()) {
      return make_error("no node of the source owns slots {}. Select the others with --slots",
                        sanitize_text(format_slot_set(unowned_slots)));
    }
    return {};
  }

  // The target's own groups win.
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
      SLOTKV_ASSIGN_OR_RETURN(slots_by_owner_, target_.group_by_owner(context_.slots));
    }
    return {};
  }

  uint64_t compute_source_digest() {
    if (has_generated_files_) {
      return claims_->get_request().description.source_digest;
    }
    return readers_.empty() ? compute_content_digest(file_sources_)
                            : context_.spool.compute_digest(context_.slots);
  }

  // Slots of two instants can both lack a key that was renamed between them.
  Status check_source_is_unchanged(uint64_t digest) const {
    const RunPlan& plan = claims_->get_plan();
    SLOTKV_ASSIGN_OR_RETURN(SlotSet changed_slots,
                            find_changed_slots(claims_->get_request(), plan, digest));
    if (!changed_slots.is_empty() && !readers_.empty()) {
      changed_slots.erase_set(find_current_slots(
          plan, [this](const SlotSet& slots) { return context_.spool.compute_digest(slots); }));
    }
    if (changed_slots.is_empty()) {
      return {};
    }
    return context_.report_incomplete(format_text(
        "the source's content or --slots has changed since slots {} were imported, so --resume can "
        "miss a renamed key or a part of a transaction. For an exact copy, empty the imported "
        "slots and use --restart",
        sanitize_text(format_slot_set(changed_slots))));
  }

  // Without --follow, the finished slots have been spooled too, to detect changes of the source.
  Status skip_finished_slots() {
    const RunPlan& plan = claims_->get_plan();
    const uint64_t digest = compute_source_digest();
    claims_->set_content_digest(digest);
    SlotSet skipped_slots = options_.slots;
    skipped_slots.erase_set(plan.pending_slots);
    if (skipped_slots.is_empty()) {
      return {};
    }
    if (!options_.follows_source) {
      SLOTKV_RETURN_IF_ERROR(check_source_is_unchanged(digest));
    }
    // An earlier run may have stopped before adding the groups of the slots that it has finished.
    if (!options_.is_dry_run) {
      SLOTKV_RETURN_IF_ERROR(restore_groups(/*pinned_slots=*/plan.pending_slots));
    }
    SLOTKV_RETURN_IF_ERROR(check_has_pending_slots());
    print_warning(
        "skipping {} slots ({}) that an earlier run has finished. Later writes to them on the "
        "source {}. --restart imports them again",
        skipped_slots.count_slots(), sanitize_text(format_slot_set(skipped_slots)),
        options_.follows_source ? "fail this run" : "are not copied");
    SLOTKV_ASSIGN_OR_RETURN(const TargetRecords records, claims_->fetch_records(skipped_slots));
    SlotSet emptied_slots = records.imports.imported_slots;
    emptied_slots.erase_set(records.populated_slots);
    if (!emptied_slots.is_empty()) {
      print_warning(
          "the imported keys of the skipped slots {} have all expired or been deleted in the "
          "target",
          sanitize_text(format_slot_set(emptied_slots)));
    }
    if (!options_.follows_source) {
      SlotSet compared_slots = std::exchange(context_.slots, plan.pending_slots);
      compared_slots.erase_set(plan.pending_slots);
      for (const Slot slot : compared_slots.list_slots()) {
        context_.spool.clear_slot(slot);
      }
    }
    return {};
  }

  Status check_conflicts() {
    if (options_.replaces_keys || options_.merges_imports) {
      return {};
    }
    SLOTKV_ASSIGN_OR_RETURN(const TargetRecords records, claims_->fetch_records(context_.slots));
    return check_no_key_conflicts(context_, target_, records.populated_slots);
  }

  // A cut-over also pauses and follows the source shards whose slots are all finished.
  void create_readers() {
    for (const SourceShard& shard : topology_.shards) {
      if (shard.slots.overlaps(context_.slots)) {
        read_shards_.push_back(shard);
        context_.followed_shard_slots.push_back(shard.slots);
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
    return check_moves_whole_groups(context_.moving_groups, claims_->get_plan().pending_slots);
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
    SLOTKV_ASSIGN_OR_RETURN(slots_by_owner_,
                            target_.group_by_owner(claims_->get_plan().pending_slots));
    for (const auto& [owner_id, slots] : slots_by_owner_) {
      const Result<NodeState> state = cluster_.fetch_primary_state(owner_id);
      if (!state) {
        continue;
      }
      if (destination_id_ && destination_id_ != owner_id && state->reserved_slots.overlaps(slots)) {
        return make_error("slots {} are reserved, and cannot move until they are imported",
                          sanitize_text(format_slot_set(state->reserved_slots)));
      }
      reserved_slots_.insert_set(state->reserved_slots);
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

  Status load_spool() {
    SLOTKV_RETURN_IF_ERROR(restore_groups_before_keys());
    for (const auto& [owner_id, slots] : slots_by_owner_) {
      SlotLoader& loader =
          loaders_.emplace_back(context_, target_, *claims_, cutover_ ? &*cutover_ : nullptr, slots,
                                destination_id_, destination_id_ ? slots_by_owner_.size() : 1);
      context_.tasks.start_task([&loader] { return loader.load_slots(); });
    }
    ProgressReporter progress(context_);
    if (cutover_) {
      SLOTKV_RETURN_IF_ERROR(wait_for_cutover(progress));
      // A run that fails from the pause on can leave its source fenced.
      SLOTKV_RETURN_IF_ERROR(check_conflicts());
      SLOTKV_RETURN_IF_ERROR(context_.libraries.update_plan(context_, target_));
      SLOTKV_RETURN_IF_ERROR(claims_->verify_claims(context_.slots));
      SLOTKV_RETURN_IF_ERROR(check_clocks());
      SLOTKV_RETURN_IF_ERROR(cutover_->pause_and_drain());
    }
    SLOTKV_RETURN_IF_ERROR(wait_for_loaders(progress, &SlotLoader::is_finished));
    SLOTKV_RETURN_IF_ERROR(claims_->verify_records(options_.slots));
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
  ImportOptions options_;  // `slots` grows in select_finished_slots.
  ImportContext context_;
  TargetCluster target_;
  std::optional<RunClaims> claims_;

  std::string source_location_;  // Its address or its paths.
  std::vector<FileSource> file_sources_;
  bool has_generated_files_ = false;
  size_t file_count_ = 0;
  uint64_t file_bytes_ = 0;
  SourceTopology topology_;
  client::ConnectionOptions source_options_{.reply_timeout = 30s};
  std::vector<SourceShard> read_shards_;
  std::deque<ShardReader> readers_;
  std::atomic<size_t> pending_snapshot_count_ = 0;
  std::atomic<bool> should_stop_following_ = false;
  std::optional<Cutover> cutover_;

  ShardId destination_id_;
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
