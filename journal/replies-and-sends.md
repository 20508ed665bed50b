# What a send, a turn and a reply cost in the vat

## The problem

A call took 20,200 instructions, and a local one 8,500, where a prototype took 3,650 for a call. Outside the protocol the profile showed no large term, but many layers.
A message was built three times on its way to the endpoint. Once cleared, its 304 bytes were copied about twenty times before its method ran.
A reply crossed three responders, and its result went through the queues of effects, commands and tasks.

## Method

`cargo run --release -p grano-instructions` counts under callgrind, with fat LTO and 1,024 operations in flight. Each row is one commit against the one before it.
A run repeats exactly, but any change moves the work of jemalloc's caches: by up to 200 instructions for a call, and 400 for a share. Smaller figures than those say little. No time was measured.

## What each change saved

| Change | Call | One-way | Local | Create | Share |
|---|---|---|---|---|---|
| A method's name is checked once, and short MessagePack heads are written in one step | 100 | 198 | 203 | 380 | 529 |
| A reply's slot has one state word and is filled under the vat's lock, and its task joins its queue directly | 380 | -94 | 188 | -312 | 161 |
| A reply with no references skips its layers, call numbers come in blocks, and rare work is out of line | 353 | 49 | 380 | 762 | 785 |
| A plain message goes straight to the endpoint | 452 | 393 | 1 | 129 | -288 |
| The scheduler chooses only a kind of work, and a neighbour's reference is not copied for each message | 903 | 420 | 1,250 | 1,141 | 1,949 |
| A look at a local target has no loop over promises and guards | 159 | 148 | 205 | 952 | 927 |
| A peer that is in line is not listed again | 273 | 172 | 365 | 343 | 833 |
| A turn stays in one place, with its rare parts in a box | 226 | 266 | 203 | 372 | 461 |
| A plain local message is queued in one step | 65 | -8 | 243 | 244 | 365 |
| A promise pipes its first message without a queue | -52 | -23 | 15 | 349 | 171 |
| A call's exit is made only if its result needs one | 111 | -31 | 152 | 71 | 154 |
| Their sum | 2,970 | 1,490 | 3,205 | 4,431 | 6,047 |

With the changes to the protocol and the mailbox that came between these, the five now take 11,733, 7,375, 4,910, 35,555 and 68,551.
Commit 832e36d took 10,420, 6,007, 4,296, 30,634 and 63,803, so all five are still behind it. It had no last check, no count of owed work, no holders and no rations.

The slot also takes three atomic writes where a lock and a count took nine. A local message reads the clock once to be queued, where it read it twice, and an empty queue of commands takes no fence. The counts show none of that.

A slice of jobs may now overrun by 250 µs until it has had 64. That changes packets and ledger entries, which this program does not count. A trial on d110e4e with 32 jobs gave 1.7 times the saves, 1.25 times the mints and 1.2 times the opens.

## Choices

**The slot is our own.** Channels for one value have the same state word, but no callback, and `on_reply` is how a busy caller avoids a task for each call.

**Only the vat's own tasks are woken under its lock.** Any other waker may run anything, or make a system call. A task says which waker is its own while it is polled, so one inside `FuturesUnordered` still goes by a job.

**A woken task is queued, and not run where its reply arrives.** Running it there would pass over the peers' turns, and the accounting of slow jobs.

**Only a generated servant goes without its exit.** A responder may be kept, or sent to another thread, so in general it must carry its gates and object. A generated synchronous method answers before it returns, so the turn itself can judge that. A saved object holds its replies, and keeps the exit.

**The last check still takes the lock and reads the clock,** for 170 instructions. It is what keeps a frozen thread from starting a method after a break.

## What failed

The first two were tried on the way to 832e36d, and not again.

- **A pool of small bodies for each thread.** Taking and returning one cost about as much as jemalloc's own cache, 51 instructions. It saved a call 320, since 1,024 in flight overflow that cache,
  but local and one-way messages took 225 and 98 more.
- **Waking a task at once, whatever was queued.** A reply then passed the answer to an earlier promise, which waits for a job. A move through a facet was acknowledged and revoked before the promise for its document had settled, and
  the document was lost. A result now goes into its slot at once only if no such answer is waiting.
- **The guess that a turn's cost was its checks,** and that one flag could skip them. Each rare case was already behind a test of a few instructions. The cost was in moving the message, so no such flag was built.
- **The guess that the codec's checks were still 5 to 12%.** Declared values had already removed the reading back. Decoding an argument takes 77 instructions, without its allocation and copy.

What is left of a turn is about 1,100 instructions, in which no line has over 42.
