# Clients serve their links between steps

**Problem.** A client's links must outlast any run of short steps, and must break if the program blocks for 10 s. `clients-count-time.md` timed the code that grano woke.
That was patched twice, and a tester broke it three more ways (11.48 to 11.50). The clock cannot show work that a waking has only set off.

**Decision.** Two rules, and neither guesses how long the program's code takes.

1. grano never makes a batch. A turn starts at most one method, and each turn, reply or item has its own pass of the event loop.
2. The links are served between any two steps, whoever made them. `Command::Serve` does that, and starts no method. So a method still starts in the same moment as its last check, and nothing is delivered late.

| | How it sees a step end | How it reads its socket then |
|---|---|---|
| Node | An `async_hooks` hook runs before every callback and every promise's continuation. | A worker thread holds the socket, and its port can be read at any time. |
| Python | A thread looks four times a second whether the loop's task, or its next callback, has changed. | That thread reads it. |
| A page | It cannot. | After a slow pass, it waits up to 50 ms while datagrams come. |

Rule 1 alone fails when methods meet again at a timer: Node and asyncio run all that are due before they look at a socket.
Rule 2 alone fails for `as_completed`, whose loop never yields while its queue has replies, and for every page.

| Option | Why not |
|---|---|
| Serve the links within each command | Steps need give no command. A loop that blocks and sends would keep its links, and a command just before `close` would find a break that `close` must report. Not built. |
| The whole core on another thread | It must still tell a blocked program from a busy one, which is the hard part. A method would start a message later than its check, and a page cannot ask a worker anything without returning to its event loop. Not built. |
| Smaller slices, or slices that adapt | Any batch of two can be followed by two steps of 5 s. |

**What no design can do.** A page runs none of grano's code, and hears from no socket or worker, until its microtasks have run out.
So if 300 of its methods await one promise and then work, that cannot be told from one step of the same length, which must break. The same holds for a Python task that never yields.
uvloop does not show its queue, so there a run of plain callbacks, with no task among them, is one step too.

**What failed.** We guessed that Chromium takes turns between due timers and sockets. It does not: 60 methods that each slept for 50 ms and then worked for 200 ms broke a page's links.
A task of a higher priority could run between those timers, but could not read a socket. So that needs the core in a worker, which such a task tells that the page is alive. It is not built, and stays open as the rest of 11.48.

**Costs.** A pass of the event loop for each method, reply and item, which weighs most on streams of small items. A thread for each client in Node and Python.
In Node each datagram crosses between threads, and every promise of the process is tracked while a client is open, as under `AsyncLocalStorage`.
Calls still share datagrams: a turn waits up to 10 ms for the callers who are being woken, and output waits as long while methods are ready.
