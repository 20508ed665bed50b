# 12.10: the full audit fails

**Found by** a model running the audit on release 0.4.0.

**How it showed.** On 16 cores with builds beside it, four seeds had 46 needless failures, 5 slow revocations, a free after 74 s, and a node that never became ready. Earlier, on four cores, seed 9607 had 50 late or lost one-way messages.

**Cause.** Most of the needless failures were refusals by a move, which is 4.61.
On ten cores with about a hundred other busy threads, three short audits of four also had a node that never became ready. Each time its keeper had put off the hand-back after 45 s, with one-way messages still unfinished.
That is part of 10.2. The first run's records are gone, so that it had the same cause is a guess. The rest is not traced.

**It is open.** Its expected failure is `grano-known-issues/scripts/full_audit_fails.py`. It needs the whole machine, so CI does not run it.
