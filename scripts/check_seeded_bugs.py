"""Shows that simulation detects faults: seeds one bug at a time into a copy of the sources."""

import argparse
import os
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
WORK_DIRECTORY = REPOSITORY / "build" / "seeded-bugs"


@dataclass(frozen=True)
class SeededBug:
    name: str
    path: str
    correct_code: str
    faulty_code: str
    # The simulator's --only, for a bug that needs features which few seeds draw together.
    features: str = ""


SEEDED_BUGS = (
    SeededBug(
        "keep-cache-of-moved-slot",
        "src/pubsub/tracking_table.cpp",
        "can_hold_keys(effect.status.state)",
        "true",
        "tracking",
    ),
    SeededBug(
        "keep-cache-of-closed-channel",
        "src/proxy/tracking_relay.cpp",
        "[client_id, registration] : std::exchange(clients, {})",
        "[client_id, registration] : (clients = {})",
        "tracking,kill-process",
    ),
    SeededBug(
        "acknowledge-without-replica",
        "src/replication/leader.cpp",
        "std::min(durable_index, quorum_index)",
        "std::max(durable_index, quorum_index)",
    ),
    SeededBug(
        "acknowledge-without-sync",
        "src/wal/segment_writer.cpp",
        "if (options_.durability == Durability::kFsync || requires_sync || is_overwriting_tail) {",
        "if (false) {",
    ),
    SeededBug(
        "read-without-quorum-round",
        "src/node/commit_pipeline.cpp",
        "*batch.round <= log.get_confirmed_round()",
        "true",
    ),
    SeededBug(
        "redirect-unknown-write",
        "src/node/commit_pipeline.cpp",
        "batch.outcome == Outcome::kDiscarded || batch.round",
        "true",
    ),
    SeededBug(
        "vote-before-catch-up",
        "src/replication/recovery.cpp",
        "log_.get_entries().get_position(writer.get_durable_index()) >= *floor_",
        "true",
    ),
    SeededBug(
        "vote-for-shorter-log",
        "src/replication/election.cpp",
        "campaign_->is_pre_vote, log_.get_last()}",
        "campaign_->is_pre_vote, {log_.get_term() + 1, {}}}",
    ),
    SeededBug(
        "cached-slot",
        "src/storage/slot_key.h",
        "return {name, compute_slot(name), hash_bytes(name)};",
        'thread_local Slot slot; if (!name.ends_with("hold1")) { slot = compute_slot(name); }'
        "return {name, slot, hash_bytes(name)};",
    ),
    SeededBug(
        "missed-transaction-undo",
        "src/execution/executor.cpp",
        "keyspace_.roll_back_to(unit.savepoint);",
        "",
    ),
    SeededBug(
        "expiry-without-time-entry",
        "src/node/shard_replica.cpp",
        " || executor_.needs_time_entry()",
        "",
    ),
    SeededBug(
        "replica-read-without-barrier",
        "src/execution/executor.cpp",
        "log.compute_max_primary_time().value_or(kNoDeadline - 1ms)",
        "log.compute_max_primary_time() ? state_time_ : kNoDeadline - 1ms",
    ),
    SeededBug(
        "replica-scan-without-barrier",
        "src/execution/admission.cpp",
        "is_replica && requirements.is_keyspace_wide",
        "false",
    ),
    SeededBug(
        "replica-scan-ignores-deadlines",
        "src/storage/key_reader.cpp",
        "    depend_on_live_deadline(entry->get_deadline());\n    return false;",
        "    return false;",
    ),
    SeededBug(
        "read-index-without-quorum",
        "src/replication/leader.cpp",
        " || !has_quorum(log_, is_in_term)",
        "",
    ),
    SeededBug(
        "commit-without-claim",
        "src/transfer/slot_imports.cpp",
        "run.run_id == run_id && !run.is_done",
        "run_id != 0",
    ),
    SeededBug(
        "leaked-import-staging",
        "src/transfer/import_records.cpp",
        "context.keyspace.drop_staging(get_staging_id(job.number));",
        "",
    ),
    SeededBug(
        "send-uncommitted-decision",
        "src/node/commit_pipeline.cpp",
        "open_batch_.messages.push_back({recipient, channel});",
        "return peers_.send_parts(recipient, channel, parts);",
    ),
    SeededBug(
        "copier-drops-later-writes",
        "src/storage/effects/slot_copier_forwarding.cpp",
        "    forward_key_effect(effect, *key);",
        "",
    ),
    SeededBug(
        "copier-forwards-rename-blindly",
        "src/storage/effects/slot_copier_forwarding.cpp",
        "    forward_rename(effect, *key);",
        "forward_key_effect(effect, *key);",
    ),
    SeededBug(
        "migration-drops-flush",
        "src/storage/effects/slot_copier_forwarding.cpp",
        "if (effect.kind == EffectKind::kDeleteAllKeys) {",
        "if (false) {",
        "flush",
    ),
    SeededBug(
        "watch-survives-migration",
        "src/storage/effects/structural_mutation.cpp",
        "state.watches.signal_slot(slot, nullptr);",
        "",
    ),
    SeededBug(
        "waiter-survives-migration",
        "src/storage/effects/structural_mutation.cpp",
        "state.wait_queues.signal_slot(slot);",
        "",
        "queue",
    ),
    SeededBug(
        "proxy-repeats-blocking-pop",
        "src/proxy/request_pipeline.cpp",
        "request->state != State::kBlocked",
        "!request->may_block",
        "queue,proxy,kill-process",
    ),
    SeededBug(
        "time-trusts-a-clock-step",
        "src/replication/shard_clock.cpp",
        "const std::optional<TimeBounds> bounds =",
        "const auto bounds = estimate_ && !is_confirmed_"
        " ? TimeBounds{{*estimate_, *estimate_}, *estimate_} :",
    ),
    SeededBug(
        "time-trusts-a-clock-rate",
        "src/replication/shard_clock.cpp",
        "const std::optional<TimeBounds> bounds =",
        "const auto bounds = is_confirmed_ ? TimeBounds{{*estimate_, *estimate_}, *estimate_} :",
    ),
    SeededBug(
        "replica-ignores-message-delay",
        "src/replication/replicated_log.cpp",
        "return node_->get_shard_clock().compute_upper_bound();",
        "return !node_->get_shard_clock().compute_upper_bound() ? std::nullopt"
        " : std::optional(std::max(get_shard_time(), node_->get_clock().get_reading().wall));",
        "step-wall-clock,delay-links,kill-process,read-at-deadline",
    ),
    SeededBug(
        "replacement-removes-first",
        "src/replication/membership_change.cpp",
        "  target.replacement = MemberReplacement{old_id, new_id};",
        "target.replacement = MemberReplacement{old_id, new_id};"
        "std::ranges::find(target.members, old_id, &Member::id)->is_voter = false;",
    ),
    SeededBug(
        "repair-removes-first",
        "src/node/shard_repairer.cpp",
        "log_.start_repair(old_id, node.id, node.address)",
        "log_.remove_member(old_id)",
    ),
    SeededBug(
        "stop-confirmed-twice",
        "src/replication/stop_witness.cpp",
        "last_two == std::pair(stopped, successor)",
        "(successor || last_two.first)",
        "reboot-beside-dead-peer",
    ),
    SeededBug(
        "handoff-without-relay",
        "src/transfer/transfer_messenger.cpp",
        "return relay_message(sender, *std::move(message));",
        "return;",
        "single-fault,cut-shard-link",
    ),
    SeededBug(
        "cursor-ignores-hash-seed",
        "src/commands/data/scan_cursor.cpp",
        "encode_cursor(reader, position) == cursor",
        "true",
    ),
    SeededBug(
        "discarded-node-serves-after-timeout",
        "src/node/membership_check.cpp",
        "if (has_proof || ",
        "if (has_proof || query_count_ > kInitialQueryCount || ",
    ),
    SeededBug(
        "old-copy-passes-for-restart",
        "src/wal/data_directory.cpp",
        "  if (!is_same_run || ",
        "if (state.hard_state.is_active()) { return DiskTrust::kVerified; } if (!is_same_run || ",
    ),
    SeededBug(
        "release-unsuperseded-writes",
        "src/wal/common_log.cpp",
        "partition.release_writes_before(state.first_write);",
        "partition.release_writes_before(UINT64_MAX);",
    ),
    SeededBug(
        "ignore-lost-writes",
        "src/wal/data_directory.cpp",
        "if (stored.has_lost_writes && trust != DiskTrust::kEmpty) {",
        "if (false) {",
    ),
    SeededBug(
        "join-writes-of-later-state",
        "src/wal/stored_log.cpp",
        " || header.state_generation > log.state.generation",
        "",
    ),
    SeededBug(
        "activate-outdated-export",
        "src/wal/data_directory.cpp",
        "if (log_export.activation_count != activation_count_) {",
        "if (false) {",
    ),
    SeededBug(
        "skip-log-of-former-server",
        "src/wal/data_directory.cpp",
        "  if (is_foreign) {",
        "if (false) {",
        "move-crashed-nodes",
    ),
    SeededBug(
        "keep-entries-in-former-log",
        "src/wal/data_directory.cpp",
        "should_export = is_legacy || (is_foreign && !is_log_missing_);",
        "should_export = is_legacy;",
        "move-crashed-nodes,kill-process",
    ),
    SeededBug(
        "leave-without-export",
        "src/wal/data_directory.cpp",
        "    SLOTKV_RETURN_IF_ERROR(activate_export(log_export));",
        "",
        "move-node",
    ),
    SeededBug(
        "evict-without-export",
        "src/wal/stored_log.cpp",
        "status = export_absent_node(log, **file_system, state_store);",
        "return {};",
        "shared-servers,kill-process",
    ),
    SeededBug(
        "export-drops-later-writes",
        "src/wal/data_directory.cpp",
        "drop_writes_before(state, log_export.end_write);",
        "drop_writes_before(state, write_count_);",
        "shared-servers,kill-process",
    ),
    SeededBug(
        "acknowledge-failed-group-commit",
        "src/wal/data_directory.cpp",
        "status ? directory->update_marker() : status;",
        "status || directory != writes.front().directory ? directory->update_marker() : status;",
        "fail-common-log,kill-process",
    ),
    SeededBug(
        "truncate-by-newest-partition",
        "src/wal/common_log.cpp",
        "number = std::min(number, partition.extents.front().segment_number);",
        "number = partition.extents.front().segment_number;",
        "shared-servers,kill-process",
    ),
    SeededBug(
        "resume-feed-at-its-end",
        "src/pubsub/feed_producer.cpp",
        "response.cursor = request.header.cursor.value_or(FeedCursor{});",
        "response.cursor = end_cursor;",
    ),
    SeededBug(
        "accept-repeated-feed-response",
        "src/pubsub/feed_reader.cpp",
        "header.cursor == cursor_ &&",
        "",
    ),
    SeededBug(
        "ignore-missing-legacy-partition",
        "src/wal/data_directory.cpp",
        "DiskTrust::kUnverified) : DiskTrust::kDamaged;",
        "DiskTrust::kUnverified) : trust;",
    ),
    SeededBug(
        "trust-old-shared-log",
        "src/wal/shared_log.cpp",
        " || (has_marker && marker->batch_count > contents.sequence)",
        "",
    ),
    SeededBug(
        "trust-shared-log-without-marker",
        "src/wal/shared_log.cpp",
        "contents.partitions.mark_unverified();",
        "",
    ),
    SeededBug(
        "proxy-resends-write",
        "src/proxy/request_pipeline.cpp",
        "request->route.may_write && !is_clean && !request->is_refused",
        "false",
    ),
    SeededBug(
        "replica-drops-logged-replies",
        "src/storage/effects/structural_mutation.cpp",
        "state.applied_replies = effect.value;",
        "",
    ),
    SeededBug(
        "proxy-drops-read-position",
        "src/proxy/request_pipeline.cpp",
        "state.position = std::max(state.position, position);",
        "",
    ),
    SeededBug(
        "proxy-forgets-position-on-migration",
        "src/proxy/routing_table.cpp",
        "owner.min_position = kUnknownReadPosition;",
        "",
    ),
    SeededBug(
        "proxy-overtakes-moved-request",
        "src/proxy/request_pipeline_dispatch.cpp",
        "(is_reserved(shard) && !awaits_parts)",
        "false",
    ),
    SeededBug(
        "proxy-retries-overtaken-read",
        "src/proxy/request_pipeline_order.cpp",
        "later->shard != nullptr && must_precede(",
        "false && must_precede(",
    ),
    SeededBug(
        "proxy-ignores-lost-watch",
        "src/proxy/request_pipeline_dispatch.cpp",
        "!watch.is_lost || !request.ends_watch",
        "true",
    ),
    SeededBug(
        "decider-ignores-deleted-abort",
        "src/transaction/decider.cpp",
        "keyspace.get_transactions().get_peer(vote.participant_id).trimmed_sequence > vote.base",
        "false",
        "cross-shard,pause-process,stall-event-loop,delay-links",
    ),
    SeededBug(
        "decider-ignores-abort",
        "src/transaction/decider.cpp",
        "has_outcome(keyspace, vote.participant_id, vote.id, vote.base)",
        "false",
        "cross-shard,pause-process,stall-event-loop,delay-links",
    ),
    SeededBug(
        "decider-uses-outdated-export",
        "src/transaction/decider.cpp",
        "later_value.empty() ? value.effects : later_value",
        "value.effects",
        "cross-shard",
    ),
    SeededBug(
        "command-ignores-lock",
        "src/execution/executor_locks.cpp",
        "holders.empty()",
        "holders.empty() || part == nullptr",
        "cross-shard",
    ),
    SeededBug(
        "validation-ignores-change",
        "src/execution/executor_parts.cpp",
        "watch.has_changed(*writer_)",
        "false",
        "cross-shard",
    ),
    SeededBug(
        "validation-ignores-lock",
        "src/execution/executor_parts.cpp",
        "holders.front().mode != LockMode::kRead",
        "false",
        "cross-shard,delay-links,cut-shard-link",
    ),
    SeededBug(
        "handoff-ignores-lock",
        "src/transfer/transfer_context.cpp",
        "keyspace.get_transactions().drain_slots(slots, environment.shard_time)",
        "true",
        "cross-shard",
    ),
    SeededBug(
        "participant-never-queries",
        "src/transaction/outcome_exchange_participant.cpp",
        "if (prepare.is_overdue(environment_.shard_time))",
        "if (false)",
        "cross-shard",
    ),
)


