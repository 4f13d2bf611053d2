"""`slotkv cluster create`, `status` and `check`."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import Cluster, ReplyError, Shard, make_key, run_program, wait_until
from harness.encoding import encode_varints
from harness.operations import (
    assert_healthy,
    get_node_state,
    get_shard_values,
    get_status,
    interrupt_command,
    interrupt_operation,
    is_founder,
    run_operation,
)
from harness.transfers import migrate_slots


def create_cluster(nodes, *arguments, check=True):
    addresses = [node.address for node in nodes]
    return run_program("slotkv", "cluster", "create", *addresses, *arguments, check=check)


@pytest.mark.sanitize
def test_create_is_idempotent_and_reserves_slots(start_cluster):
    cluster = start_cluster(0)
    nodes = cluster.start_spare_nodes(6)
    create_cluster(nodes, "--reserve", "8190-8193")
    cluster_id = get_status(cluster)["cluster_id"]
    create_cluster(nodes[::-1], "--reserve", "8190-8193")

    assert get_status(cluster)["cluster_id"] == cluster_id
    assert get_shard_values(cluster, "slots") == ["0-8191", "8192-16383"]
    assert get_shard_values(cluster, "reserved_slots") == ["8190-8191", "8192-8193"]
    assert cluster.execute("SET", make_key(8194), "value") == "OK"
    with pytest.raises(ReplyError, match="CLUSTERDOWN Hash slot not served"):
        nodes[0].execute("GET", make_key(8190))
    reserved_cursor = nodes[1].execute("CLUSTERSCAN", 0, "SLOT", 8192)[0]
    assert nodes[1].execute("CLUSTERSCAN", reserved_cursor) == ["0", [make_key(8194)]]
    result = run_operation(cluster, "remove-shard", nodes[0].address, check=False)
    assert "slot 8190 of shard" in result.stderr


def encode_initial_map(nodes, cluster_id):
    """Encodes shards 1 and 2 in format version 1, each with half of `nodes` and of the slots."""
    encoded = encode_varints(1, cluster_id, 2)
    for shard_id, members in ((1, nodes[:3]), (2, nodes[3:])):
        node_ids = [int(node.get_id()[:16], 16) for node in members]
        encoded += encode_varints(shard_id, 0, 0, node_ids[0], len(members))
        for node, node_id in zip(members, node_ids, strict=True):
            encoded += encode_varints(node_id, 9, *b"127.0.0.1", node.port, node.peer_port, 1, 0)
    return encoded + encode_varints(0, 2, *(0, 8191, 1, 1), *(8192, 16383, 1, 2))


def test_create_finishes_an_interrupted_creation_after_nodes_restart(start_cluster):
    cluster = start_cluster(0)
    nodes = cluster.start_spare_nodes(6)
    nodes[0].execute("CLUSTER", "BOOTSTRAP", encode_initial_map(nodes, cluster_id=7))
    cluster.execute("SET", make_key(0), "value")
    for node in nodes[3:]:
        node.restart()  # An unconfigured node draws a new ID.

    create_cluster(nodes)
    assert int(get_status(cluster)["cluster_id"][:16], 16) == 7
    assert get_shard_values(cluster, "key_count") == [1, 0]


def reboot_cluster(cluster: Cluster) -> None:
    for node in cluster.nodes:
        node.kill()
        node.discard_marker()
    cluster.network.heal_links()
    for node in cluster.nodes:
        node.start()


def lose_power_while_founding(cluster, new_nodes, *arguments, condition):
    """Reboots all nodes before the founder among `new_nodes` has reached another."""
    cluster.network.cut_links(new_nodes, new_nodes)
    addresses = [node.address for node in new_nodes]
    interrupt_command(
        "cluster",
        *arguments,
        *addresses,
        condition=lambda: any(map(is_founder, new_nodes)) and condition(),
    )
    reboot_cluster(cluster)


def test_create_finishes_a_founding_that_a_power_loss_has_interrupted(start_cluster):
    cluster = start_cluster(0, fault_injection=True)
    nodes = cluster.start_spare_nodes(3)
    lose_power_while_founding(cluster, nodes, "create", condition=lambda: True)

    create_cluster(nodes)

    assert [len(members) for members in get_shard_values(cluster, "nodes")] == [3]


@pytest.mark.parametrize("shard_count", [0, 1], ids=["create", "add-shard"])
def test_create_finishes_after_a_power_loss_in_the_first_election(
    start_cluster: Callable[..., Cluster], shard_count: int
) -> None:
    cluster = start_cluster(shard_count, fault_injection=True)
    arguments = ["add-shard", "--seed", cluster.get_seed().address] if shard_count else ["create"]
    nodes = cluster.start_spare_nodes(3)
    command = ["cluster", *arguments, *(node.address for node in nodes)]
    cluster.network.delay_links(nodes, nodes, 0.1)
    interrupt_command(
        *command, condition=lambda: all(get_node_state(node)["term"] > 1 for node in nodes)
    )
    cluster.network.cut_links(nodes, nodes)
    reboot_cluster(cluster)

    result = run_program("slotkv", *command, check=False)

    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize(
    ("shard_count", "restarts_twice"),
    [(0, False), (1, False), (0, True)],
    ids=["create", "add-shard", "second-restart"],
)
def test_founding_resumes_after_its_unreached_members_restart(
    start_cluster, shard_count, restarts_twice
):
    cluster = start_cluster(shard_count, fault_injection=True)
    command = ["add-shard", "--seed", cluster.get_seed().address] if shard_count else ["create"]
    nodes = cluster.start_spare_nodes(3)
    command += [node.address for node in nodes]

    cluster.network.cut_links(nodes, nodes)
    interrupt_command("cluster", *command, condition=lambda: any(map(is_founder, nodes)))
    members = [node for node in nodes if not is_founder(node)]
    for node in members:
        node.restart()
    cluster.network.heal_links()
    if restarts_twice:
        interrupt_command(
            "cluster", *command, condition=lambda: all(get_node_state(n)["term"] > 1 for n in nodes)
        )
        for node in members:
            node.kill()
        for node in members:
            node.start()

    run_program("slotkv", "cluster", *command)

    assert not any("recovery was forced" in node.read_log() for node in nodes)
    assert [len(shard) for shard in get_shard_values(cluster, "nodes")] == [3] * (shard_count + 1)


@pytest.mark.parametrize("stored_count", [1, 2])
@pytest.mark.parametrize("is_rebooted", [False, True], ids=["running", "rebooted"])
def test_create_finishes_a_founding_whose_founder_has_not_started(
    start_cluster, stored_count, is_rebooted
):
    cluster = start_cluster(0, fault_injection=True)
    nodes = cluster.start_spare_nodes(6)
    encoded_map = encode_initial_map(nodes, cluster_id=7)
    for node in [*nodes[:3], *nodes[4 : 4 + stored_count]][::-1]:
        node.execute("CLUSTER", "BOOTSTRAP", encoded_map)
        wait_until(
            lambda node=node: get_node_state(node)["commit_index"], "the entries are durable"
        )
    cluster.execute("SET", make_key(0), "sold")
    if is_rebooted:
        for node in nodes[3:]:
            node.kill()
            node.discard_marker()
            node.start()
    assert "waiting for the first primary" in get_node_state(nodes[4])["reason"]

    create_cluster(nodes)

    assert cluster.execute("SET", make_key(16383), "sold") == "OK"
    assert get_shard_values(cluster, "key_count") == [1, 1]
    assert not any("recovery was forced" in node.read_log() for node in nodes)


@pytest.mark.parametrize("is_reboot", [False, True], ids=["restart", "reboot"])
def test_create_does_not_recover_a_founder_that_has_been_elected(start_cluster, is_reboot):
    cluster = start_cluster(0)
    nodes = cluster.start_spare_nodes(3)
    create_cluster(nodes)

    def find_primary(candidates):
        return next((n for n in candidates if get_node_state(n)["role"] == "primary"), None)

    def try_write(node):
        with node.connect() as client:
            return client.try_execute("SET", "seat", "sold") == "OK"

    founder = wait_until(lambda: find_primary(nodes), "the shard has a primary")
    founder.kill()
    members = [node for node in nodes if node is not founder]
    wait_until(lambda: any(map(try_write, members)), "the other members acknowledge a write")
    for node in members:
        node.kill()
    for node in members:
        node.wipe_disk()
    if is_reboot:
        founder.discard_marker()
    for node in nodes:
        node.start()
    wait_until(
        lambda: all(get_node_state(node)["reason"].startswith("recovering") for node in members),
        "the emptied nodes count as members with lost disks",
    )

    addresses = [node.address for node in nodes]
    result = run_program("slotkv", "cluster", "create", *addresses, "--timeout", 5, check=False)

    assert result.returncode == 1
    assert find_primary(nodes) is None


@pytest.mark.parametrize(
    ("has_old_disk", "is_partitioned"),
    [(False, False), (True, False), (True, True)],
    ids=["empty-disks", "old-disk", "old-disk-and-partition"],
)
def test_add_shard_does_not_recover_a_founder_that_has_missed_a_migration(
    start_cluster: Callable[..., Cluster], has_old_disk: bool, is_partitioned: bool
) -> None:
    options = {"host_count": 0} if has_old_disk else {}  # An agent would keep the newer log.
    cluster = start_cluster(1, fault_injection=is_partitioned, **options)
    [source], target = cluster.shards, Shard(cluster.start_spare_nodes(3))
    addresses = [node.address for node in target.nodes]
    run_operation(cluster, "add-shard", *addresses)
    founder = target.wait_for_primary()
    members = Shard([node for node in target.nodes if node is not founder])
    outdated_node, empty_node = members.nodes
    if has_old_disk:
        target.wait_until_replicated()
        outdated_node.pause()
        outdated_node.save_disk()
        outdated_node.resume()
    founder.kill()
    migrate_slots(source, members, [0])
    assert members.wait_for_primary().execute("SET", make_key(0), "sold") == "OK"
    for node in [*source.nodes, *members.nodes]:
        node.kill()
    empty_node.wipe_disk()
    if has_old_disk:
        outdated_node.restore_disk()
    else:
        outdated_node.wipe_disk()
    if is_partitioned:
        cluster.network.isolate_nodes(empty_node)
    founder.discard_marker()
    for node in target.nodes:
        node.start()
    reason = "waiting for an answer" if is_partitioned else "lost data"
    wait_until(lambda: reason in get_node_state(founder)["reason"], "the founder waits")

    flags = ["--seed", founder.address, "--timeout", 3]
    result = run_program("slotkv", "cluster", "add-shard", *addresses, *flags, check=False)
    if is_partitioned:
        cluster.network.heal_links()
        wait_until(
            lambda: (
                (state := get_node_state(founder))["has_primary"] or "lost data" in state["reason"]
            ),
            "the founder has all answers",
        )

    assert "recovery was forced" not in founder.read_log()
    assert result.returncode == 1


def test_add_shard_timeout_gives_the_reason_of_the_primary(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(2, fault_injection=True)
    seed, nodes = cluster.shards[0].nodes[0], cluster.shards[1].nodes
    cluster.network.cut_links(nodes, nodes)
    wait_until(
        lambda: all("waiting for a quorum" in get_node_state(node)["reason"] for node in nodes),
        "the shard has no primary",
    )
    command = ["slotkv", "cluster", "add-shard", "--seed", seed.address, "--timeout", "5"]

    result = run_program(*command, *(node.address for node in nodes), check=False)

    assert result.returncode == 1 and "waiting for a quorum" in result.stderr


@pytest.mark.parametrize("shard_count", [1, 2])
def test_power_loss_during_add_shard_stops_no_other_shard(start_cluster, shard_count):
    cluster = start_cluster(shard_count, fault_injection=True)
    primary = cluster.shards[-1].wait_for_primary()
    new_nodes = cluster.start_spare_nodes(3)

    def has_stored_new_shard():
        is_mapped = new_nodes[0].address in primary.execute("CLUSTER", "NODES")
        return is_mapped and cluster.execute("SET", "seat", "sold")

    lose_power_while_founding(
        cluster, new_nodes, "add-shard", "--seed", primary.address, condition=has_stored_new_shard
    )

    assert cluster.execute("GET", "seat") == "sold"
    run_operation(cluster, "add-shard", *(node.address for node in new_nodes))
    assert [len(members) for members in get_shard_values(cluster, "nodes")] == [3] * (
        shard_count + 1
    )


def add_shard_without_third_member(cluster, new_nodes):
    """Returns the node that has not joined."""
    addresses = [node.address for node in new_nodes]
    cluster.network.cut_links(new_nodes, new_nodes)

    def find_founder():
        return next((node for node in new_nodes if is_founder(node)), None)

    interrupt_operation(cluster, "add-shard", *addresses, condition=find_founder)
    founder = find_founder()
    member = next(node for node in new_nodes if node is not founder)
    cluster.network.heal_links_among([founder, member])

    wait_until(lambda: get_node_state(member)["role"] == "replica", "the second member serves")
    time.sleep(2)  # Other shards publish a record after 1 s, even if a member is missing.
    return next(node for node in new_nodes if node not in (founder, member))


def lose_disk_of_founder(cluster, new_nodes, *arguments, reaches_members):
    """Interrupts a founding before or after the vote requests, and empties the founder."""
    addresses = [node.address for node in new_nodes]
    cluster.network.cut_links(new_nodes, new_nodes)
    interrupt_command(*arguments, *addresses, condition=lambda: any(map(is_founder, new_nodes)))
    [founder] = filter(is_founder, new_nodes)
    if reaches_members:
        cluster.network.heal_links()
        cluster.network.delay_links(new_nodes, new_nodes, 0.1)
        wait_until(lambda: all(map(is_founder, new_nodes)), "the founder has reached each member")
        cluster.network.cut_links(new_nodes, new_nodes)
    founder.kill()
    founder.wipe_disk()
    cluster.network.heal_links()
    founder.start()


@pytest.mark.parametrize("reaches_members", [False, True])
def test_add_shard_can_be_repeated_after_the_founder_has_lost_its_disk(
    start_cluster, reaches_members
):
    cluster = start_cluster(1, fault_injection=True)
    new_nodes = cluster.start_spare_nodes(3)
    command = ["cluster", "add-shard", "--seed", cluster.get_seed().address]
    lose_disk_of_founder(cluster, new_nodes, *command, reaches_members=reaches_members)

    run_operation(cluster, "add-shard", *(node.address for node in new_nodes), "--timeout", 20)

    assert len(get_shard_values(cluster, "nodes")) == 2


def test_repeated_add_shard_continues_a_plan_that_the_seed_learns_late(start_cluster):
    cluster = start_cluster(1, fault_injection=True)
    seed, new_nodes = cluster.get_seed(), cluster.start_spare_nodes(3)
    command = ["cluster", "add-shard", "--seed", seed.address]
    command += [node.address for node in new_nodes]
    cluster.network.cut_links(cluster.nodes, new_nodes)
    cluster.network.cut_links(new_nodes, cluster.nodes)
    interrupt_command(*command, condition=lambda: any(map(is_founder, new_nodes)))
    [founder] = filter(is_founder, new_nodes)
    founder.kill()
    founder.wipe_disk()
    founder.start()

    with ThreadPoolExecutor() as executor, founder.connect() as lock:
        lock.execute("CLIENT", "SETNAME", "slotkv-lock-test")
        client_count = founder.execute("CLIENT", "LIST").count("\n")
        repetition = executor.submit(run_program, "slotkv", *command)
        wait_until(
            lambda: founder.execute("CLIENT", "LIST").count("\n") > client_count,
            "the command has the seed's map and waits for the lock",
        )
        cluster.network.heal_links()
        wait_until(
            lambda: founder.address in seed.execute("CLUSTER", "NODES"), "the seed has the plan"
        )
        lock.execute("CLIENT", "SETNAME", "")
        repetition.result()

    assert len(get_shard_values(cluster, "nodes")) == 2
    assert_healthy(cluster)


@pytest.mark.parametrize("reaches_members", [False, True])
def test_create_can_be_repeated_after_the_founder_has_lost_its_disk(start_cluster, reaches_members):
    cluster = start_cluster(0, fault_injection=True)
    nodes = cluster.start_spare_nodes(3)
    lose_disk_of_founder(cluster, nodes, "cluster", "create", reaches_members=reaches_members)

    create_cluster(nodes, "--timeout", 20)

    assert_healthy(cluster)


def test_repeated_recreate_waits_for_a_founder_that_is_recovering(start_cluster):
    cluster = start_cluster(2, fault_injection=True)
    (kept_shard, lost_shard), nodes = cluster.shards, cluster.start_spare_nodes(3)
    command = ["slotkv", "shard", "recreate", "--seed", kept_shard.nodes[0].address, "--fenced"]
    command += ["--accept-data-loss", "--shard", get_node_state(lost_shard.nodes[0])["shard_id"]]
    command += [node.address for node in nodes]
    for node in lost_shard.nodes:
        node.kill()
    run_program(*command)
    cluster.network.isolate_nodes(nodes[0])
    nodes[0].kill()
    nodes[0].wipe_disk()
    nodes[0].start()

    assert "timed out" in run_program(*command, "--timeout", 1, check=False).stderr

    cluster.network.heal_links()
    run_program(*command)


def test_spare_replaces_a_member_that_never_joined_an_added_shard(start_cluster):
    cluster = start_cluster(2, {"repair-delay-ms": 1000}, fault_injection=True, host_count=0)
    *new_nodes, spare = cluster.start_spare_nodes(4)
    run_operation(cluster, "add-spare", spare.address)

    add_shard_without_third_member(cluster, new_nodes).kill()

    wait_until(lambda: get_node_state(spare)["has_primary"], "the spare joins")
    assert_healthy(cluster)


def test_member_that_never_joined_an_added_shard_can_be_replaced(start_cluster):
    cluster = start_cluster(1, fault_injection=True)
    *new_nodes, replacement = cluster.start_spare_nodes(4)
    missing_node = add_shard_without_third_member(cluster, new_nodes)
    missing_node.kill()

    run_operation(
        cluster, "replace-node", "--old", missing_node.address, "--new", replacement.address
    )

    assert_healthy(cluster)


@pytest.mark.parametrize(("shard_count", "removed_count"), [(1, 0), (2, 0), (1, 1)])
def test_power_loss_before_a_new_member_has_joined_stops_no_old_shard(
    start_cluster, shard_count, removed_count
):
    cluster = start_cluster(shard_count + removed_count, fault_injection=True)
    for _ in range(removed_count):
        run_operation(cluster, "remove-shard", cluster.shards.pop().nodes[0].address)
    new_nodes = cluster.start_spare_nodes(3)
    add_shard_without_third_member(cluster, new_nodes)
    cluster.execute("SET", "seat", "sold")
    reboot_cluster(cluster)

    assert cluster.execute("GET", "seat") == "sold"
    run_operation(cluster, "add-shard", *(node.address for node in new_nodes))
    assert [len(members) for members in get_shard_values(cluster, "nodes")] == [3] * (
        shard_count + 1
    )


def test_create_refuses_unsuitable_nodes_and_changes_nothing(start_cluster):
    cluster = start_cluster(1)
    member = cluster.nodes[0]
    first, second, stopped = cluster.start_spare_nodes(3)
    stopped.terminate()

    for nodes, expected_text in [
        ([first, second], "not a multiple of 3"),
        ([first, second, second], "announce the same address"),
        ([first, second, member], f"{member.address} already belongs to a cluster"),
        ([first, second, stopped], f"{stopped.address}: connect"),
    ]:
        result = create_cluster(nodes, "--timeout", 1, check=False)
        assert result.returncode == 1
        assert expected_text in result.stderr
    assert [get_node_state(node)["role"] for node in (first, second)] == ["unconfigured"] * 2


def test_check_and_status_report_a_dead_node(cluster):
    assert "OK: all 16384 slots" in run_operation(cluster, "check").stdout
    replica = cluster.shards[1].get_replicas()[0]
    replica.kill()

    result = run_operation(cluster, "check", "--timeout", 0, check=False)
    assert result.returncode == 1
    assert f"{replica.address}: connect" in result.stdout
    status = get_status(cluster)
    assert not status["is_healthy"]
    roles = sorted(node["role"] for node in status["shards"][1]["nodes"])
    assert roles == ["primary", "replica", "unreachable"]


def test_status_needs_the_password(start_cluster):
    cluster = start_cluster(1, password="secret")
    assert "NOAUTH" in run_operation(cluster, "status", check=False).stderr
    output = run_operation(cluster, "status", "--password-file", cluster.password_path).stdout
    assert "16384 slots (0-16383), 0 keys" in output


def test_check_waits_for_a_seed_that_is_starting(start_cluster):
    seed = start_cluster(1).nodes[0]
    seed.terminate()
    command = ["slotkv", "cluster", "check", "--seed", seed.address, "--timeout", 60]
    with ThreadPoolExecutor() as executor:
        check = executor.submit(run_program, *command)
        assert wait([check], timeout=0.5).not_done
        seed.start()
        assert "OK: all 16384 slots" in check.result().stdout


def test_create_names_secrets_that_differ_by_a_space(start_cluster, tmp_path):
    nodes = start_cluster(0).start_spare_nodes(4)
    secrets = [b"secret\n", b"\xef\xbb\xbfsecret\r\n", b"secret", b"secret \n"]
    for node, secret in zip(nodes, secrets, strict=True):
        (tmp_path / str(node.port)).write_bytes(secret)
        node.update_config({"cluster-secret-file": tmp_path / str(node.port)})
        node.restart()

    result = create_cluster(nodes[1:], check=False)
    assert f"{nodes[3].address} have different cluster secrets" in result.stderr
    assert "whitespace" in nodes[3].read_log()
    create_cluster(nodes[:3])


def test_whitespace_around_a_password_is_optional_or_named(start_cluster, tmp_path):
    cluster = start_cluster(1, password="secret ")
    path = tmp_path / "password"
    path.write_text("secret")
    run_operation(cluster, "check", "--password-file", path)

    path.write_text("secret\t")
    result = run_operation(cluster, "check", "--password-file", path, "--timeout", 600, check=False)
    assert "trailing whitespace" in result.stderr


def test_restart_covers_a_shard_that_its_seed_has_missed(start_cluster):
    cluster = start_cluster(2, fault_injection=True, host_count=0)
    member, seed = (shard.nodes[0] for shard in cluster.shards)
    run_operation(cluster, "remove-shard", seed.address)
    new_nodes = cluster.start_spare_nodes(3)
    cluster.network.isolate_nodes(seed)
    addresses = [node.address for node in new_nodes]
    run_program("slotkv", "cluster", "add-shard", "--seed", member.address, *addresses)
    assert addresses[0] not in seed.execute("CLUSTER", "NODES")

    flags = ["--seed", seed.address, "--client-timeout", 1]
    assert "Restarted 6 nodes" in run_program("slotkv", "cluster", "restart", *flags).stdout
