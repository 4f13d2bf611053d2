"""The installed programs and the Debian package, unpacked into temporary directories."""

import json
import re
import shlex
import subprocess
from pathlib import Path

import pytest

from checker.resp import Client
from harness import run_program, wait_until
from harness.packages import DPKG_DEB, unpack_package
from harness.programs import BUILD_DIRECTORY, REPOSITORY_ROOT, get_program

SYSTEMD_ANALYZE = Path("/usr/bin/systemd-analyze")
UNIT_NAMES = ["slotkv-agent.service", "slotkv@.service"]


@pytest.mark.parametrize(
    "program", ["slotkv", "slotkv-server", "slotkv-agent", "slotkv-proxy", "slotkv-bench"]
)
def test_program_prints_its_version_and_help(program):
    assert re.fullmatch(rf"{program} \d+\.\d+\.\d+\n", run_program(program, "--version").stdout)
    assert "--version" in run_program(program, "--help").stdout


def test_installed_programs_serve_an_onsale(tmp_path, reserve_ports, cleanup):
    run_program(Path("/usr/bin/cmake"), "--install", BUILD_DIRECTORY, "--prefix", tmp_path)
    port = reserve_ports(3)[0]
    tool = tmp_path / "bin/slotkv"
    directory_flag = f"--dir={tmp_path}/cluster"
    start_flags = ["--shards=1", f"--base-port={port}", "--", f"--marker-dir={tmp_path}"]
    run_program(tool, "local", "start", directory_flag, *start_flags)
    cleanup.callback(run_program, tool, "local", "stop", directory_flag)

    load_flags = ["--keys=2000", "--rate=1000", "--threads=1", "--duration=1", "--json"]
    seed_flag = f"--seed=127.0.0.1:{port}"
    result = run_program(tmp_path / "bin/slotkv-bench", "onsale", seed_flag, *load_flags)
    assert json.loads(result.stdout)["passed"]


@pytest.mark.parametrize("unit_name", UNIT_NAMES)
def test_packaged_unit_command_serves_with_packaged_config(
    tmp_path, reserve_ports, cleanup, unit_name
):
    package, root = unpack_package(tmp_path)
    dependencies = run_program(DPKG_DEB, "--field", package, "Depends").stdout.split(",")
    assert [dependency.split()[0] for dependency in dependencies] == ["adduser", "libc6"]

    port, *_ = reserve_ports(3)
    agent_flags = (root / "etc/slotkv/agent.env").read_text().split('"')[1]
    agent_flags = agent_flags.replace("7000", str(port))
    unit = (root / "lib/systemd/system" / unit_name).read_text()
    unit = unit.replace("$SLOTKV_AGENT_FLAGS", agent_flags)
    unit = unit.replace("\\\n", "").replace("%i", str(port)).replace("$SLOTKV_FLAGS", "")
    directives = dict(re.findall(r"^(\w+)=(.*)$", unit, re.MULTILINE))
    (root / "run" / directives["RuntimeDirectory"]).mkdir(parents=True)
    command = [re.sub("^/", f"{root}/", argument) for argument in directives["ExecStart"].split()]
    server = cleanup.enter_context(subprocess.Popen(command))
    cleanup.callback(server.terminate)

    def send_ping():
        with Client(f"127.0.0.1:{port}") as client:
            return client.execute("PING")

    reload_command = shlex.split(directives["ExecReload"].replace("${MAINPID}", str(server.pid)))
    with wait_until(lambda: Client(f"127.0.0.1:{port}"), "the server listens"):
        subprocess.run(reload_command, check=True)  # The node may still be loading.
    wait_until(send_ping, "the node has loaded its data")
    with Client(f"127.0.0.1:{port}") as client:
        subprocess.run(reload_command, check=True)
        assert client.execute("PING") == "PONG"
    assert (root / "var/lib" / directives["StateDirectory"]).is_dir()
    server.terminate()
    assert server.wait(timeout=30) == 0


@pytest.mark.skipif(not SYSTEMD_ANALYZE.exists(), reason="systemd is not installed")
@pytest.mark.parametrize("unit_name", [*UNIT_NAMES, "slotkv-proxy.service"])
def test_systemd_verifies_the_unit(tmp_path, unit_name):
    def verify_unit(text):
        path = tmp_path / unit_name.replace("@", "@7000")
        path.write_text(text.replace("/usr/bin/slotkv", str(get_program("slotkv"))))
        return run_program(SYSTEMD_ANALYZE, "verify", "--recursive-errors=no", path, check=False)

    unit = (REPOSITORY_ROOT / "packaging" / unit_name).read_text()
    result = verify_unit(unit)
    assert (result.returncode, result.stderr) == (0, "")
    assert "Unknown key" in verify_unit(unit.replace("RestartSec", "RestartSeconds")).stderr


@pytest.mark.parametrize("unit_name", [*UNIT_NAMES, "slotkv-proxy.service"])
def test_unit_has_no_start_limit(unit_name):
    unit = (REPOSITORY_ROOT / "packaging" / unit_name).read_text()
    assert "StartLimitIntervalSec=0" in unit.partition("[Service]")[0].splitlines()
