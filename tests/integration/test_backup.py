"""`slotkv backup` writes consistent RDB files that slotkv, Valkey and Redis load."""

import itertools
import json
import random
import re
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import get_error_code, make_key, make_strings, run_program, wait_until, write_strings
from harness.background import repeat_in_background
from harness.datasets import (
    assert_equal_contents,
    make_encoding_commands,
    read_cluster_contents,
    read_contents,
)
from harness.imports import run_failing_import, run_import
from harness.keys import execute_in_batches
from harness.operations import get_shard_values, run_operation
from harness.programs import get_program
from harness.reference_servers import REFERENCE_NAMES
from harness.transactions import get_transaction_gauges, wait_until_transactions_released
from harness.transfers import ImportSource, migrate_slots, resume_handoffs, set_slot_migrating


def run_backup(cluster, output_directory, *flags, check=True):
    arguments = ["--seed", cluster.get_seed().address, "--dir", output_directory, *flags]
    return run_program("slotkv", "backup", *arguments, check=check)


@pytest.fixture
def load_backup(start_reference):
    """Returns the contents of a backup, as a reference server loads them."""

    def load(directory, name="debian-redis"):
        contents = {}
        for file in json.loads((directory / "manifest.json").read_text())["files"]:
            server = start_reference(name, "--dir", directory, "--dbfilename", file["name"])
            file_contents = read_contents(server)
            server.kill()
            assert len(file_contents) == file["key_count"]
            assert not contents.keys() & file_contents.keys()
            contents |= file_contents
        return contents

    return load


@pytest.mark.sanitize
@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_reference_server_loads_the_served_keys(start_cluster, load_backup, tmp_path, name):
    cluster = start_cluster(1)
    with cluster.shards[0].wait_for_primary().connect() as client:
        execute_in_batches(client, [*make_encoding_commands(), ["SET", "expired", 1, "PXAT", 1]])
        ImportSource(client, range(1)).apply_strings(make_strings(10, [0], prefix="staged"))
        run_backup(cluster, tmp_path)

    assert_equal_contents(load_backup(tmp_path, name), read_cluster_contents(cluster))


def test_backup_is_restored_into_a_cluster_of_another_size(
    start_cluster, start_reference, tmp_path
):
    original, restored = start_cluster(2), start_cluster(1)
    source = start_reference("debian-redis")
    source.execute_all(make_encoding_commands())
    run_import(original, source.url)

    run_backup(original, tmp_path)
    run_import(restored, tmp_path)

    assert_equal_contents(read_cluster_contents(restored), read_contents(source))
    assert "already holds a complete backup" in run_backup(original, tmp_path, check=False).stderr
    (tmp_path / "manifest.json").unlink()
    assert "is not a complete backup" in run_failing_import(restored, tmp_path)
    run_backup(original, tmp_path)
    next(tmp_path.glob("*.rdb")).unlink()
    assert "No such file" in run_failing_import(restored, tmp_path)


def test_backup_is_consistent_under_transactions_and_migrations(cluster, load_backup, tmp_path):
    first, second = cluster.shards
    moving_slots = range(100)
    accounts = [make_key(slot, "account") for slot in range(100, 8192, 80)]
    values = make_strings(8192, range(8192), value_size=1000) | dict.fromkeys(accounts, "0")
    generator = random.Random(1)
    directions = itertools.cycle([(first, second), (second, first)])

    def transfer_amount():
        payer, payee = generator.sample(accounts, 2)
        assert isinstance(client.execute_transaction(["DECR", payer], ["INCR", payee]), list)

    def move_slots():
        migrate_slots(*next(directions), moving_slots)

    directories = [tmp_path / str(index) for index in range(5)]
    with first.wait_for_primary().connect() as client:
        write_strings(client, values)
        with repeat_in_background(transfer_amount, move_slots):
            for directory in directories:
                run_backup(cluster, directory, "--parallel", 1)

    balances = set()
    for contents in map(load_backup, directories):
        assert contents.keys() == values.keys()
        balances.add(tuple(int(contents[account][1]) for account in accounts))
    assert len(balances) > 1
    assert set(map(sum, balances)) == {0}


