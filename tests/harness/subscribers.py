"""Helpers for RESP2 connections that have subscriptions."""

from checker.resp import Client, Reply


def read_until_pong(subscriber: Client) -> list[Reply]:
    """Returns the messages that the server has delivered to `subscriber` before this call."""
    subscriber.send_commands([["PING"]])
    return list(iter(subscriber.read_reply, ["pong", ""]))


def read_payloads(subscriber: Client, count: int) -> list[str]:
    """Waits for `count` messages."""
    return [subscriber.read_reply()[-1] for _ in range(count)]
