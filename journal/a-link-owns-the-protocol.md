# A link owns the protocol

## The problem

Four cores carried what one did. Every table of a node was a field of `Endpoint`, its 373 methods could reach any of them, and one lock guarded the lot.
`self.links[..]` appeared 391 times, so nobody could tell by reading which steps needed two links.

## What was built

A `Link` owns its sessions and all their rows, and the protocol's steps are its methods. It has no way to name another link. `Endpoint` only finds a link, locks it, and runs one step.
What a step needs of another link it leaves as an *errand*, which the same thread carries once it has let go. `docs/architecture.md` lists the eight.

The plan was to move the rows first and split the lock later. Both landed together, since once no step could see two links the lock was forty lines.

## Decisions

**How a link reaches the host.** The first design gave each link a copy of a thread-safe host, with a lock for each tenant below the links'. That forbids asking a link about a message while its mailbox is held, which is what judging a message does.
It was dropped before it was built. Each worker has its own `Endpoint` and host, the endpoints share the links, and a link borrows the host for one step. A node with one worker is then exactly as atomic as before.

The loan is two swapped pointers. Passing the host as an argument would be checked by the compiler, but would add a parameter to some 300 methods.
The price showed at once: three read-only steps used the accounts without a loan, and the simulator panicked. Every step now gets one, but for `fate`, whose caller holds a mailbox.

**A share needs its certificate in the middle of writing a frame.** That can be deep in another step, as when credit arrives. These were weighed by reading, and only the last was built:

| Option | Why not |
|---|---|
| Certify before the message is admitted | A message that then waits for credit has a certificate that grows old, and a refused one pins its import for 30 s. |
| Send the reference as a promise, and resolve that | Its recipient would get something else than a gift, only because of a lock. |
| Block the lane until the errand is back, as for an upload | On a full link a lane of shares would send one message for each batch, and its neighbours 32 KiB. |
| Let messages *start*: they take their credit and their room, and wait in order for certificates | Built. Later messages join them, and nothing else changes. |

A piped message has no lane to wait in. It is admitted, certified and then written, all before `pipe` returns.

**A named gate is needed at once,** since the reference that is being read goes behind it, but its hold belongs on its maker's link. So the gate is made with no term, under the directory's lock, and an errand confines it to that link's term.
Nothing passes a gate before its maker has answered, so the gap is safe.

**Signing.** A batch's hash covers its signature, and the next batch names that hash. So a batch cannot be sealed first and signed afterwards. The link gives out the root, and takes the signature back.
If a certificate has joined the batch meanwhile, the batch is closed and signed once more.

**Accounts.** Shared atomic counters were built first. They cost three locked instructions for each charge, on lines that every worker writes.
Deltas that each worker adds in lumps would need a flush before any exact question, and a stop asks such questions. So each worker has its own counters, which only it writes, and a reader sums them.
Admission needs no sum while everything that the node holds would fit within the asker's limit, with 1 MiB to spare. That is nearly always.

## Cost

Instructions for each operation, from `grano-instructions` with link-time optimisation, on one worker. Each row adds to the one before.
The vat was sorted into folders in the same hours, which moved its inlining. A local call uses no link, so its column shows that and the accounts alone.

| | Call | One-way | Share | Create | Local |
|---|---|---|---|---|---|
| One endpoint under one lock | 11,768 | 7,373 | 69,538 | 35,612 | 4,937 |
| Links and errands with no lock, and shared atomic accounts | 12,535 | 7,973 | 75,624 | 37,247 | 5,163 |
| A lock for each link, and each worker's own accounts | 12,123 | 7,645 | 74,333 | 36,219 | 5,052 |
| A start keeps its message's counts, and a session is one pointer away | 11,747 | 7,428 | 73,211 | 35,387 | 5,057 |
| Errands and piped messages are moved less | 11,795 | 7,412 | 72,749 | 35,301 | 5,033 |
| With the vat's workers, which came beside this | 11,991 | 7,535 | 73,813 | 35,842 | 5,031 |

The links alone make a share 4.6% dearer. It has five errands, and by the profile about 1,400 instructions go to queueing and carrying them, 800 to its message's place in the lane, and 1,000 to allocating and copying.
A send with credit could be certified before it is numbered, as a piped one is. That might save half, but would be a second way to do one thing, and was not built.
What several workers gain is in `workers.md`.

## What changed besides

- Gates that are named for another link's import count against the holder's gates in all sessions, and no longer against that one session's.
- A gift that cannot be presented, as when its host cannot be dialled, is a promise that breaks at once. It used to arrive broken.
- A message's options were taken before it was consumed, so the row of an OCapN party at another node never ended. `start` now does both.

## Wrong guesses

- "A gift's own row bounds the gifts of one batch." Its question is charged on the host's link, which is now after the batch, so one message took 1,091 gifts where the test allows 952. The question is charged in advance.
- "Fewer look-ups cannot fail a test of step lengths." They did: the look-ups had been hiding that a large index grows a 64th at a time. It now has 256 parts.
- "Removing the look-ups will pay for the locks." It does for a call, and not for a share.
- Nesting the links a few types deeper took programs past the compiler's recursion limit when it proves that a reference is `Send`. That proof now ends at `Cap`.
- "The simulator's removal of `BoundPatience` is caught." It was, by one seed in 27,000, and after this round's changes by none of 50,000. A node that sticks to its worst lag did not help, and nor did an outage amid a transfer: a heartbeat or a new dial saved the link each time.
  The rule's real effect is on time, so `strain.rs` now loses one call and requires its repair before a heartbeat. The second seed catches the removal.
