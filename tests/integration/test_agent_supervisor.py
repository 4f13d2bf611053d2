"""`slotkv-agent` as the command that starts, restarts and stops the nodes of a machine."""

import mmap
import os
import shutil
import signal
import socket
import ssl
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from harness import Node, ReplyError, get_program, run_program, wait_until
from harness.certificates import create_certificate
from harness.operations import get_node_state
from harness.process import find_process_ids
from harness.programs import skip_outside_ci
from harness.upgrades import find_previous_release


class Host:
    """The directory and ports of one agent."""

    def __init__(self, root, ports, cleanup):
        self.directory = root / "host directory"
        self.nodes = [Node(self.directory / str(port), root, {}, None) for port in ports]
        self.flags = ["--dir", self.directory, "--nodes", len(ports), "--base-port", ports[0]]
        self.flags += ["--marker-dir", root]
        self.log_path = root / "agent.log"
        self._cleanup = cleanup

    def spawn(self, *command):
        with self.log_path.open("ab") as log:
            process = subprocess.Popen(list(map(str, command)), stderr=log)
        self._cleanup.enter_context(process)
        self._cleanup.callback(process.kill)
        return process

    def spawn_on_cores(self, max_core_count, *command):
        """The default number of servers depends on the agent's cores."""
        cores = sorted(os.sched_getaffinity(0))[:max_core_count]
        return self.spawn("taskset", "--cpu-list", ",".join(map(str, cores)), *command)

    def start_agent(self, *flags):
        """Unless `flags` set --servers, the nodes share one server on any number of cores."""
        agent = self.spawn(get_program("slotkv-agent"), *self.flags, "--servers", 1, *flags)
        self.wait_for_log(f"is running: pid={agent.pid} ")
        return agent

    def start_local_cluster(self, program):
        flags = [
            "--dir",
            self.directory,
            "--shards",
            len(self.nodes) // 3,
            "--base-port",
            self.nodes[0].port,
        ]
        run_program(
            program,
            "local",
            "start",
            *flags,
            "--hosts",
            3,
            "--",
            "--marker-dir",
            self.directory.parent,
        )

    def wait_for_log(self, text, count=1):
        wait_until(lambda: self.log_path.read_text().count(text) >= count, f"the log has '{text}'")

    def create_cluster(self):
        run_program("slotkv", "cluster", "create", *(node.address for node in self.nodes))

    def restart_cluster(self):
        seed = self.nodes[0].address
        run_program("slotkv", "cluster", "restart", "--seed", seed, "--client-timeout", 0)

    def list_process_ids(self):
        return [wait_for_process_id(node) for node in self.nodes]

    def kill_processes(self):
        for process_id in find_process_ids(self.directory):
            with suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL)


@pytest.fixture
def host(tmp_path, reserve_ports, cleanup):
    host = Host(tmp_path, reserve_ports(3), cleanup)
    cleanup.callback(host.kill_processes)
    return host


def wait_for_process_id(node, previous_id=None):
    def find_process_id():
        node.get_id()  # It fails while the node is loading.
        process_id = node.get_info("server")["process_id"]
        return process_id if process_id != previous_id else None

    return wait_until(find_process_id, f"{node} answers")


def kill_and_wait_for_restart(node):
    process_id = wait_for_process_id(node)
    os.kill(process_id, signal.SIGKILL)
    return wait_for_process_id(node, process_id)


def stop_agent(agent):
    agent.terminate()
    assert agent.wait(timeout=60) == 0


def get_run_id(node):
    return wait_until(lambda: node.get_info("server")["run_id"], f"{node} answers")


def restart_node(node, *options):
    run_id = node.execute("CLUSTER", "PROCESSSTATE")[1]
    node.execute("CLUSTER", "RESTART", run_id, *options)
    wait_until(lambda: node.execute("CLUSTER", "PROCESSSTATE")[1] != run_id, f"{node} restarts")


