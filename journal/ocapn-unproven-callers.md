# Not believing an OCapN caller

## The problem

OCapN says to keep one session per peer and reuse it. But on the WebSocket netlayer only the listener proves its key; a
caller's hello is signed by a throwaway key. Anyone could call as Carol, and then be sent the Swiss numbers meant for
her, or answer a withdrawal with an object of their own. This came from reading the netlayer, not from a failure.

## Options

| Option | Why not, or why |
|---|---|
| Reuse the caller's session, as the draft says | Leaks secrets to anyone who knows Carol's locator. |
| Always dial, under our own location | Endo refuses a second session from a location that it already has. |
| Dial, and fall back on the caller's session if refused | An impostor causes that refusal by also calling Carol as us. |
| Prove the caller's session by a test hand-off over a dialled one | Hellos are not bound to a connection, so they can be relayed. |
| Dial under an alias of our location | Chosen. Endo tells peers apart by their hints too, so `?alias` on the URL is enough. |

Only the last was built. It works against Endo (the last case of `endo/handoffs.mjs`).

## The price

Two sessions can exist with one peer, and an object that arrives over both gives unequal references. An object passed
from one to the other is relayed, because Endo refuses a hand-off whose exporter is itself. Crossed hellos are therefore
only arbitrated on the testing netlayer, where claims are believed by definition. On WebSocket an unproven hello never
displaces a session; if the other side aborts our dial, we dial again under the alias.

## What failed

The first alias was `ws://host:port?alias`. With no path, the request line was malformed, and a third party could not
dial it. A test that hands on an object exported under the alias found this. Goblins may compare peers without their
hints, and would then refuse the second session; it has not been tried.
