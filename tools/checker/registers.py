"""Translates accesses to registers into commands, and replies into observations."""

import itertools
from dataclasses import dataclass, field
from typing import Literal

from checker.history import Access, Operation
from checker.resp import Argument, Command, Reply
from checker.scripts import ScriptForm, build_script_command

HOLD_SUFFIX = ":hold"

HoldAction = Literal["create", "renew", "release", "keep"]


@dataclass(frozen=True)
class Write:
    hold_action: HoldAction
    hold_duration_ms: int = 0


def list_register_keys(register: str) -> list[str]:
    """Returns the keys of the version, the writer ID and the hold."""
    return [f"{register}:version", f"{register}:writer", register + HOLD_SUFFIX]


def build_read_commands(register: str) -> list[Command]:
    """Reads the strings, then the collections, whose only element is the writer ID."""
    return [
        ["MGET", *list_register_keys(register)],
        ["HVALS", f"{register}:hash"],
        ["SMEMBERS", f"{register}:set"],
        ["ZRANGE", f"{register}:zset", 0, -1],
        ["LRANGE", f"{register}:list", 0, -1],
    ]


def _build_hold_commands(register: str, write: Write, operation_id: str) -> list[Command]:
    hold_key = register + HOLD_SUFFIX
    hold_commands: dict[HoldAction, list[Command]] = {
        "create": [["SET", hold_key, operation_id, "PX", write.hold_duration_ms]],
        "renew": [["PEXPIRE", hold_key, write.hold_duration_ms]],
        "release": [["DEL", hold_key]],
        "keep": [],
    }
    return hold_commands[write.hold_action]


def build_write_commands(register: str, write: Write, operation_id: str) -> list[Command]:
    version_key, writer_key, _ = list_register_keys(register)
    return [
        ["INCR", version_key],
        ["SET", writer_key, operation_id],
        ["HSET", f"{register}:hash", "writer", operation_id],
        ["SPOP", f"{register}:set"],
        ["SADD", f"{register}:set", operation_id],
        ["ZADD", f"{register}:zset", 0, operation_id],
        ["ZREMRANGEBYSCORE", f"{register}:zset", 1, 1],
        ["ZINCRBY", f"{register}:zset", 1, operation_id],
        ["RPUSH", f"{register}:list", operation_id],
        ["LTRIM", f"{register}:list", -1, -1],
        *_build_hold_commands(register, write, operation_id),
    ]


def _build_dependent_write_commands(
    source: str, register: str, write: Write, operation_id: str
) -> list[Command]:
    """Like build_write_commands, but takes the writer ID from `source`, which was just written."""
    version_key, writer_key, _ = list_register_keys(register)
    return [
        ["INCR", version_key],
        ["COPY", f"{source}:writer", writer_key, "REPLACE"],
        ["RENAME", f"{source}:hash", f"{register}:hash"],
        ["HSET", f"{source}:hash", "writer", operation_id],
        ["SUNIONSTORE", f"{register}:set", f"{source}:set"],
        ["ZUNIONSTORE", f"{register}:zset", 1, f"{source}:zset"],
        ["RPUSH", f"{source}:list", operation_id],
        ["LMOVE", f"{source}:list", f"{register}:list", "LEFT", "RIGHT"],
        ["LTRIM", f"{register}:list", -1, -1],
        *_build_hold_commands(register, write, operation_id),
    ]


def parse_register_values(values: list[Reply], access: Access) -> None:
    """Fills in `access` from the values of list_register_keys."""
    version, access.writer_id, hold = values
    access.version = int(version or 0)
    access.has_hold = hold is not None


