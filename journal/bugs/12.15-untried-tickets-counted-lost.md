# 12.15: the benchmark counted untried tickets as lost

**Found by** a model tracing [10.35](10.35-hand-back-stalls-keeper.md). Three runs reported 45 to 288,679 lost tickets, and none that was traced was a real loss.

**Cause.** The last check had one window of 1,024 for all hosts. A stalled host's tickets filled it, and at the deadline every ticket whose turn had not come counted as lost.
It also read its list while revokes were still queued, so a ticket that the benchmark had revoked itself could pass for wrongly refused.

**Fix.** Each host's node has a window of 512. After a refusal the log is read again. The report counts three things apart:

| At the end | Before | Now |
|---|---|---|
| Refused, and never revoked | Breaks P5 | The same, and is listed first |
| Tried, with no answer | Breaks P5 | The same |
| Never tried | Broke P5, or nothing if it had been revoked | Makes the run invalid, either way |

As before, only a fault that still keeps the host away excuses silence, and nothing excuses a refusal.

**Not taken.** Treating silence as no verdict would have let a host that never answers again pass.

**Tests.** Three in `load/last_tries.rs`, and `a_ticket_that_is_unanswered_or_untried_fails_the_run_and_is_listed_after_a_refusal`.