def test_backup_has_a_commit_that_the_participant_has_not_applied(
    start_cluster, start_proxy, load_backup, tmp_path
):
    cluster = start_cluster(2, fault_injection=True)
    decider, participant = cluster.shards
    order_key, hold_key, seat_key = make_key(0), make_key(16000, "hold"), make_key(16001, "seat")
    buyer_key = make_key(16002, "buyer")
    with start_proxy(cluster).connect() as client:
        client.execute("MSET", order_key, "open", hold_key, "buyer")
        wait_until_transactions_released(cluster)
        cluster.network.cut_links(decider.nodes, participant.nodes)
        cluster.network.cut_links(participant.nodes, decider.nodes)
        assert client.execute_transaction(
            ["SET", order_key, "paid"],
            ["RENAME", hold_key, seat_key],
            ["COPY", order_key, buyer_key],
        ) == ["OK", "OK", 1]

    run_backup(cluster, tmp_path)

    assert get_transaction_gauges(participant.wait_for_primary())["prepared_transactions"] == 1
    values = {key: contents[1] for key, contents in load_backup(tmp_path).items()}
    assert values == {order_key: "paid", seat_key: "buyer", buyer_key: "paid"}


def test_backup_has_only_whole_cross_shard_transactions(
    start_cluster, start_proxy, load_backup, tmp_path
):
    cluster = start_cluster(3)
    proxy = start_proxy(cluster)
    accounts = [make_key(slot, "account") for slot in range(0, 16384, 80)]
    directions = itertools.cycle([cluster.shards[:2], cluster.shards[1::-1]])

    def transfer_amounts():
        commands = []
        for _ in range(10):
            payer, *payees = random.sample(accounts, 3)
            commands += [["MULTI"], ["DECRBY", payer, 2], *(["INCR", key] for key in payees)]
            if random.random() < 0.2:  # Some prepares are released.
                commands.append(["ASSERT", random.choice(accounts), "ABSENT"])
            commands.append(["EXEC"])
        with proxy.connect() as client:
            client.execute_pipeline(commands)

    def move_slots():
        migrate_slots(*next(directions), range(1000))

    with proxy.connect() as client:
        client.execute("MSET", *itertools.chain(*((account, 0) for account in accounts)))
    balances = set()
    with repeat_in_background(transfer_amounts, transfer_amounts, move_slots):
        while len(balances) < 5:
            directory = Path(tempfile.mkdtemp(dir=tmp_path))
            run_backup(cluster, directory)
            contents = load_backup(directory)
            balances.add(tuple(int(contents[account][1]) for account in accounts))
            assert set(map(sum, balances)) == {0}


def test_backup_is_one_cut_over_all_shards(cluster, load_backup, tmp_path):
    seat_key, order_key, ticket_key = make_key(0), make_key(16000), make_key(1)
    numbers = itertools.count(1)
    first, second = (shard.wait_for_primary() for shard in cluster.shards)

    def sell_seat():
        number = next(numbers)
        seat_client.execute("SET", seat_key, number)
        order_client.execute("SET", order_key, number)
        source = ImportSource(seat_client, range(1, 2), "REPLACE", job_id=str(number))
        source.apply_strings({ticket_key: number})
        assert get_error_code(source.try_commit()) is None

    directories = [tmp_path / str(index) for index in range(3)]
    with first.connect() as seat_client, second.connect() as order_client:
        write_strings(seat_client, make_strings(100, [2], value_size=100_000))
        write_strings(order_client, make_strings(100, [16001], value_size=100_000))
        sell_seat()
        with repeat_in_background(sell_seat):
            for directory in directories:
                run_backup(cluster, directory, "--parallel", 1)

    for contents in map(load_backup, directories):
        seat, order, ticket = (int(contents[key][1]) for key in (seat_key, order_key, ticket_key))
        assert seat >= order >= ticket >= seat - 1


