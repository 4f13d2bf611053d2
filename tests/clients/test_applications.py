"""Unmodified client libraries sell no seat twice through a migration and failovers.

An application's buyers compete for seats until its standard input ends. For each purchase it holds
a seat, fills a cart in a transaction, runs examples/checkout.lua and reads the seat's owner with
replica reads enabled. It retries each step after any error, and prints the result as a JSON line.

A plain client uses a proxy. Its cart and order are in another slot than the seat, and one
transaction fills the cart, runs the script and calls RANDOMKEY.
"""

import json
import shutil
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from clients.interpreters import find_interpreter
from harness import REPOSITORY_ROOT, compute_slot, read_strings, run_program, scan_keys, wait_until
from harness.operations import run_operation
from harness.programs import skip_outside_ci
from harness.transfers import migrate_slots

PYTHON_CLIENTS = ["redis-py", "redis-py-resp3", "redis-py-asyncio", "redis-py-debian"]
NODE_CLIENTS = ["ioredis", "node-redis", "glide"]
PLAIN_CLIENTS = ["redis-py-plain", "ioredis-plain", "node-redis-plain", "go-redis-plain"]
EVENT_COUNT = 16
# Consecutive carts that include every event twice.
PROBE_CART_COUNT = 100


def build_command(client_name, output_directory):
    """Returns the application's command line without the ports."""
    directory = Path(__file__).parent
    if client_name == "go-redis-plain":
        program = output_directory / "go_application"
        go = shutil.which("go") or skip_outside_ci("go is missing: run `make test`")
        environment = {
            "GO111MODULE": "off",
            "GOPATH": "/usr/share/gocode",
            "GOCACHE": str(output_directory / "go-cache"),
        }
        run_program(
            Path(go),
            "build",
            "-o",
            program,
            directory / "go_application.go",
            environment=environment,
        )
        return [program, REPOSITORY_ROOT / "examples/checkout.lua"]
    is_python = client_name.startswith("redis-py")
    program = directory / ("redis_py_application.py" if is_python else "node_application.mjs")
    is_debian = client_name == "redis-py-debian"
    return ["/usr/bin/python3" if is_debian else find_interpreter(program), program, client_name]


class Application:
    def __init__(self, client_name, servers, output_directory, cleanup):
        command = build_command(client_name, output_directory)
        command += [str(server.port) for server in servers]
        self._output_path = output_directory / "purchases"
        with self._output_path.open("w") as output:
            self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output)
        cleanup.enter_context(self._process)
        cleanup.callback(self._process.kill)

    def read_purchases(self):
        lines = self._output_path.read_text().split("\n")[:-1]
        # GLIDE also writes its log to standard output.
        return [json.loads(line) for line in lines if line.startswith("{")]

    def run_phase(self, description, action):
        """Calls `action`, and waits until all pending purchases and some new ones have ended."""
        first_index = len(self.read_purchases())
        action()
        expected_carts = set(map(str, range(len(self.read_purchases()) + PROBE_CART_COUNT)))

        def has_recovered():
            assert self._process.poll() is None, "the application has exited"
            return expected_carts <= {purchase["cart"] for purchase in self.read_purchases()}

        wait_until(has_recovered, f"the application recovers from the {description}", timeout=60)
        stall_ms = max(purchase["duration_ms"] for purchase in self.read_purchases()[first_index:])
        print(f"{description}: the slowest purchase took {stall_ms:.0f} ms")

    def stop_buyers(self):
        self._process.communicate(timeout=60)
        assert self._process.returncode == 0


def assert_consistent_sales(purchases, stored_values):
    sales = [purchase for purchase in purchases if purchase["is_sold"]]
    owners = {sale["key"]: sale["cart"] for sale in sales}
    assert len(owners) == len(sales), "a seat was sold twice"
    assert 0 < len(sales) < len(purchases)
    assert all(purchase["owner"] in (None, owners.get(purchase["key"])) for purchase in purchases)
    counts = Counter(f"sold-count:{key.split(':')[1]}" for key in owners)
    assert stored_values == owners | {key: str(count) for key, count in counts.items()}


