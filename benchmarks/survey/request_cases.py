"""Cases that repeat short requests."""

from collections.abc import Iterator

from benchmarks.clusters import HOST
from benchmarks.survey.shard import KEY, RANDOM, Load, Sample, Shard, execute_command
from checker.resp import Client

# Each write precedes the reads that need its keys. "@" stands for a random number.
FAMILY_COMMANDS = (
    ("SET hold:@ __data__ EX 600", True),
    ("EXPIRE hold:@ 900", True),
    ("TTL hold:@", False),
    ("DEL hold:@", True),
    ("INCR counter:@", True),
    ("APPEND text:@ __data__", True),
    ("MSET {m}:@ __data__ {m}:@ __data__ {m}:@ __data__ {m}:@ __data__", True),
    ("MGET {m}:@ {m}:@ {m}:@ {m}:@", False),
    ("HSET hash:@ field:@ __data__", True),
    ("HINCRBY hash:@ total 1", True),
    ("HGET hash:@ total", False),
    ("HGETALL hash:@", False),
    ("SADD set:@ member:@", True),
    ("SISMEMBER set:@ member:@", False),
    ("SMEMBERS set:@", False),
    ("SPOP set:@", True),
    ("ZADD ranking:@ @ member:@", True),
    ("ZINCRBY ranking:@ 1 total", True),
    ("ZRANGE ranking:@ 0 9 WITHSCORES", False),
    ("ZPOPMIN ranking:@", True),
    ("RPUSH list:@ __data__", True),
    ("LRANGE list:@ 0 9", False),
    ("LPOP list:@", True),
    ("EVAL return(redis.call('INCR',KEYS[1])) 1 counter:@", True),
    ("FCALL increment 1 counter:@", True),
    ("PING", False),
)
LIBRARY = (
    "#!lua name=survey\n"
    "redis.register_function('increment', function(keys) return redis.call('INCR', keys[1]) end)"
)


def survey_families(shard: Shard) -> Iterator[Sample]:
    with Client(f"{HOST}:{shard.find_primary()}") as client:
        client.execute("FUNCTION", "LOAD", "REPLACE", LIBRARY)
    for command, is_write in FAMILY_COMMANDS:
        load = Load(command.split()[0], command.replace("@", RANDOM), is_write, random_range=10_000)
        yield from shard.measure_load(load)


def survey_transactions(shard: Shard) -> Iterator[Sample]:
    # The peers refuse a transaction over several slots, so their keys share a hash tag.
    prefix = "{t}" if shard.is_peer else "(t)"
    write = f"SET {prefix}:{RANDOM} __data__"
    for size in (2, 10, 100, 1000):
        commands = f"MULTI ; {size} {write} ; EXEC"
        count, depth = 240_000 // size, max(1, 64 // size)
        load = Load(f"MULTI with {size} SETs", commands, True, count, depth, random_range=100_000)
        yield from shard.measure_load(load)
    commands = f"WATCH {prefix}:{RANDOM} {prefix}:{RANDOM} ; MULTI ; 2 {write} ; EXEC"
    load = Load("WATCH, MULTI with 2 SETs", commands, True, 64_000, 16, random_range=100_000)
    yield from shard.measure_load(load)
    commands = f"READONLY ; MULTI ; 10 GET {prefix}:{RANDOM} ; EXEC"
    load = Load("Replica: MULTI with 10 GETs", commands, False, 24_000, 6, random_range=100_000)
    yield from shard.measure_load(load, shard.find_replica())


def survey_values(shard: Shard) -> Iterator[Sample]:
    yield from shard.measure_load(Load("SET 16 B", f"SET {KEY} __data__", is_write=True))
    yield from shard.measure_load(Load("GET 16 B", f"GET {KEY}"))
    for size_kb, count, depth in (
        (1, 160_000, 16),
        (4, 80_000, 8),
        (16, 24_000, 4),
        (128, 4000, 1),
        (1024, 600, 1),
    ):
        key = f"value{size_kb}:{RANDOM}"
        for command in (f"SET {key} __data__", f"GET {key}"):
            name = command.split()[0]
            yield from shard.measure_load(
                Load(
                    *(f"{name} {size_kb} KB", command, name == "SET", count, depth),
                    random_range=count // 8,
                    value_bytes=1024 * size_kb,
                )
            )


def survey_defaults(shard: Shard) -> Iterator[Sample]:
    """Runs valkey-benchmark as users do: 50 connections, no pipeline, no WAIT."""
    for test in ("set", "get", "incr", "lpush", "rpop", "sadd", "hset", "zadd"):
        yield from shard.measure_requests(f"valkey-benchmark -t {test}", f"-t {test}", 30_000)
    for test in ("set", "get"):
        flags = f"-t {test} -P 16"
        yield from shard.measure_requests(f"valkey-benchmark {flags}", flags, 320_000)


def survey_barriers(shard: Shard) -> Iterator[Sample]:
    """Pipelines replica reads on one connection. One request in 100 may need a barrier."""
    replica = shard.find_replica()

    def measure_reads(name: str, command: str) -> Iterator[Sample]:
        commands = f"READONLY ; {command} ; 98 GET {KEY}"
        for depth in (1, 100):
            case = f"Replica: 100 reads with {name}, pipeline of {100 * depth}"
            load = Load(case, commands, count=3000, depth=depth, connection_count=1)
            yield from (item for item in shard.measure_load(load, replica) if item.unit == "µs")

    listings = {"a DBSIZE": "DBSIZE", "a SCAN": "SCAN 0", "a RANDOMKEY": "RANDOMKEY"}
    for name, command in {"no barrier": f"GET {KEY}", **listings}.items():
        yield from measure_reads(name, command)
    with shard.start_background_load("-c 1 --rps 500 --duration 600 SET expiring 1 PX 1") as writer:
        try:
            yield from measure_reads("a just-expired key", "GET expiring")
            for name, command in listings.items():
                yield from measure_reads(f"{name} while keys expire", command)
        finally:
            writer.kill()
    execute_command(shard.find_primary(), "DEL expiring")
