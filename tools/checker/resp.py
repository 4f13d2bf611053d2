"""A blocking RESP2 and RESP3 client that never retries, reconnects or follows a redirect."""

import socket
import ssl
from collections.abc import Iterable, Sequence
from typing import Any, Self

Argument = str | bytes | int | float
Command = Sequence[Argument]
# None, int, float, bool, str, ReplyError, or a list or dict of replies. Strings are decoded as
# UTF-8 with the "surrogateescape" handler, so binary values survive a round trip.
Reply = Any


class ReplyError(Exception):
    """An error reply. Two are equal if their messages are."""

    @property
    def code(self) -> str:
        """The first word of the message, such as MOVED."""
        return str(self).partition(" ")[0]

    def __eq__(self, other: object) -> bool:
        return isinstance(other, ReplyError) and str(self) == str(other)

    def __hash__(self) -> int:
        return hash(str(self))


def get_error_code(reply: Reply) -> str | None:
    """Returns the code of `reply`, or None if it is not an error."""
    return reply.code if isinstance(reply, ReplyError) else None


def encode_argument(argument: Argument) -> bytes:
    if isinstance(argument, bytes):
        return argument
    return str(argument).encode(errors="surrogateescape")


def encode_command(command: Command) -> bytes:
    arguments = [b"$%d\r\n%b\r\n" % (len(data), data) for data in map(encode_argument, command)]
    return b"*%d\r\n%b" % (len(arguments), b"".join(arguments))


def convert_to_dict(reply: Reply) -> dict[str, Reply]:
    """Converts a map reply of either protocol version."""
    return reply if isinstance(reply, dict) else dict(zip(reply[::2], reply[1::2], strict=True))


class Client:
    """One connection to "HOST:PORT". I/O failures and timeouts raise OSError."""

    def __init__(
        self,
        address: str,
        *,
        password: str | None = None,
        timeout: float = 30,
        tls_context: ssl.SSLContext | None = None,
    ) -> None:
        host, _, port = address.rpartition(":")
        self.address = address
        self.socket = socket.create_connection((host, int(port)), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls_context is not None:
            self.socket = tls_context.wrap_socket(self.socket, server_hostname=host)
        self._reader = self.socket.makefile("rb")
        if password is not None:
            self.execute("AUTH", password)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self._reader.close()
        self.socket.close()

    def execute(self, *command: Argument) -> Reply:
        """Returns the reply to `command`, and raises it if it is a ReplyError."""
        reply = self.try_execute(*command)
        if isinstance(reply, ReplyError):
            raise reply
        return reply

    def try_execute(self, *command: Argument) -> Reply:
        """Returns the reply to `command`, which may be a ReplyError."""
        self.send_commands([command])
        return self.read_reply()

    def execute_pipeline(self, commands: Sequence[Command]) -> list[Reply]:
        """Sends all `commands` at once. Errors are returned among the replies."""
        self.send_commands(commands)
        return [self.read_reply() for _ in commands]

    def execute_transaction(self, *commands: Command) -> Reply:
        """Wraps `commands` in MULTI and EXEC. Returns EXEC's reply, which may be a ReplyError."""
        return self.execute_pipeline([["MULTI"], *commands, ["EXEC"]])[-1]

    def get_info(self, section: str = "all") -> dict[str, Any]:
        """Returns the fields of INFO, with unsigned integers converted."""
        lines = self.execute("INFO", section).splitlines()
        fields = (line.split(":", 1) for line in lines if ":" in line)
        return {name: int(value) if value.isdigit() else value for name, value in fields}

    def send_commands(self, commands: Iterable[Command]) -> None:
        self.socket.sendall(b"".join(map(encode_command, commands)))

    def read_reply(self) -> Reply:
        line = self._reader.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError(f"{self.address} closed the connection")
        text = line[1:-2].decode(errors="surrogateescape")
        match line[:1]:
            case b"$":
                return None if text == "-1" else self._read_string(int(text))
            case b"+":
                return text
            case b":" | b"(":
                return int(text)
            case b"*" | b"~" | b">":
                return None if text == "-1" else [self.read_reply() for _ in range(int(text))]
            case b"-":
                return ReplyError(text)
            case b"%":
                return {self.read_reply(): self.read_reply() for _ in range(int(text))}
            case b"=":
                return self._read_string(int(text)).partition(":")[2]
            case b",":
                return float(text)
            case b"#":
                return text == "t"
            case b"_":
                return None
        raise ValueError(f"{self.address} sent an invalid RESP line: {line!r}")

    def _read_string(self, size: int) -> str:
        data = self._reader.read(size + 2)
        if len(data) < size + 2:
            raise ConnectionError(f"{self.address} closed the connection")
        return data[:-2].decode(errors="surrogateescape")