@dataclass
class Request:
    """Reads `registers`, then runs `listing`, then writes some of the registers."""

    registers: list[str]
    writes: dict[str, Write] = field(default_factory=dict)
    listing: Command | None = None  # KEYS, SCAN or RANDOMKEY, matching only holds.
    may_span_shards: bool = False  # Otherwise KEYS is refused unless one shard has all registers.
    is_transaction: bool = True  # False only for a read without a listing, sent as one MGET.
    rolls_back: bool = False  # Appends a command that fails after the writes.
    asserted_index: int = 0  # The register in whose slot that command fails.
    has_dependent_writes: bool = False  # Later writes copy or move values from the first one.
    uses_watch: bool = False  # Watches the first register, one round trip before MULTI.
    watched_register: str | None = None  # Is watched and read before MULTI, and not used after it.
    script_form: ScriptForm | None = None  # Sends the transaction as a script instead of MULTI.

    def list_accesses(self) -> list[Access]:
        created = [name for name, write in self.writes.items() if write.hold_action == "create"]
        return [
            Access(register, is_write=register in self.writes, creates_hold=register in created)
            for register in self.registers
        ]

    def build_commands(self, operation_id: str) -> list[Command]:
        if not self.is_transaction:
            key_groups = map(list_register_keys, self.registers)
            return [["MGET", *itertools.chain(*key_groups)]]
        commands = self._build_reads()
        if self.listing is not None:
            commands.append(self.listing)
            if self.listing[0] == "KEYS" and not self.may_span_shards:
                # Across shards SUNION copies keys, and a request that copies keys cannot run KEYS.
                commands.append(["SUNION", *(f"{register}:set" for register in self.registers)])
        for index, (register, write) in enumerate(self.writes.items()):
            if self.has_dependent_writes and index > 0:
                source = next(iter(self.writes))
                commands += _build_dependent_write_commands(source, register, write, operation_id)
            else:
                commands += build_write_commands(register, write, operation_id)
        commands += [["PEXPIRETIME", register + HOLD_SUFFIX] for register in self.writes]
        if self.script_form is not None:
            keys = self._list_keys()
            return [build_script_command(self.script_form, keys, commands, self.rolls_back)]
        if self.rolls_back:
            commands.append(["ASSERT", f"{self.registers[self.asserted_index]}:missing", "EXISTS"])
        return [["MULTI"], *commands, ["EXEC"]]

    def parse_reply(self, reply: list[Reply], operation: Operation) -> None:
        """Fills in `operation` from the successful reply to the last command."""
        read_count = len(self._build_reads())
        stride = read_count // len(self.registers)
        for index, access in enumerate(operation.accesses[: len(self.registers)]):
            if self.is_transaction:
                values, *access.collections = reply[stride * index : stride * (index + 1)]
            else:
                values = reply[3 * index : 3 * index + 3]
            parse_register_values(values, access)
            if access.is_write:
                deadline_ms = reply[list(self.writes).index(access.register) - len(self.writes)]
                access.new_deadline = deadline_ms / 1000 if deadline_ms > 0 else None
        if self.listing is not None:
            keys = _parse_listed_keys(self.listing, reply[read_count])
            operation.listed_registers = [key.removesuffix(HOLD_SUFFIX) for key in keys]
            operation.is_listing_complete = self.listing[0] == "KEYS"
            operation.may_span_shards = self.may_span_shards

    def _list_keys(self) -> list[Argument]:
        return [
            key
            for name, *arguments in self._build_reads()
            for key in (arguments if name == "MGET" else arguments[:1])
        ]

    def _build_reads(self) -> list[Command]:
        return [command for register in self.registers for command in build_read_commands(register)]


@dataclass
class MsetRequest(Request):
    """Overwrites the strings of `registers` with one MSET, and can be sent again after a reply.

    The registers have no other writer, so the replaced version is known without a read.
    """

    is_transaction: bool = False
    version: int = 0
    writer_id: str | None = None

    def list_accesses(self) -> list[Access]:
        return [Access(name, True, self.version, self.writer_id) for name in self.registers]

    def build_commands(self, operation_id: str) -> list[Command]:
        command: list[Argument] = ["MSET"]
        for version_key, writer_key, _ in map(list_register_keys, self.registers):
            command += [version_key, self.version + 1, writer_key, operation_id]
        return [command]

    def parse_reply(self, reply: Reply, operation: Operation) -> None:
        if reply != "OK":
            raise ValueError(f"MSET of operation {operation.id} returned {reply!r}")
        self.version += 1
        self.writer_id = operation.id


def _parse_listed_keys(listing: Command, reply: Reply) -> list[str]:
    if listing[0] == "RANDOMKEY":
        return [] if reply is None else [reply]
    return list(reply[1] if listing[0] == "SCAN" else reply)
