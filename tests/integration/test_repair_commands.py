"""`slotkv shard recover` and `recreate` destroy nothing that has survived."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from checker.resp import ReplyError
from harness import Cluster, Node, Shard, make_key, run_program, wait_until
from harness.operations import (
    assert_healthy,
    get_node_state,
    interrupt_command,
    is_founder,
    run_operation,
)
from harness.transfers import (
    get_migration_states,
    migrate_slots,
    resume_handoffs,
    set_slot_migrating,
    start_migration,
    wait_for_migrations,
    wait_until_transfers_released,
)
from harness.upgrades import find_previous_release

SLOT = 16383
KEY = make_key(SLOT)


def run_recover(node, *arguments, check=True):
    return run_program(
        "slotkv", "shard", "recover", "--node", node.address, *arguments, check=check
    )


def recover_beside_stopped_shard(node):
    """The shard gets a primary, which waits for the other shards."""
    result = run_recover(node, "--fenced", check=False)
    assert result.returncode == 1 and "refuses reads and writes" in result.stderr, result


def make_recreate_arguments(seed, shard_id, new_nodes):
    return (
        *("shard", "recreate", "--seed", seed.address, "--shard", shard_id),
        *("--accept-data-loss", "--fenced", *(node.address for node in new_nodes)),
    )


def run_recreate(seed, shard_id, new_nodes, check=True):
    return run_program("slotkv", *make_recreate_arguments(seed, shard_id, new_nodes), check=check)


def run_replace_node(seed, *arguments):
    run_program("slotkv", "cluster", "replace-node", "--seed", seed.address, *arguments)


def kill_nodes(nodes):
    for node in nodes:
        node.kill()


def start_nodes(nodes):
    for node in nodes:
        node.start()


def wait_for_reason(node, text):
    wait_until(lambda: text in get_node_state(node)["reason"], f"{node} reports '{text}'")


def wait_until_without_primary(node):
    wait_until(lambda: not get_node_state(node)["has_primary"], f"{node} has no primary")


def find_mapped_owner(node):
    """Returns the port of the primary to which the map of `node` assigns SLOT, or None."""
    ranges = node.execute("CLUSTER", "SLOTS")
    return next((owner[1] for _, last, owner, *_ in ranges if last == SLOT), None)


def wait_until_maps_agree(nodes):
    wait_until(
        lambda: len({get_node_state(node)["map_digest"] for node in nodes}) == 1, "the maps agree"
    )


def commit_unheard_handoff(source, target):
    """Hands SLOT off to the prepared `target`, which must be cut off from `source`."""
    primary = source.wait_for_primary()
    resume_handoffs(source)
    target_ports = [node.port for node in target.nodes]
    wait_until(lambda: find_mapped_owner(primary) in target_ports, "the handoff commits")


def test_recover_refuses_a_replaced_node(cluster):
    shard = cluster.shards[1]
    primary, (replica, replaced_node) = shard.wait_for_primary(), shard.get_replicas()
    [survivor] = cluster.start_spare_nodes(1)
    # A node that is killed before it has stored a commit cannot tell that it was a member.
    cluster.execute("SET", KEY, "on-hold")
    replaced_node.wait_until_stored(b"on-hold")
    replaced_node.kill()
    run_replace_node(primary, "--old", replaced_node.address, "--new", survivor.address)
    cluster.execute("SET", KEY, "sold")
    Shard([primary, replica, survivor]).wait_until_replicated()
    kill_nodes([primary, replica])
    replaced_node.start()
    wait_for_reason(replaced_node, "replaced")
    wait_until_without_primary(survivor)

    assert "was replaced" in run_recover(replaced_node, "--fenced", check=False).stderr
    with replaced_node.connect() as client:
        assert "was replaced" in str(client.try_execute("CLUSTER", "RECOVER"))

    run_recover(survivor, "--fenced")
    assert survivor.execute("GET", KEY) == "sold"


def test_recover_accepts_a_member_that_has_just_joined(start_cluster):
    cluster = start_cluster(1)
    [shard], [new_node] = cluster.shards, cluster.start_spare_nodes(1)
    old_primary, (successor, _) = shard.wait_for_primary(), shard.get_replicas()
    cluster.execute("SET", KEY, "sold")
    shard.wait_until_replicated()
    # A new primary stores the map at once, and then most changes only after two seconds.
    successor.execute("CLUSTER", "FAILOVER")
    wait_until(lambda: successor.get_info("replication")["role"] == "master", "the failover")
    run_replace_node(successor, "--old", old_primary.address, "--new", new_node.address)
    kill_nodes(cluster.nodes)
    new_node.start()

    run_recover(new_node, "--fenced")

    assert new_node.execute("GET", KEY) == "sold"


def test_recover_waits_for_a_running_member_that_the_log_does_not_list(start_cluster):
    cluster = start_cluster(2, fault_injection=True)
    shard = cluster.shards[1]
    primary, (old_node, lagging_node) = shard.wait_for_primary(), shard.get_replicas()
    [new_node] = cluster.start_spare_nodes(1)
    lagging_node.kill()
    run_replace_node(primary, "--old", old_node.address, "--new", new_node.address)
    old_node.kill()
    cluster.execute("SET", KEY, "sold")
    primary.kill()
    cluster.network.cut_links([lagging_node], [new_node])
    cluster.network.cut_links([new_node], [lagging_node])
    lagging_node.start()
    wait_until(lambda: new_node.address in lagging_node.execute("CLUSTER", "NODES"), "it is mapped")
    wait_until_without_primary(new_node)

    result = run_recover(lagging_node, "--fenced", "--timeout", 3, check=False)

    assert f"{new_node.address}, which is running" in result.stderr
    cluster.network.heal_links()
    wait_for_reason(lagging_node, "slotkv cluster recover")
    run_recover(lagging_node)
    assert cluster.execute("GET", KEY) == "sold"


def test_recover_counts_no_other_node_at_the_address_of_a_member(cluster):
    shard = cluster.shards[1]
    survivor, replicas = shard.wait_for_primary(), shard.get_replicas()
    kill_nodes(replicas)
    replicas[0].wipe_disk()
    replicas[0].start()
    wait_until_without_primary(survivor)

    result = run_recover(survivor, check=False)

    assert f"{replicas[0].address} is an empty node" in result.stderr
    # The node applies the same rule to the memberships in the logs.
    assert survivor.execute("CLUSTER", "RECOVER", "UNFENCED") == "OK"
    wait_for_reason(survivor, "--fenced")
    replicas[1].start()
    wait_for_reason(survivor, "slotkv cluster recover")
    run_recover(survivor)
    assert_healthy(cluster)


@pytest.mark.parametrize("survivor_has_freeze", [True, False])
@pytest.mark.parametrize("source_of_gossip", ["discarded node", "third shard"])
def test_unheard_handoff_does_not_undo_a_recovery_plan(
    start_cluster, source_of_gossip, survivor_has_freeze
):
    """The source keeps the slot, unless its survivor precedes the target's prepared copy."""
    cluster = start_cluster(3, fault_injection=True, host_count=9)
    target, third, source = cluster.shards
    [new_node] = cluster.start_spare_nodes(1)
    primary, (replica, survivor) = source.wait_for_primary(), source.get_replicas()
    if not survivor_has_freeze:
        survivor.kill()
    set_slot_migrating(source, target, SLOT)
    if survivor_has_freeze:
        with primary.connect() as client:  # The survivor has synced this write and the freeze.
            client.execute("SET", make_key(SLOT - 1), "value")
            assert client.execute("WAIT", 2, 0) == 2
        survivor.kill()
    informed_nodes = third.nodes if source_of_gossip == "third shard" else []
    cluster.network.isolate_nodes(primary, replica, *informed_nodes)
    commit_unheard_handoff(source, target)
    if informed_nodes:
        wait_until(lambda: find_mapped_owner(third.nodes[0]) != primary.port, "the gossip arrives")
    kill_nodes([primary, replica])
    survivor.start()
    run_recover(survivor, "--fenced")
    run_replace_node(survivor, "--shard", survivor.address, "--new", new_node.address)
    wait_until(
        lambda: get_node_state(target.wait_for_primary())["importing_slot_count"] == 0, "abort"
    )
    owner = survivor if survivor_has_freeze else target.wait_for_primary()
    assert owner.execute("SET", KEY, "sold") == "OK"

    if informed_nodes:
        cluster.network.heal_links()
    else:
        # These two elect a primary, and apply the handoff, before they hear of the recovery.
        start_nodes([primary, replica])
        Shard([primary, replica]).wait_for_primary()
        cluster.network.heal_links()
        wait_for_reason(primary, "was removed")
    wait_until_maps_agree([*target.nodes, *third.nodes, survivor, new_node])

    assert cluster.execute("GET", KEY) == "sold"


