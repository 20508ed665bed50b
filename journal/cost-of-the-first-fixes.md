# What the first fixes of 0.7.0 cost

`grano-instructions` counts each operation under callgrind, in the `dist` profile. The first column is `2ab54b03`, which has 0.6.0's code. The second is `d979d976`. The fixes were not counted one by one, and nothing was timed.

| Case | Before | After |
|---|---|---|
| `call` | 11,857 | 11,928 |
| `oneway` | 7,796 | 7,843 |
| `share` | 75,017 | 75,424 |
| `create` | 35,975 | 36,106 |
| `local` | 5,394 | 5,406 |
| `lone-call` | 32,692 | 32,780 |
| `lone-share` | 427,999 | 428,523 |
| `following-oneway` | 8,575 | 8,616 |
| `following-share` | 78,730 | 79,444 |

No case has an async method behind a ticket, which now makes four more allocations and takes 1.2 kB more while it waits. Nor has any a save, which on a node with no keepers takes [one more sync](bugs/1.981-power-cut-blinds-witness.md).
