# 10.31: repeated outages of 4 s break quiet links

**Found by** a model running the audit and the simulator.

**How it showed.** Four outages of 4 s, 4 s apart and with 10% loss, broke 9 of 1,000 simulated links that had a one-way delay of 300 ms. In the audit such an outage also cost a starved home its ledger.

**Cause.** A link has only the gap between two outages to renew its lease, and a few lost packets use that up. The ledger's loss is not traced.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/outages_break_quiet_link.rs`. That shows the links. [The audit, short of cores](../audit-short-of-cores.md) has what was tried.