def recover_without_handoff(cluster):
    """Returns the last shard, which has lost its handoff of SLOT to the stopped first shard."""
    target, third, source = cluster.shards
    [new_node] = cluster.start_spare_nodes(1)
    primary, (replica, survivor) = source.wait_for_primary(), source.get_replicas()
    survivor.kill()
    cluster.network.isolate_nodes(*third.nodes)
    migrate_slots(Shard([primary, replica]), target, [SLOT])
    assert target.wait_for_primary().execute("SET", KEY, "sold") == "OK"
    kill_nodes([primary, replica, *target.nodes])
    cluster.network.heal_links()
    survivor.start()
    recover_beside_stopped_shard(survivor)
    run_replace_node(survivor, "--shard", survivor.address, "--new", new_node.address)
    return Shard([survivor, new_node])


def restart_target(cluster, recovered):
    """Starts the shard that recover_without_handoff has stopped, and repeats the recovery."""
    start_nodes(cluster.shards[0].nodes)
    cluster.shards[0].wait_until_readable()
    run_recover(recovered.wait_for_primary())


def test_recovered_shard_migrates_nothing_until_every_shard_has_answered(start_cluster):
    cluster = start_cluster(3, fault_injection=True, host_count=9)
    target, third, _ = cluster.shards
    recovered = recover_without_handoff(cluster)

    run_recover(recovered.wait_for_primary(), "--skip-other-shards")
    with pytest.raises(ReplyError, match="after a forced recovery"):
        start_migration(recovered, third, [SLOT])
    restart_target(cluster, recovered)
    wait_until_maps_agree([*target.nodes, *third.nodes, *recovered.nodes])

    assert cluster.execute("GET", KEY) == "sold"
    migrate_slots(recovered, third, [SLOT - 1])


