"""Generates seeded random commands, valid and invalid, from a grammar."""

import re
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from random import Random

from clients.differential.grammar import COMMAND_WEIGHTS

INT64_MAX = 2**63 - 1
# Generated times are multiples of this, so that no reply depends on when a command runs.
TIME_GRANULARITY = 10**7
# Enough elements to leave the compact encodings of both servers.
LARGE_REPETITION_COUNT = 700
MUTATION_PROBABILITY = 0.25

TYPE_NAMES = ["string", "hash", "list", "set", "zset", "stream"]
EXTREME_INTEGERS = [str(value) for value in (INT64_MAX, -INT64_MAX, -INT64_MAX - 1, 2**40)]
UNUSUAL_FLOATS = ["inf", "-inf", "+inf", "1e30", "-2.5e-9", "1.2e20", "1e308", ".5", "5.", "1E3"]
MALFORMED_NUMBERS = [
    "",
    " 1",
    "1 ",
    "01",
    "+1",
    "-0",
    "-",
    "1x",
    "nan",
    "1e999",
    "0x10",
    str(2**63),
]
KEYWORDS = [
    "NX",
    "XX",
    "GT",
    "GET",
    "EX",
    "KEEPTTL",
    "COUNT",
    "LIMIT",
    "REV",
    "WITHSCORES",
    "NOVALUES",
    "NOSCORES",
]
PATTERNS = ["*", "?", "*1", "[a-c]*", "[^s]*", "s*t*", "\\a", "*[0-4]?", "[", ""]
DIGESTS = ["e6c632b61e964e1f", "575A0B1C44D8843F", "0000000000000000"]  # The first two: "a", "b".
# From Valkey: a string, a hash, a list, a set and a sorted set.
DUMP_PAYLOADS = [
    "00c1d2045000cfadc130dad03b19",
    "10121200000004008161020101816202816302ff500053551a809893b41a",
    "12010210100000000300816102816202c12c02ff500040b556dfccb02c4c",
    "0b0e020000000300000001000200030050006a289573f33c2aef",
    "1114140000000400816102010181620283322e3504ff50001b66a7356816be23",
]


def draw_payload(random: Random) -> str:
    payload = bytes.fromhex(random.choice(DUMP_PAYLOADS))
    return payload[random.random() < 0.1 :].decode(errors="surrogateescape")


def draw_key(random: Random, type_name: str | None = None) -> str:
    if type_name is None or random.random() < 0.03:
        type_name = random.choice(TYPE_NAMES)
    return f"{type_name}:{random.randrange(3)}"


def draw_name(random: Random) -> str:
    if random.random() < 0.02:
        return random.choice(["", "a\r\nb", "\udcff\udc80", "long" * 80])
    return random.choice("abcdefg") if random.random() < 0.7 else str(random.randrange(1000))


def draw_integer(random: Random) -> str:
    return random.choice(EXTREME_INTEGERS) if random.random() < 0.1 else str(random.randint(-9, 9))


def draw_score(random: Random) -> str:
    if random.random() < 0.1:
        return random.choice(UNUSUAL_FLOATS)
    return str(random.choice([random.randint(-3, 3), round(random.uniform(-4, 4), 2)]))


def draw_text(random: Random) -> str:
    return "".join(random.choices("abc", k=random.randrange(12)))


def draw_bit_offset(random: Random) -> str:
    prefix = "#" if random.random() < 0.1 else ""
    return f"{prefix}{random.randrange(6000 if random.random() < 0.03 and not prefix else 70)}"


def draw_time(random: Random) -> str:
    if random.random() < 0.1:
        return random.choice(["0", "-1", "1"])
    return str(random.randrange(10**6, 10**8) * TIME_GRANULARITY)


def draw_stream_id(random: Random) -> str:
    if random.random() < 0.02:
        return random.choice(["0", "0-0", "1-", "-1", "1-1-1", f"{2**64}-0", f"1-{2**64 - 1}"])
    milliseconds = random.choice([1, 1, 1, 1, 2])
    sequence = random.randrange(random.choice([10, 40, 300]))
    return str(milliseconds) if random.random() < 0.05 else f"{milliseconds}-{sequence}"


def draw_new_stream_id(random: Random) -> str:
    """Returns an ID for XADD that does not depend on the time."""
    return random.choices(["1-*", "2-*", draw_stream_id(random)], [300, 1, 3])[0]


PLACEHOLDERS: dict[str, Callable[[Random], str]] = {
    **{name: partial(draw_key, type_name=name) for name in TYPE_NAMES},
    "key": draw_key,
    "sketch": partial(draw_key, type_name="sketch"),
    "offset": draw_bit_offset,
    "width": lambda random: f"{random.choice('iu')}{random.choice([1, 2, 3, 8, 13, 32, 63, 64])}",
    "name": draw_name,
    "value": lambda random: random.choice([draw_name, draw_integer, draw_score, draw_text])(random),
    "integer": draw_integer,
    "index": draw_integer,
    "count": lambda random: str(random.choice([0, 1, 1, 2, 3, 5, 20, 300])),
    "score": draw_score,
    "bound": lambda random: random.choice(["", "("]) + draw_score(random),
    "lex": lambda random: random.choice(
        ["-", "+", "[" + draw_name(random), "(" + draw_name(random)]
    ),
    "pattern": lambda random: random.choice(PATTERNS),
    "digest": lambda random: random.choice(DIGESTS),
    "time": draw_time,
    "timeout": lambda random: random.choice(["0.001", "0.001", "1e-5", ".002", "-0.5", "1e17"]),
    "payload": draw_payload,
    "id": draw_stream_id,
    "new_id": draw_new_stream_id,
    "id_bound": lambda random: random.choice(
        ["-", "+", draw_stream_id(random), "(" + draw_stream_id(random)]
    ),
    "new": lambda random: ">",
    "group": lambda random: random.choice(["g", "g", "g", "group", ""]),
    "consumer": lambda random: random.choice(["c", "consumer", "", "\udcff" * 100]),
}


