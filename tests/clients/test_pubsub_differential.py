"""Subscriptions, messages and keyspace events are those of Valkey, in the same order."""

import os
import re
from itertools import islice
from random import Random

import pytest

from clients.differential.comparison import ServerPair
from clients.differential.generator import generate_commands
from clients.differential.grammar import VALKEY_GRAMMAR
from clients.differential.typed_client import TypedClient
from harness import Client
from harness.subscribers import read_until_pong

SEEDS = range(int(os.environ.get("SLOTKV_DIFFERENTIAL_SEEDS", "1")))
CHANNELS = ["{a}", "{a}1", "{a}:seat", "news", "new", "a\r\nb", "*", "x" * 100]
PATTERNS = ["*", "new?", "new*", "{a}*", "[mn]ew", "\\*", "", "x" * 70 + "*", "*seat"]
FLAG_TEXTS = ["", "KEA", "Ex", "xK$", "AKEm", "g$lshzxetd", "nK", "KEQ", "kea"]
PUBLISHING_SCRIPT = "return {redis.call('PUBLISH', ARGV[1], 1), redis.call('SPUBLISH', ARGV[1], 2)}"


@pytest.fixture
def addresses(start_cluster, start_oracle):
    """A slotkv primary, Valkey and a slotkv replica."""
    shard = start_cluster(1, {"durability": "replicated"}).shards[0]
    return shard.wait_for_primary().address, start_oracle("valkey"), shard.get_replicas()[0].address


def draw_commands(random):
    def draw_names(names, min_count):
        return random.choices(names, k=random.randint(min_count, 3))

    channel = random.choice(CHANNELS)
    transaction = [["MULTI"], ["PUBLISH", channel, 1], ["SPUBLISH", channel, 2], ["EXEC"]]
    commands = [
        ["SUBSCRIBE", *draw_names(CHANNELS, 0)],
        ["PSUBSCRIBE", *draw_names(PATTERNS, 0)],
        ["SSUBSCRIBE", *draw_names(CHANNELS, 0)],
        ["UNSUBSCRIBE", *draw_names(CHANNELS, 0)],
        ["PUNSUBSCRIBE", *draw_names(PATTERNS, 0)],
        ["SUNSUBSCRIBE", *draw_names(CHANNELS, 0)],
        ["PUBLISH", channel, random.choice(CHANNELS)],
        ["SPUBLISH", channel, "message"],
        ["PUBLISH", channel],
        ["EVAL", PUBLISHING_SCRIPT, 0, channel],
        ["PUBSUB", random.choice(["CHANNELS", "SHARDCHANNELS"]), *draw_names(PATTERNS, 0)],
        ["PUBSUB", random.choice(["NUMSUB", "SHARDNUMSUB", "NUMPAT"]), *draw_names(CHANNELS, 0)],
        ["PING", *draw_names(CHANNELS, 0)],
        ["GET", "key"],
        ["RESET"],
    ]
    return random.choice([transaction, *([command] for command in commands)])


def summarize_output(frames):
    """The order of matching patterns and of listed or unsubscribed names is unspecified."""
    shapes = sorted((frame.marker, frame.text, len(frame.elements)) for frame in frames)
    return shapes, sorted(element for frame in frames for element in frame.elements)


def read_frames(client):
    client.send_commands([["PING", "end of output"]])
    frames = [client.read_reply()]
    while "end of output" not in frames[-1].list_texts():
        frames.append(client.read_reply())
    return frames


@pytest.mark.sanitize
@pytest.mark.parametrize("seed", SEEDS)
def test_random_subscriptions_match_valkey(addresses, cleanup, seed):
    random = Random(seed)
    servers = [
        [cleanup.enter_context(TypedClient(address)) for _ in range(3)] for address in addresses[:2]
    ]
    for _ in range(1500):
        index = random.randrange(3)
        commands = [["HELLO", 3]] * (index > 0) + draw_commands(random)
        outputs = []
        for clients in servers:
            clients[index].send_commands(commands)
            own_frames = read_frames(clients[index])[index > 0 :]
            outputs.append(list(map(read_frames, clients)))
            outputs[-1][index] += own_frames
        actual, expected = (list(map(summarize_output, output)) for output in outputs)
        assert actual == expected, f"seed={seed} commands={commands}"


def test_event_flags_match_valkey(addresses):
    with TypedClient(addresses[0]) as slotkv, TypedClient(addresses[1]) as valkey:
        pair = ServerPair(slotkv, valkey)
        for text in FLAG_TEXTS:
            pair.compare_command(["CONFIG", "SET", "notify-keyspace-events", text])
            pair.compare_command(["CONFIG", "GET", "notify-keyspace-events"])


def may_expire_during_test(command):
    """Each server reclaims such a key at another time."""
    if command[0] == "MSETEX":
        return "XAT" in " ".join(command).upper()
    return command[0].startswith("RESTORE") and re.fullmatch(r"[1-9]\d{0,5}", "".join(command[2:3]))


@pytest.mark.parametrize("seed", SEEDS)
def test_events_of_random_commands_match_valkey(addresses, cleanup, seed):
    subscribers = [cleanup.enter_context(Client(address)) for address in addresses]
    for subscriber in subscribers:
        subscriber.execute("CONFIG", "SET", "notify-keyspace-events", "KEAn")
        subscriber.execute("PSUBSCRIBE", "__key*")
    pair = ServerPair(*(cleanup.enter_context(TypedClient(address)) for address in addresses[:2]))
    primary_events = []
    differences = {}
    for command in islice(generate_commands(VALKEY_GRAMMAR, seed), 15_000):
        pair.compare_command(command)
        has_late_events = may_expire_during_test(command)
        if has_late_events:
            pair.compare_command(["FLUSHALL"])
        actual, expected = map(read_until_pong, subscribers[:2])
        primary_events += actual
        if command[0] == "SPOP":  # The comparison then repairs the reference's set.
            expected = expected[: len(actual) or None]
        if actual != expected and not has_late_events:
            differences.setdefault(command[0], f"{command}: {actual} != {expected}")
    assert not differences, "\n".join(differences.values())
    assert len({event[2] for event in primary_events if event[2].startswith("__keyevent")}) >= 45
    assert [subscribers[2].read_reply() for _ in primary_events] == primary_events
