# A keeper delivers for a guest only under a lease, also while it stops

**The problem.** After a peer has left a keeper, that keeper goes on delivering what the peer had sent. A removal must end that before it returns. Two cases missed it.

- **6.36.** `forget` took its caller for the peer's home. When a keeper made the removal, the other keeper searched the caller's own ledger, found nothing, and answered that it had done. The call now names the ledger, and any member may make it.
- **[6.32](bugs/6.32-removed-peer-flushes.md).** A keeper that was stopping ignored its lease, for up to 60 s, and a removal waited 18.4 s. It could not tell a cut from a stop of the whole cluster, in which nobody renews the lease and accepted sends must still arrive.

| For 6.32 | Cost |
|---|---|
| A removal waits for the longest stop | About 80 s after every crash of a keeper that had served, where it is 18.4 s. A trial took 82 s. It also ties the removal to a number that belongs to stops. |
| The lease ends it, always | A stop of the whole cluster drops what has not started after 8 s, which arrives today. |
| A stopping keeper asks for a longer lease | The others are gone within milliseconds, before it can ask. |
| The others stay up while a keeper delivers | One slow receiver holds up three stops, and a keeper that still serves has no stay to show them. |
| **The others say that they have stopped** | Chosen. |

**The choice.** The missing fact was whether the others had stopped, and they know that. A member that leaves its ledger now tells both others, within the half second that it already spent on telling one.
While a keeper has that word from every other member, for up to 52 s, it counts as a renewal. The word is void once it meets a later process of that member.

Only a new process can then make a removal. If the keeper has answered it, the word is void and the usual wait is enough. If not, the removal waits as if that keeper had renewed 52 s and a link's lease after the process started.
Both sides read one constant in `stays.rs`, and neither depends on how long a stop takes. An ordinary start hears both others, so the long wait needs a start beside a silent keeper, within 81 s, on a ledger that a keeper has lately served.
A removal asks a silent keeper again four times a second, so the wait ends when that is back.

**A wrong guess.** The test healed the network and expected the stopping keeper to answer. It takes no new links, so only its next process can. That is safe, since it then counts as unmet.

**A keeper that has been replaced.** Reading had suggested a hole at a node that is made a keeper within that minute. Staged, it was wider: a term allows only for members, so once the silent keeper was replaced, every later term forgot it.
Its removal returned after 10 s, while that keeper could deliver for a minute. The ledger could list such keepers, but that is a new record with an end of its own to decide. Instead the replacement waits until the word has run out, which matters only in the home's first 62 s.
A later term also skipped the usual 18.4 s for a replaced keeper that had not renewed with it. It now always waits those out, so a removal just after a move takes 8 s longer.

**A force** dropped the silent members without that wait, and a force cannot be made to wait a minute. So the record came after all: one mark, set by a replacement or by stale records that a keeper had lately served, and cleared with the mark of that keeper. A term that finds it allows for a keeper with no name. The replacement no longer waits.

**Tests.** In `durable/handing_back.rs`, these failed before: `a_removal_at_one_keeper_ends_what_the_other_still_delivers`, `a_removal_outlasts_a_keeper_that_is_stopping_and_cut_off`, `a_removal_outlasts_a_keeper_that_takes_the_others_for_stopped` and `a_removal_outlasts_such_a_keeper_though_it_is_replaced_and_another_serves`.
`a_keeper_delivers_for_a_guest_while_the_whole_cluster_stops` holds the other side.
