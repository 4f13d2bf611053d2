"""Records a history against a running cluster, or checks recorded histories.

Run it as `PYTHONPATH=tools python3 -m checker`. The exit status is 1 if a promise was violated, and
2 if the command could not finish.
"""

import argparse
import random
import re
import signal
import ssl
import sys
import threading
import uuid
from pathlib import Path

from checker.history import HistoryWriter, read_history
from checker.recorder import RecorderOptions, record_history
from checker.report import CheckOptions, check_history
from checker.resp import ReplyError
from checker.routing import Credentials


def parse_positive_integer(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive integer")
    return int(text)


def parse_run_id(text: str) -> str:
    if not re.fullmatch(r"[\w-]+", text):
        raise argparse.ArgumentTypeError(f"{text!r} may have only letters, digits, '_' and '-'")
    return text


def load_credentials(password_file: Path | None, ca_cert_file: Path | None) -> Credentials:
    password = password_file.read_text().rstrip("\r\n") if password_file else None
    if ca_cert_file is None:
        return Credentials(password)
    try:
        return Credentials(password, ssl.create_default_context(cafile=ca_cert_file))
    except OSError as error:
        raise ValueError(f"cannot load --tls-ca-cert-file {ca_cert_file}: {error}") from error


def run_record(arguments: argparse.Namespace) -> int:
    options = RecorderOptions(
        seed_address=arguments.seed,
        proxy_addresses=arguments.proxy,
        credentials=load_credentials(arguments.password_file, arguments.tls_ca_cert_file),
        run_id=arguments.run_id,
        random_seed=arguments.random_seed,
        duration_seconds=arguments.duration,
        client_count=arguments.clients,
        register_count=arguments.registers,
        rate=arguments.rate,
        runs_transfers=arguments.transfers,
        lists_all_keys=not arguments.scan_only,
    )
    stop_event = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: stop_event.set())
    print(f"recording run_id={options.run_id} random_seed={options.random_seed}", flush=True)
    with arguments.output.open("x") as file:
        record_history(options, HistoryWriter(file), stop_event)
    return 0


def run_check(arguments: argparse.Namespace) -> int:
    history = read_history(arguments.files)
    if not any(operation.outcome == "ok" for operation in history.operations):
        raise ValueError("the history has no successful operation")
    options = CheckOptions(
        clock_error_seconds=arguments.clock_error_ms / 1000,
        expiry_tolerance_seconds=arguments.expiry_tolerance_ms / 1000,
        has_unrecorded_moves=arguments.unrecorded_moves,
    )
    report = check_history(history, options)
    print(report)
    return 1 if report.violations else 0


def add_record_arguments(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(run_command=run_record)
    parser.add_argument("--seed", required=True, metavar="HOST:PORT", help="any node")
    parser.add_argument(
        "--proxy",
        action="append",
        default=[],
        metavar="HOST:PORT",
        help="send most requests through this slotkv-proxy; repeatable",
    )
    parser.add_argument("--output", required=True, type=Path, help="the history file to create")
    parser.add_argument("--password-file", type=Path)
    parser.add_argument(
        "--tls-ca-cert-file", type=Path, help="use TLS, and verify nodes against these authorities"
    )
    parser.add_argument(
        "--run-id",
        type=parse_run_id,
        default=uuid.uuid4().hex[:8],
        help="a name not used before, the same for all recorders of one run (default: random)",
    )
    parser.add_argument("--random-seed", type=int, default=random.getrandbits(32))
    for flag, default, description in (
        ("--duration", 60, "seconds to record, unless SIGINT or SIGTERM comes first"),
        ("--clients", 32, "concurrent clients"),
        ("--registers", 48, "registers, the same for all recorders of one run"),
        ("--rate", 2000, "limit on requests per second"),
    ):
        parser.add_argument(
            flag,
            type=parse_positive_integer,
            default=default,
            help=f"{description} (default: {default})",
        )
    parser.add_argument(
        "--transfers",
        action="store_true",
        help="move slots 0-299 back and forth with migrations and imports; for one recorder only",
    )
    parser.add_argument(
        "--scan-only",
        action="store_true",
        help="omit KEYS and RANDOMKEY MATCH, which block a node while they visit all its keys",
    )


def add_check_arguments(parser: argparse.ArgumentParser) -> None:
    parser.set_defaults(run_command=run_check)
    parser.add_argument("files", nargs="+", type=Path, help="the files of all recorders of a run")
    parser.add_argument(
        "--clock-error-ms",
        type=float,
        default=0,
        help="largest error of a recorder's clock, if they ran on several machines",
    )
    parser.add_argument(
        "--expiry-tolerance-ms",
        type=float,
        default=CheckOptions.expiry_tolerance_seconds * 1000,
        help="largest difference between a shard's clock and a recorder's (default: %(default)s)",
    )
    parser.add_argument(
        "--unrecorded-moves",
        action="store_true",
        help="skip the ownership check, because another program moved slots during the run",
    )


def main() -> int:
    parser = argparse.ArgumentParser(prog="checker", description=__doc__)
    commands = parser.add_subparsers(required=True)
    add_record_arguments(commands.add_parser("record", help="run clients and record their history"))
    add_check_arguments(commands.add_parser("check", help="check a history against the promises"))
    arguments = parser.parse_args()
    try:
        return int(arguments.run_command(arguments))
    except (OSError, ValueError, ReplyError) as error:
        print(f"checker: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