def check_affinity(node, process_id):
    """Only the event loop is bound, to one core and while it is busy, as it can be at its start."""
    all_cores = os.sched_getaffinity(0)
    for task_path in Path(f"/proc/{process_id}/task").iterdir():
        with suppress(ProcessLookupError):  # A thread that has loaded a node exits.
            cores = os.sched_getaffinity(int(task_path.name))
            is_bound_loop = task_path.name == str(process_id) and len(cores) == 1
            assert cores == all_cores or is_bound_loop, f"thread {task_path.name} has {cores=}"
    wait_until(
        lambda: node.get_id() and os.sched_getaffinity(process_id) == all_cores,
        f"{node} may use all cores",
    )


def get_setting(node, name):
    wait_for_process_id(node)
    return node.execute("CONFIG", "GET", name)[1]


@pytest.mark.parametrize(
    ("flags", "expected_counts"),
    [([], [3, 3, 3]), (["--servers", 2], [2, 2, 1]), (["--servers", 9], [1, 1, 1])],
)
def test_nodes_share_servers_and_keep_their_own_files(host, flags, expected_counts):
    host.start_agent(*flags)
    process_ids = host.list_process_ids()
    assert list(map(process_ids.count, process_ids)) == expected_counts
    assert len({node.get_id() for node in host.nodes}) == 3
    for node, process_id, count in zip(host.nodes, process_ids, expected_counts, strict=True):
        assert int(node.pid_path.read_text()) == os.getsid(process_id) == process_id
        assert node.get_info("server")["server_node_count"] == count
        assert node.read_log().count("listening on") == 1
        assert f"port={node.port} " in node.read_log()
        check_affinity(node, process_id)


@pytest.mark.parametrize("core_count", [2, 4, 6])
def test_default_server_count_follows_the_cores(host, core_count):
    agent = host.spawn_on_cores(core_count, get_program("slotkv-agent"), *host.flags)
    process_ids = host.list_process_ids()
    assert len(set(process_ids)) == (len(os.sched_getaffinity(agent.pid)) + 1) // 2


def test_default_server_count_follows_the_cpu_quota(host, tmp_path):
    if os.geteuid() != 0:
        skip_outside_ci("creating a mount namespace requires root")
    if len(os.sched_getaffinity(0)) < 3:
        pytest.skip("fewer than 3 cores give one server without a quota too")
    # A quota of one core, in cgroup versions 1 and 2. Only the agent's processes see these files.
    cgroup_directory = tmp_path / "cgroup"
    (cgroup_directory / "cpu").mkdir(parents=True)
    (cgroup_directory / "cpu/cpu.cfs_quota_us").write_text("100000\n")
    (cgroup_directory / "cpu/cpu.cfs_period_us").write_text("100000\n")
    (cgroup_directory / "cpu.max").write_text("100000 100000\n")
    mount_flags = ["--dev-bind", "/", "/", "--ro-bind", cgroup_directory, "/sys/fs/cgroup"]

    host.spawn_on_cores(6, "bwrap", *mount_flags, get_program("slotkv-agent"), *host.flags)

    assert len(set(host.list_process_ids())) == 1


def test_sum_over_nodes_counts_the_usage_of_their_server_once(host):
    host.start_agent()
    process_id = host.list_process_ids()[0]
    infos = [node.get_info() for node in host.nodes]
    resident_bytes = int(Path(f"/proc/{process_id}/statm").read_text().split()[1]) * mmap.PAGESIZE
    assert sum(info["used_memory_rss"] for info in infos) == pytest.approx(resident_bytes, rel=0.3)


def test_members_of_a_shard_move_apart_and_stay_apart(tmp_path, reserve_ports, cleanup):
    host = Host(tmp_path, reserve_ports(9), cleanup)
    cleanup.callback(host.kill_processes)
    agent = host.start_agent("--servers", 1)
    assert len(set(host.list_process_ids())) == 1

    host.create_cluster()

    def list_placements():
        shard_ids = [get_node_state(node)["shard_id"] for node in host.nodes]
        return set(zip(shard_ids, host.list_process_ids(), strict=True))

    assert len(list_placements()) == 9
    assert len(set(host.list_process_ids())) == 3
    move_count = host.log_path.read_text().count("moving the node")
    stop_agent(agent)
    host.start_agent("--servers", 1)
    run_program("slotkv", "cluster", "check", "--seed", host.nodes[0].address, "--timeout", 60)
    assert len(list_placements()) == 9
    assert host.log_path.read_text().count("moving the node") == move_count == 6