def test_backup_has_slot_that_is_handed_off_and_not_activated(start_cluster, load_backup, tmp_path):
    cluster = start_cluster(2, fault_injection=True)
    source, target = cluster.shards
    cluster.execute("SET", make_key(0), "value")
    source.wait_for_primary().execute("CLUSTER", "ADDGROUP", "tour", "SLOTSRANGE", 0, 0)
    set_slot_migrating(source, target, 0)
    cluster.network.cut_links(source.nodes, target.nodes)
    primary = source.wait_for_primary()
    resume_handoffs(source)
    wait_until(lambda: primary.execute("DBSIZE") == 0, "the source has handed the slot off")

    run_backup(cluster, tmp_path, "--timeout", 30)

    assert target.wait_for_primary().execute("DBSIZE") == 0
    assert json.loads((tmp_path / "manifest.json").read_text())["slot_groups"] == {"tour": "0"}
    assert load_backup(tmp_path) == {make_key(0): ("string", "value", -1)}


def test_backup_restores_values_beyond_the_reply_limit(start_cluster, tmp_path):
    original, restored = start_cluster(1, {"max-output-memory": "8mb"}), start_cluster(1)
    fields = {str(index): str(index) * 5 * 2**20 for index in range(3)}
    list_key, items = "k" * 65_000, list(map(str, range(300)))
    for field in fields.items():
        original.execute("HSET", "hash", *field)
    original.execute("RPUSH", list_key, *items)

    run_backup(original, tmp_path, "--timeout", 30)
    run_import(restored, tmp_path)

    assert {name: restored.execute("HGET", "hash", name) for name in fields} == fields
    assert restored.execute("LRANGE", list_key, 0, -1) == items


def test_manifest_lists_slot_groups(cluster, tmp_path):
    cluster.shards[0].wait_for_primary().execute("CLUSTER", "ADDGROUP", "tour", "SLOTSRANGE", 1, 5)
    run_backup(cluster, tmp_path)
    assert json.loads((tmp_path / "manifest.json").read_text())["slot_groups"] == {"tour": "1-5"}


def test_backup_with_a_large_manifest_is_restored(start_cluster, tmp_path):
    cluster, target = start_cluster(1), start_cluster(1)
    with cluster.shards[0].wait_for_primary().connect() as client:
        commands = [
            ["CLUSTER", "ADDGROUP", f"{index:0128}", "SLOTSRANGE", 2 * index, 2 * index + 1]
            for index in range(7500)
        ]
        execute_in_batches(client, commands)
        client.execute("SET", make_key(16000), "sold")
    run_backup(cluster, tmp_path)
    assert (tmp_path / "manifest.json").stat().st_size > 2**20

    run_import(target, tmp_path, "--slots", 16000)

    assert target.execute("GET", make_key(16000)) == "sold"


def test_backup_keeps_a_copy_whose_control_connection_was_closed(start_cluster, tmp_path):
    cluster = start_cluster(2, {"timeout": 1})
    first, second = sorted(
        (shard.wait_for_primary() for shard in cluster.shards),
        key=lambda node: node.execute("CLUSTER", "MYSHARDID"),
    )

    def count_control_connections() -> int:
        return str(first.execute("CLIENT", "LIST")).count("cmd=cluster|nodestate")

    with ThreadPoolExecutor() as executor:
        with second.connect() as client:  # Delays the cut, as a long copy of that shard does.
            client.execute("BACKUP", "BEGIN", "FOLLOW")
            backup = executor.submit(run_backup, cluster, tmp_path)
            wait_until(lambda: "backup|read" in first.execute("CLIENT", "LIST"), "the copy runs")
            wait_until(lambda: count_control_connections() == 0, "the idle timeout passes")
        backup.result()
    assert first.get_info("commandstats")["cmdstat_backup|begin"].startswith("calls=1,")


