"""A server that cannot start names the cause and disturbs nothing."""

import os
import re
import shutil
import socket

import pytest

from harness import assert_shard_contents, get_error_code, run_program, wait_until
from harness.programs import REPOSITORY_ROOT

pytestmark = pytest.mark.sanitize


@pytest.fixture
def run_failing_server(reserve_ports, tmp_path):
    """A function that runs a server with some flags overridden, and returns its error output."""

    def run_server(overrides):
        settings = {
            "port": reserve_ports(1)[0],
            "data-dir": tmp_path / "data",
            "marker-dir": tmp_path,
        } | overrides
        flags = [f"--{name}={value}" for name, value in settings.items() if value is not None]
        result = run_program("slotkv-server", *flags, check=False, timeout=30)
        assert result.returncode > 0
        assert "Sanitizer" not in result.stderr
        return result.stderr

    return run_server


@pytest.mark.parametrize(
    ("overrides", "expected_text"),
    [
        ({"port": None}, "port"),
        ({"data-dir": None}, "data-dir"),
        ({"port": 70000}, "70000"),
        ({"no-such-flag": 1}, "no-such-flag"),
        ({"maxmemory": "lots"}, "lots"),
        ({"durability": "sometimes"}, "sometimes"),
        ({"maxmemory": "1gb", "import-budget": "2gb"}, "import-budget"),
        ({"config": "/nonexistent/slotkv.conf"}, "/nonexistent/slotkv.conf"),
        ({"password-file": "/nonexistent/password"}, "/nonexistent/password"),
        ({"bind": "0.0.0.0", "announce-host": "127.0.0.1"}, "password"),
    ],
    ids=str,
)
def test_invalid_flag_is_named(run_failing_server, overrides, expected_text):
    assert expected_text in run_failing_server(overrides)


def test_unknown_setting_in_a_config_file_is_named(run_failing_server, tmp_path):
    config_path = tmp_path / "slotkv.conf"
    config_path.write_text("maxmemroy = 1gb\n")

    assert "maxmemroy" in run_failing_server({"config": config_path})


def test_data_directory_that_is_a_file_is_named_and_preserved(run_failing_server, tmp_path):
    path = tmp_path / "notes.txt"
    path.write_text("content")

    assert str(path) in run_failing_server({"data-dir": path})
    assert path.read_text() == "content"


@pytest.mark.parametrize("name", ["pid", "pid.tmp"])
def test_pid_file_replaces_no_special_file(run_failing_server, tmp_path, name):
    os.mkfifo(tmp_path / name)

    assert f"{name}: it is not a regular file" in run_failing_server({"pid-file": tmp_path / "pid"})
    assert (tmp_path / name).is_fifo()


@pytest.mark.parametrize("flag", ["port", "peer-port"])
def test_busy_port_is_named(run_failing_server, reserve_ports, flag):
    [port] = reserve_ports(1)
    with socket.create_server(("127.0.0.1", port)):
        output = run_failing_server({flag: port})

    assert str(port) in output
    assert "in use" in output


def test_locked_data_directory_is_named_and_its_owner_keeps_serving(run_failing_server, shard):
    primary = shard.wait_for_primary()
    primary.execute("SET", "seat", "sold")

    output = run_failing_server({"data-dir": primary.data_directory})

    assert str(primary.data_directory) in output
    assert "lock" in output
    primary.restart()
    assert_shard_contents(shard, {"seat": "sold"})


def test_config_file_may_have_crlf_comments_and_blank_lines(start_cluster):
    [node] = start_cluster(0).start_spare_nodes(1)
    node.terminate()
    content = f"# A comment\n\n{node.config_path.read_text()}\n  maxmemory = 64MB  \n"
    node.config_path.write_text(content, newline="\r\n")

    node.start()

    assert node.execute("CONFIG", "GET", "maxmemory") == ["maxmemory", str(64 * 2**20)]
    assert get_error_code(node.connect().try_execute("GET", "seat")) == "CLUSTERDOWN"


def test_manual_lists_every_setting():
    flags = re.findall(
        r"^  --([\w-]+)", run_program("slotkv-server", "--help").stdout, re.MULTILINE
    )
    manual = (REPOSITORY_ROOT / "docs/reference/configuration.md").read_text()
    assert [flag for flag in flags if f"| `{flag}` |" not in manual] == ["version", "config"]


def test_copy_of_a_running_node_is_refused(start_cluster):
    cluster = start_cluster(1)
    replica = cluster.shards[0].get_replicas()[0]
    [copy] = cluster.start_spare_nodes(1)
    copy.terminate()
    copy.wipe_disk()
    replica.terminate()
    shutil.copytree(replica.data_directory, copy.data_directory)
    replica.start()
    cluster.wait_until_replicated()

    copy.start()

    wait_until(lambda: "is a copy of" in copy.get_info()["unavailable_reason"], "it is refused")
    assert replica.execute("DBSIZE") == 0
