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
    read_final_states(final_reader, workload, writer_id_prefix=name)


def read_final_states(reader: RequestWorker, workload: Workload, writer_id_prefix: str) -> None:
    """Reads every register, until a pass observes no new write with `writer_id_prefix`.

    A write that has timed out can commit during a pass, and only reads that start after it was
    observed can show that it is partial. The loop ends because this recorder's writes are finite.
    """
    requests = [
        *(Request([register]) for register in workload.registers),
        *(Request(registers) for registers in workload.import_register_groups),
        *(
            Request([register], is_transaction=False)
            for register in itertools.chain(*workload.mset_register_groups)
        ),
    ]
    observed_ids: set[str] = set()
    while True:
        writer_ids = {
            access.writer_id
            for request in requests
            for access in reader.read_final_state(request).accesses
            if access.writer_id is not None and access.writer_id.startswith(writer_id_prefix)
        }
        if writer_ids <= observed_ids:
            return
        observed_ids |= writer_ids
