"""Random writes for the source of an import."""

import itertools

from checker.resp import Client
from clients.differential.generator import generate_commands
from clients.differential.grammar import REDIS_GRAMMAR, VALKEY_GRAMMAR
from harness.reference_servers import ReferenceServer

# Flushes stop --follow, and sampling reads may never finish.
EXCLUDED_NAME_PREFIXES = ("FLUSH", "HRAND", "SRAND", "ZRAND")


def is_excluded(command: list[str]) -> bool:
    # A source does not replicate a BITFIELD whose writes all fail, although it extends the string.
    may_fail = command[0] == "BITFIELD" and "FAIL" in map(str.upper, command)
    return may_fail or command[0].startswith(EXCLUDED_NAME_PREFIXES)


def persist_fields_near_deadline(client: Client, key: str) -> None:
    for field in client.execute("HKEYS", key):
        if 0 <= client.execute("HTTL", key, "FIELDS", 1, field)[0] < 1000:
            client.execute("HPERSIST", key, "FIELDS", 1, field)


def run_random_commands(source: ReferenceServer, name: str, seed: int) -> None:
    """Runs commands within and across slots, and then removes the deadlines that are near."""
    grammar = {**VALKEY_GRAMMAR, **(REDIS_GRAMMAR if name == "redis" else {})}
    commands = generate_commands(grammar, seed=seed)
    key_prefixes = ("string:", "hash:", "list:", "set:", "zset:", "sketch:", "stream:")
    with source.connect() as client:
        for index in range(100):
            suffix = f"{{{index}}}" if index % 4 else f":{index}"
            for command in itertools.islice(commands, 200):
                if not is_excluded(command):
                    client.try_execute(*(w + suffix * w.startswith(key_prefixes) for w in command))
        for key in client.execute("KEYS", "*"):
            if 0 <= client.execute("TTL", key) < 1000:
                client.execute("PERSIST", key)
            if name != "debian-redis" and client.execute("TYPE", key) == "hash":
                persist_fields_near_deadline(client, key)
