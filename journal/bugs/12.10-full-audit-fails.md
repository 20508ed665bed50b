# 12.10: the full audit fails

**Found by** a model running the audit on release 0.4.0.

**How it showed.** On 16 cores with builds beside it, four seeds had 46 needless failures, 5 slow revocations, a free after 74 s, and a node that never became ready. Earlier, on four cores, seed 9607 had 50 late or lost one-way messages.

**Cause.** Most of the needless failures were refusals by a move, which is 4.61.
On ten cores with about a hundred other busy threads, three short audits of four also had a node that never became ready. Each time its keeper had put off the hand-back after 45 s, with one-way messages still unfinished.
That is part of 10.2. The first run's records are gone, so that it had the same cause is a guess.

**Late or lost.** The checker now tells them apart. A message that never came is lost, unless something shows that it still waited after a lease, and something later ended its reference. Both are violations.

The first records of seed 9607 are gone, so it ran twice more on four busy cores. In the first, 29 references had such a message. The first form of the rule called 21 late, and we read the other eight:

| References | What the records show |
|---|---|
| 5 | They were on one starved link, whose uploads took up to 27 s, when the audit was cut short. Four were or followed an upload, and one followed a call that was still unanswered. |
| 2 | They waited behind calls until a keeper lost its ledger, with no fault. |
| 1 | It waited after an outage until the next fault. Its object was freed only when the link ended. |

The second run had a real loss in a hand-back, which is 4.76, and one message that went with a guard whose maker moved. The old rule passed over both kinds, so the 50 were not of those. They were probably late, or went with that run's needless breaks.

**Seeds 1 to 3,** on four cores of a machine with up to 200 busy threads, were all cut short by a move or a hand-back that gave up. They had refusals, late messages, slow revocations, frees after up to 74 s, and ledgers lost with no fault, which is 10.2.
None had a wrong order or answer. Seed 3 found 3.44.

**Wrong guess.** Those runs also reported 124 lost messages. All 97 of seeds 1 and 2 had been sent in the last 3 s: the checker had taken its own process's last line for the end of the run. So had 26 of seed 3's.

**One is not traced.** It followed two calls that took 10 s to start, on a reference that its holder then dropped. Nothing was revoked, and its object was freed 25 s after it was sent. A needless break may have taken it, or it may be a loss.

**It is open.** Its expected failure is `grano-known-issues/scripts/full_audit_fails.py`. It needs the whole machine, so CI does not run it.
