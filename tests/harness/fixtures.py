"""The pytest plugin: fixtures, options, and server logs in failure reports."""

import resource
import signal
from collections.abc import Callable, Generator, Iterator, Mapping
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

from checker.resp import Client
from harness.archives import Follower
from harness.cluster import Cluster, Shard
from harness.imports import ImportRun
from harness.mirrors import Mirror
from harness.node import Node
from harness.onsale import OnsaleRun
from harness.ports import reserve_port_range
from harness.programs import find_optional_program
from harness.proxy import Proxy
from harness.reference_servers import ReferenceServer
from harness.waiters import send_blocking_commands
from harness.waiting import wait_until

CLUSTERS_KEY = pytest.StashKey[list[Cluster]]()


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption(
        "--full-size",
        action="store_true",
        help="run the fault scenarios at their full load and duration",
    )
    parser.addoption(
        "--soak-minutes",
        type=float,
        default=0,
        help="run the soak at its full load for this long, instead of its short version",
    )


def pytest_configure() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, Any, None]:
    report = (yield).get_result()
    if report.failed and report.when != "teardown":
        for cluster in item.stash.get(CLUSTERS_KEY, []):
            report.sections.append(("server logs", cluster.format_logs()))


@pytest.fixture
def cleanup() -> Iterator[ExitStack]:
    """An ExitStack that unwinds after the test."""
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def reserve_ports(cleanup: ExitStack) -> Callable[[int], range]:
    """Reserves a number of consecutive ports for the test."""
    return lambda count: cleanup.enter_context(reserve_port_range(count))


@pytest.fixture
def start_cluster(request: pytest.FixtureRequest, cleanup: ExitStack) -> Callable[..., Cluster]:
    """Starts a Cluster. With shard_count=0 it has no nodes until start_spare_nodes is called."""

    def start(
        shard_count: int = 1, settings: Mapping[str, object] | None = None, **options: Any
    ) -> Cluster:
        cluster = Cluster(settings, **options)
        cleanup.callback(cluster.close)
        request.node.stash.setdefault(CLUSTERS_KEY, []).append(cluster)
        if shard_count > 0:
            cluster.start(shard_count)
        return cluster

    return start


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    """A new cluster of two shards."""
    return start_cluster(2)


@pytest.fixture
def shard(start_cluster: Callable[..., Cluster]) -> Shard:
    """The only shard of a new cluster."""
    return start_cluster(1).shards[0]


@pytest.fixture
def start_proxy(
    cleanup: ExitStack, tmp_path_factory: pytest.TempPathFactory
) -> Callable[..., Proxy]:
    """Starts slotkv-proxy for a cluster, with further flags."""

    def start(cluster: Cluster, *flags: object, program: Path | None = None) -> Proxy:
        [port] = cleanup.enter_context(reserve_port_range(1))
        proxy = Proxy(tmp_path_factory.mktemp("proxy"), port, cluster, flags, program)
        cleanup.callback(proxy.close)
        proxy.start()
        return proxy

    return start


@pytest.fixture
def start_follower(
    cleanup: ExitStack, tmp_path_factory: pytest.TempPathFactory
) -> Callable[..., Follower]:
    """Starts `slotkv backup --follow` for a cluster, with further flags."""

    def start(cluster: Cluster, *flags: object) -> Follower:
        follower = Follower(cluster, tmp_path_factory.mktemp("follower") / "archive", *flags)
        cleanup.callback(follower.close)
        return follower

    return start


@pytest.fixture
def start_mirror(
    cleanup: ExitStack, tmp_path_factory: pytest.TempPathFactory
) -> Callable[..., Mirror]:
    """Starts `slotkv mirror` from a cluster to a target, with further flags."""

    def start(
        source: Cluster,
        target: Cluster | ReferenceServer,
        *flags: object,
        program: Path | None = None,
    ) -> Mirror:
        directory = tmp_path_factory.mktemp("mirror") / "state"
        mirror = Mirror(source, target, directory, *flags, program=program)
        cleanup.callback(mirror.close)
        return mirror

    return start


@pytest.fixture
def promtool() -> Path:
    return find_optional_program("prometheus", "promtool")


