"""Request framing, malformed and oversized requests, authentication and memory limits."""

import contextlib
import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import (
    Client,
    ReplyError,
    assert_shard_contents,
    encode_command,
    get_error_code,
    make_strings,
    wait_until,
)

pytestmark = pytest.mark.sanitize

MALFORMED_REQUESTS = {
    b"*x\r\n": "invalid multibulk length",
    b"*99999999999\r\n": "invalid multibulk length",
    b"*1\r\n:1\r\n": "expected '$', got ':'",
    b"*1\r\n$-5\r\n": "invalid bulk length",
    b"*2\r\n$3\r\nGET\r\n$9999999999\r\n": "invalid bulk length",
    b"*1\r\n$4\r\nPINGxx": "invalid CRLF in request",
    b'SET seat "unterminated\r\n': "unbalanced quotes in request",
    b"x" * 70000: "too big inline request",
}


def test_malformed_request_gets_an_error_after_earlier_replies_and_closes_its_connection(shard):
    primary = shard.wait_for_primary()
    other_client = primary.connect()

    for count, (request, reason) in enumerate(MALFORMED_REQUESTS.items(), start=1):
        client = primary.connect()
        client.socket.sendall(encode_command(["INCR", "count"]) + request)

        assert client.read_reply() == count
        assert client.read_reply() == ReplyError(f"ERR Protocol error: {reason}")
        with pytest.raises(ConnectionError):
            client.read_reply()
        assert other_client.execute("GET", "count") == str(count)


def test_client_that_sends_a_whole_oversized_value_can_read_the_error(start_cluster):
    [shard] = start_cluster(1, {"proto-max-bulk-len": "1mb"}).shards

    reply = shard.wait_for_primary().connect().try_execute("SET", "blob", "x" * (32 * 2**20))

    assert reply == ReplyError("ERR Protocol error: invalid bulk length")
    assert_shard_contents(shard, {})


def test_request_larger_than_the_input_memory_gets_an_error(start_cluster):
    [shard] = start_cluster(1, {"max-input-memory": "1mb"}).shards

    reply = shard.wait_for_primary().connect().try_execute("SET", "blob", "x" * (2 * 2**20))

    assert get_error_code(reply) == "ERR"
    assert_shard_contents(shard, {})


def test_stalled_senders_do_not_block_a_large_request(start_cluster):
    [shard] = start_cluster(1, {"max-input-memory": "32mb"}).shards
    primary = shard.wait_for_primary()
    value = "x" * 200_000
    partial_request = encode_command(["SET", "cart", value])[:70_000]
    senders = [primary.connect() for _ in range(400)]
    for sender in senders:
        sender.socket.sendall(partial_request)

    def count_clients() -> int:
        return int(primary.get_info("clients")["connected_clients"])

    wait_until(lambda: count_clients() < 260, "the stalled senders are closed")
    assert primary.connect().execute("SET", "order", value) == "OK"


def test_random_bytes_on_the_client_and_peer_ports_disturb_nothing(shard):
    generator = random.Random(1)
    primary = shard.wait_for_primary()
    client = primary.connect()
    ports = [port for node in shard.nodes for port in (node.port, node.peer_port)]

    for port in ports * 20:
        with (
            socket.create_connection(("127.0.0.1", port)) as connection,
            contextlib.suppress(ConnectionError),
        ):
            connection.sendall(generator.randbytes(generator.choice([1, 7, 100, 10000])))

    assert client.execute("SET", "seat", "sold") == "OK"
    assert_shard_contents(shard, {"seat": "sold"})


def test_requests_may_be_inline_fragmented_or_followed_by_a_half_close(shard):
    client = shard.wait_for_primary().connect()
    requests = b'\r\nset seat "row 1"\n' + encode_command(["GET", "seat"]) + b"*2\r\n$3\r\nDEL\r\n"

    for byte in requests:
        client.socket.sendall(bytes([byte]))
        time.sleep(0.001)
    client.socket.shutdown(socket.SHUT_WR)

    assert [client.read_reply(), client.read_reply()] == ["OK", "row 1"]
    with pytest.raises(ConnectionError):
        client.read_reply()


def test_large_binary_value_is_replicated_unchanged(shard):
    key = "key\r\n\0"
    value = random.Random(1).randbytes(40 * 2**20).decode(errors="surrogateescape")

    shard.wait_for_primary().execute("SET", key, value)

    assert_shard_contents(shard, {key: value})


