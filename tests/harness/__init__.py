"""Runs real slotkv processes for pytest. The fixtures are in harness.fixtures."""

from checker.resp import Client, ReplyError, convert_to_dict, encode_command, get_error_code
from checker.slots import SLOT_COUNT, compute_slot, make_key
from harness.agent import Agent
from harness.assertions import assert_shard_contents, make_redirect
from harness.cluster import Cluster, Shard
from harness.keys import make_strings, read_strings, scan_keys, write_strings
from harness.node import Node
from harness.onsale import OnsaleRun
from harness.programs import REPOSITORY_ROOT, find_optional_program, get_program, run_program
from harness.waiting import has_reply, wait_until

OVERLOADED_MESSAGE = "OVERLOADED Not applied; retry later"

__all__ = [
    "OVERLOADED_MESSAGE",
    "REPOSITORY_ROOT",
    "SLOT_COUNT",
    "Agent",
    "Client",
    "Cluster",
    "Node",
    "OnsaleRun",
    "ReplyError",
    "Shard",
    "assert_shard_contents",
    "compute_slot",
    "convert_to_dict",
    "encode_command",
    "find_optional_program",
    "get_error_code",
    "get_program",
    "has_reply",
    "make_key",
    "make_redirect",
    "make_strings",
    "read_strings",
    "run_program",
    "scan_keys",
    "wait_until",
    "write_strings",
]
