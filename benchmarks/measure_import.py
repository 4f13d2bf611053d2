"""Measures `slotkv import` from a Redis or Valkey server, and `slotkv backup`.

Needs an empty cluster, and an empty standalone source that allows DEBUG.
Deletes the keys of both at the end.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time

from checker.resp import Client


def measure_command(name: str, options: argparse.Namespace, *arguments: str) -> None:
    start_time = time.monotonic()
    process = subprocess.Popen([options.program, *arguments], stdout=sys.stderr)
    _, status, usage = os.wait4(process.pid, 0)
    seconds = time.monotonic() - start_time
    if status != 0:
        sys.exit(f"{name} failed")
    key_rate = options.keys / seconds
    print(
        f"{name}: {seconds:.1f} s, {key_rate:,.0f} keys/s, "
        f"{key_rate * options.value_bytes / 1e6:.0f} MB/s of values; CLI: "
        f"{usage.ru_utime + usage.ru_stime:.1f} CPU s, {usage.ru_maxrss // 1024} MiB",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--source", required=True, metavar="HOST:PORT")
    parser.add_argument("--seed", required=True, metavar="HOST:PORT")
    parser.add_argument("--program", default="build/release/bin/slotkv")
    parser.add_argument("--keys", type=int, default=1_500_000)
    parser.add_argument("--value-bytes", type=int, default=667)
    options = parser.parse_args()

    source = Client(options.source, timeout=300)
    ranges = Client(options.seed).execute("CLUSTER", "SLOTS")
    primaries = [Client(address) for address in {f"{row[2][0]}:{row[2][1]}" for row in ranges}]
    if any(client.execute("DBSIZE") for client in (source, *primaries)):
        sys.exit("the source and the cluster must be empty")
    # The generated values are mostly zero bytes, which would compress unrealistically well.
    source.execute("CONFIG", "SET", "rdbcompression", "no", "repl-diskless-sync-delay", 0)
    source.execute("DEBUG", "POPULATE", options.keys, "key", options.value_bytes)

    arguments = ["--from", f"redis://{options.source}", "--to", options.seed, "--restart"]
    measure_command("import", options, "import", *arguments)
    with tempfile.TemporaryDirectory() as directory:
        measure_command("backup", options, "backup", "--seed", options.seed, "--dir", directory)
    for client in (source, *primaries):
        client.execute("FLUSHDB")


if __name__ == "__main__":
    main()