def test_large_replies_that_fill_the_socket_keep_the_values_that_were_read(shard):
    primary = shard.wait_for_primary()
    values = [random.Random(seed).randbytes(2**19).hex() for seed in range(8)]
    commands, expected_replies = [], []
    for value in values:
        commands += [["SET", "key", value], ["MGET", *["key"] * 6], ["SETRANGE", "key", 0, "x"]]
        expected_replies += ["OK", [value] * 6, len(value)]

    is_equal = primary.connect().execute_pipeline(commands) == expected_replies

    assert is_equal  # A comparison here would print the values.


def test_concurrent_large_requests_stay_separate(shard):
    primary = shard.wait_for_primary()
    values = {
        f"key{index}": random.Random(index).randbytes(50_000 * index).hex() for index in range(24)
    }

    def write_value(key):
        commands = [["SET", key, values[key], "EX", 600], ["APPEND", key, values[key]]]
        return primary.connect().execute_pipeline(commands)

    with ThreadPoolExecutor(len(values)) as pool:
        replies = list(pool.map(write_value, values))

    assert replies == [["OK", 2 * len(value)] for value in values.values()]
    assert_shard_contents(shard, {key: 2 * value for key, value in values.items()})


def test_user_text_in_an_error_stays_on_one_line(shard):
    client = shard.wait_for_primary().connect()

    for command in (["BAD\r\n+OK"], ["CLUSTER", "x\r\n+OK"], ["IMPORT", "STATUS", "x\r\n+OK"]):
        error, next_reply = client.execute_pipeline([command, ["PING"]])
        assert (get_error_code(error), next_reply) == ("ERR", "PONG")


def test_hello_switches_the_protocol_in_the_middle_of_a_pipeline(shard):
    client = shard.wait_for_primary().connect()
    read_cart = ["HGETALL", "cart"]

    replies = client.execute_pipeline(
        [["HSET", "cart", "seat", "A1"], read_cart, ["HELLO", 3], read_cart, ["RESET"], read_cart]
    )

    assert replies[1::2] == [["seat", "A1"], {"seat": "A1"}, ["seat", "A1"]]
    assert replies[2].items() >= {"proto": 3, "mode": "cluster", "role": "master"}.items()


def test_password_is_required_and_never_disclosed(start_cluster):
    password = "test-password-7"
    primary = start_cluster(password=password).shards[0].wait_for_primary()
    client = Client(primary.address)

    for command in (["GET", "seat"], ["MULTI"], ["CLUSTER", "SLOTS"], ["IMPORT", "LIST"]):
        assert get_error_code(client.try_execute(*command)) == "NOAUTH"
    assert get_error_code(client.try_execute("AUTH", "incorrect")) == "WRONGPASS"
    assert client.execute_pipeline([["AUTH", password], ["SET", "seat", "sold"]]) == ["OK", "OK"]

    outputs = [
        client.execute("CONFIG", "GET", "*"),
        client.execute("INFO", "all"),
        primary.read_log(),
    ]
    assert password not in str(outputs)


def test_maxmemory_refuses_growth_but_allows_reads_and_deletes(start_cluster):
    [shard] = start_cluster(1, {"maxmemory": "16mb"}).shards
    client = shard.wait_for_primary().connect()
    offered_values = make_strings(400, value_size=50000)

    replies = {key: client.try_execute("SET", key, value) for key, value in offered_values.items()}

    assert {get_error_code(reply) for reply in replies.values()} == {None, "OOM"}
    stored_values = {key: offered_values[key] for key, reply in replies.items() if reply == "OK"}
    assert "OOM" in str(client.execute_transaction(["SET", "blob", "x" * 10**6]))
    assert_shard_contents(shard, stored_values)
    assert client.execute("DEL", *stored_values) == len(stored_values) > 150
    wait_until(lambda: client.execute("SET", "blob", "x" * 10**6), "the memory is available")


def test_one_command_cannot_grow_memory_far_beyond_maxmemory(start_cluster):
    [shard] = start_cluster(1, {"maxmemory": "16mb"}).shards

    reply = shard.wait_for_primary().connect().try_execute("SETRANGE", "blob", 60 * 2**20, "x")

    assert get_error_code(reply) == "OOM"
    assert_shard_contents(shard, {})


def test_connection_above_maxclients_gets_an_error(shard):
    primary = shard.wait_for_primary()
    client = primary.connect()
    client.execute("CONFIG", "SET", "maxclients", 1)

    assert "max number of clients" in str(primary.connect().read_reply())
    assert client.execute("SET", "seat", "sold") == "OK"
