# A role or an expiry is a gate that goes by value

## The problem

A model built a workspace on 0.5.0 as a newcomer would. Its shares were read-only or lasted a day, and a holder could do neither to a reference. So each share was a facet and a replicated mint: 9.5 ms at the median, against 1.3 ms for a hand-off. Three roles took 36 lines of facets, and a read-only folder was given up, since every child's type had to cooperate.

## The choice

A role or an expiry is a membrane gate with no maker. Membranes already spread to results, children, listeners and forwards, on any node. The host adds the gate because the giver's signed crossing names it, and nobody is asked about it, so a narrowed share is one hand-off.

Only this design was built. The others were ruled out by reading.

| Option | Why not |
|---|---|
| A list of methods on the reference | It says nothing of a folder's children, whose methods differ. |
| An ordinary gate at the narrower's node | The host must hold it, which is a round trip, and the share dies with her node. |
| An expiry as a date, or as time left from its arrival | A date needs every host's wall clock to be right. Time left grows by each delay on the way. The link already knows the least that the host's clock can show, so the giver uses that. A date is made only when it is saved. |
| `narrow("viewer")` | A misspelt name would compile. The macro makes `Doc::VIEWER`, and `Role::named` is there for names that come as data. |
| `narrow` as a method of `Ref` | It would hide an existing object's method of that name. It is on the generated client, unless the object has one. |
| A further grant under each saved reference, for its limits | The hidden grant's own record holds them, with no more rows. The price is that such a reference cannot be revoked alone, as no saved reference can. |

Each grant's record has all its roles, with its ancestors'. They are its gate's parents, so a first-contact ticket spreads its limits though not itself. Other optional fields take any error for "absent". This one does so only at the record's end, since absent means unlimited.

## What went wrong

**A guard's role was first left out of notes,** and such a reference was just not restored. That looked safe: no role would ever come off. It was not. When an editor moved a viewer's listener within its folder, the listener lost its guard, and was then sent references with no role. `a_listener_is_told_only_of_narrowed_references_and_only_until_the_expiry` showed it. Notes now name roles.

That opened a second case. A reference can have a role only from a crossing that can be undone, so narrowing it to that role would add nothing, and restoring would take the role off. So a role that adds nothing still ends the reference's past.

**A model that wrote none of it then found five faults,** all where a limit meets a move or a record. The search has neither. The worst [took the role off a reference at a move](bugs/4.191-move-takes-a-role-off.md). The others [lost a refund](bugs/3.191-expiry-loses-a-refund.md), [let a post outlast its caller's expiry](bugs/6.191-due-post-outlasts-expiry.md), [kept an inbox from saving its arguments](bugs/6.192-inbox-with-a-role-cannot-save.md), and [put a viewer's role on others' tickets](bugs/6.193-viewers-facet-narrows-others.md).

## The search

`simulate --roles` gives each reference a ceiling from how its holder came by it, and knows nothing of gates. No method may start above its ceiling. With no fault, every call below it must succeed, and no export may be left. A third of its worlds have faults, and all have skewed clocks.

Seeds 0 to 19,999 are clean, with 4.8 million starts judged and 4.2 million calls refused for their role. In the next 20,000 no authority grew or shrank, and one seed found [a hang of forwards](bugs/9.171-forward-to-itself-hangs.md) that needs no role.

| Without | First seed that fails |
|---|---|
| `CheckEveryRole`, `RoleRestoresNothing`, `GateResults`, `LimitsHaveNoMaker` | 0 |
| `NameLimits`, `ExpiryOnHostsClock` | 1 |
| `GuardArguments` | 4 |
| `RoleOutlastsRestoring` | 5 |
| `AddLimits`, `GateNotices` | 6 |
| `NarrowingStandsAlone` | 19 |

Its first version left exports at seed 3403. It had put in a folder the result of a call on a promise that waited for that very item. It no longer builds that deadlock.

## Costs

Instructions of plain operations, in `--release` builds without LTO, just before and after. The counts of a share and a creation varied from run to run.

| | Before | After |
|---|---|---|
| Call | 13,259 | 13,208 |
| One-way message | 8,669 | 8,666 |
| Local call | 6,059 | 6,028 |
| Share | 80,176; 80,940; 81,424 | 81,372; 81,396; 81,302 |
| Create | 39,137; 39,412; 39,615 | 39,448; 39,333; 39,543 |

`federation` at d9e578d6, in a `--release` build on 14 cores of a machine that was busy building. To fit those it had a third of its messages, a tenth of its objects and tickets, certificates of 6 s and 15 or 20 s of load, with all its 20,000 shares a second. Every run kept every promise.

| Seed | Narrowed | Share p99, ms | Its excess, p50 and p99 | Cores | Packets a second | MiB |
|---|---|---|---|---|---|---|
| 7801 | None | 79.9 | 2.6, 9.9 | 7.62 | 112,674 | 1,521 |
| 7801 | Half | 80.9 | 3.0, 13.3 | 7.84 | 111,175 | 1,615 |
| 7802 | None | 81.9 | 3.7, 13.3 | 7.72 | 112,008 | 1,465 |
| 7802 | Half | 85.0 | 4.0, 20.0 | 8.01 | 109,834 | 1,570 |
| 7803 | None | 79.9 | 2.5, 9.5 | 7.48 | 112,903 | 1,458 |
| 7803 | Half | 79.9 | 2.6, 11.3 | 7.63 | 112,620 | 1,556 |

So cores and the p99 rise by 4% at most, and packets not at all. But the p99's excess over the floor rose in all three pairs, by 19 to 50%. It differed by 40% between plain runs, so a quiet machine must say how much of that is real.

A tester repeated it at e9b70c8a on 10 cores of their own, with a quarter of the messages, a tenth of the objects and 20 s of load. Each pair is none narrowed, and then half.

| Seed | Share p99, ms | Its excess, p99 | Its excess, p99.9 | Cores |
|---|---|---|---|---|
| 55701 | 81.9, 82.9 | 14.6, 15.9 | 26, 46 | 5.86, 5.92 |
| 55702 | 81.9, 82.9 | 14.9, 17.9 | 26, 36 | 6.03, 6.02 |
| 55703 | 80.9, 81.9 | 14.3, 16.3 | 30, 50 | 5.77, 5.98 |

The p99 rose by 1% and cores by 4% at most. The excess rose in every pair again, by 9 to 21% at the p99, so that is real. It is not traced.

## What stands in the way

Each narrowed share makes an offer at its giver. Each expiry takes a gate, a row and an export of its own at its host, where plain shares of one object in a session are one export. Rounding expiries down to share those would cut the memory, and was not tried.