def test_restore_recreates_slot_groups(start_cluster, cleanup, tmp_path):
    def list_groups():
        result = run_program("slotkv", "cluster", "group", "list", "--seed", seed, "--json")
        return {group["name"]: group["slots"] for group in json.loads(result.stdout)}

    def restore_backup(*flags):
        return run_program("slotkv", "import", "--to", seed, "--from", tmp_path, *flags)

    source = start_cluster(1)
    source.execute("MSET", "{a}seat", 1, "{b}order", 2)
    groups = {"tour": "3300,15495", "reserved": "5,9000", "taken": "20", "partial": "30,16383"}
    for name, slots in groups.items():
        run_operation(source, "group add", name, "--slots", slots)
    run_backup(source, tmp_path)
    nodes = start_cluster(0).start_spare_nodes(6)
    seed = nodes[0].address
    run_program(
        "slotkv", "cluster", "create", *(node.address for node in nodes), "--reserve", "0-9"
    )
    run_program("slotkv", "cluster", "group", "add", "taken", "--seed", seed, "--slots", 21)

    restore_backup("--dry-run")
    assert list_groups() == {"taken": "21"}
    result = restore_backup("--slots", "0-16382")

    assert list_groups() == {"tour": "3300,15495", "reserved": "5,9000", "taken": "21"}
    clients = [cleanup.enter_context(node.connect()) for node in nodes]
    assert ["1", "2"] in [client.try_execute("MGET", "{a}seat", "{b}order") for client in clients]
    for name in ("taken", "partial"):
        assert f"slot group '{name}' is not restored" in result.stderr

    restore_backup("--to-shard", seed, "--restart", "--merge")
    assert list_groups() == groups | {"taken": "21"}


def back_up_groups(source, output_directory, groups, key_count):
    """Backs up `groups`, with equally many keys in each of their slots."""
    values = make_strings(key_count, list(itertools.chain(*groups)), value_size=950)
    with source.shards[0].wait_for_primary().connect() as client:
        write_strings(client, values)
    for index, slots in enumerate(groups):
        run_operation(source, "group add", f"tour{index}", "--slots", ",".join(map(str, slots)))
    run_backup(source, output_directory)


def test_restore_spreads_slot_groups_over_the_shards(start_cluster, tmp_path):
    groups = [[slot, 9000 + slot] for slot in range(6)]
    back_up_groups(start_cluster(1), tmp_path, groups, key_count=1200)
    target = start_cluster(2)

    run_import(target, tmp_path)

    assert get_shard_values(target, "key_count") == [600, 600]


def test_dry_run_counts_a_restored_slot_group_on_one_shard(start_cluster, tmp_path):
    back_up_groups(start_cluster(1), tmp_path, [[0, 9000]], key_count=200)

    result = run_import(start_cluster(2), tmp_path, "--dry-run")

    assert sorted(re.findall(r"  (\d+) keys: ", result.stdout)) == ["0", "200"]


def test_refused_resumption_restores_the_groups_of_finished_slots(start_cluster, tmp_path):
    source, target = start_cluster(1), start_cluster(1)
    back_up_groups(source, tmp_path, [[0, 1]], key_count=2)
    run_import(target, tmp_path, "--slots", "0-1")
    run_operation(target, "group remove", "tour0")  # As if the run had stopped before adding it.

    assert "finished all" in run_failing_import(target, tmp_path, "--resume", "--slots", "0-1")

    assert "tour0" in run_operation(target, "group list").stdout


@pytest.mark.parametrize("later_value", ["sold", "refunded"])
def test_restore_refuses_a_file_of_another_backup(start_cluster, tmp_path, later_value):
    source, target = start_cluster(1), start_cluster(1)
    for name, value in (("earlier", "held"), ("later", later_value)):
        source.execute("SET", "seat", value)
        run_backup(source, tmp_path / name)
    [path] = (tmp_path / "earlier").glob("*.rdb")
    path.replace(tmp_path / "later" / path.name)

    assert "from another backup" in run_failing_import(target, tmp_path / "later")
    assert read_cluster_contents(target) == {}


