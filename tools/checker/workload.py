"""Generates random requests on a small, contended set of registers."""

import random
from dataclasses import replace

from checker.registers import HOLD_SUFFIX, HoldAction, Request, Write
from checker.resp import Command
from checker.routing import Router
from checker.scripts import generate_script_form
from checker.slots import SLOT_COUNT, make_key

# Half of the registers lie in the slots that the transfer worker moves.
MOVING_SLOTS = range(300)
MAX_REGISTERS_PER_REQUEST = 4
MAX_HOLD_DURATION_MS = 250
SCRIPT_SHARE = 0.3
WATCH_SHARE = 0.2
CROSS_SHARD_SHARE = 0.5  # Of the requests through proxies.
DEPENDENT_WRITE_SHARE = 0.3
RECENT_MSET_GROUP_COUNT = 8
HOLD_ACTIONS: list[HoldAction] = ["create", "create", "renew", "renew", "release", "keep"]


class Workload:
    """The registers of one run. Recorders with equal arguments share the same registers."""

    def __init__(self, run_id: str, register_count: int, lists_all_keys: bool) -> None:
        self._lists_all_keys = lists_all_keys
        self.key_prefix = f"checker:{run_id}"
        self.slots_by_register: dict[str, int] = {}
        for index in range(register_count):
            slots = MOVING_SLOTS if index % 2 == 0 else range(SLOT_COUNT)
            slot = slots[index * len(slots) // register_count]
            self.slots_by_register[make_key(slot, f"{self.key_prefix}:{index}")] = slot
        self.registers = list(self.slots_by_register)
        # The registers that each import creates. Requests only read them.
        self.import_register_groups: list[list[str]] = []
        # The registers that one client overwrites with MSET. Others only read them, with MGET.
        self.mset_register_groups: list[list[str]] = []

    def generate_proxy_request(self, generator: random.Random, router: Router) -> Request:
        if generator.random() >= CROSS_SHARD_SHARE:
            return self.generate_request(generator, router)
        if self.mset_register_groups and generator.random() < 0.15:
            group = generator.choice(self.mset_register_groups[-RECENT_MSET_GROUP_COUNT:])
            return Request(generator.sample(group, len(group)), is_transaction=False)
        register_count = generator.randint(2, MAX_REGISTERS_PER_REQUEST)
        registers = list(dict.fromkeys(generator.choices(self.registers, k=register_count)))
        other_register = generator.choice(self.registers)
        request = self._generate_commands(generator, registers)
        request.may_span_shards = True
        if request.script_form is not None:
            request.script_form = replace(request.script_form, declares_keys=True)
        elif (
            request.is_transaction
            and other_register not in registers
            and generator.random() < WATCH_SHARE
        ):
            request.watched_register = other_register
        return request

    def create_mset_registers(self, generator: random.Random, name: str) -> list[str]:
        slots = [generator.choice(MOVING_SLOTS), *generator.sample(range(SLOT_COUNT), 2)]
        prefix = f"{self.key_prefix}:{name}"
        registers = [make_key(slot, f"{prefix}:{index}") for index, slot in enumerate(slots)]
        self.mset_register_groups.append(registers)
        return registers

    def generate_request(self, generator: random.Random, router: Router) -> Request:
        if self.import_register_groups and generator.random() < 0.1:
            group = generator.choice(self.import_register_groups[-2:])
            return Request(generator.sample(group, MAX_REGISTERS_PER_REQUEST))
        return self._generate_commands(generator, self._choose_registers(generator, router))

    def _generate_commands(self, generator: random.Random, registers: list[str]) -> Request:
        request = Request(registers)
        if generator.random() < 0.15:
            request.listing = self._generate_listing(generator)
        if generator.random() < 0.35:
            write_count = min(generator.randint(1, MAX_REGISTERS_PER_REQUEST), len(registers))
            for register in generator.sample(registers, write_count):
                duration_ms = generator.randint(1, MAX_HOLD_DURATION_MS)
                request.writes[register] = Write(generator.choice(HOLD_ACTIONS), duration_ms)
            request.rolls_back = generator.random() < 0.05
            request.asserted_index = generator.randrange(len(registers))
            request.has_dependent_writes = (
                write_count > 1 and generator.random() < DEPENDENT_WRITE_SHARE
            )
        elif request.listing is None:
            request.is_transaction = generator.random() < 0.5
        if request.is_transaction and generator.random() < SCRIPT_SHARE:
            request.script_form = generate_script_form(generator, has_writes=bool(request.writes))
        elif request.writes:
            request.uses_watch = generator.random() < WATCH_SHARE
        return request

    def _choose_registers(self, generator: random.Random, router: Router) -> list[str]:
        """Chooses registers of one shard, or rarely of any shards, which a node must refuse."""
        registers = list(dict.fromkeys(generator.choices(self.registers, k=8)))
        if generator.random() < 0.98:
            shards = [router.get_shard(self.slots_by_register[name]) for name in registers]
            registers = [name for index, name in enumerate(registers) if shards[index] == shards[0]]
        return registers[: generator.randint(1, MAX_REGISTERS_PER_REQUEST)]

    def _generate_listing(self, generator: random.Random) -> Command:
        pattern = f"{self.key_prefix}:*{HOLD_SUFFIX}"
        listings: list[Command] = [
            ["KEYS", pattern],
            ["RANDOMKEY", "MATCH", pattern],
            ["SCAN", 0, "MATCH", pattern, "COUNT", 1000],
        ]
        # The first two may visit every key of the node.
        weights = [1, 1, 8] if self._lists_all_keys else [0, 0, 1]
        return generator.choices(listings, weights)[0]
