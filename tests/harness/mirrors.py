"""Runs `slotkv mirror` and `slotkv promote`."""

import re
import subprocess
from decimal import Decimal
from pathlib import Path

from harness.archives import CLOCK_TOLERANCE, FeedConsumer, read_wall_time
from harness.cluster import Cluster
from harness.programs import get_program, run_program
from harness.reference_servers import ReferenceServer
from harness.waiting import wait_until


class Mirror(FeedConsumer):
    """Times are Unix seconds."""

    def __init__(
        self,
        source: Cluster,
        target: Cluster | ReferenceServer,
        directory: Path,
        *flags: object,
        program: Path | None = None,
    ) -> None:
        self.target_address = (target.get_seed() if isinstance(target, Cluster) else target).address
        super().__init__(
            ["mirror", "--to", self.target_address], source, directory, *flags, program=program
        )

    def upgrade_program(self) -> None:
        """Makes the next start use the present release."""
        self._program = get_program("slotkv")

    def set_target_address(self, address: str) -> None:
        """Sets --to for the next start and for promotions."""
        self.target_address = address
        self._subcommand = ["mirror", "--to", address]

    def read_position_time(self) -> Decimal:
        path = self.directory / "mirror.prom"
        return Decimal(path.read_text().split()[-1] if path.exists() else 0)

    def wait_until_current(self) -> None:
        """Returns once the target has all earlier writes."""
        min_time = read_wall_time() + CLOCK_TOLERANCE
        wait_until(
            lambda: self.process.poll() is not None or self.read_position_time() >= min_time,
            "the mirror is current",
        )
        assert self.process.poll() is None, self.read_output()

    def wait_for_failure(self) -> str:
        """Returns the output."""
        assert self.process.wait(120) == 1, self.read_output()
        return self.read_output()

    def run_promote(self, *flags: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        arguments = ["--to", self.target_address, "--dir", self.directory, *flags]
        return run_program("slotkv", "promote", *arguments, check=check)

    def promote_planned(self) -> None:
        assert "No write is missing" in self.run_promote().stdout
        assert self.process.wait(120) == 0, self.read_output()

    def promote_unplanned(self) -> Decimal:
        """Returns the time after which writes may be missing."""
        output = self.run_promote("--source-fenced").stdout
        [time_text] = re.findall(r"after ([\d.]+) .* may be missing", output)
        return Decimal(time_text)