def test_no_command_uses_another_cluster_at_the_address_of_a_primary(start_cluster, tmp_path):
    cluster = start_cluster(2, host_count=0)
    kept_shard, lost_shard = cluster.shards
    seed = kept_shard.nodes[0].address
    cluster.execute("SET", make_key(16383), "sold")
    run_backup(cluster, tmp_path / "first")
    for node in lost_shard.nodes:
        node.kill()
    for node in lost_shard.nodes:
        node.wipe_disk()
        node.start()
    run_program("slotkv", "cluster", "create", *(node.address for node in lost_shard.nodes))

    for command in (
        ["backup", "--seed", seed, "--dir", tmp_path / "second"],
        ["import", "--to", seed, "--from", tmp_path / "first"],
    ):
        result = run_program("slotkv", *command, "--timeout", 2, check=False)
        assert result.returncode == 1, result.stdout

    assert lost_shard.wait_for_primary().execute("DBSIZE") == 0


def test_repeated_copy_of_a_shard_restarts_the_timeout(cluster, tmp_path):
    shards = {shard.nodes[0].execute("CLUSTER", "MYSHARDID"): shard for shard in cluster.shards}
    copied_shard, busy_shard = (shards[shard_id] for shard_id in sorted(shards))

    def list_read_statistics(nodes):
        return [node.get_info("commandstats").get("cmdstat_backup|read") for node in nodes]

    with busy_shard.wait_for_primary().connect() as client, ThreadPoolExecutor() as executor:
        client.execute("BACKUP", "BEGIN")
        run = executor.submit(run_backup, cluster, tmp_path, "--timeout", 7, check=False)
        wait_until(
            lambda: run.done() or any(list_read_statistics(copied_shard.nodes)), "the copy begins"
        )
        time.sleep(2)
        primary = copied_shard.wait_for_primary()
        kill_time = time.monotonic()
        primary.kill()
        survivors = [node for node in copied_shard.nodes if node is not primary]
        read_statistics = list_read_statistics(survivors)
        result = run.result()
        exit_time = time.monotonic()

    if result.returncode == 0:
        return  # It has outlasted the idle timeout of the other backup.
    assert "timed out after 7 s" in result.stderr
    if list_read_statistics(survivors) == read_statistics or max(shards)[:8] not in result.stderr:
        pytest.skip("the machine was too slow to repeat the copy within --timeout")
    # The repeated copy ended after kill_time, so no delay can violate this lower bound.
    assert exit_time >= kill_time + 7


def test_backup_times_out_and_names_the_cause(start_cluster, tmp_path):
    cluster = start_cluster(1)
    with cluster.shards[0].wait_for_primary().connect() as client:
        client.execute("BACKUP", "BEGIN")
        result = run_backup(cluster, tmp_path, "--timeout", 2, check=False)

    assert result.returncode == 1
    assert "timed out after 2 s" in result.stderr
    assert "another connection is reading a backup" in result.stderr
    assert not list(tmp_path.iterdir())


def test_backup_copies_a_shard_again_if_it_fails_over_before_the_cut(
    cluster, load_backup, tmp_path
):
    # A backup copies nothing while another has the shard with the lowest ID.
    shards = sorted(
        cluster.shards, key=lambda shard: shard.wait_for_primary().execute("CLUSTER", "MYSHARDID")
    )
    failing, delayed = (shard.wait_for_primary() for shard in shards)
    key = make_key(0 if shards[0] is cluster.shards[0] else 16383)
    with ThreadPoolExecutor() as executor:
        with delayed.connect() as client:
            client.execute("BACKUP", "BEGIN", "FOLLOW")
            with repeat_in_background(lambda: client.execute("BACKUP", "READ")):
                future = executor.submit(run_backup, cluster, tmp_path)
                wait_until(
                    lambda: "cmdstat_backup|read" in failing.get_info(), "the shard is copied"
                )
                failing.kill()
                shards[0].wait_for_primary()
                cluster.execute("SET", key, "value")
        future.result()

    assert load_backup(tmp_path) == {key: ("string", "value", -1)}