def test_replacement_leaves_the_server_of_another_member(tmp_path, reserve_ports, cleanup):
    host = Host(tmp_path, reserve_ports(4), cleanup)
    cleanup.callback(host.kill_processes)
    host.start_agent("--servers", 3)
    new_node, member, old_node, _ = host.nodes
    run_program("slotkv", "cluster", "create", *(node.address for node in host.nodes[1:]))
    assert wait_for_process_id(new_node) == wait_for_process_id(member)
    flags = ["--seed", member.address, "--old", old_node.address, "--new", new_node.address]

    run_program("slotkv", "cluster", "replace-node", *flags)

    run_program("slotkv", "cluster", "check", "--seed", member.address, "--timeout", 60)
    assert wait_for_process_id(new_node) != wait_for_process_id(member)


def test_check_reports_members_in_one_server_while_the_agent_is_down(host):
    agent = host.start_agent()
    host.list_process_ids()
    agent.kill()
    addresses = [node.address for node in host.nodes]

    result = run_program("slotkv", "cluster", "create", "--timeout", 3, *addresses, check=False)

    assert "shares its server with another member" in result.stderr
    host.start_agent()
    run_program("slotkv", "cluster", "check", "--seed", addresses[0], "--timeout", 60)
    assert len(set(host.list_process_ids())) == 3


def test_node_with_other_process_wide_settings_gets_a_dedicated_server(host):
    write_node_config(host.nodes[0], "durability = replicated\n")
    host.start_agent()
    first_id, second_id, third_id = host.list_process_ids()
    assert first_id != second_id == third_id
    durabilities = [get_setting(node, "durability") for node in host.nodes]
    assert durabilities == ["replicated", "fsync", "fsync"]


@pytest.mark.parametrize("server_count", [1, 3])
def test_disabled_node_stays_down_until_it_is_enabled(host, server_count):
    host.start_agent("--servers", server_count)
    node, *others = host.nodes
    run_ids = list(map(get_run_id, host.nodes))

    (node.directory / "disabled").touch()
    wait_until(lambda: not node.pid_path.exists(), f"{node} has stopped")
    time.sleep(0.5)
    assert node.read_log().endswith("stopped\n")
    (node.directory / "disabled").unlink()

    assert get_run_id(node) != run_ids[0]
    assert list(map(get_run_id, others)) == run_ids[1:]


@pytest.mark.parametrize("server_count", [1, 3])
def test_node_that_is_disabled_after_a_crash_has_no_pid_file(host, server_count):
    agent = host.start_agent("--servers", server_count)
    node = host.nodes[0]
    process_id = wait_for_process_id(node)
    agent.kill()
    agent.wait()
    os.kill(process_id, signal.SIGKILL)
    (node.directory / "disabled").touch()
    assert node.pid_path.exists()

    host.start_agent("--servers", server_count)

    wait_until(lambda: not node.pid_path.exists(), f"{node} has no PID file")


@pytest.mark.parametrize("is_emptied", [False, True], ids=["deleted", "emptied"])
def test_agent_restores_the_assignment_for_a_restarting_server(host, is_emptied):
    host.start_agent()
    process_id = host.list_process_ids()[0]
    path = host.directory / "agent" / "assignment"
    text = path.read_text()

    if is_emptied:
        path.write_text("")  # The server exits, because it has no node.
    else:
        path.unlink()
        os.kill(process_id, signal.SIGKILL)

    for node in host.nodes:
        wait_for_process_id(node, process_id)
    assert path.read_text() == text


@pytest.mark.sanitize
def test_node_restarts_within_its_server(host):
    host.start_agent()
    node, *others = host.nodes
    process_ids = host.list_process_ids()
    run_ids = list(map(get_run_id, others))
    node.update_config({"maxclients": "many"})
    with pytest.raises(ReplyError, match="maxclients"):
        restart_node(node)
    node.update_config({"maxclients": 77})

    restart_node(node)

    assert get_setting(node, "maxclients") == "77"
    assert host.list_process_ids() == process_ids
    assert list(map(get_run_id, others)) == run_ids


