"""examples/order_queue.py loses no order while processes are killed and its slot moves."""

import itertools
import runpy
import subprocess

from checker.resp import convert_to_dict
from clients.interpreters import find_interpreter
from harness import REPOSITORY_ROOT, compute_slot, run_program, wait_until
from harness.background import repeat_in_background
from harness.transfers import migrate_slots

EXAMPLE_PATH = REPOSITORY_ROOT / "examples/order_queue.py"
EXAMPLE = runpy.run_path(str(EXAMPLE_PATH))
EVENT = "final"


def test_every_sold_seat_has_one_order_and_is_paid(cluster, start_proxy, cleanup):
    proxy = start_proxy(cluster)
    program = [find_interpreter(EXAMPLE_PATH), EXAMPLE_PATH, "127.0.0.1", str(proxy.port), EVENT]
    slot = compute_slot(EVENT)
    shards = sorted(cluster.shards, key=lambda shard: slot not in shard.get_slots())
    sold_seats = {}
    worker_numbers = itertools.count()

    def start_worker():
        command = [*program, "work", f"worker-{next(worker_numbers)}", "200"]
        process = cleanup.enter_context(subprocess.Popen(command))
        cleanup.callback(process.kill)
        return process

    def make_buyer(name):
        queue, seat_numbers = (
            EXAMPLE["OrderQueue"]("127.0.0.1", proxy.port, EVENT),
            itertools.count(),
        )

        def buy_next_seat():
            seat = str(next(seat_numbers))
            if EXAMPLE["retry_request"](lambda: queue.buy_seat(f"{name}-{seat}", seat)):
                sold_seats[f"{name}-{seat}"] = seat

        return buy_next_seat

    def count_payments():
        return cluster.execute("HLEN", f"payments:{{{EVENT}}}")

    def wait_for_payments():
        expected_count = count_payments() + 50
        wait_until(lambda: count_payments() > expected_count, "the workers make progress")

    workers = [start_worker(), start_worker()]
    with repeat_in_background(make_buyer("first"), make_buyer("second")):
        for _ in range(3):
            wait_for_payments()
            workers.pop(0).kill()
            workers.append(start_worker())
            primary = shards[0].wait_for_primary()
            primary.kill()
            wait_for_payments()
            primary.start()
            proxy.restart()
            shards[0].wait_until_replicated()
            migrate_slots(*shards, [slot])
            shards.reverse()

    orders_key = f"orders:{{{EVENT}}}"
    wait_until(lambda: count_payments() >= len(sold_seats), "all orders are paid")
    wait_until(lambda: cluster.execute("XPENDING", orders_key, "payments")[0] == 0, "all are done")
    orders = [fields[1::2] for _, fields in cluster.execute("XRANGE", orders_key, "-", "+")]
    assert sorted(map(tuple, orders)) == sorted(sold_seats.items())
    assert len(set(sold_seats.values())) == len(sold_seats)
    assert convert_to_dict(cluster.execute("HGETALL", f"payments:{{{EVENT}}}")) == sold_seats
    assert [worker.poll() for worker in workers] == [None, None]
    assert run_program(*program, "buy", "late", 0).stdout == "unavailable\n"
