# 5.33 Saves with a clock in them were refused by chance

**Found by** a model testing the fix of [5.21](5.21-an-age-hid-losses.md).

**How it showed.** Up to 55 of 620 calls failed if an `Instant` was written as the present time less its age. With an age in milliseconds 2 to 4% did, in 0.2.0 too.

**Cause.** The first is off by some nanoseconds each time, and two encodings could agree while the copy did not. The second is [5.29](5.29-age-ticked.md).

**Fix.** That of [5.32](5.32-second-clock.md), and of 5.29. The finder's program then had no failure in 320 calls with each.

That was too few, and its state had 21 clocks, which seldom all agree. With one, 237 of 10,000 calls still failed in 0.3.0, since all three encodings came out the same.
A value that differs from its copy only in numbers is now encoded up to 256 more times, until it shows a change (`state/record.rs`).

**A wrong guess.** With 32 more, 2 of 30,000 still failed. On a clock with steps of 10 ns, 86 of 300,000 runs of equal readings were 32 or longer, and none reached 64.

**Cost.** A save that is refused for such a difference first looks at up to 4 MiB more of the state, for each of up to three copies. So a record of over 16 kB gets fewer looks.

**Tests.** `fidelity/saves.rs`: `a_clock_that_mostly_reads_the_same_is_saved` and `an_age_that_ticks_just_after_it_is_written_is_saved`.