def test_server_restarts_only_if_all_its_nodes_may(start_cluster):
    cluster = start_cluster(2, server_count=1)
    node, neighbor = cluster.servers[0].nodes
    node.execute("CLUSTER", "DRAIN")
    wait_until(lambda: restart_node(node) is None, f"{node} is drained")
    cluster.shards[0].wait_until_readable()

    def read_refusal():
        with pytest.raises(ReplyError) as refusal:
            restart_node(node, "SERVER")
        return f"port {neighbor.port}: this node is not a drained replica" in str(refusal.value)

    wait_until(read_refusal, "only the neighbor prevents the restart")


def test_node_with_a_primary_request_becomes_the_primary(start_cluster):
    cluster = start_cluster(2, server_count=1)
    node = next(node for node in cluster.nodes if get_node_state(node)["role"] == "replica")
    request_path = node.server.directory / f"primary-request-{node.port}"

    request_path.touch()

    wait_until(lambda: get_node_state(node)["role"] == "primary", f"{node} is the primary")
    wait_until(lambda: not request_path.exists(), f"{request_path} is deleted")


def test_new_server_count_applies_once_all_nodes_are_stopped(host):
    agent = host.start_agent()
    process_ids = host.list_process_ids()
    agent.kill()
    agent.wait()
    agent = host.start_agent("--servers", 3)
    assert host.list_process_ids() == process_ids
    stop_agent(agent)

    host.start_agent("--servers", 3)

    assert len(set(host.list_process_ids())) == 3


def test_new_agent_adds_nodes_to_a_running_server(host):
    agent = host.start_agent("--nodes", 2, "--agent-port", 1, "--agent-proxy-port", 1)
    run_id = get_run_id(host.nodes[0])
    agent.kill()
    agent.wait()

    host.start_agent()

    assert len(set(host.list_process_ids())) == 1
    assert get_run_id(host.nodes[0]) == run_id


@pytest.mark.sanitize
def test_sigterm_stops_running_and_paused_nodes_and_then_the_agent(host):
    agent = host.start_agent()
    os.kill(host.list_process_ids()[0], signal.SIGSTOP)
    stop_agent(agent)
    assert find_process_ids(host.directory) == []
    assert all(node.read_log().endswith("stopped\n") for node in host.nodes)
    assert list(host.directory.rglob("*.pid")) == []


def test_local_stop_stops_the_agent(host):
    agent = host.start_agent()
    host.list_process_ids()
    run_program("slotkv", "local", "stop", "--dir", host.directory)
    assert agent.poll() == 0
    assert find_process_ids(host.directory) == []


def test_failing_server_restarts_with_backoff_and_spares_its_neighbors(host):
    agent = host.start_agent("--servers", 3)
    process_ids = host.list_process_ids()
    node = host.nodes[0]
    node.attach_process()
    agent.send_signal(signal.SIGSTOP)
    node.kill()
    with socket.create_server(("127.0.0.1", node.port)):
        start_time = time.monotonic()
        agent.send_signal(signal.SIGCONT)
        host.wait_for_log("Address already in use", count=3)
        assert time.monotonic() - start_time >= 0.1 + 0.2 + 0.4
    assert host.list_process_ids()[1:] == process_ids[1:]


def test_failing_node_restarts_with_backoff_while_its_server_serves(host):
    host.start_agent()
    node, *others = host.nodes
    run_ids = list(map(get_run_id, host.nodes))
    (node.directory / "disabled").touch()
    with wait_until(lambda: socket.create_server(("127.0.0.1", node.port)), "the port is free"):
        start_time = time.monotonic()
        (node.directory / "disabled").unlink()
        wait_until(lambda: node.read_log().count("Address already in use") >= 4, "the node retries")
        assert time.monotonic() - start_time >= 0.1 + 0.2 + 0.4
    assert get_run_id(node) != run_ids[0]
    assert list(map(get_run_id, others)) == run_ids[1:]


