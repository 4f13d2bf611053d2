"""Runs the workers of one recorder process."""

import itertools
import random
import threading
import uuid
from collections.abc import Sequence
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from dataclasses import dataclass

from checker.history import HistoryWriter
from checker.registers import Request
from checker.request_worker import RequestWorker
from checker.routing import Credentials, Router
from checker.transfer_worker import TransferWorker
from checker.workload import Workload

# Clients with the short timeout move on to a new primary, while those with the long one still wait
# for whatever the old primary answers.
SHORT_TIMEOUT_SECONDS = 0.5
LONG_TIMEOUT_SECONDS = 15
MAX_FINAL_PASS_COUNT = 5


@dataclass(frozen=True)
class RecorderOptions:
    seed_address: str
    credentials: Credentials
    run_id: str
    random_seed: int
    duration_seconds: float
    client_count: int
    register_count: int
    rate: float
    runs_transfers: bool
    lists_all_keys: bool
    proxy_addresses: Sequence[str] = ()


def record_history(
    options: RecorderOptions, writer: HistoryWriter, stop_event: threading.Event
) -> None:
    """Records for the duration or until `stop_event` is set, and then reads every register."""
    name = uuid.uuid4().hex[:8]
    workload = Workload(options.run_id, options.register_count, options.lists_all_keys)
    seeds = random.Random(options.random_seed)

    def create_router(timeout: float = LONG_TIMEOUT_SECONDS) -> Router:
        return Router(options.seed_address, options.credentials, timeout)

    final_reader = RequestWorker(f"{name}-final", create_router(), writer)
    # Every worker has its map before the first record, from which on the seed may fail.
    timeouts = (LONG_TIMEOUT_SECONDS, SHORT_TIMEOUT_SECONDS)
    workers = [
        RequestWorker(
            f"{name}-{index}", create_router(timeouts[index % 2]), writer, options.proxy_addresses
        )
        for index in range(options.client_count)
    ]
    transfers = None
    if options.runs_transfers:
        transfers = TransferWorker(f"{name}-import", create_router(), writer, workload)
    with ThreadPoolExecutor(options.client_count + 1) as executor:
        futures = []
        try:
            for worker in workers:
                generator = random.Random(seeds.random())
                rate = options.rate / options.client_count
                futures.append(
                    executor.submit(worker.run_workload, workload, generator, rate, stop_event)
                )
            if transfers:
                futures.append(executor.submit(transfers.run_transfers, seeds, stop_event))
            wait(futures, options.duration_seconds, return_when=FIRST_COMPLETED)
        finally:
            stop_event.set()
    for future in futures:
        future.result()
    read_stable_state(final_reader, workload)


def read_stable_state(reader: RequestWorker, workload: Workload) -> None:
    """Reads every register until two passes agree.

    A transaction that has timed out can still commit between two reads of one pass, and would then
    appear to be applied in part. Another recorder may still write, so the passes are limited.
    """
    requests = [
        *(Request([register]) for register in workload.registers),
        *(Request(registers) for registers in workload.import_register_groups),
        *(
            Request([register], is_transaction=False)
            for register in itertools.chain(*workload.mset_register_groups)
        ),
    ]
    previous_versions = None
    for _ in range(MAX_FINAL_PASS_COUNT):
        operations = [reader.read_final_state(request) for request in requests]
        versions = [access.version for operation in operations for access in operation.accesses]
        if versions == previous_versions:
            return
        previous_versions = versions
