"""The recorder against real clusters."""

import itertools
import os
import signal
import subprocess
import sys

import pytest

from checker.history import History, HistoryWriter, Operation, read_history
from checker.recorder import LONG_TIMEOUT_SECONDS, read_final_states
from checker.registers import Request, Write
from checker.report import CheckOptions, check_history
from checker.request_worker import RequestWorker
from checker.routing import Credentials, Router
from checker.scripts import ROLLBACK_ERROR_CODE, ScriptForm
from checker.workload import Workload
from harness import REPOSITORY_ROOT, get_error_code, make_key
from harness.certificates import create_certificate
from harness.histories import wait_for_history_coverage
from harness.transfers import set_slot_migrating

SCRIPT_CATEGORIES = ("script_writes", "script_primary_reads", "script_replica_reads")


def run_recorder(cluster, history_path, *flags, until_covered=()):
    """Stops the recorder once the history has an operation of each `until_covered` category."""
    flags = ["--seed", cluster.get_seed().address, "--output", history_path, *flags]
    command = [sys.executable, "-m", "checker", "record", "--clients=4", "--duration=600"]
    with subprocess.Popen(
        [*command, *map(str, flags)],
        env=os.environ | {"PYTHONPATH": str(REPOSITORY_ROOT / "tools")},
        stderr=subprocess.PIPE,
        text=True,
    ) as recorder:
        try:
            if until_covered:
                wait_for_history_coverage(history_path, dict.fromkeys(until_covered, 1))
                recorder.send_signal(signal.SIGINT)
            _, error_output = recorder.communicate()
        finally:
            recorder.kill()
    return subprocess.CompletedProcess(recorder.args, recorder.returncode, stderr=error_output)


def test_recorder_sends_scripts_over_tls_with_a_password(start_cluster, tmp_path):
    tls_settings = create_certificate(tmp_path, "node")
    cluster = start_cluster(2, tls_settings, password="secret")
    password_path, history_path = tmp_path / "recorder-password", tmp_path / "history.jsonl"
    password_path.write_bytes(b"secret\r\n")

    result = run_recorder(
        cluster,
        history_path,
        "--transfers",
        f"--password-file={password_path}",
        f"--tls-ca-cert-file={tls_settings['tls-ca-cert-file']}",
        until_covered=(*SCRIPT_CATEGORIES, "slot_moves"),
    )

    assert (result.returncode, result.stderr) == (0, "")
    history = read_history([history_path])
    report = check_history(history, CheckOptions())
    assert report.violations == []
    assert set(SCRIPT_CATEGORIES) <= set(report.coverage)

    for operation in history.operations:
        if operation.is_script:
            operation.outcome = "refused"
    violations = check_history(history, CheckOptions()).violations
    assert "refused_write_applied" in {violation.kind for violation in violations}


def test_recorder_does_not_wait_for_migrations_of_other_slots(start_cluster, tmp_path):
    cluster = start_cluster(2)
    set_slot_migrating(*cluster.shards, 5000)
    history_path = tmp_path / "history.jsonl"

    result = run_recorder(cluster, history_path, "--transfers", until_covered=["slot_moves"])

    assert (result.returncode, result.stderr) == (0, "")
    report = check_history(read_history([history_path]), CheckOptions())
    assert report.violations == []
    assert report.coverage["slot_moves"] > 0


def test_recorder_reports_an_untrusted_or_missing_certificate(start_cluster, tmp_path):
    cluster = start_cluster(1, create_certificate(tmp_path, "node"))
    other_path = create_certificate(tmp_path, "other")["tls-ca-cert-file"]
    missing_path = tmp_path / "missing.crt"
    for path, expected_message in (
        (other_path, "CERTIFICATE_VERIFY_FAILED"),
        (missing_path, f"cannot load --tls-ca-cert-file {missing_path}"),
    ):
        result = run_recorder(cluster, path.with_suffix(".jsonl"), "--tls-ca-cert-file", path)
        assert result.returncode == 2
        assert expected_message in result.stderr


def test_each_script_form_commits_or_rolls_back_like_a_transaction(start_cluster):
    primary = start_cluster(1).shards[0].wait_for_primary()
    for index, (shebang, declares_keys) in enumerate(
        itertools.product(["", "#!lua"], [True, False])
    ):
        register = f"{{{index}}}"
        form = ScriptForm("EVAL", shebang, declares_keys)
        for rolls_back, expected_code in ((False, None), (True, ROLLBACK_ERROR_CODE)):
            writes = {register: Write("create", 600_000)}
            write = Request([register], writes, rolls_back=rolls_back, script_form=form)
            [command] = write.build_commands("rolled-back" if rolls_back else "committed")
            with primary.connect() as client:
                assert get_error_code(client.try_execute(*command)) == expected_code

        listing = ["KEYS", f"{register}:hold"]
        read = Request([register], listing=listing, script_form=ScriptForm("EVAL_RO"))
        operation = Operation("read", 0, 0, read.list_accesses())
        read.parse_reply(primary.execute(*read.build_commands("read")[0]), operation)
        [access] = operation.accesses
        assert (access.version, access.writer_id, access.has_hold) == (1, "committed", True)
        assert access.collections == [["committed"]] * 4
        assert operation.listed_registers == [register]


@pytest.mark.parametrize(
    ("is_partial", "expected_kinds"), [(False, []), (True, ["partial_transaction"])]
)
def test_final_reads_check_a_write_that_commits_between_them(
    start_cluster, tmp_path, is_partial, expected_kinds
):
    primary = start_cluster(1).shards[0].wait_for_primary()
    workload = Workload("run", register_count=2, lists_all_keys=False)

    def make_request(registers):
        return Request(registers, dict.fromkeys(registers, Write("keep")))

    accesses = make_request(workload.registers).list_accesses()
    late_write = Operation("recorder-0", 0, 1, accesses, outcome="unknown")
    pending_requests = [make_request(workload.registers[1:] if is_partial else workload.registers)]

    class InterruptedReader(RequestWorker):
        def read_final_state(self, request):
            operation = super().read_final_state(request)
            if pending_requests:
                with primary.connect() as client:
                    client.execute_pipeline(pending_requests.pop().build_commands(late_write.id))
            return operation

    history_path = tmp_path / "history.jsonl"
    with history_path.open("w") as file:
        router = Router(primary.address, Credentials(), LONG_TIMEOUT_SECONDS)
        reader = InterruptedReader("final", router, HistoryWriter(file))
        read_final_states(reader, workload, writer_id_prefix="recorder")
        router.close_sessions(primary.address)

    history = History([late_write, *read_history([history_path]).operations])
    violations = check_history(history, CheckOptions()).violations
    assert [violation.kind for violation in violations] == expected_kinds


@pytest.mark.parametrize("script_form", [None, ScriptForm()])
def test_complete_listing_through_a_proxy_is_refused_across_shards(
    start_cluster, start_proxy, script_form
):
    """The expiry checker relies on it when it requires the hold of every register."""
    with start_proxy(start_cluster(2)).connect() as client:
        for other_slot, is_refused in ((1, False), (16_000, True)):
            registers = [make_key(slot, "register") for slot in (0, other_slot)]
            request = Request(registers, listing=["KEYS", "*"], script_form=script_form)

            reply = client.execute_pipeline(request.build_commands("read"))[-1]

            assert (get_error_code(reply) is not None) == is_refused, reply
