"""Faults of agents, shared logs and hosts, while the nodes share their agents' logs and links."""

import random
import resource
import time

import pytest

from faults.conftest import LOG_SETTINGS
from faults.node_faults import wait_for_write
from harness import wait_until
from harness.process import ServerProcess

SHARING_TIMEOUT_SECONDS = 90  # An agent suspends its ticks for up to 30 s.
# With this tick, a load that two cores can serve makes the agents tick.
LONG_TICK = {"batch-interval-us": 5000}


@pytest.fixture
def cluster(start_fault_cluster, choose_size):
    """Two shards on three hosts."""
    return start_fault_cluster(LOG_SETTINGS | choose_size(short=LONG_TICK, full={}), host_count=3)


@pytest.fixture
def load(cluster, start_load, choose_size):
    """A checked load, under which all nodes of `cluster` share."""
    load = start_load(cluster, rate=choose_size(short=3000, full=25_000))
    wait_until_sharing(cluster.nodes)
    for shard in cluster.shards:
        wait_until(
            lambda shard=shard: any(
                node.get_info("agent")["agent_held_messages"] for node in shard.nodes
            ),
            f"an agent has held an acknowledgement of {shard.nodes}",
            SHARING_TIMEOUT_SECONDS,
        )
    return load


def wait_until_counter_rises(nodes, name, increase=10):
    targets = {node: node.get_info("agent")[name] + increase for node in nodes}
    wait_until(
        lambda: all(node.get_info("agent")[name] >= target for node, target in targets.items()),
        f"{name} of {nodes} has risen by {increase}",
        SHARING_TIMEOUT_SECONDS,
    )


def wait_until_sharing(nodes):
    wait_until_counter_rises(nodes, "agent_shared_writes")


def wait_for_writes(cluster):
    for shard in cluster.shards:
        wait_for_write(shard)


def list_log_files(agent):
    return sorted(agent.directory.glob("shared-log-*"))


def read_snapshot_sequences(agent):
    """Returns the sequence number of the first batch in each file of the shared log."""
    sequences = set()
    for path in list_log_files(agent):
        with path.open("rb") as file:
            sequences.add(int.from_bytes(file.read(24)[16:], "little"))
    return sequences


def kill_hosts(agents):
    """Pauses everything first, so that no node sees its agent die and flushes its entries."""
    processes = [*(node for agent in agents for node in agent.nodes), *agents]
    for process in processes:
        process.pause()
    for process in processes:
        process.kill()


def start_host(agent, starts_agent_first=True):
    for process in [agent, *agent.nodes] if starts_agent_first else [*agent.nodes, agent]:
        process.start()


@pytest.mark.parametrize(("fault", "repair"), [("kill", "start"), ("pause", "resume")])
def test_shards_serve_without_their_agents(cluster, load, choose_size, fault, repair):
    for index in range(choose_size(short=2, full=6)):
        agents = cluster.agents if index % 2 else [cluster.shards[0].wait_for_primary().agent]
        for agent in agents:
            getattr(agent, fault)()
        time.sleep(1)
        wait_for_writes(cluster)
        for agent in agents:
            assert not any(node.get_info("agent")["agent_sharing"] for node in agent.nodes)
            getattr(agent, repair)()
        wait_until_sharing(cluster.nodes)

    load.finish()


def test_killed_node_recovers_its_partition_and_harms_no_neighbor(cluster, load, choose_size):
    random_seed = choose_size(short=1, full=random.getrandbits(32))
    print(f"fault schedule: {random_seed=}")
    generator = random.Random(random_seed)

    for _ in range(choose_size(short=6, full=100)):
        node = generator.choice(cluster.nodes)
        wait_until_sharing([node])
        time.sleep(generator.uniform(0, 0.1))
        node.restart()
        cluster.wait_until_replicated()

    for node in cluster.nodes:
        assert "recovering because" not in node.read_log()
        assert "continuing without the agent" not in node.read_log()
    load.finish()


def test_killed_node_recovers_its_partition_beside_a_paused_agent(cluster, load):
    node = cluster.shards[0].wait_for_primary()
    wait_until_sharing([node])
    node.kill()
    node.agent.pause()

    node.start()

    cluster.wait_until_replicated()
    assert "recovering because" not in node.read_log()
    node.agent.resume()
    wait_until_sharing([node])
    load.finish()


def test_paused_replica_neither_pins_the_shared_log_nor_loses_its_partition(
    start_fault_cluster, start_load, choose_size
):
    # An agent ticks only for two or more nodes, so a host needs three.
    cluster = start_fault_cluster(LONG_TICK, shard_count=3, host_count=3)
    load = start_load(cluster, "--min-value-bytes", 2048, "--max-value-bytes", 4096, rate=4000)
    replica = cluster.shards[0].get_replicas()[0]
    wait_until_sharing(replica.agent.nodes)
    sizes = [path.stat().st_size for path in list_log_files(replica.agent)]

    replica.pause()
    sequences = read_snapshot_sequences(replica.agent)
    for _ in range(choose_size(short=3, full=30)):
        sequences |= wait_until(
            lambda known=sequences: read_snapshot_sequences(replica.agent) - known,
            "the shared log has changed files",
            SHARING_TIMEOUT_SECONDS,
        )
    assert [path.stat().st_size for path in list_log_files(replica.agent)] == sizes
    replica.restart()
    cluster.wait_until_replicated()

    assert "recovering because" not in replica.read_log()
    load.finish()


