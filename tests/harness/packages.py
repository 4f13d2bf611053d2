"""Builds and unpacks the Debian package, and runs its programs without the checkout."""

from pathlib import Path

from harness.programs import BUILD_DIRECTORY, run_program

DPKG_DEB = Path("/usr/bin/dpkg-deb")


def unpack_package(directory: Path) -> tuple[Path, Path]:
    """Builds the package in `directory`. Returns its path and the root of its unpacked files."""
    cpack_config = BUILD_DIRECTORY / "CPackConfig.cmake"
    run_program(Path("/usr/bin/cpack"), "--config", cpack_config, "-B", directory)
    [package] = directory.glob("slotkv_*.deb")
    root = directory / "root"
    run_program(DPKG_DEB, "--extract", package, root)
    return package, root