def test_recovered_shard_takes_no_write_for_a_slot_that_it_has_handed_off(start_cluster):
    cluster = start_cluster(3, fault_injection=True, host_count=9)
    recovered = recover_without_handoff(cluster)

    with recovered.wait_for_primary().connect() as client:
        assert "after a forced recovery" in str(client.try_execute("SET", KEY, "sold again"))
        script = "return redis.call('SET', KEYS[1], 'sold again')"
        assert "after a forced recovery" in str(client.try_execute("EVAL", script, 1, KEY))

    restart_target(cluster, recovered)
    assert cluster.execute("SET", make_key(SLOT - 1), "value") == "OK"
    assert cluster.execute("GET", KEY) == "sold"


def test_recovered_shard_answers_no_read_of_a_slot_that_it_has_handed_off(start_cluster):
    cluster = start_cluster(3, fault_injection=True, host_count=9)
    recovered = recover_without_handoff(cluster)

    for node in recovered.nodes:
        with node.connect() as client:
            client.execute("READONLY")
            for command in [("GET", KEY), ("DBSIZE",), ("BACKUP", "BEGIN")]:
                assert "after a forced recovery" in str(client.try_execute(*command))
        assert "--skip-other-shards" in node.get_info("replication")["unavailable_reason"]

    restart_target(cluster, recovered)
    assert cluster.execute("GET", make_key(SLOT - 1)) is None
    assert cluster.execute("GET", KEY) == "sold"


