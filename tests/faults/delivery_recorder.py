"""Records a DeliveryHistory through proxies. Each client reconnects after a failure."""

import contextlib
import copy
import itertools
import socket
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor

from checker.history import Outcome, Violation
from checker.resp import Client, ReplyError, get_error_code
from faults.checked_load import MAX_DURATION_SECONDS
from faults.delivery_history import (
    DeliveryHistory,
    Push,
    Subscription,
    TrackingSession,
    find_delivery_violations,
)
from harness import make_key, wait_until
from harness.proxy import Proxy

PUSH_INTERVAL_SECONDS = 0.01
RECONNECT_INTERVAL_SECONDS = 0.05
DELIVERY_TIMEOUT_SECONDS = 60
# The violations that a delivery in flight can still resolve.
PENDING_KINDS = {"waiter_not_served", "message_missed", "invalidation_missed"}


class DeliveryRecorder:
    """Runs a producer, a consumer and two subscribers and tracking clients on each proxy."""

    def __init__(self, proxies: Sequence[Proxy], slot: int) -> None:
        self.history = DeliveryHistory()
        self._proxy = proxies[0]
        self._queue_key, self._consumed_key, self._tracked_key, self._channel = (
            make_key(slot, name) for name in ("queue", "consumed", "tracked", "channel")
        )
        self._push_ids = map(str, itertools.count())
        self._producers_stopped = threading.Event()
        self._readers_stopped = threading.Event()
        self._sockets: list[socket.socket] = []
        self._producers: list[Future[None]] = []
        self._readers: list[Future[None]] = []
        readers = [
            (self._consume_queue, False),
            *itertools.product((self._receive_messages, self._track_key), (False, True)),
        ]
        self._executor = ThreadPoolExecutor(len(proxies) * (len(readers) + 1))
        for proxy in proxies:
            self._producers.append(
                self._start_client(proxy, self._produce_ids, False, self._producers_stopped)
            )
            for function, readonly in readers:
                self._readers.append(
                    self._start_client(proxy, function, readonly, self._readers_stopped)
                )

    def wait_for_progress(self) -> None:
        """Waits until one more push has been acknowledged, popped, published and read."""
        history, start_time = self.history, time.monotonic()

        def is_delivered() -> bool:
            new_ids = {
                push.id
                for push in history.pushes
                if push.outcome == "ok" and push.start_time > start_time
            }
            return not (
                new_ids.isdisjoint(history.popped_ids)
                or all(new_ids.isdisjoint(item.message_ids) for item in history.subscriptions)
                or all(new_ids.isdisjoint(item.read_ids) for item in history.tracking_sessions)
            )

        wait_until(is_delivered, "a new push is delivered", DELIVERY_TIMEOUT_SECONDS)

    def finish(self) -> list[Violation]:
        """Returns the violations that remain after DELIVERY_TIMEOUT_SECONDS without a push."""
        self._producers_stopped.set()
        for producer in self._producers:
            producer.result()
        deadline = time.monotonic() + DELIVERY_TIMEOUT_SECONDS
        while True:
            violations = wait_until(lambda: [self._check_history()], "the lists are readable")[0]
            is_pending = all(violation.kind in PENDING_KINDS for violation in violations)
            if not violations or not is_pending or time.monotonic() > deadline:
                return violations
            time.sleep(RECONNECT_INTERVAL_SECONDS)

    def close(self) -> None:
        self._producers_stopped.set()
        self._readers_stopped.set()
        for client_socket in self._sockets:
            with contextlib.suppress(OSError):
                client_socket.shutdown(socket.SHUT_RDWR)
        self._executor.shutdown()
        for reader in self._readers:
            reader.result()

    def _check_history(self) -> list[Violation]:
        # The clients still run, so their replies are copied before the lists are read.
        history = copy.deepcopy(self.history)
        with self._proxy.connect() as client:
            reply = client.execute_transaction(
                ["LRANGE", self._consumed_key, 0, -1], ["LRANGE", self._queue_key, 0, -1]
            )
        if isinstance(reply, ReplyError):
            raise reply
        history.consumed_ids, history.queued_ids = reply
        return find_delivery_violations(history)

    def _start_client(
        self,
        proxy: Proxy,
        run_session: Callable[[Client], None],
        readonly: bool,
        stop_event: threading.Event,
    ) -> Future[None]:
        def run_sessions() -> None:
            while not stop_event.wait(RECONNECT_INTERVAL_SECONDS):
                with (
                    contextlib.suppress(OSError, ReplyError),
                    proxy.connect(readonly=readonly, timeout=MAX_DURATION_SECONDS) as client,
                ):
                    self._sockets.append(client.socket)
                    if not stop_event.is_set():  # Otherwise close may have missed this socket.
                        run_session(client)

        return self._executor.submit(run_sessions)

    def _produce_ids(self, client: Client) -> None:
        while not self._producers_stopped.wait(PUSH_INTERVAL_SECONDS):
            push_id, start_time = next(self._push_ids), time.monotonic()
            outcome: Outcome = "unknown"
            try:
                reply = client.execute_transaction(
                    ["RPUSH", self._queue_key, push_id],
                    ["SPUBLISH", self._channel, push_id],
                    ["SET", self._tracked_key, push_id],
                )
                if get_error_code(reply) != "UNKNOWN":
                    outcome = "ok" if isinstance(reply, list) else "refused"
            finally:
                self.history.pushes.append(Push(push_id, start_time, time.monotonic(), outcome))

    def _consume_queue(self, client: Client) -> None:
        command = ["BLMOVE", self._queue_key, self._consumed_key, "LEFT", "RIGHT", "0"]
        while True:
            self.history.popped_ids.append(client.execute(*command))

    def _receive_messages(self, client: Client) -> None:
        start_time = time.monotonic()
        client.execute("SSUBSCRIBE", self._channel)
        subscription = Subscription(start_time, time.monotonic())
        self.history.subscriptions.append(subscription)
        try:
            while True:
                kind, _, payload = client.read_reply()
                assert kind == "smessage", f"a subscriber received {kind}"
                subscription.message_ids.append(payload)
        finally:
            subscription.is_open = False

    def _track_key(self, client: Client) -> None:
        client.execute("HELLO", 3)
        client.execute("CLIENT", "TRACKING", "ON")
        session = TrackingSession()
        self.history.tracking_sessions.append(session)
        try:
            while True:
                client.send_commands([["GET", self._tracked_key]])
                while isinstance(reply := client.read_reply(), list):
                    pass  # An invalidation before the reply does not apply to its value.
                if isinstance(reply, ReplyError):
                    raise reply
                if reply is not None:
                    session.read_ids.append(reply)
                kind, _ = client.read_reply()
                assert kind == "invalidate", f"a tracking connection received {kind}"
        finally:
            session.is_open = False