@pytest.mark.sanitize
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGUSR2])
def test_new_agent_adopts_and_supervises_the_running_nodes(host, signal_number):
    agent = host.start_agent()
    process_ids = host.list_process_ids()
    agent.send_signal(signal_number)
    if signal_number == signal.SIGKILL:
        agent.wait()
        assert host.list_process_ids() == process_ids
        agent = host.start_agent()
    host.wait_for_log("adopted server 1")
    assert host.list_process_ids() == process_ids

    kill_and_wait_for_restart(host.nodes[1])
    stop_agent(agent)
    assert find_process_ids(host.directory) == []


def test_node_keeps_its_own_settings_and_follows_the_shared_ones(host, tmp_path, reserve_ports):
    metrics_ports = reserve_ports(3)
    config_path = tmp_path / "shared.conf"
    config_path.write_text("MaxMemory = 1gb\r\nmaxclients = 77\r\n")
    agent = host.start_agent(
        "--config", config_path, "--maxmemory=2gb", "--metrics-port", metrics_ports[0]
    )
    assert [int(get_setting(node, "metrics-port")) for node in host.nodes] == list(metrics_ports)
    assert get_setting(host.nodes[0], "maxmemory") == str(2 << 30)
    assert get_setting(host.nodes[0], "maxclients") == "77"
    stop_agent(agent)

    with host.nodes[0].config_path.open("a") as config:
        config.write("maxmemory = 5gb")
    host.start_agent("--maxmemory=3gb")
    assert [int(get_setting(node, "maxmemory")) >> 30 for node in host.nodes] == [5, 3, 3]
    assert get_setting(host.nodes[0], "maxclients") != "77"


def write_node_config(node, text):
    node.directory.mkdir(parents=True)
    node.config_path.write_bytes(text.encode())


@pytest.mark.parametrize("line_ending", ["\r\n", "\r"])
def test_node_keeps_its_own_settings_with_any_line_ending(host, line_ending):
    lines = ["maxclients = 77  # set by slotkv-agent", "maxmemory = 5gb"]
    write_node_config(host.nodes[0], line_ending.join(lines))
    host.start_agent()
    assert get_setting(host.nodes[0], "maxmemory") == str(5 << 30)
    assert get_setting(host.nodes[0], "maxclients") != "77"


def test_bad_setting_of_one_node_is_named_with_its_file_and_line(host):
    write_node_config(host.nodes[1], "\nmaxmemory = large\n")
    result = run_program("slotkv-agent", *host.flags, check=False)
    assert result.returncode == 1
    assert f"{host.nodes[1].config_path}:2: maxmemory: 'large'" in result.stderr


def test_sighup_reloads_the_certificates_of_all_nodes(host, tmp_path):
    settings = create_certificate(tmp_path, "old")
    agent = host.start_agent(*(f"--{name}={path}" for name, path in settings.items()))
    for node in host.nodes:
        wait_until(lambda node=node: "listening on" in node.read_log(), f"{node} serves")
    for name, path in create_certificate(tmp_path, "new").items():
        shutil.copy(path, settings[name])

    agent.send_signal(signal.SIGHUP)
    for node in host.nodes:
        node.tls_context = ssl.create_default_context(cafile=settings["tls-ca-cert-file"])
        wait_for_process_id(node)
        assert node.read_log().count("is starting") == 1


@pytest.mark.parametrize(
    ("flags", "expected_text"),
    [
        (["--maxmemory", "large"], "--maxmemory: 'large'"),
        (["--unknown-flag", 1], "--unknown-flag"),
        (["--port", 1], "--port is derived from"),
        (["--nodes", 0], "--nodes"),
        (["--base-port", 55535], "exceed port 55535"),
        (["--config", "missing.conf"], "missing.conf"),
        (["--marker-dir", "missing"], "marker-dir"),
        (["--tls-cert-file", "missing.crt", "--tls-key-file", "missing.key"], "missing.crt"),
        (["--start-nodes", "once"], "--agent-dir"),
    ],
)
def test_bad_flag_is_named_and_leaves_no_process(host, flags, expected_text):
    result = run_program("slotkv-agent", *host.flags, *flags, check=False)
    assert result.returncode > 0
    assert expected_text in result.stderr
    assert find_process_ids(host.directory) == []
    assert not host.nodes[0].directory.exists()


