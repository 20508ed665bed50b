# 12.181: the checker says that four objects were freed while they were held (open)

**Found by** `federation` on 500 machines with faults, at 17d12099 and seed 52062 ([the run](../where-the-time-goes.md)). Node 21 had fallen over 12 s behind, and several of its links had ended for silence. The report said:

```text
P4 at node 21: object 21:9444 was freed at 81.370 s, though it was held until 82.051 s
P4 at node 21: object 21:17536 was freed at 81.479 s, though it was held until 82.094 s
P4 at node 21: object 21:24341 was freed at 80.679 s, though it was held until 82.138 s
P4 at node 21: object 21:25390 was freed at 80.785 s, though it was held until 81.277 s
```

The load ended at 80 s, and holders let go of everything within about 2 s of that. Clocks agreed within 166 ms.

**Not traced.** The checker counts a reference as held until its holder drops it, unless the holder already knows of a break. Three guesses:

- The host had ended the link, and the holder had not yet heard. The session was then not live, and the checker is wrong.
- A hand-off from about 51 s was still unredeemed when its certificate's 30 s ran out.
- The host freed an object that a live session held. That would break the brief's promise.
