"""Drives migrations and imports through their commands."""

from collections.abc import Mapping, Sequence
from typing import Any

from checker.resp import Argument, Client, Reply, ReplyError, convert_to_dict
from checker.transfer_worker import TERMINAL_MIGRATION_STATES
from harness.cluster import Cluster, Shard
from harness.keys import execute_in_batches
from harness.node import Node
from harness.waiting import wait_until

PAUSED_SLOTS_SETTING = "debug-paused-handoff-slots"
TRANSFER_GAUGES = (
    "import_jobs",
    "import_sources",
    "importing_slots",
    "migrating_slots",
    "import_memory_bytes",
)


def start_migration(source: Shard, target: Shard, slots: Sequence[int]) -> None:
    slot_set = set(slots)
    bounds = [slot for slot in slots for step in (-1, 1) if slot + step not in slot_set]
    target_id = target.wait_for_primary().get_id()
    source.wait_for_primary().execute(
        "CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", *bounds, "NODE", target_id
    )


def get_migration_states(shard: Shard) -> list[str]:
    jobs = shard.wait_for_primary().execute("CLUSTER", "GETSLOTMIGRATIONS")
    return [convert_to_dict(job)["state"] for job in jobs]


def wait_for_migrations(*shards: Shard) -> None:
    wait_until(
        lambda: all(set(get_migration_states(s)) <= TERMINAL_MIGRATION_STATES for s in shards),
        "every migration has ended",
        timeout=90,
    )


def migrate_slots(source: Shard, target: Shard, slots: Sequence[int]) -> None:
    """Runs a migration, which must succeed."""
    start_migration(source, target, slots)
    wait_for_migrations(source, target)
    assert set(slots) <= set(target.get_slots()), f"job states: {get_migration_states(source)}"


def run_setslot(shard: Shard, slot: int, action: str, named_shard: Shard | None = None) -> None:
    """Sends CLUSTER SETSLOT to the primary of `shard`, naming the primary of `named_shard`."""
    node_ids = [named_shard.wait_for_primary().get_id()] if named_shard else []
    shard.wait_for_primary().execute("CLUSTER", "SETSLOT", slot, action, *node_ids)


def set_slot_migrating(source: Shard, target: Shard, slot: int) -> None:
    """Migrates `slot` until it is frozen and prepared, where it stays until resume_handoffs."""
    primary = source.wait_for_primary()
    paused_slots = primary.execute("CONFIG", "GET", PAUSED_SLOTS_SETTING)[1]
    set_paused_slots(source, f"{paused_slots},{slot}".lstrip(","))
    start_migration(source, target, [slot])

    def is_paused() -> bool:
        newest_job = convert_to_dict(primary.execute("CLUSTER", "GETSLOTMIGRATIONS")[0])
        return PAUSED_SLOTS_SETTING in newest_job["message"]

    wait_until(is_paused, f"the handoff of slot {slot} is paused")


def set_paused_slots(shard: Shard, slots: str) -> None:
    for node in shard.nodes:
        if node.is_running():
            node.execute("CONFIG", "SET", PAUSED_SLOTS_SETTING, slots)


def resume_handoffs(source: Shard) -> None:
    set_paused_slots(source, "")


def finish_handoff(source: Shard, target: Shard, slot: int) -> None:
    """Resumes the job of set_slot_migrating, and waits until `target` serves `slot`."""
    resume_handoffs(source)
    run_setslot(source, slot, "NODE", target)


def get_nonzero_gauges(node: Node) -> dict[str, int]:
    info = node.get_info("import")
    return {name: info[name] for name in TRANSFER_GAUGES if info[name] != 0}


def wait_until_transfers_released(cluster: Cluster, timeout: float = 60) -> None:
    """Waits until the gauges of INFO import are zero on every running node."""
    nodes = [node for node in cluster.nodes if node.is_running()]
    try:
        wait_until(lambda: not any(map(get_nonzero_gauges, nodes)), "gauges are zero", timeout)
    except AssertionError as error:
        error.add_note(str({node: get_nonzero_gauges(node) for node in nodes}))
        raise


def get_import_status(shard: Shard, job_id: str = "job") -> dict[str, Any]:
    return convert_to_dict(shard.wait_for_primary().execute("IMPORT", "STATUS", job_id))


def wait_for_import_state(shard: Shard, state: str, job_id: str = "job") -> None:
    wait_until(lambda: get_import_status(shard, job_id)["state"] == state, f"{job_id} is {state}")


class ImportSource:
    """Opens an import job on `client` and numbers the commands of one of its sources."""

    def __init__(
        self,
        client: Client,
        slots: range,
        *begin_options: str,
        job_id: str = "job",
        name: str = "source",
    ) -> None:
        self.client = client
        self.job_id = job_id
        self.applied_count = 0
        self._apply_prefix = ("IMPORT", "APPLY", job_id, name)
        client.execute("IMPORT", "BEGIN", job_id, "SLOTSRANGE", slots[0], slots[-1], *begin_options)

    def try_apply(self, *command: Argument) -> Reply:
        reply = self.client.try_execute(*self._apply_prefix, self.applied_count + 1, *command)
        if not isinstance(reply, ReplyError):
            self.applied_count += 1
        return reply

    def apply_strings(self, values: Mapping[str, str]) -> None:
        items = enumerate(values.items(), start=self.applied_count + 1)
        execute_in_batches(
            self.client, [[*self._apply_prefix, sequence, "SET", *item] for sequence, item in items]
        )
        self.applied_count += len(values)

    def try_commit(self) -> Reply:
        return self.client.try_execute("IMPORT", "COMMIT", self.job_id, self.applied_count)