def recover_beside_lost_shards(shard, lost_shards):
    """Returns the sole survivor of `shard`, which awaits `lost_shards`."""
    survivor = shard.wait_for_primary()
    kill_nodes([*shard.get_replicas(), *(node for lost in lost_shards for node in lost.nodes)])
    recover_beside_stopped_shard(survivor)
    return survivor


def test_recover_can_skip_a_shard_that_does_not_answer(start_cluster):
    cluster = start_cluster(2)
    cluster.execute("SET", KEY, "sold")
    survivor = recover_beside_lost_shards(cluster.shards[1], cluster.shards[:1])

    with survivor.connect() as client:
        assert "NOREPLICAS" in str(client.try_execute("SET", KEY, "sold again"))
        client.execute("CLUSTER", "RECOVER")  # A repeated request is no waiver.
        assert "after a forced recovery" in str(client.try_execute("GET", KEY))
        run_recover(survivor, "--skip-other-shards")
        assert client.execute("GET", KEY) == "sold"


def test_member_that_restarts_before_its_copy_awaits_the_plan(start_cluster):
    cluster = start_cluster(2, fault_injection=True, host_count=0)
    other_shard, shard = cluster.shards
    survivor, (member, other_member) = shard.wait_for_primary(), shard.get_replicas()
    cluster.execute("SET", KEY, "x" * 2_000_000)  # Extends the copy on a delayed link.
    kill_nodes([member, other_member, *other_shard.nodes])
    wait_until_without_primary(survivor)
    for node in (member, other_member):
        node.wipe_disk()
        node.start()
    cluster.network.delay_links([survivor], [member], 0.1)
    survivor.execute("CLUSTER", "RECOVER")
    wait_until(lambda: get_node_state(member)["term"] >= 1 << 20, "it has a term of the recovery")

    member.terminate()
    member.start()
    cluster.network.heal_links()
    wait_for_reason(member, "--skip-other-shards")
    run_program("slotkv", "cluster", "failover", "--seed", survivor.address, "--to", member.address)

    with member.connect() as client:
        assert "after a forced recovery" in str(client.try_execute("STRLEN", KEY))


def test_recover_can_skip_a_lost_target_that_has_prepared_a_slot(start_cluster):
    cluster = start_cluster(2, {"unavailable-timeout-ms": 1000})
    target, source = cluster.shards
    cluster.execute("SET", KEY, "sold")
    set_slot_migrating(source, target, SLOT)
    survivor = source.wait_for_primary()
    kill_nodes(source.get_replicas())
    wait_until_without_primary(survivor)
    survivor.execute("CLUSTER", "RECOVER")
    kill_nodes(target.nodes)
    wait_for_reason(survivor, "--skip-other-shards")

    run_recover(survivor, "--skip-other-shards")

    assert survivor.execute("GET", KEY) == "sold"


def test_recovered_shard_serves_despite_a_broken_link_between_primaries(start_cluster):
    cluster = start_cluster(2, fault_injection=True, host_count=6)
    other_primary, survivor = (shard.wait_for_primary() for shard in cluster.shards)
    [new_node] = cluster.start_spare_nodes(1)
    cluster.network.cut_links([survivor], [other_primary])
    cluster.network.cut_links([other_primary], [survivor])
    kill_nodes(cluster.shards[1].get_replicas())

    run_recover(survivor, "--fenced")
    run_replace_node(survivor, "--shard", survivor.address, "--new", new_node.address)

    assert cluster.execute("SET", KEY, "sold") == "OK"


