# 4.243: a reference grows with each move that it follows

**Open.** Each import leads to a promise, which leads to the next import. Other threads may be borrowing those steps, so they stay until the reference is dropped. They take about 400 bytes a move, by the sizes of their parts.
