"""The counterpart of node_overloaded.mjs for redis-py."""

import sys

from redis import RedisCluster, ResponseError


def main() -> None:
    port, script, count = sys.argv[2:]
    client = RedisCluster(host="127.0.0.1", port=int(port))
    client.get("seat")
    print("ready", flush=True)
    input()
    for _ in range(int(count)):
        try:
            client.eval(script, 1, "seat")
        except ResponseError as error:
            print(error)


if __name__ == "__main__":
    main()
