# How a program puts a deadline on a call

Protocol 2 carries a deadline and a trace context with a call, and can cancel one. The question was how a typed program says so.

| Shape | Why not, or why |
|---|---|
| `doc.read().timeout(d)` | The call has left before its `Reply` exists, so the host could not be told. Sending lazily would end the promise that calls go in program order. |
| `doc.with(options).read()` | Any method of `Ref` hides an object's method of that name, and the macro would have to refuse programs that compile today. It also covers only the first call of a pipeline. |
| `options.apply(\|\| doc.fork().read())` | Chosen. It takes no name, covers a pipeline, and the macros generate nothing new. |

Only the last was built. Its trap is `apply(|| async { .. })`, whose calls would be made after the closure has returned. `Reply`
is itself a future, so futures cannot be ruled out as such. The closure's result must implement a marker trait instead.

The host judges the deadline, but the caller needs its own timer for when the host cannot be heard. That is one tokio task for
each call with a deadline, which ends when the call does. Using tokio's clock keeps paused tests exact.

A `Reply::later` future runs as a task and not as a turn, so it would have lost its trace context. It is polled under options that
carry it.

A `Canceller` holds its calls weakly. A call's control keeps its promise, and so would have kept the resulting object alive.
