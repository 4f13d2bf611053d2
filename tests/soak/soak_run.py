"""Runs rounds of checked load, transfers and faults on one cluster of two shards."""

import random
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from pathlib import Path

from faults.checked_load import CheckedLoad, audit_cluster
from faults.flapping_sources import FlappingSources
from harness import Cluster, Node, OnsaleRun, Shard, wait_until
from harness.transfers import migrate_slots, wait_for_migrations, wait_until_transfers_released
from soak.background_client import KEY_PREFIX, BackgroundClient
from soak.resource_sampler import ResourceSampler

# The recorder moves the first range. The on-sale moves the start of each shard's longest run of
# ONSALE_SLOTS, where the recorder has no register, so the recorder's ownership check stays valid.
MOVING_RANGES = (range(300), range(400, 550), range(8192, 8342))
ONSALE_SLOTS = "0-299,400-16383"
STATIONARY_RANGES = (range(2000, 2300), range(10_000, 10_300))  # One for each shard.
CATALOG_PREFIX = "seat:"
ROUNDS_PER_KILL = 2
SAMPLE_INTERVAL_SECONDS = 1
BACKGROUND_INTERVAL_SECONDS = 0.05

# Deletes the keys of the SCAN page at cursor ARGV[1], except those that will expire and those with
# the prefix ARGV[2] or ARGV[3]. Returns the next cursor.
SWEEP_SCRIPT = """
local page = redis.call('SCAN', ARGV[1], 'COUNT', 200)
for _, key in ipairs(page[2]) do
  local prefix = key:match('^[^:]*:')
  if prefix ~= ARGV[2] and prefix ~= ARGV[3] and redis.call('PTTL', key) == -1 then
    redis.call('DEL', key)
  end
end
return page[1]
"""


@dataclass(frozen=True)
class SoakOptions:
    round_seconds: float
    operation_rate: int
    catalog_key_count: int
    import_bytes_per_round: int
    flapping_connection_count: int


