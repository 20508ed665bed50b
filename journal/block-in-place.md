# `block_in_place` spun for ever

**The problem.** An async method called a blocking library inside `tokio::task::block_in_place`, as tokio's manual says to. The library drove a tokio channel with its own executor, and spun at the 129th message.
A model writing programs as a user found it.

Each poll has tokio's budget of 128 steps, [so that a busy method gives way](bugs/9.10-unfair-turns.md). `block_in_place` lifts that budget only on a thread that has *entered* a runtime, and ours had not.

| Way to poll | Gives way | `block_in_place` | A bare `blocking_recv` |
|---|---|---|---|
| No budget | No | Works | Works |
| A `LocalSet`, as before | Yes | Spins | Works |
| Restoring a kept budget, from [832e36d](computing-methods.md) | Yes | Spins | Works |
| **`Handle::block_on` around the poll** | Yes | Works | Panics, as in a tokio task |

The first and third rows come from tokio's source. No row can have all three: one flag of tokio's decides both of the last columns, and a spent budget calls only the foreign executor's waker, so we never hear of it.
A signal from the watchdog could renew the budget, but a library should not send signals to threads that run its user's code.

We chose the last row, which we had turned down before for that panic. Code that tokio documents as right now works. Code that tokio documents as a panic gets that panic, with a message that names the mistake, and fails only its own call.
Synchronous methods are not polled, so they may block in any way.

**Test.** `a_task_may_block_in_place_and_a_synchronous_method_anywhere`. Before, its library got 128 of 1,000 messages.
