"""Checks that the programs read integers as decimal, and list elements literally."""

import pytest

from harness.imports import run_import
from harness.programs import run_program


@pytest.mark.parametrize(
    "command",
    [
        "slotkv backup --timeout",
        "slotkv backup --parallel",
        "slotkv backup --max-pause-ms",
        "slotkv cluster rebalance --sample-seconds",
        "slotkv cluster restart --client-timeout",
        "slotkv import --database",
        "slotkv import --pause-seconds",
        "slotkv local start --shards",
        "slotkv local start --base-port",
        "slotkv local start --hosts",
        "slotkv local start --zones",
        "slotkv top --count",
        "slotkv-agent --nodes",
        "slotkv-agent --base-port",
        "slotkv-proxy --retry-timeout-ms",
        "slotkv-proxy --hedge-delay-ms",
    ],
)
def test_hexadecimal_integer_is_refused(command):
    result = run_program(*command.split(), "0x10", check=False)

    assert result.returncode != 0
    assert f"{command.split()[-1]}: '0x10' is not a non-negative decimal integer" in result.stderr


def test_integer_with_a_leading_zero_is_decimal(start_cluster, start_reference):
    cluster = start_cluster(1)
    source = start_reference("valkey")
    source.execute_script("SELECT 8; SET seat octal; SELECT 10; SET seat decimal")

    run_import(cluster, source.url, "--database", "010")

    assert cluster.execute("GET", "seat") == "decimal"


def test_file_name_in_brackets_is_literal(start_cluster, start_reference, tmp_path, monkeypatch):
    cluster = start_cluster(1)
    source = start_reference("valkey")
    source.execute("SET", "seat", "sold")
    source.save_snapshot().rename(tmp_path / "[a,b]")
    monkeypatch.chdir(tmp_path)

    run_import(cluster, "[a,b]")

    assert cluster.execute("GET", "seat") == "sold"


def test_positional_argument_in_brackets_is_literal():
    result = run_program("slotkv-bench", "merge", "[a,b]", check=False)

    assert "[a,b]" in result.stderr
