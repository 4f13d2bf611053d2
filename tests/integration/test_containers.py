"""The entry points and probes of the Dockerfile and the Kubernetes manifests."""

import copy
import json
import os
import re
import signal
import subprocess
from collections.abc import Callable, Sequence
from pathlib import Path

import pytest

from harness import REPOSITORY_ROOT, run_program, wait_until
from harness.packages import unpack_package
from harness.pods import NAMESPACE, Pod, PodNetwork, read_manifest
from harness.programs import skip_outside_ci

STATEFUL_SET = read_manifest("StatefulSet", "slotkv")
POD_INDEXES = range(STATEFUL_SET["spec"]["replicas"])
CLIENT_FLAGS = ["--seed=slotkv-0.slotkv:7000", "--password-file=/run/secrets/operator/password"]
ONSALE_FLAGS = ["--proxy=slotkv-proxy:6379", "--keys=2000", "--rate=1000", "--duration=240"]
ORDERS = {f"order:{index}": f"seat-{index}" for index in range(200)}


class Installation:
    """The pods of all manifests. Clients run in the proxy's pod."""

    def __init__(self, network: PodNetwork) -> None:
        self.network = network
        self.agents: dict[int, Pod] = {}

    def start_agent(self, index: int, host_number: int) -> Pod:
        pod = self.network.start_pod(STATEFUL_SET, f"slotkv-{index}", host_number, f"zone-{index}")
        self.agents[index] = pod
        pod.wait_for_probe("livenessProbe")
        return pod

    def publish_agent_names(self, host_numbers: Sequence[int]) -> None:
        service_name = STATEFUL_SET["spec"]["serviceName"]
        for index, host_number in enumerate(host_numbers):
            self.network.publish_name(f"slotkv-{index}.{service_name}", host_number)

    def start_proxy(self, host_number: int) -> None:
        deployment = read_manifest("Deployment", "slotkv-proxy")
        # The operator's commands run in this pod too, and need the admin's password.
        pod_spec = deployment["spec"]["template"]["spec"]
        pod_spec["volumes"].append({"name": "operator", "secret": {}})
        pod_spec["containers"][0]["volumeMounts"].append(
            {"name": "operator", "mountPath": "/run/secrets/operator", "readOnly": True}
        )
        self.proxy = self.network.start_pod(deployment, "proxy", host_number, "zone-0")
        self.network.publish_name("slotkv-proxy", host_number)
        self.proxy.wait_for_probe("livenessProbe")

    def run_creation_job(self) -> int:
        pod = self.network.start_pod(read_manifest("Job", "slotkv-create"), "create", 200)
        pod.process.wait(timeout=150)
        return pod.delete()

    def wait_until_ready(self) -> None:
        for pod in [*self.agents.values(), self.proxy]:
            pod.wait_for_probe("readinessProbe")
        self.proxy.execute("slotkv", "cluster", "check", *CLIENT_FLAGS, "--timeout=60")
        wait_until(
            lambda: 'slotkv_proxy_shards{state="reachable"} 3' in self.proxy.fetch_metrics(19100),
            "the proxy reaches all shards",
        )

    def get_status(self) -> str:
        return self.proxy.execute("slotkv", "cluster", "status", *CLIENT_FLAGS, check=False).stdout

    def execute_commands(self, *commands: str) -> list[str]:
        client = ["redis-cli", "-h", "slotkv-proxy", "--user", "shop", "-a", self.network.password]
        return self.proxy.execute(*client, input_text="\n".join(commands)).stdout.splitlines()

    def write_orders(self) -> None:
        commands = [f"SET {key} {value}" for key, value in ORDERS.items()]
        assert self.execute_commands(*commands) == ["OK"] * len(ORDERS)

    def assert_orders(self) -> None:
        assert self.execute_commands(*(f"GET {key}" for key in ORDERS)) == list(ORDERS.values())


@pytest.fixture(scope="module")
def package_root(tmp_path_factory):
    return unpack_package(tmp_path_factory.mktemp("package"))[1]


@pytest.fixture
def network(tmp_path, package_root, cleanup):
    if os.geteuid() != 0:
        skip_outside_ci("creating network namespaces requires root")
    network = PodNetwork(tmp_path, package_root, cleanup)
    cleanup.callback(lambda: print(network.format_logs()))
    return network


@pytest.fixture
def installation(network):
    """Starts the pods in the least favorable order: each before the pods that it needs."""
    installation = Installation(network)
    installation.start_proxy(100)
    assert installation.run_creation_job() != 0
    for index in POD_INDEXES:
        assert not installation.start_agent(index, 1 + index).run_probe("readinessProbe")
    assert not installation.proxy.run_probe("readinessProbe")
    installation.publish_agent_names([1, 2, 3])
    assert installation.run_creation_job() == 0
    installation.wait_until_ready()
    installation.write_orders()
    return installation


@pytest.fixture
def start_packaged_onsale(installation, tmp_path, cleanup):
    """Starts a checked on-sale. Returns a function that ends it and returns its totals."""

    def start(*flags: str) -> Callable[[], dict[str, int]]:
        command = [
            "slotkv-bench",
            "onsale",
            *CLIENT_FLAGS,
            "--user=bench",
            *ONSALE_FLAGS,
            "--json",
            *flags,
        ]
        progress_path = tmp_path / "onsale.log"
        with progress_path.open("w") as progress_file:
            process = subprocess.Popen(
                installation.proxy.build_exec_command(*command),
                stdout=subprocess.PIPE,
                stderr=progress_file,
            )
        cleanup.callback(process.kill)
        wait_until(lambda: "operations/s" in progress_path.read_text(), "the load runs", 120)

        def finish_onsale() -> dict[str, int]:
            # SIGINT ends the load and starts the audit. slotkv-bench is the only child of nsenter.
            children_path = Path(f"/proc/{process.pid}/task/{process.pid}/children")
            os.kill(int(children_path.read_text()), signal.SIGINT)
            report = json.loads(process.communicate(timeout=120)[0])
            assert report["passed"], report
            return report["totals"]

        return finish_onsale

    return start


