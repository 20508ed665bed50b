"""A stream owns its source from the first item, or it fails."""

import contextlib
import io
import sys
import weakref

from ._errors import Failed

_NOT_WHOLE = "an earlier stream or somebody else has read some of this source: open it anew for each stream"

# The iterators that streams have read, by their ids. Many built-in ones allow no weak reference.
_weakly_read: weakref.WeakValueDictionary[int, object] = weakref.WeakValueDictionary()
_read: dict[int, object] = {}


def claim(iterator: object) -> None:
    """It raises if that is no longer whole."""
    if not _is_whole(iterator):
        raise Failed(_NOT_WHOLE)
    try:
        _weakly_read[id(iterator)] = iterator
    except TypeError:
        _read[id(iterator)] = iterator


def _is_whole(iterator: object) -> bool:
    if isinstance(iterator, io.IOBase) and iterator.seekable():
        # A text file that is being iterated does not tell.
        with contextlib.suppress(OSError):
            return iterator.tell() == 0
        return False
    return id(iterator) not in _weakly_read and id(iterator) not in _read


def forget_unused() -> None:
    """Lets go of the iterators that nothing else holds, which no stream can be given again."""
    for key in list(_read):
        # The other is the argument.
        if sys.getrefcount(_read.get(key)) <= 2:
            _read.pop(key, None)
