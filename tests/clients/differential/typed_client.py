"""A client that keeps the RESP type of each reply, so that replies can be compared exactly."""

from typing import NamedTuple

from harness import Client


class TypedReply(NamedTuple):
    marker: str  # The RESP type byte, or the whole line of a RESP2 null.
    text: str = ""
    elements: tuple["TypedReply", ...] = ()  # A map alternates keys and values.

    def is_error(self) -> bool:
        return self.marker == "-"

    def list_texts(self) -> list[str]:
        """Returns the strings and numbers of the reply, depth first."""
        if self.marker in ("$", "+", ":", ","):
            return [self.text]
        return [text for element in self.elements for text in element.list_texts()]

    def __repr__(self) -> str:
        return f"{self.marker}{list(self.elements) or self.text!r}"


class TypedClient(Client):
    def read_reply(self) -> TypedReply:
        line = self._reader.readline().decode(errors="surrogateescape")
        if not line.endswith("\r\n"):
            raise ConnectionError(f"{self.address} closed the connection")
        marker, text = line[0], line[1:-2]
        if marker in "$*" and text == "-1":
            return TypedReply(marker + text)
        if marker in "$=":
            return TypedReply(marker, self._read_string(int(text)))
        if marker in "*~%>":
            count = int(text) * (2 if marker == "%" else 1)
            return TypedReply(marker, elements=tuple(self.read_reply() for _ in range(count)))
        return TypedReply(marker, text)