@pytest.fixture
def start_onsale(
    cleanup: ExitStack, tmp_path_factory: pytest.TempPathFactory
) -> Callable[..., OnsaleRun]:
    """Starts `slotkv-bench onsale` against a cluster, with further flags."""

    def start(cluster: Cluster, *flags: object) -> OnsaleRun:
        run = OnsaleRun(cluster.get_seed(), tmp_path_factory.mktemp("onsale"), *flags)
        cleanup.callback(run.close)
        return run

    return start


@pytest.fixture
def start_reference(
    cleanup: ExitStack, tmp_path_factory: pytest.TempPathFactory
) -> Callable[..., ReferenceServer]:
    """Starts one of REFERENCE_NAMES, with further flags. The first may be a configuration file."""

    def start(name: str, *flags: object, has_config_file: bool = True) -> ReferenceServer:
        [port] = cleanup.enter_context(reserve_port_range(1))
        directory = tmp_path_factory.mktemp("reference")
        if has_config_file and not (flags and isinstance(flags[0], Path)):
            flags = (directory / "server.conf", *flags)
            (directory / "server.conf").touch()
        server = ReferenceServer(name, port, directory, flags)
        cleanup.callback(server.kill)
        probe = "PING" if "--sentinel" in flags else "DBSIZE"
        wait_until(lambda: server.execute(probe) is not None, f"{name} has loaded its data")
        return server

    return start


@pytest.fixture
def start_import(
    cleanup: ExitStack, tmp_path_factory: pytest.TempPathFactory
) -> Callable[..., ImportRun]:
    """Starts `slotkv import` into a cluster from a source, with further flags."""

    def start(cluster: Cluster, source: object, *flags: object) -> ImportRun:
        run = ImportRun(tmp_path_factory.mktemp("import") / "output", cluster, source, *flags)
        cleanup.callback(run.kill)
        return run

    return start


@pytest.fixture
def start_stopped_import(start_import: Callable[..., ImportRun]) -> Callable[..., ImportRun]:
    """Starts an import, and stops it once it has read the target's state but no key."""

    def start(cluster: Cluster, source: ReferenceServer, *flags: object) -> ImportRun:
        wait_until(lambda: "rdb_bgsave_in_progress:0" in source.execute("INFO"), "no child remains")
        source.execute("CONFIG", "SET", "rdb-key-save-delay", 30_000_000)
        run = start_import(cluster, source.url, *flags)
        wait_until(lambda: "rdb_bgsave_in_progress:1" in source.execute("INFO"), "the source forks")
        run.process.send_signal(signal.SIGSTOP)
        source.execute("CONFIG", "SET", "rdb-key-save-delay", 0)
        source.execute("CLIENT", "KILL", "TYPE", "replica")
        return run

    return start


@pytest.fixture
def cutover_path(tmp_path: Path) -> Path:
    return tmp_path / "cutover"


@pytest.fixture
def start_following(
    start_import: Callable[..., ImportRun], cutover_path: Path
) -> Callable[..., ImportRun]:
    """Starts `slotkv import --follow`, and returns once it waits for `cutover_path`."""

    def start(cluster: Cluster, source: ReferenceServer, *flags: object) -> ImportRun:
        run = start_import(cluster, source.url, "--follow", "--cutover-file", cutover_path, *flags)
        run.wait_for_output("Following the source")
        return run

    return start


@pytest.fixture(params=["direct", "proxied"])
def node_or_proxy(
    request: pytest.FixtureRequest,
    start_cluster: Callable[..., Cluster],
    start_proxy: Callable[..., Proxy],
) -> Node | Proxy:
    """The primary of a cluster of one shard, and then a proxy for such a cluster."""
    cluster = start_cluster(1)
    is_proxied = request.param == "proxied"
    return start_proxy(cluster) if is_proxied else cluster.shards[0].wait_for_primary()


@pytest.fixture
def start_waiter(cleanup: ExitStack) -> Callable[..., Client]:
    """Calls send_blocking_commands with a new connection."""
    return lambda server, *commands: send_blocking_commands(
        server, cleanup.enter_context(server.connect()), *commands
    )
