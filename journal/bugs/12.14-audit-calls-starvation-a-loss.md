# 12.14: the audit called a message lost when it was short of cores

**Found by** a model that ran the short audit's plan 82 times on a busy machine, looking for the loss that 12.10 had left untraced.

**How it showed.** Seventeen runs had 27 `Lost` verdicts, and one had seven of `HandOffOrder`. Each of the seventeen had been cut short, mostly by a hand-back that never ended.
In 11 cases a link or a ledger had been lost for want of CPU. In most others, earlier calls were still waiting when the nodes were killed.

**Cause.** The checker knew of a break only from an injected fault, or from a holder who was told of it. A holder who has dropped her reference is told nothing.
And a run that was cut short killed its nodes at once, with their queues full.

**Fix.**

| Change | Effect on a verdict |
|---|---|
| Each process records the end of each link and term, from the nodes' log. Ends that a stop or a hand-over planned are left out, since those must lose nothing. | None by itself. |
| A `Lost`, `Shutdown`, `HandOffOrder` or `FreedEarly` whose own link or term ended at that time, with no fault to explain that, is a `NeedlessFailure`. | Renamed. A message that a later one passed is still `Lost`, and a giver's message that came after her recipient's is still `HandOffOrder`. |
| In a run that was cut short, a message behind a call that never started and was never answered is `Late`. | Renamed. |
| A run that is cut short stops its load, and waits for its queues. Messages are judged up to the end of that. | The last lease's messages are now judged too. |
| The three deadlines that were part of `Progress` are the rule `Late`. | Renamed, so that a hang can be told from a delay. |

No violation is dropped, so every record that failed still fails.

**Why the log.** No API tells of a link's end, and a reference held to watch for it would keep links from going idle. If the log's wording changes, nothing is recorded, and the checker is only stricter.

**Tests.** `check/tests/ends.rs` plants each renamed case, and beside it the nearest ones that must keep their name.