def test_shards_serve_while_no_shared_log_can_be_written(cluster, load):
    # Like a full copy-on-write file system, the limit also refuses to overwrite.
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    for agent in cluster.agents:
        resource.prlimit(agent.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    wait_until(
        lambda: all("continuing without the agent" in node.read_log() for node in cluster.nodes),
        "a write of each shared log has failed",
        SHARING_TIMEOUT_SECONDS,
    )
    wait_for_writes(cluster)

    for agent in cluster.agents:
        resource.prlimit(agent.pid, resource.RLIMIT_FSIZE, limits)
    wait_until_sharing(cluster.nodes)
    load.finish()


@pytest.mark.parametrize("host_count", [1, 3])
def test_cluster_survives_a_reboot_of_hosts(cluster, load, choose_size, host_count):
    for index in range(choose_size(short=2, full=6)):
        agents = cluster.agents if host_count == 3 else [cluster.shards[0].wait_for_primary().agent]
        kill_hosts(agents)
        for agent in agents:
            for node in agent.nodes:  # The agent takes its marker-dir from its first node.
                node.discard_marker()
            start_host(agent, starts_agent_first=index % 2 == 0)
        cluster.wait_until_replicated()
        wait_until_sharing(cluster.nodes)

    logs = "".join(node.read_log() for node in cluster.nodes)
    assert "in a shared log that may be an old copy" in logs
    assert "has lost data" not in logs
    load.finish()


@pytest.mark.parametrize("is_empty", [False, True], ids=["old", "empty"])
def test_nodes_recover_from_peers_after_the_loss_of_their_shared_log(cluster, load, is_empty):
    agent = cluster.shards[0].wait_for_primary().agent
    agent.pause()
    old_files = {path: path.read_bytes() for path in list_log_files(agent)}
    agent.resume()
    wait_until_sharing(agent.nodes)

    kill_hosts([agent])
    for path, content in old_files.items():
        path.unlink() if is_empty else path.write_bytes(content)
    start_host(agent)
    cluster.wait_until_replicated()

    for node in agent.nodes:
        assert "in a shared log that is missing or damaged" in node.read_log()
    wait_until_sharing(agent.nodes)
    load.finish()


@pytest.mark.parametrize("is_empty", [False, True], ids=["old", "empty"])
def test_nodes_recover_from_peers_with_lost_directories_beside_a_current_shared_log(
    cluster, load, is_empty
):
    agent = cluster.shards[0].wait_for_primary().agent
    for node in agent.nodes:
        node.pause()
        node.save_disk()
        node.resume()
    time.sleep(1.5)  # Longer than the interval at which a node flushes and releases its entries.
    wait_until_sharing(agent.nodes)

    kill_hosts([agent])
    for node in agent.nodes:
        node.wipe_disk() if is_empty else node.restore_disk()
    start_host(agent)
    cluster.wait_until_replicated()

    assert is_empty or all("has lost data" in node.read_log() for node in agent.nodes)
    wait_until_sharing(agent.nodes)
    load.finish()


def test_stopped_host_needs_no_shared_log(cluster, load):
    agent = cluster.shards[0].wait_for_primary().agent
    agent.terminate()
    for path in list_log_files(agent):
        path.unlink()
    start_host(agent)
    cluster.wait_until_replicated()

    assert not any("recovering because" in node.read_log() for node in agent.nodes)
    load.finish()


def test_members_of_one_shard_never_share_one_log(start_fault_cluster, start_load):
    cluster = start_fault_cluster(LONG_TICK, host_count=3)
    first, second, _ = cluster.shards[0].nodes
    displaced = next(node for node in first.agent.nodes if node is not first)
    for node, agent in ((displaced, second.agent), (second, first.agent)):
        node.terminate()
        node.update_config({"agent-dir": agent.directory})
    displaced.start()
    second.start()
    cluster.wait_until_replicated()
    load = start_load(cluster, rate=3000)

    wait_until(
        lambda: "another member of its shard" in first.read_log() + second.read_log(),
        "the agent has refused a partition",
        SHARING_TIMEOUT_SECONDS,
    )
    if "another member of its shard" in first.read_log():
        first, second = second, first
    wait_until_sharing([first])
    assert second.get_info("agent")["agent_attached"] == 1
    assert second.get_info("agent")["agent_shared_writes"] == 0
    load.finish()


def test_node_with_the_same_peer_port_displaces_no_attached_node(shard, cleanup, tmp_path):
    node = shard.nodes[0]
    node.wait_until_attached()
    duplicate = ServerProcess(tmp_path, "slotkv", {})
    flags = ["--bind", "127.0.0.2", "--port", node.port, "--agent-dir", node.agent.directory]
    duplicate.spawn_process([node.program, *flags, "--data-dir", tmp_path / "data"])
    cleanup.callback(duplicate.terminate)

    wait_until(lambda: "has the same peer-port" in node.agent.read_log(), "the agent has refused")

    assert "continuing without the agent" not in node.read_log()
