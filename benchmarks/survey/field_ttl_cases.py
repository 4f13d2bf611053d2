"""Cases for the TTLs of hash fields, in many small hashes and in one large hash."""

from collections.abc import Iterator

from benchmarks.survey.shard import RANDOM, Load, Sample, Shard, execute_command

CART_COUNT = 200_000
SEAT_COUNT = 1_000_000
# "@" stands for the key, and "#" for a field.
COMMANDS = [
    ("HSETEX", "HSETEX @ EX 9000 FIELDS 1 # __data__", True),
    ("HEXPIRE", "HEXPIRE @ 9000 FIELDS 1 #", True),
    ("HGETEX", "HGETEX @ EX 9000 FIELDS 1 #", True),
    ("HPERSIST, HEXPIRE", "HPERSIST @ FIELDS 1 # ; HEXPIRE @ 9000 FIELDS 1 #", True),
    ("HTTL", "HTTL @ FIELDS 1 #", False),
    ("HGET", "HGET @ #", False),
    ("HLEN", "HLEN @", False),
]


def read_used_memory(shard: Shard) -> int:
    shard.wait_until_idle()
    text = execute_command(shard.find_primary(), "INFO memory")
    fields = dict(line.split(":", 1) for line in text.splitlines() if ":" in line)
    return int(fields["used_memory"]) - int(fields.get("mem_total_replication_buffers", 0))


def measure_fill(shard: Shard, case: str, command: str, count: int) -> Iterator[Sample]:
    initial_bytes = read_used_memory(shard)
    yield Sample(case, "µs", 1e6 * shard.run_sequentially(command, count) / count)
    yield Sample(case, "bytes", (read_used_memory(shard) - initial_bytes) / count)


def measure_commands(shard: Shard, case: str, key: str, field: str, count: int) -> Iterator[Sample]:
    for name, template, is_write in COMMANDS:
        command = template.replace("@", key).replace("#", field)
        yield from shard.measure_load(Load(f"{name} {case}", command, is_write, random_range=count))


def survey_carts(shard: Shard) -> Iterator[Sample]:
    key = f"cart:{RANDOM}"
    fields = [f"seat{index}" for index in range(4)]
    values = " ".join(f"{field} __data__" for field in fields)
    creation = f"HSETEX {key} EX 9000 FIELDS 4 {values}"
    yield from measure_fill(shard, "New hash of 4 expiring fields", creation, CART_COUNT)
    for command, is_write in (
        (f"HEXPIRE {key} 9000 FIELDS 4 {' '.join(fields)}", True),
        (f"HGETALL {key}", False),
    ):
        case = f"{command.split()[0]} of 4 expiring fields"
        yield from shard.measure_load(Load(case, command, is_write, random_range=CART_COUNT))
    yield from measure_commands(shard, "among 4 expiring fields", key, fields[2], CART_COUNT)


def survey_seat_map(shard: Shard) -> Iterator[Sample]:
    creation = f"HSETEX seats EX 9000 FIELDS 1 {RANDOM} __data__"
    yield from measure_fill(shard, "New expiring field of a large hash", creation, SEAT_COUNT)
    yield from measure_commands(shard, "among 1M expiring fields", "seats", RANDOM, SEAT_COUNT)


def survey_field_ttls(shard: Shard) -> Iterator[Sample]:
    yield from survey_carts(shard)
    yield from survey_seat_map(shard)