def test_recovered_shard_reclaims_no_slot_that_its_recovered_target_has_passed_on(start_cluster):
    cluster = start_cluster(3, fault_injection=True, host_count=9)
    owner, intermediate, source = cluster.shards
    survivors = [shard.get_replicas()[0] for shard in (source, intermediate)]
    source, intermediate = (
        Shard([node for node in shard.nodes if node not in survivors])
        for shard in (source, intermediate)
    )
    kill_nodes(survivors)
    migrate_slots(source, intermediate, [SLOT])
    informed_node = owner.get_replicas()[0]
    ports = [node.port for node in cluster.shards[1].nodes]
    wait_until(lambda: find_mapped_owner(informed_node) in ports, "the gossip arrives")
    cluster.network.isolate_nodes(informed_node)
    owner = Shard([node for node in owner.nodes if node is not informed_node])
    migrate_slots(intermediate, owner, [SLOT])
    assert owner.wait_for_primary().execute("SET", KEY, "sold") == "OK"
    for node in [*source.nodes, *intermediate.nodes, *owner.nodes]:
        node.kill()
        cluster.network.reset_links(node)
    cluster.network.heal_links()
    start_nodes(survivors)
    with ThreadPoolExecutor() as executor:
        for result in executor.map(
            lambda node: run_recover(node, "--fenced", check=False), survivors
        ):
            assert result.returncode == 0 or "refuses reads and writes" in result.stderr, result

    start_nodes(owner.nodes)
    run_recover(survivors[0])

    wait_until(lambda: not get_node_state(survivors[0])["reason"], "the source serves")
    assert not get_node_state(survivors[0])["owned_slots"].endswith(str(SLOT))
    assert cluster.execute("GET", KEY) == "sold"


def add_shard_beside_dead_replica(cluster: Cluster) -> tuple[Shard, Node, Shard]:
    """Returns the running members of the last shard, its dead replica, and the new shard."""
    shard, target = cluster.shards[-1], Shard(cluster.start_spare_nodes(3))
    primary, (replica, survivor) = shard.wait_for_primary(), shard.get_replicas()
    cluster.execute("SET", KEY, "on-hold")
    survivor.wait_until_stored(b"on-hold")
    survivor.kill()
    addresses = [node.address for node in target.nodes]
    run_program("slotkv", "cluster", "add-shard", "--seed", primary.address, *addresses)
    wait_until_maps_agree([primary, replica, *target.nodes])
    return Shard([primary, replica]), survivor, target


def test_no_slot_migrates_to_a_shard_of_which_a_survivor_could_not_hear(start_cluster):
    cluster = start_cluster(1)
    source, survivor, target = add_shard_beside_dead_replica(cluster)

    start_migration(source, target, [SLOT])

    wait_for_migrations(source)
    jobs = source.wait_for_primary().execute("CLUSTER", "GETSLOTMIGRATIONS")
    assert f"{survivor.address} has not stored the addition" in str(jobs)
    survivor.start()
    migrate_slots(cluster.shards[0], target, [SLOT])
    kill_nodes([*source.nodes, *target.nodes])
    recover_beside_stopped_shard(survivor)
    with survivor.connect() as client:
        assert client.try_execute("GET", KEY) != "on-hold"


def test_recovered_shard_serves_no_slot_of_a_shard_that_it_has_never_heard_of(start_cluster):
    source, survivor, target = add_shard_beside_dead_replica(start_cluster(2))
    migrate_slots(source, target, [SLOT])
    target.wait_for_primary().execute("SET", KEY, "sold")
    kill_nodes([*source.nodes, *target.nodes])
    survivor.start()

    recover_beside_stopped_shard(survivor)

    with survivor.connect() as client:
        assert client.try_execute("GET", KEY) != "on-hold"


def test_recovered_shard_serves_no_slot_of_a_shard_that_only_a_removed_one_knew(start_cluster):
    cluster = start_cluster(2)
    source, survivor, target = add_shard_beside_dead_replica(cluster)
    migrate_slots(source, target, [SLOT])
    target.wait_for_primary().execute("SET", KEY, "sold")
    run_program(
        *("slotkv", "cluster", "remove-shard", "--seed", source.nodes[0].address),
        cluster.shards[0].nodes[0].execute("CLUSTER", "MYSHARDID"),
    )
    kill_nodes([*source.nodes, *target.nodes])
    survivor.start()

    recover_beside_stopped_shard(survivor)

    with survivor.connect() as client:
        assert client.try_execute("GET", KEY) != "on-hold"


