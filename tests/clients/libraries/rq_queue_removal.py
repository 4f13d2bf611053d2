"""Usage: rq_queue_removal.py PORT (empty | delete-jobs)

Removes the jobs of an RQ queue in one of two ways, and prints how many remain as JSON.
"""

import contextlib
import json
import sys

from redis import Redis, ResponseError
from rq import Queue


def main() -> None:
    connection = Redis(port=int(sys.argv[1]))
    queue = Queue(f"removal-{sys.argv[2]}", connection=connection)
    jobs = [queue.enqueue("operator.mul", number, 2) for number in range(20)]
    if sys.argv[2] == "empty":
        with contextlib.suppress(ResponseError):
            queue.empty()
    else:
        for job in jobs:
            job.delete()
        queue.delete(delete_jobs=False)
    print(
        json.dumps({"queued": queue.count, "stored": connection.exists(*(job.key for job in jobs))})
    )


if __name__ == "__main__":
    main()
