"""Cases for bitmaps and HyperLogLogs, each small and large."""

from collections.abc import Iterator

from benchmarks.survey.shard import RANDOM, Load, Sample, Shard, execute_command

SKETCH_COUNT = 100


def survey_bitmaps(shard: Shard) -> Iterator[Sample]:
    """BITPOS runs first, while only the last bit is set."""
    for size, byte_count, linear_count, linear_depth in (
        ("128 B", 128, 160_000, 64),
        ("8 KB", 8192, 32_000, 16),
        ("1 MB", 2**20, 640, 1),
    ):
        offset = 4 * byte_count  # A random number of valkey-benchmark has invalid leading zeros.
        increment = f"BITFIELD {{b}}holds INCRBY u4 {offset} 1"
        for key in ("{b}seats", "{b}holds"):
            execute_command(shard.find_primary(), f"SETBIT {key} {8 * byte_count - 1} 1")
        for command, is_write, is_linear in (
            ("BITPOS {b}seats 1", False, True),
            (f"SETBIT {{b}}seats {offset} 1 ; SETBIT {{b}}seats {offset} 0", True, False),
            (f"GETBIT {{b}}seats {offset}", False, False),
            (increment, True, False),
            (f"BITFIELD_RO {{b}}holds GET u4 {offset}", False, False),
            ("BITCOUNT {b}seats", False, True),
            (f"GET {{b}}holds ; {increment}", True, True),
            ("BITOP NOT {b}seats {b}seats", True, True),
            (f"{increment} ; BITOP XOR {{b}}result {{b}}seats {{b}}holds", True, True),
        ):
            names = ", ".join(part.split()[0] for part in command.split(";"))
            count, depth = (linear_count, linear_depth) if is_linear else (160_000, 64)
            yield from shard.measure_load(
                Load(f"{names} in {size}", command, is_write, count, depth)
            )
        execute_command(shard.find_primary(), "DEL {b}seats {b}holds {b}result")
        shard.wait_until_idle()


def survey_hyperloglogs(shard: Shard) -> Iterator[Sample]:
    """The first case of each encoding fills the keys with new elements."""
    for encoding, element_count in (("sparse", 640), ("dense", 6400)):
        keys = [f"{{h}}{encoding}:{index}" for index in range(SKETCH_COUNT)]
        if encoding == "dense":
            for key in keys:
                elements = " ".join(map(str, range(3000)))
                execute_command(shard.find_primary(), f"PFADD {key} {elements}")
        for name, command, is_write, count in (
            ("PFADD", f"PFADD @ {RANDOM}", True, element_count),
            ("PFADD of a known element", "PFADD @ known", True, 1600),
            ("PFCOUNT", "PFCOUNT @", False, 1600),
            ("PFCOUNT of two keys", f"PFCOUNT @ {keys[0]}", False, 160),
            ("PFADD, PFCOUNT", f"PFADD @ {RANDOM} ; PFCOUNT @", True, 160),
            ("PFMERGE", f"PFMERGE @:union @ {keys[0]}", True, 16),
        ):
            commands = " ; ".join(command.replace("@", key) for key in keys)
            load = Load(f"{name}, {encoding}", commands, is_write, count, 1, random_range=10**9)
            for sample in shard.measure_load(load):
                yield Sample(sample.case, sample.unit, sample.value / SKETCH_COUNT)
