# What the fixes cost saves, mints and opens

`grano bench micro save`, `mint` and `open` run at about half the speed of c7a24b3. These are microseconds of CPU for each operation, the median of three runs on a loaded machine.

| | c7a24b3 | c80e62b | 0.2.0 |
|---|---|---|---|
| `call` | 4.4 | 4.5 | 6.2 |
| `save` | 28 | 33 | 64 |
| `mint` | 118 | 159 | 239 |
| `open` | 44 | 51 | 100 |

**No sync is to blame.** These cases keep their ledger in memory, and make none. Most of the cost came between c80e62b and 0.2.0.

**Mints** pay for the slow start of calls that are answered late, in 42962a6, which keeps [large replies](bugs/9.11-late-answers-pass-the-budget.md) within the budget.
With its limit switched off, one development build minted 7,500 to 8,200 a second, against 3,100 to 3,500. That wait is meant. It was there at c80e62b, so a later change has made it dearer.

**Saves and opens** do not: the same switch gave saves nothing, and opens 8 to 20%. Their cause is not known. No function stands out in a profile, but each operation makes
about four times as many `sendmsg` calls as at c80e62b, so less output leaves together. Bisecting by that count is the next step.

Instructions could not be counted. The machine had no counters, and the program crashes under valgrind when it looks for the vDSO.
