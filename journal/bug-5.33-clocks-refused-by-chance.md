# 5.33 Saves with a clock in them were refused by chance

**Found by** a model testing the fix of [5.21](bug-5.21-an-age-hid-losses.md).

**How it showed.** Up to 55 of 620 calls failed if an `Instant` was written as the present time less its age. With an age in milliseconds 2 to 4% did, in 0.2.0 too.

**Cause.** The first is off by some nanoseconds each time, and two encodings could agree while the copy did not. The second is [5.29](bug-5.29-age-ticked.md).

**Fix.** That of [5.32](bug-5.32-second-clock.md), and of 5.29. The finder's program then had no failure in 320 calls with each.

**Tests.** Theirs.