@pytest.mark.parametrize("name", ["port", "peer-port", "metrics-port"])
def test_busy_port_is_named_and_leaves_no_process(host, reserve_ports, name):
    node_port = {"port": host.nodes[2].port, "peer-port": host.nodes[1].peer_port}.get(name)
    port = node_port or reserve_ports(3)[0]
    flags = [] if node_port else [f"--{name}={port}"]
    with socket.create_server(("127.0.0.1", port)):
        result = run_program("slotkv-agent", *host.flags, *flags, check=False)
    assert result.returncode == 1
    assert f"cannot listen on 127.0.0.1:{port}: Address already in use" in result.stderr
    assert find_process_ids(host.directory) == []
    assert not host.nodes[0].directory.exists()


def test_second_agent_in_a_directory_changes_nothing(host, reserve_ports, tmp_path):
    agent = host.start_agent()
    process_ids = {agent.pid, *host.list_process_ids()}
    config_text = host.nodes[0].config_path.read_text()
    for flags in (
        ["--maxmemory=1gb"],
        ["--base-port", reserve_ports(3)[0]],
        ["--agent-dir", tmp_path / "other"],
    ):
        result = run_program("slotkv-agent", *host.flags, *flags, check=False)
        assert result.returncode == 1
        assert f"already runs in {host.directory}: pid={agent.pid}" in result.stderr
    assert set(find_process_ids(host.directory)) == process_ids
    assert host.nodes[0].config_path.read_text() == config_text


def test_new_agent_directory_is_refused_while_shared_servers_run(host, tmp_path):
    agent = host.start_agent()
    [process_id] = set(host.list_process_ids())
    agent.kill()
    agent.wait()

    flags = ["--agent-dir", tmp_path / "other"]
    result = run_program("slotkv-agent", *host.flags, *flags, check=False)

    assert result.returncode == 1
    assert f"agent-dir={host.directory / 'agent'}: pid={process_id};" in result.stderr
    stop_agent(host.start_agent())
    host.start_agent(*flags)
    assert process_id not in host.list_process_ids()


def test_renamed_agent_directory_keeps_the_assignment_after_a_crash(host, tmp_path):
    def run_on_primary(*command):
        primaries = [node for node in host.nodes if node.execute("ROLE")[0] == "master"]
        return primaries and primaries[0].execute(*command)

    agent = host.start_agent()
    host.create_cluster()
    wait_until(
        lambda: run_on_primary("SET", "seat", "sold") == "OK",
        "a primary accepts the write",
    )
    agent.kill()
    agent.wait()
    host.kill_processes()
    wait_until(lambda: not find_process_ids(host.directory), "the servers have exited")
    directory = (host.directory / "agent").rename(tmp_path / "renamed")

    host.start_agent("--agent-dir", directory, "--servers", 3)

    wait_until(
        lambda: run_on_primary("GET", "seat") == "sold",
        "a primary returns the write",
    )
    assert not any("has lost writes" in node.read_log() for node in host.nodes)
    host.wait_for_log("and with the same --agent-dir")


def test_cluster_restart_moves_the_nodes_of_the_previous_agent_into_shared_servers(
    tmp_path, reserve_ports, cleanup
):
    host = Host(tmp_path, reserve_ports(6), cleanup)
    cleanup.callback(host.kill_processes)
    link = tmp_path / "current"
    link.symlink_to(find_previous_release())
    # The connections of all nodes then fit one descriptor limit.
    flags = [*host.flags, "--maxclients", 100]
    host.spawn_on_cores(2, link / "slotkv-agent", *flags, "--agent-port", reserve_ports(1)[0])
    run_program(link / "slotkv", "cluster", "create", *(node.address for node in host.nodes))
    host.nodes[0].execute("SET", "{b}seat", "sold")
    link.unlink()
    link.symlink_to(get_program("slotkv-agent").parent)

    host.restart_cluster()

    run_program("slotkv", "cluster", "check", "--seed", host.nodes[0].address, "--timeout", 60)
    assert len(set(host.list_process_ids())) == 3
    assert host.nodes[0].execute("GET", "{b}seat") == "sold"


