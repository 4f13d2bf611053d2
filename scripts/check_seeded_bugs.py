"""Shows that simulation detects faults: links its programs with one seeded bug at a time."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
BUILD_DIRECTORY = REPOSITORY / "build" / "release"
SIMULATOR = "bin/slotkv-simulate"
UNIT_TESTS = {name: f"tests/bin/{name}_test" for name in ("wal", "node", "proxy", "replication")}


@dataclass(frozen=True)
class SeededBug:
    name: str
    path: str
    correct_code: str
    faulty_code: str
    # The simulator's --only, for a bug that needs features which few seeds draw together.
    features: str = ""
    # For a bug that random seeds miss: a key of UNIT_TESTS, a colon and a --gtest_filter.
    unit_tests: str = ""
    # For a bug in a header: the only source file that is compiled with it.
    translation_unit: str = ""

    def apply_to_source(self) -> str:
        source = (REPOSITORY / self.path).read_text()
        if (count := source.count(self.correct_code)) != 1:
            raise ValueError(f"{self.name}: {self.path} has {count} matches of correct_code, not 1")
        return source.replace(self.correct_code, self.faulty_code)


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
        "std::min({durable_index, quorum_index,",
        "std::max({durable_index, quorum_index,",
    ),
    SeededBug(
        "acknowledge-without-sync",
        "src/wal/segment_writer.cpp",
        "options_.durability == Durability::kFsync || requires_sync || is_overwriting_tail;",
        "false;",
    ),
    SeededBug(
        "read-without-quorum-round",
        "src/node/commit_pipeline.cpp",
        "*batch.round <= log.get_confirmed_round()",
        "true",
        unit_tests="node:*",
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
        "old-disk,empty-disk,recent-copy,kill-process,pause-process,isolate-node",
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
        translation_unit="src/commands/command_table.cpp",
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
        unit_tests="node:*",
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
        unit_tests="node:*",
    ),
    SeededBug(
        "read-index-without-quorum",
        "src/replication/leader.cpp",
        " || !has_quorum(log_, is_in_term)",
        "",
        unit_tests="replication:CommitTest.DeposedPrimaryGivesALearnerNoReadIndex",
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
        "seal-uncommitted-write",
        "src/transfer/migration_source_copy.cpp",
        " || session.copied_index > context_.environment.commit_index",
        "",
        unit_tests="node:*MigrationCopyKeepsNoPart*",
    ),
    SeededBug(
        "plan-ignores-copy-position",
        "src/placement/recovery_planner.cpp",
        "copy.version.position, copy.origin",
        "OwnerPosition{}, copy.origin",
        unit_tests="node:*/LaggingSurvivorTest.*",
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
        "flush",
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
        unit_tests="replication:*",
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
        unit_tests="wal:*",
    ),
    SeededBug(
        "ignore-lost-writes",
        "src/wal/data_directory.cpp",
        "if (stored.has_lost_writes && trust != DiskTrust::kEmpty) {",
        "if (false) {",
        unit_tests="wal:*",
    ),
    SeededBug(
        "join-writes-of-later-state",
        "src/wal/stored_log.cpp",
        " || header.state_generation > log.state.generation",
        "",
        unit_tests="wal:*",
    ),
    SeededBug(
        "activate-outdated-export",
        "src/wal/data_directory.cpp",
        "if (is_export_cancelled(log_export)) {",
        "if (false) {",
        unit_tests="wal:*",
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
        unit_tests="wal:*",
    ),
    SeededBug(
        "trust-old-shared-log",
        "src/wal/shared_log.cpp",
        " || (has_marker && marker->batch_count > contents.sequence)",
        "",
        unit_tests="wal:*",
    ),
    SeededBug(
        "trust-shared-log-without-marker",
        "src/wal/shared_log.cpp",
        "contents.partitions.mark_unverified();",
        "",
        unit_tests="wal:*",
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
        "std::max(state.position, position);\n  circuit.last_progress_time",
        "state.position; circuit.last_progress_time",
    ),
    SeededBug(
        "proxy-forgets-position-on-migration",
        "src/proxy/routing_table.cpp",
        "owner.min_position = kUnknownReadPosition;",
        "",
        unit_tests="proxy:*",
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
        unit_tests="proxy:*",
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
        "if (holders.empty())",
        "if (holders.empty() || part == nullptr)",
        "cross-shard",
    ),
    SeededBug(
        "expiry-ignores-read-lock",
        "src/execution/executor_locks.cpp",
        "has_expired = has_expired_parts(make_key_reader(), key)",
        "has_expired = false",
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


def load_build_steps() -> list[dict[str, str]]:
    """Builds the unmodified programs. Returns the `command`, `file` and `output` of each step."""
    subprocess.run(["cmake", "--preset", "release"], cwd=REPOSITORY, check=True)
    subprocess.run(["ninja", SIMULATOR, *UNIT_TESTS.values()], cwd=BUILD_DIRECTORY, check=True)
    steps: list[dict[str, str]] = json.loads(
        subprocess.check_output(["ninja", "-t", "compdb"], cwd=BUILD_DIRECTORY)
    )
    return [step for step in steps if "_analysis.dir" not in step["output"]]


class FaultyBuild:
    """Links programs with one faulty object file, which takes precedence over its library's."""

    def __init__(self, bug: SeededBug, steps: list[dict[str, str]], output_directory: Path) -> None:
        self._steps = steps
        self._output_directory = output_directory
        self._object_path = output_directory / "faulty.o"
        faulty_path = output_directory / bug.path
        faulty_path.parent.mkdir(parents=True)
        faulty_path.write_text(bug.apply_to_source())
        source = str(REPOSITORY / (bug.translation_unit or bug.path))
        step = next(step for step in steps if step["file"] == source)
        command = step["command"].replace(step["output"], str(self._object_path))
        if not bug.translation_unit:
            command = command.replace(source, str(faulty_path))
        self._run_step(f"{command} -w -iquote {output_directory / 'src'}")

    def link_program(self, target: str) -> str:
        program_path = self._output_directory / Path(target).name
        command = next(step["command"] for step in self._steps if step["output"] == target)
        self._run_step(command.replace(f"-o {target}", f"{self._object_path} -o {program_path}"))
        return str(program_path)

    @staticmethod
    def _run_step(command: str) -> None:
        environment = os.environ | {"CCACHE_DISABLE": "1"}
        subprocess.run(command, shell=True, cwd=BUILD_DIRECTORY, env=environment, check=True)