class SoakRun:
    """Only the last node of each shard is ever restarted."""

    def __init__(
        self,
        cluster: Cluster,
        sampler: ResourceSampler,
        options: SoakOptions,
        output_directory: Path,
        random_seed: int,
    ) -> None:
        self.totals: Counter[str] = Counter()
        self._cluster = cluster
        self._sampler = sampler
        self._options = options
        self._output_directory = output_directory
        self._generator = random.Random(random_seed)
        self._home_slots = [shard.get_slots() for shard in cluster.shards]

    def run_rounds(self, min_round_count: int, min_duration_seconds: float) -> None:
        start_time = time.monotonic()
        with self._run_background_tasks() as futures:
            while (
                self.totals["rounds"] < min_round_count
                or time.monotonic() - start_time < min_duration_seconds
            ):
                self._serve_onsale(self.totals["rounds"])
                self._restore_initial_state()
                self._report_round()
                for future in filter(Future.done, futures):
                    future.result()
        audit_cluster(self._cluster)

    @contextmanager
    def _run_background_tasks(self) -> Iterator[list[Future[None]]]:
        clients = [
            BackgroundClient(
                node, slots.stop, self._generator.getrandbits(32), node is shard.nodes[-1]
            )
            for shard, slots in zip(self._cluster.shards, STATIONARY_RANGES, strict=True)
            for node in shard.nodes
        ]
        tasks = [(client.run_iteration, BACKGROUND_INTERVAL_SECONDS) for client in clients]
        tasks.append((self._sampler.sample_under_load, SAMPLE_INTERVAL_SECONDS))
        with ExitStack() as stack:
            for client in clients:
                stack.callback(client.close)
            yield [stack.enter_context(_repeat_in_thread(*task)) for task in tasks]
        self.totals["watched_transactions"] = sum(client.committed_count for client in clients)

    def _serve_onsale(self, round_index: int) -> None:
        with closing(self._start_onsale(round_index)) as onsale:
            onsale.wait_until_started()
            recorder_flags = ("--rate", 500, "--transfers")
            load = CheckedLoad(self._cluster, onsale, self._output_directory, *recorder_flags)
            with closing(load):
                load.wait_until_started()
                self._inject_faults(round_index)
                onsale.process.wait(self._options.round_seconds + 180)
                result = load.check_replies()
        self.totals.update(result.onsale_totals)
        self.totals.update({f"recorded_{name}": n for name, n in result.history.coverage.items()})

    def _start_onsale(self, round_index: int) -> OnsaleRun:
        options = self._options
        return OnsaleRun(
            self._cluster.get_seed(),
            self._output_directory,
            f"--duration={options.round_seconds}",
            "--warmup=0",
            "--interval-ms=500",
            f"--rate={options.operation_rate}",
            "--batch-interval-us=4000",
            f"--random-seed={self._generator.getrandbits(31)}",
            f"--slots={ONSALE_SLOTS}",
            f"--keys={options.catalog_key_count}",
            f"--hold-ms={max(1000, round(100 * options.round_seconds))}",
            "--migrate-slots=300",
            f"--import-bytes={options.import_bytes_per_round}",
            *(["--skip-preload"] if round_index > 0 else []),
        )

    def _inject_faults(self, round_index: int) -> None:
        shards = self._cluster.shards
        step_seconds = self._options.round_seconds / 10
        self._abandon_imports(round_index % len(shards), step_seconds)
        for shard in shards:
            time.sleep(step_seconds)
            self._transfer_leadership(shard, shard.nodes[(round_index + 1) % len(shard.nodes)])
        if round_index % ROUNDS_PER_KILL == 0:
            time.sleep(step_seconds)
            self._restart_node(step_seconds)

    def _abandon_imports(self, shard_index: int, duration_seconds: float) -> None:
        connection_count = self._options.flapping_connection_count
        sources = FlappingSources(
            self._cluster.shards[shard_index].wait_for_primary(),
            STATIONARY_RANGES[shard_index],
            connection_count,
            self._generator.getrandbits(32),
        )
        with closing(sources):
            sources.flap_connections(duration_seconds, rate=connection_count / duration_seconds)

    def _transfer_leadership(self, shard: Shard, successor: Node) -> None:
        def request_leadership() -> bool:
            if shard.wait_for_primary() is successor:
                return True
            successor.execute("CLUSTER", "FAILOVER")
            return False

        self.totals["leadership_transfers"] += shard.wait_for_primary() is not successor
        wait_until(request_leadership, f"{successor} is the primary")

    def _restart_node(self, downtime_seconds: float) -> None:
        """Alternates between the shards. Every second restart in a shard needs a snapshot."""
        restart_index, shard_index = divmod(self.totals["kills"], len(self._cluster.shards))
        node = self._cluster.shards[shard_index].nodes[-1]
        node.kill()
        self.totals["kills"] += 1
        if restart_index % 2 == 1:
            node.wipe_disk()
            self.totals["wiped_disks"] += 1
        time.sleep(downtime_seconds)
        node.start()

    def _restore_initial_state(self) -> None:
        """Returns every slot to its first owner, and removes the round's keys one by one."""
        shards = self._cluster.shards
        wait_for_migrations(*shards)
        for shard, other_shard, home_slots in zip(
            shards, reversed(shards), self._home_slots, strict=True
        ):
            for slots in MOVING_RANGES:
                if slots[0] in home_slots and slots[0] not in shard.get_slots():
                    migrate_slots(other_shard, shard, slots)
        wait_until(
            lambda: [shard.get_slots() for shard in shards] == self._home_slots,
            "every slot has its first owner",
        )
        for shard in shards:
            _sweep_keys(shard)
        wait_until_transfers_released(self._cluster)
        wait_until(
            lambda: all(map(_has_freed_removed_keys, self._cluster.nodes)),
            "all holds have expired and their memory is freed",
        )

    def _report_round(self) -> None:
        samples = self._sampler.finish_round()
        self.totals["rounds"] += 1
        maxima = ", ".join(
            f"{metric}={max(sample.values[metric] for sample in samples)}"
            for metric in samples[0].values
        )
        elapsed_seconds = samples[0].elapsed_seconds
        print(f"round {self.totals['rounds']} ended at {elapsed_seconds:.0f} s; maxima: {maxima}\n")


@contextmanager
def _repeat_in_thread(task: Callable[[], None], interval_seconds: float) -> Iterator[Future[None]]:
    """Repeats `task` until it raises or the context exits. The exit raises its exception."""
    stop_event = threading.Event()

    def repeat_task() -> None:
        while not stop_event.wait(interval_seconds):
            task()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_task)
        try:
            yield future
        finally:
            stop_event.set()
    future.result()


def _sweep_keys(shard: Shard) -> None:
    cursor = "0"

    def continue_sweep() -> bool:
        nonlocal cursor
        with shard.wait_for_primary().connect() as client:
            while True:
                cursor = client.execute("EVAL", SWEEP_SCRIPT, 0, cursor, CATALOG_PREFIX, KEY_PREFIX)
                if cursor == "0":
                    return True

    wait_until(continue_sweep, f"the keys of {shard.nodes} are swept", timeout=120)


def _has_freed_removed_keys(node: Node) -> bool:
    info = node.get_info()
    return ",expires=0," in info["db0"] and info["mem_pending_free"] == 0