def build_checks() -> Path:
    build_directory = WORK_DIRECTORY / "build" / "release"
    for command in (
        ["cmake", "--preset", "release", "-DCMAKE_CXX_FLAGS=-w"],
        [
            "cmake",
            "--build",
            str(build_directory),
            "--target",
            "slotkv-simulate",
            "wal_test",
            "node_test",
            "proxy_test",
            "replication_test",
            "-j",
            str(len(os.sched_getaffinity(0))),
        ],
    ):
        result = subprocess.run(
            command, cwd=WORK_DIRECTORY, capture_output=True, text=True, check=False
        )
        if result.returncode != 0:
            sys.exit(result.stdout + result.stderr)
    return build_directory


def list_failures(
    command: list[str], build_directory: Path, line_prefixes: tuple[str, ...]
) -> list[str]:
    """Runs `command`. If it fails, returns its output lines that have one of `line_prefixes`."""
    result = subprocess.run(
        command,
        cwd=build_directory,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
        check=False,
    )
    if result.returncode == 0:
        return []
    lines = [line for line in result.stdout.splitlines() if line.startswith(line_prefixes)]
    return lines or [f"{command[0]} exited with {result.returncode}"]


def find_first_violation(bug: SeededBug, seed_count: int) -> str | None:
    source_path = WORK_DIRECTORY / bug.path
    source = source_path.read_text()
    if (match_count := source.count(bug.correct_code)) != 1:
        sys.exit(f"{bug.name}: {bug.path} has {match_count} matches of {bug.correct_code!r}, not 1")
    source_path.write_text(source.replace(bug.correct_code, bug.faulty_code))
    try:
        build_directory = build_checks()
    finally:
        source_path.write_text(source)
    simulator = ["bin/slotkv-simulate", "--count", str(seed_count)]
    if bug.features:
        simulator += ["--only", bug.features]
    simulator += ["--max-failures", "1"]
    if failures := list_failures(simulator, build_directory, ("seed ", "../")):
        return failures[0]
    for name in ("wal_test", "node_test", "proxy_test", "replication_test"):
        if failures := list_failures([f"tests/bin/{name}"], build_directory, ("[  FAILED  ]",)):
            return failures[0]
    return None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=[bug.name for bug in SEEDED_BUGS])
    parser.add_argument("--seed-count", type=int, default=3000, help="most seeds for one bug")
    options = parser.parse_args()

    shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)
    shutil.copytree(
        REPOSITORY, WORK_DIRECTORY, ignore=shutil.ignore_patterns("build", ".*", "node_modules")
    )
    missed_count = 0
    for bug in SEEDED_BUGS:
        if options.only is None or bug.name in options.only:
            violation = find_first_violation(bug, options.seed_count)
            missed_count += violation is None
            print(f"{bug.name}: {(violation or 'NOT DETECTED')[:150]}", flush=True)
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