def find_failure(command: list[str], line_prefixes: tuple[str, ...]) -> str | None:
    """Runs `command`. If it fails, returns its first output line with one of `line_prefixes`."""
    result = subprocess.run(
        command,
        cwd=BUILD_DIRECTORY,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
        check=False,
    )
    if result.returncode == 0:
        return None
    lines = (line for line in result.stdout.splitlines() if line.startswith(line_prefixes))
    return next(lines, f"{Path(command[0]).name} exited with {result.returncode}")


def find_first_violation(
    bug: SeededBug, steps: list[dict[str, str]], seed_count: int
) -> str | None:
    with tempfile.TemporaryDirectory() as output_directory:
        build = FaultyBuild(bug, steps, Path(output_directory))
        if bug.unit_tests:
            name, test_filter = bug.unit_tests.split(":", maxsplit=1)
            flags = ["--gtest_fail_fast", f"--gtest_filter={test_filter}"]
            return find_failure([build.link_program(UNIT_TESTS[name]), *flags], ("[  FAILED  ]",))
        flags = ["--count", str(seed_count), "--max-failures", "1", "--threads", "1"]
        if bug.features:
            flags += ["--only", bug.features]
        return find_failure([build.link_program(SIMULATOR), *flags], ("seed ", "../"))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=[bug.name for bug in SEEDED_BUGS])
    parser.add_argument("--seed-count", type=int, default=3000, help="most seeds for one bug")
    options = parser.parse_args()

    bugs = [bug for bug in SEEDED_BUGS if options.only is None or bug.name in options.only]
    steps = load_build_steps()

    def check_bug(bug: SeededBug) -> bool:
        violation = find_first_violation(bug, steps, options.seed_count)
        print(f"{bug.name}: {(violation or 'NOT DETECTED')[:150]}", flush=True)
        return violation is not None

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        return 0 if all(list(executor.map(check_bug, bugs))) else 1


if __name__ == "__main__":
    sys.exit(main())
