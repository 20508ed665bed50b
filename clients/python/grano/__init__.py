"""References to remote objects, for asyncio. docs/clients.md in grano's repository is the manual."""

from msgpack import ExtType as Extension

from ._client import Client, Connecting, connect
from ._errors import (
    Cancelled,
    Error,
    Failed,
    Interrupted,
    Invalid,
    Lost,
    NotDelivered,
    OutcomeUnknown,
    Overloaded,
    Refused,
    Revoked,
    TimedOut,
)
from ._hosting import Caller, caller, caller_gone, outright, while_shared
from ._methods import expose
from ._operations import (
    Identity,
    Revoker,
    broken,
    call,
    cancel,
    expires_in,
    flush,
    identity,
    narrow,
    oneway,
    ready,
    release,
    revocable,
    with_options,
)
from ._reconnecting import Reconnecting
from ._references import AnyRef, Ref, Reply
from ._streams import Stream, items

__all__ = [
    "AnyRef",
    "Caller",
    "Cancelled",
    "Client",
    "Connecting",
    "Error",
    "Extension",
    "Failed",
    "Identity",
    "Interrupted",
    "Invalid",
    "Lost",
    "NotDelivered",
    "OutcomeUnknown",
    "Overloaded",
    "Reconnecting",
    "Ref",
    "Refused",
    "Reply",
    "Revoked",
    "Revoker",
    "Stream",
    "TimedOut",
    "broken",
    "call",
    "caller",
    "caller_gone",
    "cancel",
    "connect",
    "expires_in",
    "expose",
    "flush",
    "identity",
    "items",
    "narrow",
    "oneway",
    "outright",
    "ready",
    "release",
    "revocable",
    "while_shared",
    "with_options",
]
