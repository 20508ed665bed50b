This entry's code is not on main, except for fixes that an entry in `bugs/` carries over. It is in commit 832e36d.

# One judge for every late result

## The problem

A *late result* is one that is made after its method's synchronous part, which a revocation does not wait for. Replies were judged, but three things got past.

| Fault | Cause |
|---|---|
| A host revoked, and at once failed a promise that it had returned. The holder read the error. | The copy's task raced "settled" against "closed", and preferred the first. |
| A call used up its one-time invitation, and then went on hearing through a share that was revoked later. | One flag said that the call had closed *a* gate. |
| A removed peer answered a caller on its own node. | Only gated calls had an exit. The audit excused it, and the simulator dropped such calls unanswered. |

All now go through `judge_late` in `vat/exit.rs`, and every call within a node has an exit. The simulator's `polls.rs` stamps each piece of news with whether it was made too late.
It catches the removal of `JudgeResolutions`, `ExcuseOwnGateOnly` and `CutNeighboursReplies` at seeds 253, 301 and 129.

## Which gates a call is excused from

| Option | Verdict |
|---|---|
| The gates that it closed, with their descendants | No. The share around an invitation can descend from it. |
| A list of gates in the call | No. `delete` closes its gates later, in a task, and does not know them beforehand. |
| **The errors that it closed them with, compared by address** | Built. A gate keeps its first reason, so the excuse follows the work to any task. |

## When a promise was settled

The first fix judged a promise when its copy's task ran. That lost documents: a facet's `take` was answered, the `put` behind it was acknowledged, the share was revoked, and only then did the task
run and break the promise. `a_document_that_is_moved_through_a_facet` failed in three runs of six.

Withholding only errors would have passed that test, but a revoked reference still has an identity, which tells which document was chosen. So a promise records the moment of its resolution among the closings of gates,
a copy inherits its original's, and gates that closed after it do not count. Errors are always judged as of now, since nothing is lost by that.

A promise that crosses no gate still outlives its giver's removal, as any reference that is handed to a neighbour does.

## Awaiting a promise

Awaiting stopped at the method's own answer, so `desk.create().await` gave `Ok` for a promise that the store then refused.

| Option | Verdict |
|---|---|
| Go on only if the method is declared to return a `Promise` | No. `into_ref()` in the method would bring the fault back, and dynamic calls have no declaration. |
| Go on to the object | No. Each returned hand-off would cost a round trip to its host. |
| **Go on through every promise but a hand-off** | Built. A program that awaits, and only then causes the promise to be settled, must change. |

A result that was revoked used to give `Ok`, since `Revoked` would have said that the method did not run. It now gives `Failed`.

## A listing through a deep share

Gates with tags keep their order in a set. So a document with a ticket of its own takes a new row for each gate of the share that it leaves by: 1,000 documents through 500 shares took 215 MiB, uncharged.
Each new row is now charged to the sharer, and a reference that does not fit goes out broken. One charge on the lowest new row would have been cheaper, but stays for as long as any other share uses that row.

## Two smaller ones

- `Value` lost `==`. A hand-off's certificate names its object, but only the host's word makes that an identity. `equals` can say that it does not know.
- What a watcher hears is kept beside the import's row, and not in its handle: there are millions of handles, and few are watched.
