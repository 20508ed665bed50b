# The audit overloads a host, and then kills it

## The problem

Bug 7.34 broke promise 2: a host shed calls, ran later ones on the same reference, and died before its refusals had left. The audit's rule for order would have caught that, but no run ever shed a call before a kill.

## The design

After the storm, one process starts another node, with one thread. Ten of its peers host 20 cells each, and the other nodes flood those with calls that take 1 ms.
Once ten messages have come after a gap in their stamps, the process is killed. The usual rules judge the records, and none was changed.
The short run fails unless some reference went on after a shed call until that death, so it cannot come to shed nothing unnoticed.

Flooding a member's own node would put the whole workload under overload. But its capacity depends on the machine, and the rules would need new excuses for its other callers. That was not built.

## What it took

Each row is one short run against `0555c2c`, which has the bug, on four cores of a machine that others kept busy. The first five found nothing.

| The flood | Why it missed |
|---|---|
| Methods that sleep 15 ms | Slow methods get more threads, even with `threads(1)`. Nothing was shed. |
| Methods of 1 ms, on three cells | Calls were shed, and each refusal came at once. |
| The same on ten peers, and then with four more that are always busy | The same. We guessed that an idle thread sent the refusals. Counting showed that 5,973 of 6,470 were shed at an object's own queue, which never had the bug. |
| Twenty cells for each peer, and a kill after 7 s | The peer's queue shed, and 939 refusals waited. They had all left by the kill. |
| The same with a longer backlog | Again the refusals had left. |
| Three times the rate, and a kill at the tenth gap | 11 violations of `Order`. |

So the moment matters more than the load. The host can see a gap, though not whether its sender has heard, and that is when to kill it.

Three runs of three found the bug, with 11, 10 and 10 violations, two of them of `HandOffOrder`. Two runs with the fix found none, and each had 14 references that went on after a shed call.
