"""A stream owns its source from the first item, or it fails."""

import contextlib
import inspect
import sys
import weakref
from typing import Any

from ._errors import Failed

_NOT_WHOLE = "an earlier stream or somebody else has read some of this source: open it anew for each stream"

# The iterators that streams have read, by their ids. Many built-in ones allow no weak reference.
_weakly_read: weakref.WeakValueDictionary[int, object] = weakref.WeakValueDictionary()
_read: dict[int, object] = {}


def claim(items: object, iterator: object) -> None:
    """It raises if they are no longer whole. A file's iterator may be new, and go on where it was."""
    sources = [items, iterator] if hasattr(items, "read") else [iterator]
    if not all(map(_is_whole, sources)):
        raise Failed(_NOT_WHOLE)
    for source in sources:
        try:
            _weakly_read[id(source)] = source
        except TypeError:
            _read[id(source)] = source


def _is_whole(source: Any) -> bool:
    """A file need not be an `IOBase`, as a temporary one is not. An asynchronous one cannot be asked."""
    can_tell = hasattr(source, "seekable") and not inspect.iscoroutinefunction(getattr(source, "tell", None))
    if can_tell and source.seekable():
        # A text file that is being iterated does not tell.
        with contextlib.suppress(OSError):
            return bool(source.tell() == 0)
        return False
    return id(source) not in _weakly_read and id(source) not in _read


def forget_unused() -> None:
    """Lets go of the iterators that nothing else holds, which no stream can be given again."""
    for key in list(_read):
        # The other is the argument.
        if sys.getrefcount(_read.get(key)) <= 2:
            _read.pop(key, None)
