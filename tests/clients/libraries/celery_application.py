"""Usage: celery_application.py PORT

Starts a Celery worker, and prints the results of each kind of task as JSON.
"""

import json
import subprocess
import sys
from typing import Any

from celery import Celery, chain, chord, group

QUEUE_NAMES = ["orders", "payments", "emails"]
TIMEOUT_SECONDS = 60

URL = f"redis://127.0.0.1:{sys.argv[1]}"
application = Celery("orders", broker=URL, backend=URL)
application.conf.task_default_queue = QUEUE_NAMES[0]


def double_number(task: Any, number: int, failure_count: int = 0) -> int:
    if task.request.retries < failure_count:
        raise task.retry(countdown=0)
    return 2 * number


def sum_numbers(numbers: list[int]) -> int:
    return sum(numbers)


double_task = application.task(double_number, name="double", bind=True, acks_late=True)
sum_task = application.task(sum_numbers, name="sum")


def run_tasks() -> dict[str, object]:
    # Each pair of a queue and a priority is one list, and the worker waits for all with one BRPOP.
    routed_tasks = [
        double_task.s(index).set(queue=QUEUE_NAMES[index % 3], priority=index % 10)
        for index in range(30)
    ]
    pending_results = {
        "group": group(routed_tasks).delay(),
        "chain": chain(double_task.s(1), double_task.s(), double_task.s()).delay(),
        "chord": chord(double_task.s(index) for index in range(10))(sum_task.s()),
        "delayed": double_task.apply_async([3], countdown=0.1),
        "retried": double_task.delay(4, failure_count=2),
    }
    results = {name: result.get(TIMEOUT_SECONDS) for name, result in pending_results.items()}
    [reply] = application.control.ping(timeout=TIMEOUT_SECONDS, limit=1)
    return {**results, "ping": list(reply.values())}


def main() -> None:
    if sys.argv[2:]:
        application.worker_main(sys.argv[2:])
        return
    flags = ["--concurrency=2", "--task-events", f"--queues={','.join(QUEUE_NAMES)}"]
    with subprocess.Popen([sys.executable, *sys.argv, "worker", *flags], stdout=2) as worker:
        try:
            print(json.dumps(run_tasks()))
        finally:
            worker.terminate()


if __name__ == "__main__":
    main()
