"""Usage: rq_application.py PORT

Runs an RQ worker, and prints the results of each kind of job as JSON.
"""

import json
import subprocess
import sys
from datetime import timedelta
from pathlib import Path

from redis import Redis
from rq import Queue, Retry

QUEUE_NAMES = ["orders", "payments", "emails"]
TIMEOUT_SECONDS = 60


def run_jobs(queues: list[Queue]) -> dict[str, object]:
    plain_jobs = [queues[index % 3].enqueue("operator.mul", index, 2) for index in range(9)]
    delayed_job = queues[0].enqueue_in(timedelta(0), "operator.mul", 3, 2)
    dependent_job = queues[1].enqueue("operator.mul", 4, 2, depends_on=[delayed_job, *plain_jobs])
    failing_job = queues[2].enqueue("operator.truediv", 1, 0, retry=Retry(max=2))
    return {
        "plain": [job.latest_result(TIMEOUT_SECONDS).return_value for job in plain_jobs],
        "delayed": delayed_job.latest_result(TIMEOUT_SECONDS).return_value,
        "dependent": dependent_job.latest_result(TIMEOUT_SECONDS).return_value,
        "failed": failing_job.latest_result(TIMEOUT_SECONDS).exc_string.splitlines()[-1],
        "queued": sum(queue.count for queue in queues),
    }


def main() -> None:
    url = f"redis://127.0.0.1:{sys.argv[1]}"
    queues = [Queue(name, connection=Redis.from_url(url)) for name in QUEUE_NAMES]
    program = Path(sys.executable).with_name("rq")
    arguments = ["worker", "--with-scheduler", "--url", url, *QUEUE_NAMES]
    with subprocess.Popen([program, *arguments], stdout=2) as worker:
        try:
            print(json.dumps(run_jobs(queues)))
        finally:
            worker.terminate()


if __name__ == "__main__":
    main()