def test_shard_with_a_dead_member_permits_no_migration_to_a_new_shard(start_cluster):
    cluster = start_cluster(2, {"migration-timeout-ms": 2000})
    cluster.shards[0].get_replicas()[0].kill()
    source, _, target = add_shard_beside_dead_replica(cluster)

    start_migration(source, target, [SLOT])

    wait_for_migrations(source)
    assert get_migration_states(source) == ["failed"]


def test_recovered_shard_serves_once_two_lost_shards_are_recreated(start_cluster):
    cluster = start_cluster(5)
    cluster.execute("SET", KEY, "sold")
    lost_ids = [get_node_state(shard.nodes[0])["shard_id"] for shard in cluster.shards[:2]]
    new_nodes = cluster.start_spare_nodes(6)
    survivor = recover_beside_lost_shards(cluster.shards[-1], cluster.shards[:2])

    assert run_recreate(survivor, lost_ids[0], new_nodes[:3], check=False).returncode == 1
    run_recreate(survivor, lost_ids[1], new_nodes[3:])
    run_recreate(survivor, lost_ids[0], new_nodes[:3])

    wait_until(lambda: not get_node_state(survivor)["reason"], "the survivor serves")
    assert survivor.execute("GET", KEY) == "sold"


def lose_shard_and_interrupt_recreate(cluster):
    """Returns the lost shard's ID, and the running nodes of a substitute that reach nobody else."""
    shard_id = cluster.shards[1].nodes[0].execute("CLUSTER", "MYSHARDID")
    first_nodes = cluster.start_spare_nodes(3)
    kill_nodes(cluster.shards[1].nodes)
    cluster.network.isolate_nodes(*first_nodes)
    seed = cluster.shards[0].nodes[0]
    interrupt_command(
        *make_recreate_arguments(seed, shard_id, first_nodes),
        condition=lambda: all("to confirm" in get_node_state(n)["reason"] for n in first_nodes),
    )
    for node in first_nodes:
        wait_for_reason(node, "to confirm")
    return shard_id, first_nodes


def create_fenced_substitute(cluster):
    """Leaves the state of a `recreate` that a concurrent one has fenced before its BOOTSTRAP."""
    shard_id, nodes = lose_shard_and_interrupt_recreate(cluster)
    substitute_id = get_node_state(nodes[0])["shard_id"]
    cluster.shards[0].wait_for_primary().execute("CLUSTER", "FENCESHARD", substitute_id)
    cluster.network.heal_links()
    return shard_id, nodes


def test_recreate_explains_how_to_replace_a_fenced_substitute(start_cluster):
    cluster = start_cluster(2, fault_injection=True)
    seed = cluster.shards[0].nodes[0]
    shard_id, nodes = create_fenced_substitute(cluster)
    assert "stop its nodes" in run_recreate(seed, shard_id, nodes, check=False).stderr
    kill_nodes(nodes)
    run_recreate(seed, shard_id, cluster.start_spare_nodes(3))
    assert_healthy(cluster)


def test_recreate_with_other_nodes_discards_the_earlier_substitute(start_cluster):
    cluster = start_cluster(2, fault_injection=True)
    seed, second_nodes = cluster.shards[0].nodes[0], cluster.start_spare_nodes(3)
    shard_id, first_nodes = lose_shard_and_interrupt_recreate(cluster)
    assert "an earlier" in run_recreate(seed, shard_id, second_nodes, check=False).stderr
    kill_nodes(first_nodes)
    cluster.network.heal_links()

    run_recreate(seed, shard_id, second_nodes)
    cluster.execute("SET", KEY, "sold")
    start_nodes(first_nodes)

    for node in first_nodes:
        wait_for_reason(node, "was removed")
    assert cluster.execute("GET", KEY) == "sold"
    assert_healthy(cluster)