def test_disabled_node_of_the_previous_release_stops(tmp_path, reserve_ports, cleanup):
    host = Host(tmp_path, reserve_ports(6), cleanup)
    cleanup.callback(host.kill_processes)
    link = tmp_path / "current"
    link.symlink_to(find_previous_release())
    flags = [*host.flags, "--maxclients", 100]
    host.spawn_on_cores(2, link / "slotkv-agent", *flags, "--agent-port", reserve_ports(1)[0])
    run_program(link / "slotkv", "cluster", "create", *(node.address for node in host.nodes[:3]))
    link.unlink()
    link.symlink_to(get_program("slotkv-agent").parent)
    host.restart_cluster()
    unused_node = host.nodes[-1]

    (unused_node.directory / "disabled").touch()

    wait_until(lambda: not unused_node.pid_path.exists(), "the node has stopped")


def test_agent_takes_over_the_nodes_of_single_node_units_one_by_one(host, tmp_path):
    command = [
        find_previous_release() / "slotkv-server",
        "--marker-dir",
        tmp_path / "unit-markers",
    ]
    command[-1].mkdir()
    servers = [
        host.spawn(*command, "--port", node.port, "--data-dir", node.directory)
        for node in host.nodes
    ]
    old_program = find_previous_release() / "slotkv"
    run_program(old_program, "cluster", "create", *(node.address for node in host.nodes))
    host.nodes[0].execute("SET", "seat", "sold")

    host.start_agent()
    assert host.list_process_ids() == [server.pid for server in servers]
    for node, server in zip(host.nodes, servers, strict=True):
        server.terminate()
        wait_for_process_id(node, server.pid)
        run_program("slotkv", "cluster", "check", "--seed", node.address, "--timeout", 60)
        assert node.execute("GET", "seat") == "sold"
        assert not node.data_directory.exists()


def test_cluster_restart_applies_the_configuration(host, tmp_path):
    config_path = tmp_path / "shared.conf"
    config_path.write_text("maxclients = 100\n")
    agent = host.start_agent("--config", config_path)
    host.create_cluster()
    config_path.write_text("maxclients = many\n")
    agent.send_signal(signal.SIGUSR2)
    host.wait_for_log("not restarting")
    config_path.write_text("maxclients = 200\n")
    host.restart_cluster()
    assert [get_setting(node, "maxclients") for node in host.nodes] == ["200"] * 3
    stop_agent(agent)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGUSR2])
def test_new_agent_keeps_running_beside_a_busy_port(host, signal_number):
    agent = host.start_agent("--servers", 2)
    process_id = host.list_process_ids()[0]
    agent.send_signal(signal.SIGSTOP)
    os.waitpid(agent.pid, os.WUNTRACED)
    os.kill(process_id, signal.SIGKILL)
    address = ("127.0.0.1", host.nodes[0].port)

    with wait_until(lambda: socket.create_server(address), "the port is free"):
        agent.send_signal(signal.SIGCONT)
        agent.send_signal(signal_number)
        if signal_number == signal.SIGKILL:
            agent.wait()
            host.start_agent("--servers", 2)
        host.wait_for_log("is running: pid=", 2)
        kill_and_wait_for_restart(host.nodes[2])

    wait_for_process_id(host.nodes[0])


def test_agent_restarts_without_writing_its_files(host):
    agent = host.start_agent()
    for name in ("agent.pid.tmp", "assignment.tmp"):
        (host.directory / "agent" / name).mkdir()  # Fails the write, as a full disk does.

    agent.send_signal(signal.SIGUSR2)

    host.wait_for_log("is running: pid=", 2)


def test_agent_supervises_and_retries_after_a_failed_restart(host, tmp_path):
    config_path = tmp_path / "shared.conf"
    config_path.touch()
    agent = host.start_agent("--config", config_path)
    host.list_process_ids()
    config_path.write_text("maxclients = 77\n")
    blocked_path = host.nodes[0].directory / "slotkv.conf.tmp"
    blocked_path.mkdir()

    agent.send_signal(signal.SIGUSR2)
    host.wait_for_log("only supervises")
    agent.send_signal(signal.SIGHUP)
    kill_and_wait_for_restart(host.nodes[1])
    blocked_path.rmdir()

    host.wait_for_log("is running: pid=", 2)
    stop_agent(agent)


