import subprocess

import pytest

from harness import Client, find_optional_program, wait_until


@pytest.fixture
def start_reference(cleanup, reserve_ports, tmp_path):
    """Starts "valkey" or "redis" with further flags and returns its address."""

    def start(name, *flags):
        program = find_optional_program(name, f"{name}-server")
        [port] = reserve_ports(1)
        arguments = ["--bind", "127.0.0.1", "--port", str(port), "--databases", "1", "--save", ""]
        process = subprocess.Popen(
            [program, *arguments, *flags], cwd=tmp_path, stdout=subprocess.DEVNULL
        )
        cleanup.enter_context(process)
        cleanup.callback(process.kill)
        address = f"127.0.0.1:{port}"
        wait_until(lambda: Client(address), f"{name} accepts connections").close()
        return address

    return start
