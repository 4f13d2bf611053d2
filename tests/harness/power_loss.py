"""Power losses of servers, which discard unsynced sectors and directory operations.

fault_injection.cpp records each server's disk operations in the journal that write_journal.h
describes. After the kill, this module undoes a random part of those that no sync has covered.
"""

import os
import random
import shutil
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

from harness.shared_server import SharedServer
from harness.waiting import wait_until

SECTOR_BYTES = 512
# Lets a server that does not wait for its sync send the acknowledgement.
SYNC_STALL_SECONDS = 0.05


@dataclass
class Write:
    time_ns: int
    inode: int
    offset: int
    byte_count: int
    old_file_size: int
    old_bytes: bytes


@dataclass
class NameChange:
    time_ns: int
    inode: int  # Of the directory.
    old_inodes_by_path: dict[Path, int]  # 0 for a path that did not exist.


@dataclass
class Sync:
    time_ns: int
    inode: int
    sectors: range | None  # None for the whole file or directory.


Record = Write | NameChange | Sync


def list_sectors(offset: int, byte_count: int) -> range:
    return range(offset // SECTOR_BYTES, (offset + byte_count + SECTOR_BYTES - 1) // SECTOR_BYTES)


def _parse_records(file: BinaryIO) -> Iterator[Record]:
    """Ignores an incomplete last record, whose operation has not started."""
    while (line := file.readline()).endswith(b"\n"):
        kind, time_text, inode_text, *fields = line.decode().rstrip("\n").split("\t")
        time_ns, inode = int(time_text), int(inode_text)
        if kind == "write":
            offset, byte_count, old_file_size = map(int, fields)
            old_byte_count = max(0, min(byte_count, old_file_size - offset))
            if len(old_bytes := file.read(old_byte_count)) < old_byte_count:
                return
            yield Write(time_ns, inode, offset, byte_count, old_file_size, old_bytes)
        elif kind == "names":
            paths = [Path(fields[0], name) for name in fields[1::2]]
            yield NameChange(time_ns, inode, dict(zip(paths, map(int, fields[2::2]), strict=True)))
        else:
            yield Sync(time_ns, inode, list_sectors(*map(int, fields)) if fields else None)


class WriteJournal:
    """The disk operations of the server in `server_directory`. Earlier ones count as synced."""

    def __init__(self, server_directory: Path) -> None:
        self._directory = server_directory / "write_journal"
        self._directory.mkdir()

    def list_unsynced_records(self, sync_cutoff_ns: int | None = None) -> list[Record]:
        """Returns the records that no full sync covers, the latest first.

        Syncs that started after `sync_cutoff_ns` are ignored.
        """
        records: list[Record] = []
        for path in self._directory.glob("records-*"):
            with path.open("rb") as file:
                records += _parse_records(file)
        synced_inodes = set()
        unsynced_records = []
        for record in sorted(records, key=lambda record: record.time_ns, reverse=True):
            if isinstance(record, Sync):
                if sync_cutoff_ns is not None and record.time_ns > sync_cutoff_ns:
                    continue
                if record.sectors is None:
                    synced_inodes.add(record.inode)
            if record.inode not in synced_inodes:
                unsynced_records.append(record)
        return unsynced_records

    def has_unsynced_write(self) -> bool:
        return any(isinstance(record, Write) for record in self.list_unsynced_records())

    def discard_unsynced_data(
        self, generator: random.Random, loss_probability: float, sync_cutoff_ns: int | None = None
    ) -> Counter[str]:
        """Undoes operations of a stopped server, clears the journal, and counts what was lost.

        Each sector and each directory loses its latest unsynced change with `loss_probability`,
        then the one before it with the same probability, and so on.
        """
        loss_counts: Counter[str] = Counter()
        kept_sectors: defaultdict[int, set[int]] = defaultdict(set)
        kept_directories = set()
        for record in self.list_unsynced_records(sync_cutoff_ns):
            if isinstance(record, Sync):
                kept_sectors[record.inode].update(record.sectors or ())
            elif isinstance(record, Write):
                sectors = list_sectors(record.offset, record.byte_count)
                kept_sectors[record.inode].update(
                    sector for sector in sectors if generator.random() >= loss_probability
                )
                lost_count = self._undo_write(record, kept_sectors[record.inode])
                loss_counts["sectors"] += lost_count
                loss_counts["torn_writes"] += 0 < lost_count < len(sectors)
            elif record.inode in kept_directories or generator.random() >= loss_probability:
                kept_directories.add(record.inode)
            else:
                self._undo_name_change(record)
                loss_counts["name_changes"] += 1
        shutil.rmtree(self._directory)
        self._directory.mkdir()
        return loss_counts

    def _undo_write(self, write: Write, kept_sectors: set[int]) -> int:
        """Returns the number of reverted sectors."""
        old_bytes = write.old_bytes.ljust(write.byte_count, b"\0")
        lost_sectors = set(list_sectors(write.offset, write.byte_count)) - kept_sectors
        with (self._directory / str(write.inode)).open("r+b") as file:
            file_size = file.seek(0, os.SEEK_END)
            for sector in lost_sectors:
                start = max(sector * SECTOR_BYTES, write.offset)
                end = min((sector + 1) * SECTOR_BYTES, write.offset + write.byte_count)
                file.seek(start)
                file.write(old_bytes[start - write.offset : end - write.offset])
            kept_size = (max(kept_sectors, default=-1) + 1) * SECTOR_BYTES
            file.truncate(min(file_size, max(write.old_file_size, kept_size)))
        return len(lost_sectors)

    def _undo_name_change(self, change: NameChange) -> None:
        for path, old_inode in change.old_inodes_by_path.items():
            path.unlink(missing_ok=True)
            if old_inode != 0:
                path.hardlink_to(self._directory / str(old_inode))


class PowerLossInjector:
    """Journals the disk operations of `servers`, whose cluster needs fault_injection=True."""

    def __init__(self, servers: Sequence[SharedServer], generator: random.Random) -> None:
        self.loss_counts: Counter[str] = Counter()
        self._generator = generator
        self._journals = {server: WriteJournal(server.directory) for server in servers}

    def cut_power(
        self,
        servers: Sequence[SharedServer],
        loss_probability: float,
        sync_cutoff_ns: int | None = None,
    ) -> None:
        """Kills `servers` while a write awaits its sync, and discards their markers.

        With a `loss_probability` below 1, writes are torn. With `sync_cutoff_ns`, a time of
        time.monotonic_ns, the disks also lose the data that was synced after it.
        """
        journals = [self._journals[server] for server in servers]
        for server in servers:
            server.set_disk_fault("sync_stalled")
        time.sleep(SYNC_STALL_SECONDS)
        wait_until(
            lambda: any(journal.has_unsynced_write() for journal in journals),
            f"one of {servers} has an unsynced write",
        )
        for server in servers:
            server.pause()
        for server, journal in zip(servers, journals, strict=True):
            server.kill()
            server.clear_disk_fault("sync_stalled")
            self.loss_counts += journal.discard_unsynced_data(
                self._generator, loss_probability, sync_cutoff_ns
            )
            for node in server.nodes:
                node.discard_marker()