def test_local_stop_stops_an_agent_whose_restart_has_failed(host):
    agent = host.start_agent()
    host.list_process_ids()
    [socket_path] = filter(Path.is_socket, (host.directory / "agent").iterdir())
    socket_path.unlink()
    socket_path.mkdir()
    agent.send_signal(signal.SIGUSR2)
    host.wait_for_log("only supervises")

    run_program("slotkv", "local", "stop", "--dir", host.directory)

    assert agent.poll() == 0
    assert find_process_ids(host.directory) == []


def test_new_agent_with_the_former_process_id_starts_its_nodes(host):
    directory = host.directory / "agent"
    directory.mkdir(parents=True)
    script = 'echo $$ > "$0" && exec "$@"'

    host.spawn_on_cores(
        2, "sh", "-c", script, directory / "agent.pid", get_program("slotkv-agent"), *host.flags
    )

    assert len(set(host.list_process_ids())) == 1


def test_local_start_awaits_an_agent_with_the_former_process_id(host, tmp_path):
    wrapper = tmp_path / "slotkv-agent"
    wrapper.write_text(  # $5 is the value of --agent-dir.
        '#!/bin/sh\nexec 9< "$5"\necho $$ > "$5/agent.pid"\nsleep 1\n'
        f'exec "{get_program("slotkv-agent")}" "$@"\n'
    )
    wrapper.chmod(0o755)
    (tmp_path / "slotkv-server").symlink_to(get_program("slotkv-server"))

    host.start_local_cluster(Path(shutil.copy(get_program("slotkv"), tmp_path)))

    assert len(set(host.list_process_ids())) == 3


def test_agent_does_not_restart_with_an_invalid_certificate(host, tmp_path):
    settings = create_certificate(tmp_path, "old")
    agent = host.start_agent(*(f"--{name}={path}" for name, path in settings.items()))
    Path(settings["tls-cert-file"]).write_text("invalid")

    agent.send_signal(signal.SIGUSR2)

    host.wait_for_log("not restarting")


def test_cluster_restart_follows_the_link_of_the_installation(host, tmp_path):
    old_directory, link = tmp_path / "old", tmp_path / "current"
    old_directory.mkdir()
    for name in ("slotkv-agent", "slotkv-server"):
        shutil.copy(get_program(name), old_directory)
    link.symlink_to(old_directory)
    agent = host.spawn(link / "slotkv-agent", *host.flags, "--servers", 1)
    host.create_cluster()
    agent.send_signal(signal.SIGUSR2)
    host.wait_for_log("is running: pid=", 2)
    link.unlink()
    link.symlink_to(get_program("slotkv-agent").parent)

    host.restart_cluster()
    kill_and_wait_for_restart(host.nodes[0])

    for process_id in [agent.pid, *host.list_process_ids()]:
        assert Path(f"/proc/{process_id}/exe").resolve().parent == link.resolve()


def test_link_to_only_the_agent_finds_the_server(host, tmp_path):
    link = tmp_path / "slotkv-agent"
    link.symlink_to(get_program("slotkv-agent"))
    host.spawn(link, *host.flags, "--servers", 1)

    process_id = kill_and_wait_for_restart(host.nodes[0])

    assert Path(f"/proc/{process_id}/exe").samefile(get_program("slotkv-server"))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_restart_reuses_the_blocks_of_its_process_files(host, signal_number):
    """A full disk has no block for a new file."""
    agent = host.start_agent()
    process_ids = {agent.pid, *host.list_process_ids()}
    paths = list(host.directory.rglob("*.pid"))
    with ExitStack() as stack:
        # An open file's inode number cannot be reused.
        files = [stack.enter_context(path.open()) for path in paths]

        for process_id in process_ids if signal_number == signal.SIGKILL else [agent.pid]:
            os.kill(process_id, signal_number)
        wait_until(lambda: not find_process_ids(host.directory), "all processes have exited")
        host.start_agent()
        assert set(host.list_process_ids()).isdisjoint(process_ids)

        assert len(files) == 5
        for file, path in zip(files, paths, strict=True):
            assert os.path.samestat(os.fstat(file.fileno()), path.stat())
