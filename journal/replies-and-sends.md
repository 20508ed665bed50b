This entry's code is not on main, except for fixes that a `bug-*` entry carries over. It is in commit 832e36d.

# What a send and a reply cost in the vat

## The problem

A call took 17,000 instructions, where a prototype took 3,650. Outside the protocol and the mailboxes, the profile showed no large term, but many layers: a message was built three times on its way to the endpoint,
a reply crossed three responders, and its result went through the queues of effects, commands and tasks, with 23 atomic operations.

## Method

`cargo run --release -p grano-instructions` counts under callgrind, with fat LTO and 1,024 operations in flight. Each row is one commit against the one before it.
A run repeats exactly, but any change moves the work of jemalloc's caches: by up to 200 instructions for a call, and 400 for a share. Smaller figures than those say little. No time was measured.

## What each change saved

| Change | Call | One-way | Local | Create | Share |
|---|---|---|---|---|---|
| A method's name is checked once, and short MessagePack heads are written in one step | 115 | 280 | 219 | 452 | 1,092 |
| A reply's slot has one state word, and is filled under the vat's lock | 219 | -44 | -16 | 217 | 456 |
| A reply with no references skips its membrane, and call numbers come in blocks | 199 | 212 | 426 | 160 | -137 |
| A plain message goes straight to the endpoint | 214 | 154 | -37 | -40 | 85 |
| A woken task joins its queue directly | 282 | 17 | 153 | 200 | -314 |
| A promise pipes its first message without a queue | -20 | 176 | 180 | 475 | 735 |
| Rare work is out of line, and a local call reads the clock once to be queued | -36 | 118 | 199 | 453 | 165 |
| Waiting tasks are listed in a slab, with no event listener or box | 34 | 21 | 40 | -370 | 111 |
| Their sum | 1,007 | 934 | 1,164 | 1,547 | 2,193 |

The sixth change touches neither one-way nor local messages, so its figures there show the noise. The slot also takes three atomic writes where a lock and a count took nine, and only one with a callback. The seventh was measured with the pool below in place.

With bodies of 2,048 bytes, moving a message to a new buffer in place of growing it saved 1,720 of a call's 63,700, and 810 of a local call's 6,700.

## Choices

**The slot is our own.** Channels for one value have the same state word, but no callback, and `on_reply` is how a busy caller avoids a task for each call.

**Only the vat's own tasks are woken under its lock.** Any other waker may run anything, or make a system call. A task says which waker is its own while it is polled, so one inside `FuturesUnordered` still goes by a job.

**A woken task is queued, and not run where its reply arrives.** Running it there would pass over the peers' turns, and the accounting of slow jobs.

**A gated call still boxes its exit.** A responder may be kept, or sent to another thread, so it must carry its gates and object. Inline, that makes every responder 40 bytes where it is 24. Leaving the exit out
altogether, which is wrong, saved 178 instructions of a call's 10,300 and 104 of a local call's, not counting jemalloc's caches. So that bounds what building it only at the first wait could gain.

## What failed

- **A pool of small bodies for each thread** (`9646fad`). Taking and returning one cost about as much as jemalloc's own cache, 51 instructions. It saved a call 320, since 1,024 in flight overflow that cache,
  but local and one-way messages took 225 and 98 more.
- **Waking a task at once, whatever was queued.** A reply then passed the answer to an earlier promise, which waits for a job. A move through a facet was acknowledged and revoked before the promise for its document had settled, and
  the document was lost. A result now goes into its slot at once only if no such answer is waiting.
- **The guess that these layers were a fifth of a call.** They gave 6% of it. What is left here is about 2,000 instructions in pieces of 150 at most: moves of 48-byte payloads, function entries, and eight allocations, of which two are the benchmark's own.
