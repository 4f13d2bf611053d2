"""Cases whose cost depends on the size of the keyspace or of a collection."""

import time
from collections.abc import Iterator

from benchmarks.clusters import BenchmarkError
from benchmarks.survey.shard import (
    KEY,
    RANDOM,
    Load,
    Sample,
    Shard,
    execute_command,
    measure_command,
)

ELEMENT_COUNT = 1_000_000
MEMBER = f"member:{RANDOM}"

# "@" stands for the hash tag that the peers need. "half" has half of the members of "set".
LINEAR_COMMANDS = (
    "HGETALL @hash",
    "SMEMBERS @set",
    "LRANGE @list 0 -1",
    "ZRANGE @zset 0 -1 WITHSCORES",
    "SRANDMEMBER @set 500000",
    "SINTERCARD 2 @set @half LIMIT 10",
    "SINTERCARD 2 @set @half",
    "SDIFF @set @half",
    "SUNION @set @half",
    "ZUNION 2 @zset @half",
    "SINTERSTORE @result @set @half",
    "SUNIONSTORE @result @set @half",
    "ZINTERSTORE @result 2 @zset @half",
    "ZUNIONSTORE @result 2 @zset @half",
    "ZRANGESTORE @result @zset 0 -1",
    "COPY @hash @result",
    "COPY @zset @result",
    "COPY @list @result",
    "LPOS @list absent",
    "LREM @list 0 absent",
    "LTRIM @list 0 499999",
    "ZREMRANGEBYRANK @zset 0 499999",
    "SPOP @set 500000",
    "DEL @hash",
)


def survey_collections(shard: Shard) -> Iterator[Sample]:
    shard.run_sequentially(f"HSET {{c}}hash {MEMBER} __data__", ELEMENT_COUNT)
    shard.run_sequentially(f"SADD {{c}}set {MEMBER}", ELEMENT_COUNT)
    shard.run_sequentially(f"SADD {{c}}half {MEMBER}", ELEMENT_COUNT // 2)
    shard.run_sequentially(f"ZADD {{c}}zset __rand_1st__ {MEMBER}", ELEMENT_COUNT)
    shard.run_sequentially(f"RPUSH {{c}}list {MEMBER}", ELEMENT_COUNT)
    for command, is_write in (
        (f"HSET {{c}}hash {MEMBER} __data__", True),
        (f"HGET {{c}}hash {MEMBER}", False),
        (f"SISMEMBER {{c}}set {MEMBER}", False),
        ("SRANDMEMBER {c}set", False),
        (f"ZADD {{c}}zset {RANDOM} {MEMBER}", True),
        (f"ZRANK {{c}}zset {MEMBER}", False),
        (f"ZRANGEBYSCORE {{c}}zset {RANDOM} +inf LIMIT 0 10", False),
        ("LINDEX {c}list 500000", False),
        ("LMOVE {c}list {c}list LEFT RIGHT", True),
    ):
        case = f"{command.split()[0]} in a million elements"
        load = Load(case, command, is_write, count=96_000, random_range=ELEMENT_COUNT)
        yield from shard.measure_load(load)
    for command in LINEAR_COMMANDS:
        case = command.replace("@", "")
        yield measure_command(case, shard.find_primary(), command.replace("@", "{c}"))
        execute_command(shard.find_primary(), "DEL {c}result")
        shard.wait_for_replicas()
        wait_until_idle(shard)


def wait_until_idle(shard: Shard) -> None:
    """Waits, for a second at most, until the nodes have freed a deleted collection."""
    for _ in range(50):
        start_cpu_seconds = shard.read_cpu_seconds()
        time.sleep(0.02)
        if shard.read_cpu_seconds() - start_cpu_seconds < 0.005:
            return


def survey_keyspace(shard: Shard) -> Iterator[Sample]:
    """Each linear command is the first use of its pattern. 50 keys start with "rare:"."""
    shard.run_sequentially(f"SET rare:{RANDOM} __data__", 50)
    for role, port in (("Primary", shard.find_primary()), ("Replica", shard.find_replica())):
        counts = {"DBSIZE": 96_000, "RANDOMKEY": 96_000, "SCAN 0 COUNT 100": 4800}
        linear_commands = ["KEYS rare:*", "KEYS *rare*", "SCAN 0 COUNT 100000"]
        if not shard.is_peer:
            counts["RANDOMKEY MATCH *00"] = 4800
            counts["RANDOMKEY MATCH rare:*"] = 96_000
            linear_commands.append("RANDOMKEY MATCH absent*")
        for command in linear_commands:
            yield measure_command(f"{role}: `{command}`", port, command)
        yield measure_command(f"{role}: `KEYS rare:*` again", port, "KEYS rare:*")
        for command, count in counts.items():
            yield from shard.measure_load(Load(f"{role}: `{command}`", command, count=count), port)


def schedule_mass_expiry(shard: Shard) -> float:
    """Gives 90% of the keys one deadline, which is still ahead, and returns it as a Unix time."""
    expiring_count = shard.key_count * 9 // 10
    expected_seconds = 9 * shard.run_sequentially(f"EXPIRE {KEY} 3600", expiring_count // 9)
    for _ in range(3):
        deadline = time.time() + 1.6 * expected_seconds + 1
        command = f"SET {KEY} __data__ PXAT {round(1000 * deadline)}"
        expected_seconds = shard.run_sequentially(command, expiring_count)
        if time.time() < deadline:
            return deadline
    raise BenchmarkError("the keys expired before all of them had their deadline")


def survey_expiry(shard: Shard) -> Iterator[Sample]:
    """Lets 90% of the keys expire at one instant. The peers' DBSIZE still counts them."""
    deadline = schedule_mass_expiry(shard)
    ports = {"Replica": shard.find_replica(), "Primary": shard.find_primary()}
    time.sleep(max(0, deadline + 0.002 - time.time()))
    own_commands = [] if shard.is_peer else ["RANDOMKEY MATCH *00"]
    for command in ("SCAN 0 COUNT 100", "RANDOMKEY", *own_commands, "DBSIZE"):
        for role, port in ports.items():
            yield measure_command(f"{role}: `{command}`, 90% just expired", port, command)