@pytest.mark.parametrize("should_restart", [False, True])
def test_abandoned_recreate_leaves_the_shard_that_has_returned(start_cluster, should_restart):
    cluster = start_cluster(2, fault_injection=True)
    cluster.execute("SET", KEY, "sold")
    shard_id, first_nodes = lose_shard_and_interrupt_recreate(cluster)
    kill_nodes(first_nodes if should_restart else [])
    start_nodes(cluster.shards[1].nodes)
    if should_restart:
        run_recover(cluster.shards[1].wait_for_primary())
    else:
        cluster.shards[0].wait_for_primary().execute("CLUSTER", "UNFENCESHARD", shard_id)
    assert_healthy(cluster)

    start_nodes(first_nodes if should_restart else [])
    cluster.network.heal_links()

    wait_for_reason(first_nodes[0], "was removed")
    assert cluster.execute("GET", KEY) == "sold"
    assert_healthy(cluster)


def test_shard_that_missed_the_abandonment_does_not_confirm_the_substitute(start_cluster):
    cluster = start_cluster(3, fault_injection=True, host_count=9)
    informed, returned, uninformed = cluster.shards
    key = make_key(returned.get_slots()[0])
    cluster.execute("SET", key, "sold")
    shard_id, first_nodes = lose_shard_and_interrupt_recreate(cluster)
    start_nodes(returned.nodes)
    informed.wait_for_primary().execute("CLUSTER", "UNFENCESHARD", shard_id)
    returned.wait_for_primary().execute("CLUSTER", "RECOVER")

    cluster.network.heal_links_among([*uninformed.nodes, *first_nodes])

    wait_for_reason(first_nodes[0], "was removed")
    assert cluster.execute("GET", key) == "sold"


@pytest.mark.parametrize("command", ["recreate", "recover"])
def test_repeated_command_lifts_the_fence_of_a_serving_shard(cluster, command):
    witness, lost = cluster.shards
    lost_id = lost.nodes[0].execute("CLUSTER", "MYSHARDID")
    new_nodes = cluster.start_spare_nodes(3)
    kill_nodes(lost.nodes)
    run_recreate(witness.nodes[0], lost_id, new_nodes)
    cluster.execute("SET", KEY, "sold")
    # A concurrent `recreate` takes the new shard for that of an earlier attempt.
    new_id = new_nodes[0].execute("CLUSTER", "MYSHARDID")
    witness.wait_for_primary().execute("CLUSTER", "FENCESHARD", new_id)

    if command == "recreate":
        run_recreate(witness.nodes[0], lost_id, new_nodes)
    else:
        run_recover(new_nodes[0])

    kill_nodes(new_nodes)
    start_nodes(new_nodes)
    assert cluster.execute("GET", KEY) == "sold"


def test_recreate_survives_the_restart_of_a_new_node(start_cluster):
    cluster = start_cluster(2, fault_injection=True)
    seed, lost = cluster.shards[0].nodes[0], cluster.shards[1]
    lost_id = lost.nodes[0].execute("CLUSTER", "MYSHARDID")
    new_nodes = cluster.start_spare_nodes(3)
    kill_nodes(lost.nodes)
    cluster.network.cut_links(new_nodes, new_nodes)
    interrupt_command(
        *make_recreate_arguments(seed, lost_id, new_nodes),
        condition=lambda: any(map(is_founder, new_nodes)),
    )
    next(node for node in new_nodes if not is_founder(node)).restart()

    cluster.network.heal_links()

    assert cluster.execute("SET", KEY, "new") == "OK"
    run_recreate(seed, lost_id, new_nodes)
    assert_healthy(cluster)


def test_recover_is_not_misled_by_a_primary_that_was_paused(shard):
    primary, replicas = shard.wait_for_primary(), shard.get_replicas()
    primary.pause()
    kill_nodes(replicas)
    with ThreadPoolExecutor() as executor:
        recovery = executor.submit(run_recover, primary, "--fenced")
        wait([recovery], timeout=0.5)  # The command's first request waits in the socket.
        primary.resume()
        assert "is serving from the newest log" in recovery.result().stdout


