# 4.243: a reference grows with each move that it follows

**Open.** Each import leads to a promise, which leads to the next import. Other threads may be borrowing those steps, so they stay until the reference is dropped. They take about 400 bytes a move, by the sizes of their parts.

A holder of 50,000 references thus grows by 20 MB at each move of their hosts, until it restarts or fetches them again.

| Option | Why it is not built |
|---|---|
| Free the earlier steps after some time, or by epochs | `Cap::end` lends a step for as long as the reference is borrowed, and `ready` and `settled` keep that across an await. No time is safe. |
| Keep the latest step in a slot that is swapped, and have `end` return a guard | It is the cure. It changes every user of `end`, and adds a count to each send on a reference that has moved. |
| Have a clone start from the latest step | The original, which is what a program keeps, still grows. |
