from collections.abc import Sequence
from typing import ClassVar, NamedTuple


class Lost(NamedTuple):
    """How many of a reference's one-way messages are not known to have started. All its others have."""

    not_started: int = 0
    """These have not started, and never will."""

    unconfirmed: int = 0
    """These may or may not have."""


class Error(Exception):
    """What is known about a call that failed. Each kind is a subclass."""

    did_not_run: ClassVar[bool] = True
    """Whether the method has not started, and never will."""

    is_lost_forward: bool = False
    """Whether a facet has forwarded the call on a reference that broke. A repeat may work."""

    awaits_keepers: bool = False
    """Whether a host has failed the call only because it is waiting for its keepers. A repeat may work."""

    lost: Lost = Lost()
    """The reference's totals, in an error from `broken`, `flush` or a one-way send after a break."""


class NotDelivered(Error):
    """The reference is broken. The message was not delivered, and never will be."""


class OutcomeUnknown(Error):
    """The reference is broken. The method may have run, but will not start from now on."""

    did_not_run = False


class Revoked(Error):
    """Whoever shared the reference has taken it back."""


class Refused(Error):
    """The host does not honour the ticket or the hand-off."""


class Overloaded(Error):
    """A queue or a quota is full. The message may be sent again."""


class Invalid(Error):
    """There is no such method, or the arguments do not fit or are too large."""


class Failed(Error):
    """The method ran, and failed."""

    did_not_run = False


class Cancelled(Error):
    """The call was cancelled or late. It did not run, and never will."""


class TimedOut(Error):
    """The caller stopped waiting. The call has run, or may yet."""

    did_not_run = False


class Interrupted(Error):
    """The call was running when its host moved. It may have done all, part or none of its work.

    The reference follows.
    """

    did_not_run = False


_KINDS = {kind.__name__: kind for kind in Error.__subclasses__()}


def to_error(
    kind: str, message: str, is_lost_forward: bool, lost: Sequence[int] = (), awaits_keepers: bool = False
) -> Error:
    error = _KINDS[kind](message)
    error.is_lost_forward, error.lost, error.awaits_keepers = is_lost_forward, Lost(*lost), awaits_keepers
    return error