def test_recover_lifts_the_fence_in_a_shard_of_the_previous_release(start_cluster):
    cluster = start_cluster(2, program_directory=find_previous_release(), host_count=0)
    witness, fenced = cluster.shards
    cluster.execute("SET", KEY, "sold")
    fenced_id = fenced.nodes[0].execute("CLUSTER", "MYSHARDID")
    witness.wait_for_primary().execute("CLUSTER", "FENCESHARD", fenced_id)

    run_recover(fenced.nodes[0])

    kill_nodes(fenced.nodes)
    start_nodes(fenced.nodes)
    assert cluster.execute("GET", KEY) == "sold"


def test_recreate_refuses_a_shard_that_had_every_slot(start_cluster):
    """Such a shard restarts without a witness, so no fence could stop its nodes."""
    cluster = start_cluster(1)
    [lost], added_nodes = cluster.shards, cluster.start_spare_nodes(3)
    lost_id = lost.nodes[0].execute("CLUSTER", "MYSHARDID")
    run_operation(cluster, "add-shard", *(node.address for node in added_nodes))
    kill_nodes(lost.nodes)

    result = run_recreate(added_nodes[0], lost_id, cluster.start_spare_nodes(3), check=False)

    assert (result.returncode, "no surviving shard owns a slot" in result.stderr) == (1, True)


def test_recreate_replaces_two_lost_shards_in_turn(start_cluster):
    cluster = start_cluster(3)
    kept, *lost_shards = cluster.shards
    shard_ids = [shard.nodes[0].execute("CLUSTER", "MYSHARDID") for shard in lost_shards]
    for shard in lost_shards:
        kill_nodes(shard.nodes)

    first_nodes = cluster.start_spare_nodes(3)
    refusal = run_recreate(kept.nodes[0], shard_ids[0], first_nodes, check=False)
    assert "if it is lost too" in refusal.stderr
    run_recreate(kept.nodes[0], shard_ids[1], cluster.start_spare_nodes(3))
    run_recreate(kept.nodes[0], shard_ids[0], first_nodes)

    assert_healthy(cluster)
    assert cluster.execute("SET", KEY, "new") == "OK"


def test_prepared_target_takes_the_slot_that_a_lost_shard_has_handed_off(start_cluster):
    cluster = start_cluster(3, fault_injection=True, host_count=9)
    target, third, source = cluster.shards
    shard_id = source.nodes[0].execute("CLUSTER", "MYSHARDID")
    new_nodes = cluster.start_spare_nodes(3)
    cluster.execute("SET", KEY, "sold")
    set_slot_migrating(source, target, SLOT)
    cluster.network.isolate_nodes(*target.nodes)
    commit_unheard_handoff(source, target)
    target_ports = [node.port for node in target.nodes]
    wait_until(lambda: find_mapped_owner(third.nodes[0]) in target_ports, "the gossip arrives")
    kill_nodes(source.nodes)
    # A cut link holds its messages, and the target must not get the decision.
    cluster.network.heal_links_among([*target.nodes, *third.nodes, *new_nodes])

    run_recreate(third.nodes[0], shard_id, new_nodes)

    wait_until_transfers_released(cluster)
    assert target.wait_for_primary().execute("GET", KEY) == "sold"


def test_recover_refuses_an_emptied_member(start_cluster):
    shard = start_cluster(2).shards[1]
    shard.wait_for_primary().execute("SET", KEY, "sold")
    shard.wait_until_replicated()
    *emptied_nodes, survivor = shard.nodes
    kill_nodes(emptied_nodes)
    for node in emptied_nodes:
        node.wipe_disk()
    start_nodes(emptied_nodes)
    wait_until_without_primary(survivor)
    for node in emptied_nodes:
        wait_for_reason(node, "slotkv shard recover")

    result = run_recover(emptied_nodes[0], "--fenced", check=False)

    # Only the node that forces a recovery checks its log for an uncommitted handoff.
    assert result.returncode == 1 and "has no cluster map" in result.stderr
    assert not any("recovery was forced" in node.read_log() for node in shard.nodes)