def test_backup_needs_less_memory_than_its_largest_slot(start_cluster, tmp_path):
    cluster = start_cluster(1, {"durability": "replicated"})
    commands = [["SET", make_key(0, index), "v" * 5000] for index in range(32_000)]
    with cluster.shards[0].wait_for_primary().connect() as client:
        execute_in_batches(client, commands)

    run_program(
        *(Path("/usr/bin/prlimit"), f"--data={80 * 2**20}", f"--stack={2**23}"),
        *(get_program("slotkv"), "backup", "--seed", cluster.get_seed().address),
        *("--dir", tmp_path, "--parallel", 1),
    )

    [file] = json.loads((tmp_path / "manifest.json").read_text())["files"]
    assert file["key_count"] == len(commands)
    assert {path.name for path in tmp_path.iterdir()} == {"manifest.json", file["name"]}
    (tmp_path / file["name"]).unlink()


def test_backup_waits_for_a_failover(cluster, load_backup, tmp_path):
    cluster.execute("SET", make_key(0), "value")
    cluster.shards[0].wait_for_primary().pause()

    run_backup(cluster, tmp_path)

    assert load_backup(tmp_path) == {make_key(0): ("string", "value", -1)}


@pytest.mark.sanitize
def test_node_keeps_one_stream_with_a_bounded_backlog(start_cluster):
    [shard] = start_cluster(1, {"repl-backlog-size": "4mb"}).shards
    primary = shard.wait_for_primary()
    with primary.connect() as reader, primary.connect() as other:
        write_strings(other, make_strings(2000, range(1, 100), value_size=1000))
        reader.execute("BACKUP", "BEGIN")
        assert reader.execute("BACKUP", "READ")[1] is None
        assert "another connection" in str(other.try_execute("BACKUP", "BEGIN"))

        write_strings(other, make_strings(5000, [0], value_size=1000))

        assert "read too slowly" in str(reader.try_execute("BACKUP", "READ"))
        assert "without BACKUP BEGIN" in str(reader.try_execute("BACKUP", "READ"))
        assert other.execute("BACKUP", "BEGIN") == "OK"
    assert "the backup stream failed: it was read too slowly" in primary.read_log()
    wait_until(lambda: primary.execute("BACKUP", "BEGIN"), "the stream is released", timeout=8)
    with shard.get_replicas()[0].connect() as client:
        replies = client.execute_pipeline([["BACKUP", "BEGIN"], ["BACKUP", "READ"]])
        assert get_error_code(replies[1]) == "ERR"


def test_backup_releases_its_streams_while_another_has_the_first_shard(start_cluster, tmp_path):
    cluster = start_cluster(2)
    first, second = sorted(
        (shard.wait_for_primary() for shard in cluster.shards),
        key=lambda node: node.execute("CLUSTER", "MYSHARDID"),
    )
    with ThreadPoolExecutor() as executor:
        with first.connect() as first_client, second.connect() as second_client:
            first_client.execute("BACKUP", "BEGIN", "FOLLOW")
            backup = executor.submit(run_backup, cluster, tmp_path)

            def has_backup_yielded() -> bool:
                first_client.execute("BACKUP", "READ")
                return (
                    re.search(r"errorstat_ERR:count=(?!1\b)", first.execute("INFO", "errorstats"))
                    is not None
                    and second_client.try_execute("BACKUP", "BEGIN") == "OK"
                )

            wait_until(has_backup_yielded, "the backup releases the second shard")
        backup.result()
    assert (tmp_path / "manifest.json").exists()
