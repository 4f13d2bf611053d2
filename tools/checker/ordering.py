"""Checks that one serial order explains every reply, by looking for a cycle in a precedence graph.

The graph has these edges:

- Each register passes through a chain of events: write 1, hold 1 ends, write 2, hold 2 ends, and so
  on. An operation follows the event whose state it read, and precedes the next event.
- An operation precedes those that start after it has ended. Reads on READONLY connections are
  exempt from following anything in real time.
- The operations of one READONLY connection are in the order in which they ran. Through a proxy,
  that holds for those that share a register.

So the graph is acyclic only if primaries are linearizable, transactions and imports are atomic,
each replica connection sees a growing prefix of the same order, and no expired hold reappears.
"""

import bisect
import graphlib
import itertools
from collections import defaultdict, deque

from checker.history import Operation, Violation
from checker.versions import VersionIndex

# An operation's ID, a time at which some operation ended, or (register, index in its event chain).
Vertex = str | float | tuple[str, int]


class PrecedenceGraph:
    def __init__(self, operations: list[Operation], index: VersionIndex) -> None:
        self._index = index
        self._operations = {op.id: op for op in operations}
        self._successors: defaultdict[Vertex, list[Vertex]] = defaultdict(list)
        successful_operations = [op for op in operations if op.outcome == "ok"]
        self._add_register_edges(successful_operations)
        self._add_real_time_edges(successful_operations)
        self._add_session_edges(successful_operations)

    def find_violations(self) -> list[Violation]:
        """Reports one cycle, if there is any."""
        try:
            graphlib.TopologicalSorter(self._successors).prepare()
        except graphlib.CycleError as error:
            # The operation that started last is the likeliest to have read a stale state.
            suspect = max(self._select_operations(error.args[1]), key=lambda op: op.start_time)
            cycle = self._select_operations(self._find_shortest_cycle(suspect.id))
            message = "each operation must precede the next one, and the last one the first"
            return [Violation("order_cycle", message, cycle)]
        return []

    def _add_edge(self, earlier: Vertex, later: Vertex) -> None:
        if earlier != later:
            self._successors[earlier].append(later)

    def _get_event(self, register: str, event_index: int) -> Vertex:
        """Event 2v writes version v, and event 2v + 1 ends the hold of that version."""
        version, is_hold_end = divmod(event_index, 2)
        writer = None if is_hold_end else self._index.registers[register].writers.get(version)
        return (register, event_index) if writer is None else writer.id

    def _add_register_edges(self, successful_operations: list[Operation]) -> None:
        for register, versions in self._index.registers.items():
            event_indexes = range(2 * versions.last_version + 3)
            events = (self._get_event(register, index) for index in event_indexes)
            for earlier, later in itertools.pairwise(events):
                self._add_edge(earlier, later)
        for operation in successful_operations:
            for access in operation.accesses:
                event_index = 2 * access.version + (not access.has_hold)
                self._add_edge(self._get_event(access.register, event_index), operation.id)
                # A write that finds a hold ends it. expiry.py checks that nobody saw it end before.
                if not access.is_write:
                    self._add_edge(operation.id, self._get_event(access.register, event_index + 1))

    def _add_real_time_edges(self, successful_operations: list[Operation]) -> None:
        """Links operations through a chain of end times, which needs a linear number of edges."""
        end_times = sorted({operation.end_time for operation in successful_operations})
        for earlier, later in itertools.pairwise(end_times):
            self._add_edge(earlier, later)
        for operation in successful_operations:
            self._add_edge(operation.id, operation.end_time)
        for operation in self._operations.values():
            earlier_count = bisect.bisect_left(end_times, operation.start_time)
            if earlier_count > 0 and not operation.may_be_stale():
                self._add_edge(end_times[earlier_count - 1], operation.id)

    def _add_session_edges(self, successful_operations: list[Operation]) -> None:
        previous_ids: dict[tuple[str, str], str] = {}
        for operation in successful_operations:
            if operation.replica_session is None:
                continue
            for access in operation.accesses:
                session = (
                    operation.replica_session,
                    access.register if operation.is_proxied else "",
                )
                self._add_edge(previous_ids.get(session, operation.id), operation.id)
                previous_ids[session] = operation.id

    def _select_operations(self, vertices: list[Vertex]) -> list[Operation]:
        return [self._operations[vertex] for vertex in vertices if isinstance(vertex, str)]

    def _find_shortest_cycle(self, start: Vertex) -> list[Vertex]:
        """`start` must lie on a cycle."""
        parents: dict[Vertex, Vertex] = {}
        queue = deque([start])
        while start not in parents:
            vertex = queue.popleft()
            for successor in self._successors[vertex]:
                if successor not in parents:
                    parents[successor] = vertex
                    queue.append(successor)
        cycle = [parents[start]]
        while cycle[-1] != start:
            cycle.append(parents[cycle[-1]])
        return cycle[::-1]