def test_packaged_programs_serve_a_checked_onsale_with_transfers(
    installation, start_packaged_onsale
):
    assert installation.proxy.execute("ls", REPOSITORY_ROOT, check=False).returncode != 0
    status = installation.get_status()
    for index in POD_INDEXES:
        assert re.search(rf"slotkv-{index}\.slotkv\.{NAMESPACE}\.svc +zone-{index} +3 ", status)

    def get_slot_ranges() -> set[str]:
        return set(re.findall(r"slots \((.*?)\)", installation.get_status()))

    finish_onsale = start_packaged_onsale(
        "--migrate-slots=30", "--import-bytes=24mb", "--import-abort-share=0"
    )
    # Each migration has its import, and starts after the previous one has finished.
    for _ in range(4):
        ranges = get_slot_ranges()
        wait_until(lambda ranges=ranges: get_slot_ranges() != ranges, "slots have migrated")
    totals = finish_onsale()
    for name in ["orders_confirmed", "migrated_slots", "imports_committed"]:
        assert totals[name] > 0, name


def test_applications_get_no_admin_rights(installation):
    assert installation.execute_commands("FLUSHALL")[0].startswith("NOPERM")
    admin_login = f"AUTH default {installation.network.admin_password}"
    assert installation.execute_commands(admin_login)[0].startswith("WRONGPASS")
    assert installation.proxy.execute("ls", "/run/secrets/slotkv").stdout.split() == ["users"]


def test_rolling_update_to_new_addresses_loses_no_write(installation, start_packaged_onsale):
    finish_onsale = start_packaged_onsale()
    host_numbers = [1, 2, 3]
    for index in reversed(POD_INDEXES):
        assert installation.agents[index].delete(signal.SIGTERM) == 0
        host_numbers[index] += 10
        pod = installation.start_agent(index, host_numbers[index])
        installation.publish_agent_names(host_numbers)
        pod.wait_for_probe("readinessProbe")
    assert finish_onsale()["orders_confirmed"] > 0
    installation.wait_until_ready()
    installation.assert_orders()


@pytest.mark.parametrize(
    ("stop_signal", "host_numbers"),
    [(signal.SIGTERM, [11, 12, 13]), (signal.SIGKILL, [2, 3, 1])],
    ids=["terminated-to-unused-addresses", "killed-to-exchanged-addresses"],
)
def test_full_restart_at_new_addresses_keeps_the_data(installation, stop_signal, host_numbers):
    for pod in installation.agents.values():
        pod.send_signal(stop_signal)
    for pod in installation.agents.values():
        pod.process.wait(timeout=60)
        pod.delete()
    # The names resolve to the former addresses until all pods run, as with cached DNS records.
    for index in POD_INDEXES:
        installation.start_agent(index, host_numbers[index])
    installation.publish_agent_names(host_numbers)
    installation.wait_until_ready()
    installation.assert_orders()

    assert installation.proxy.delete(signal.SIGTERM) == 0
    installation.start_proxy(101)
    installation.wait_until_ready()
    assert installation.run_creation_job() == 0
    installation.assert_orders()
    installation.write_orders()


def test_empty_pod_at_a_former_address_takes_no_identity(installation):
    installation.agents[2].delete()
    new_pod = installation.start_agent(3, 3)
    wait_until(
        lambda: "the node at its address announces slotkv-3" in installation.network.format_logs(),
        "a member has reached the new pod by the name of the deleted one",
    )
    del installation.agents[3]
    installation.start_agent(2, 13)
    installation.publish_agent_names([1, 2, 13, 3])
    installation.wait_until_ready()
    installation.assert_orders()
    for port in range(19100, 19103):
        assert "slotkv_configured 0" in new_pod.fetch_metrics(port)


def test_package_contains_the_manual_and_the_deployment_files(package_root):
    patterns = [
        "README.md",
        "docs/*/*",
        "packaging/grafana/*",
        "packaging/kubernetes/*",
    ]
    for pattern in patterns:
        paths = list(REPOSITORY_ROOT.glob(pattern))
        assert paths, pattern
        for path in paths:
            packaged_path = (
                package_root / "usr/share/doc/slotkv" / path.relative_to(REPOSITORY_ROOT)
            )
            assert packaged_path.read_bytes() == path.read_bytes()


def test_default_command_of_the_image_runs_three_nodes(network):
    workload = copy.deepcopy(STATEFUL_SET)
    del workload["spec"]["template"]["spec"]["containers"][0]["args"]
    pod = network.start_pod(workload, "default", 1)
    command = ["slotkv", "cluster", "create", *(f"127.0.0.1:{port}" for port in range(7000, 7003))]
    wait_until(lambda: pod.execute(*command, check=False).returncode == 0, "the cluster exists")
    assert pod.execute("redis-cli", "-c", "-p", 7000, "INCR", "sold").stdout == "1\n"
    assert pod.delete(signal.SIGTERM) == 0


def test_image_references_have_the_version_of_the_programs():
    version = run_program("slotkv", "--version").stdout.split()[1]
    packaging_directory = REPOSITORY_ROOT / "packaging"
    for path in [packaging_directory / "Dockerfile", *packaging_directory.glob("kubernetes/*")]:
        assert set(re.findall(r"slotkv[:_](\d+\.\d+\.\d+)", path.read_text())) == {version}, path
