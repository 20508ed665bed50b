"""A generator may hide a source that an earlier try has read. Only its bytes can tell.

So an upload that `retry` repeats must begin as it did before.
"""

from ._errors import Failed

# So much of each upload is compared.
_KEPT_BYTES = 1 << 16

_NO_REPEAT = (
    "this upload does not begin as an earlier try's did, so it may lack what that one took: "
    "open its source anew for each try"
)


class Beginning:
    """The first bytes that a stream has taken from its source."""

    def __init__(self) -> None:
        self._bytes = b""
        # Those of the same call in earlier tries. They can still grow, by an item that was on its way.
        self.earlier: list[Beginning] = []

    def add(self, item: object) -> None:
        """It raises unless the stream can still be a repeat."""
        if isinstance(item, bytes | bytearray | memoryview) and len(self._bytes) < _KEPT_BYTES:
            self._bytes += bytes(item)[: _KEPT_BYTES - len(self._bytes)]
            self._compare(len(self._bytes))

    def end(self) -> None:
        """It raises unless the stream has been a repeat."""
        self._compare(_KEPT_BYTES)

    def _compare(self, length: int) -> None:
        if not all(self._bytes.startswith(other._bytes[:length]) for other in self.earlier):
            raise Failed(_NO_REPEAT)


# One try may make the same call several times.
_Uploads = dict[tuple[str, bytes], list[Beginning]]


class Tries:
    """The uploads of one `retry`, by their calls."""

    def __init__(self) -> None:
        self._current: _Uploads = {}
        self._earlier: list[_Uploads] = []

    def add(self, method: str, values: bytes, beginning: Beginning) -> None:
        call = method, values[:_KEPT_BYTES]
        index = len(same := self._current.setdefault(call, []))
        beginning.earlier += [it[call][index] for it in self._earlier if index < len(it.get(call, ()))]
        same.append(beginning)

    def next(self) -> None:
        """A try has ended."""
        if self._current:
            self._earlier.append(self._current)
        self._current = {}