@dataclass
class Group:
    """A bracketed part of a syntax."""

    bracket: str
    alternatives: list[list["Group | str"]]


def parse_group(bracket: str, tokens: Iterator[str]) -> Group:
    group = Group(bracket, [[]])
    for token in tokens:
        if token in ")]}>":
            break
        if token == "|":
            group.alternatives.append([])
        else:
            group.alternatives[-1].append(parse_group(token, tokens) if token in "([{<" else token)
    return group


def expand_syntax(syntax: Group | str, random: Random) -> list[str]:
    if isinstance(syntax, str):
        if syntax.islower():
            return [PLACEHOLDERS[syntax](random)]
        return [syntax.lower() if random.random() < 0.2 else syntax]
    count = 1
    if syntax.bracket == "[":
        count = random.randrange(2)
    elif syntax.bracket in "{<":
        is_large = "name" in syntax.alternatives[0] and random.random() < 0.03
        count = LARGE_REPETITION_COUNT if is_large else random.choice([1, 1, 2, 2, 3, 5])
    arguments = [str(count)] if syntax.bracket == "<" else []
    for _ in range(count):
        for part in random.choice(syntax.alternatives):
            arguments += expand_syntax(part, random)
    return arguments


def mutate_arguments(arguments: list[str], syntax: Group, random: Random) -> None:
    index = random.randint(0, len(arguments))
    token = random.choice(
        random.choice([MALFORMED_NUMBERS, EXTREME_INTEGERS, KEYWORDS, ["0", "-1"]])
    )
    match random.randrange(4):
        case 0:
            del arguments[index : index + 1]
        case 1:
            arguments.insert(index, token)
        case 2:
            arguments[index : index + 1] = [token]
        case _:  # Repeats or contradicts an option.
            arguments += expand_syntax(syntax, random)[-random.randint(1, 3) :]


def compares_short_idle_time(words: list[str]) -> bool:
    """Returns whether a stream command selects entries by an idle time that the test may reach."""
    times = words[4:5] if words[0].endswith("CLAIM") else []
    times += [text for keyword, text in pairwise(words) if keyword == "IDLE"]
    return any(re.fullmatch(r"[1-9][0-9]{0,6}", text) for text in times)


def depends_on_timing(command: list[str]) -> bool:
    """Returns whether `command` may set a deadline that is near the present or another deadline."""
    words = [argument.upper() for argument in command]
    if words[0].startswith("X"):
        return compares_short_idle_time(words)
    is_relative_restore = words[0].startswith("RESTORE") and "ABSTTL" not in words
    if is_relative_restore or re.fullmatch(r"H?P?EXPIRE(AT)?|P?SETEX", words[0]):
        times = [(words[0], text) for text in words[2:3]]
    else:
        times = [pair for pair in pairwise(words) if pair[0] in ("EX", "PX", "EXAT", "PXAT")]
    return any(
        re.fullmatch(r"[1-9][0-9]*", text)
        and int(text) % TIME_GRANULARITY != 0
        and not (keyword.endswith("AT") and text == "1")
        for keyword, text in times
    )


def may_block_for_long(command: list[str]) -> bool:
    """Returns whether a mutation has given a blocking command a valid timeout of 0 or over 1 s."""
    if command[0].startswith("XREAD"):
        timeouts = [text for keyword, text in pairwise(command) if keyword.upper() == "BLOCK"]
        return any(re.fullmatch(r"0|[0-9]{3,}", text) for text in timeouts)
    if not re.match(r"B[LRZ]", command[0]) or len(command) < 2:
        return False
    timeout = command[1 if command[0].endswith("MPOP") else -1]
    return bool(re.fullmatch(r"-0|\+?[0-9]{1,15}|0x10", timeout))


def has_unspecified_order(command: list[str]) -> bool:
    """Returns whether a mutation has removed a search's order, or lets members share a position."""
    if command[0] == "GEOADD":
        triples = [word for word in command[2:] if word.upper() not in ("NX", "XX", "CH")]
        return len(triples) % 3 == 0 and not all(name.startswith("@") for name in triples[2::3])
    words = {argument.upper() for argument in command}
    is_search = command[0].startswith(("GEORADIUS", "GEOSEARCH"))
    return is_search and ("ANY" in words or not words & {"ASC", "DESC"})


def generate_commands(grammar: Mapping[str, str], seed: int) -> Iterator[list[str]]:
    random = Random(seed)
    syntaxes = [(name, parse_group("(", iter(text.split()))) for name, text in grammar.items()]
    weights = [COMMAND_WEIGHTS.get(name, 1) for name in grammar]
    while True:
        [(name, syntax)] = random.choices(syntaxes, weights)
        arguments = expand_syntax(syntax, random)
        while random.random() < MUTATION_PROBABILITY:
            mutate_arguments(arguments, syntax, random)
        command = name.split() + arguments
        if not (
            depends_on_timing(command)
            or may_block_for_long(command)
            or has_unspecified_order(command)
        ):
            yield command