@pytest.mark.parametrize("client_name", PYTHON_CLIENTS + NODE_CLIENTS)
def test_client_sells_no_seat_twice(start_cluster, client_name, tmp_path, cleanup, pytestconfig):
    cluster = start_cluster(2, default_timeouts=pytestconfig.getoption("--full-size"))
    source, target = cluster.shards
    application = Application(client_name, cluster.nodes, tmp_path, cleanup)

    application.run_phase("start", lambda: None)
    for shard in cluster.shards:
        assert any("cmdstat_get" in node.get_info("commandstats") for node in shard.get_replicas())
    application.run_phase("migration", lambda: migrate_slots(source, target, range(4096)))
    successor = source.get_replicas()[0]
    application.run_phase("leadership_transfer", lambda: successor.execute("CLUSTER", "FAILOVER"))
    # redis-py 4.3 raises "cannot pickle" whenever it refreshes its map after a connection error.
    if client_name != "redis-py-debian":
        application.run_phase("crash", target.wait_for_primary().kill)
        application.run_phase("pause", source.wait_for_primary().pause)
    application.stop_buyers()

    stored_values = {}
    for shard in cluster.shards:
        with shard.wait_for_primary().connect() as client:
            stored_values |= read_strings(client, scan_keys(client, "MATCH", "sold*"))
    assert_consistent_sales(application.read_purchases(), stored_values)


def fail_primary(cluster, fault):
    """Kills or pauses the primary of event 0, and prints how long its shard accepts no write."""
    shard = next(shard for shard in cluster.shards if compute_slot("0") in shard.get_slots())
    primary = shard.wait_for_primary()
    clients = [node.connect() for node in shard.get_replicas()]
    write_times = []

    def poll_node(client):
        with client:
            while not write_times:
                if client.try_execute("SET", "probe:{0}", "") == "OK":
                    write_times.append(time.monotonic())
                time.sleep(0.001)

    start_time = time.monotonic()
    with ThreadPoolExecutor() as executor:
        results = executor.map(poll_node, clients)
        getattr(primary, fault)()
        list(results)
    print(f"{fault}: the server's outage took {1000 * (min(write_times) - start_time):.0f} ms")


@pytest.mark.parametrize("client_name", PLAIN_CLIENTS)
def test_plain_client_runs_multi_slot_checkouts_through_a_proxy(
    start_cluster, start_proxy, client_name, tmp_path, cleanup
):
    cluster = start_cluster(2, default_timeouts=True)
    for parity in range(2):
        tags = ",".join(f"{event},carts{event}" for event in range(parity, EVENT_COUNT, 2))
        run_operation(cluster, "group add", f"events{parity}", "--tags", tags)
    target, source = sorted(
        cluster.shards, key=lambda shard: compute_slot("0") in shard.get_slots()
    )
    proxy = start_proxy(cluster)
    application = Application(client_name, [proxy], tmp_path, cleanup)

    application.run_phase("start", lambda: None)
    application.run_phase("migration", lambda: migrate_slots(source, target, source.get_slots()))
    application.run_phase("rebalance", lambda: run_operation(cluster, "rebalance"))
    assert source.get_slots()
    application.run_phase("kill", lambda: fail_primary(cluster, "kill"))
    next(node for node in cluster.nodes if not node.is_running()).start()
    cluster.wait_until_replicated()
    application.run_phase("pause", lambda: fail_primary(cluster, "pause"))
    application.stop_buyers()

    purchases = application.read_purchases()
    with proxy.connect() as client:
        assert_consistent_sales(
            purchases, read_strings(client, scan_keys(client, "MATCH", "sold*"))
        )
        # Only holds and carts are ever deleted.
        random_keys = {purchase["random_key"] for purchase in purchases}
        assert all(key.startswith(("hold:", "cart:")) for key in random_keys - scan_keys(client))
    assert len(random_keys) > len(purchases) / 10


def test_sales_check_detects_violations():
    sale = {"cart": "0", "key": "sold:{0}:0", "is_sold": 1, "owner": "0"}
    refusal = sale | {"cart": "1", "is_sold": 0}
    stored_values = {"sold:{0}:0": "0", "sold-count:{0}": "1"}
    assert_consistent_sales([sale, refusal], stored_values)

    for change in ({"is_sold": 1}, {"owner": "1"}):
        with pytest.raises(AssertionError):
            assert_consistent_sales([sale, refusal | change], stored_values)
    for change in ({"sold:{0}:0": "1"}, {"sold-count:{0}": "2"}):
        with pytest.raises(AssertionError):
            assert_consistent_sales([sale, refusal], stored_values | change)
