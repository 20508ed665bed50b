# The JavaScript and Python packages

## The problem

`grano-client` had a seam and no user (`client-seam.md`). People want to write `me.open(ticket).get("plan").append("x")` in a page or a script, and a page could reach a node only through a forwarder.

## WebSocket

A node peeks at the first byte of each TCP connection. TLS begins with 0x16 and `GET` with `G`, so one port serves both, and tickets keep their form.
The connection then carries the datagram transport, under its TCP address and a local address that no UDP datagram can have.

| Option | Why not |
|---|---|
| The TLS fallback's records inside WebSocket | The module would need rustls and a second transport. Not built. |
| A tokio task that forwards to the UDP port | Every caller would come from loopback and share one turn in the handshake queue, and each datagram would take two more system calls. Not built. |

tungstenite reads until a message is whole, so endless empty fragments could hold the socket thread. Its stream therefore has an allowance for each turn.
An old test sent `GET /` as junk and expected a failed handshake to be counted. It failed at first, rightly: a refused upgrade now counts.

## Pipelining without types

The vat pipelines only on a call that was sent as one for a reference. Rust knows that from the method's type, and `doc.fork()` in Python does not.

| Option | Cost |
|---|---|
| A second spelling, as the prototype's `callForRef` | Users must know it, and the natural line takes two round trips in silence. |
| Send every call as one that may be piped on | Every call on the critical path pays for a kept answer, and the vat needs a new kind of responder. Not built. |
| Hold each call until the next turn | None in packets, since nothing leaves before the turn anyway. |

We hold calls, in the core, so that both packages share it. A reply that is used later gets a local promise, which is right but slower.
The first design piped when a property was read. `console.log(reply)` reads properties, and would have failed a call that returns a number. It now pipes when the method is invoked,
which needs a queue of held calls and not one: in `a.fork().merge(b.fork())` the second fork is made before the first is used.

## Values

Python uses `msgpack`. JavaScript has a reader and a writer of its own, since both libraries changed values when tried:

| Input | `@msgpack/msgpack` 3.1 | `msgpackr` 2.1 |
|---|---|---|
| 1.8e12, as from `Date.now()` | A float once 64-bit integers are read exactly, which a `u64` refuses | A float |
| `new Map([[1, 2]])` | An empty map | |
| A long text with a byte-order mark | Loses the mark | |
| Extension 0, a reference | | `undefined`, unless replaced for the whole program |

## Traps

- **A coroutine must take its first step inside `deliver`,** or it could start after a revocation. `eager_start` needs Python 3.12. A bare `send` has no task, so `asyncio.timeout` on a method's first line would fail.
  The task is made first and entered by hand. The first version left the awaited future marked as blocking, and a second method that awaited the same future failed. The test for it found that.
- **JavaScript has no context across `await`.** So `outright` is a method of the call, which has to be taken first. A free function would have done nothing, in silence.
- **Python's `__del__` runs anywhere,** so it only queues an id. A stored exception that is raised keeps its frames in a cycle, so each raise makes a new one.
- **Sleep.** Python's clock is the system's boot time. JavaScript adds jumps of the wall clock. The tests block the event loop for a lease with a call in the socket, and the JavaScript one holds `performance.now` still too. No real machine was suspended.

- **Neither Node nor portable Python can forbid fragments.** By reading, the transport's probe of 59,000 bytes would then pass on any path, as 40 fragments. The core drops datagrams that Ethernet would split, except to loopback.

## Speed

`clients/bench/run` echoes 100 bytes. These are its three rounds on four cores of a machine with a load of 50 to 80, so the rates only steer. The caller's CPU time is steadier.

| Client | Calls a second, 1 in flight | 100 in flight | µs of CPU a call, 100 in flight |
|---|---|---|---|
| grano in Python | 2,400 to 3,200 | 11,000 to 16,000 | 19 to 25 |
| pycapnp | 690 to 920 | 3,300 to 4,400 | 47 to 53 |
| grano in Node | 6,800 to 11,400 | 59,000 to 75,000 | 14 to 17 |
| Cap'n Web, on plain TCP | 12,000 to 13,500, in another run | 39,000 to 56,000 | 8 to 12 |

Python is near its goal of three times pycapnp. Node misses twice Cap'n Web. In a profile of both, which leaves out Cap'n Web's own code, the module took 27% of the samples, and half of that was AES and POLYVAL in software.
Sending took 12%, since Node makes a system call for each datagram. The package's JavaScript took 18%. So the next step is a cipher that is fast without AES instructions, which changes the handshake.

We guessed that the codec's small copies mattered, and counted instructions under valgrind, as 50,000 calls less 20,000. Neither change was kept.

| Change | Instructions a call |
|---|---|
| None | 110,300 |
| Write text in place, and do not copy a body | 108,300 |
| That, and read short names by hand, and skip nil answers | 117,400 |

## Size

The goal was 500 kB gzipped, and it is missed.

| Build | Gzip | Brotli |
|---|---|---|
| `opt-level = "s"`, which is kept | 836 kB | 579 kB |
| `"z"`, which halved bulk speed in the prototype | 756 kB | 537 kB |
| `"z"` and `wasm-opt -Oz` | 722 kB | 536 kB |

By symbol names, `grano-proto` is about 170 kB of that, the vat 150 kB, copies of `BTreeMap` 80 kB, the seam 60 kB and all cryptography 30 kB. No single part can go, so the goal needs a core that leaves out what only nodes use.

## The seam changed

Numbered paths made each binding keep a table, never ended, and never looked a name up again. The seam now has real addresses, and the core applies the dial policy with the runtime's own `Scope`.
A URL gets a made-up address with port 0.

## Costs and what is left

On a loaded machine, a first open and read took 12 ms and a close 1 ms. After a kill of the host, the reference broke in 10.2 s and was open again 0.6 s later.
A close then took 5 s, since it waits for the dial to the dead node. A Rust node learns that sooner from TCP's refusal, and a client has no TCP.

Not done: the relay, traces, promises that a binding resolves, the brake for late answers, and a fallback where UDP is blocked. Nothing has run on macOS or Windows, or in a browser other than Chromium.
