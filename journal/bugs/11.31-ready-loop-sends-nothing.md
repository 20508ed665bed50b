# 11.31: JavaScript's loop of `ready` and `oneway` sent nothing

**Found by** a model testing the clients and connectors.

**How it showed.** With 20 ms of work for each line, 470 lines were accepted and none arrived. The reference broke after 10 s, and `close` succeeded.

**Cause.** The core answers `ready` by itself, in a turn that ran as a microtask. So the event loop never reached the socket. Calls on the client's own objects did the same.

**Fix.** Turns and replies go through `Pace`: see [clients count time](../clients-count-time.md).

**Tests.** `loops.ts`, in Node and in Chromium: "ready and oneway", and "calls on the client's own object".
