# The fleet, measured

These are single runs on four cores of a heavily loaded machine, without link-time optimisation. So the counts are results, and the times only a guide. Three nodes kept each other, and each fault came under 1,000 saves a second at each.

| | 0.3.1 | Now | Goal |
|---|---|---|---|
| Holders' longest wait when a killed node is back in 0.3 s | 10.2 s | 0.4 s | 1 s |
| Tickets down when it stays dead; the gap for `keep_open` | 5.9 s | 5.0 s; 5.1 s | 5 s; 6 s |
| A revocation's longest wait across a drain; across a restart of 1.3 s | 18 to 22 s | 0.4 s; 0.9 s | 0.5 s |
| Saves with keepers 40 ms away; a lone save's median beside them, with a floor of 80 ms | 2.2 MB/s | **21.5 MB/s; 294 ms** | 25 MB/s; the floor |
| A wiped keeper, 100 MB at 40 ms | 36 s | 5.1 s | 6 s |
| A wiped keeper, one million objects; three million | 12 s; 93 s for six | 5.9 s; 13 s | 30 s for six |
| What it writes, as a multiple of its size | 7.5 for six | **2.4; 2.6** | 2 |
| A bystander's longest save while those are created | 0.32 s; 1.7 s for six | **0.23 s; 0.37 s** | 0.1 s |

By reading, a copy is written to the journal and then to a table, which is twice already, and merges add the rest. Writing its tables directly was not built.
The bystander's p99 was 0.17 and 0.18 s, so its wait is mostly a steady queue, on cores that the fill kept full. That was not isolated. Six million objects were not run.

**A move during `federation`.** At a tenth of its rates and objects, with all 12 nodes, 2,000 peers, delay and loss, a tenant with 32 writers moved 14 times. Bystanders had no error in 1,488,900 deliveries, and no reference of theirs broke.
