# What the protocol's tables and frames cost

## The problem

A call took 16,700 instructions and a share 94,000, where a prototype without the product's checks took 3,650 and 33,000. Callgrind put over 7,000 of a call in `grano-proto` and `grano-wire`, and none of it in one place:
look-ups in paged slabs, hash probes for its question and its answer, and frames going through serde.

## Each change

The figures are instructions saved for one operation, by `grano-instructions` in the release profile: all nodes together, with 1,024 operations in flight. Each row compares a commit with its parent. A blank was not measured.

| Change | Call | One-way | Share |
|---|---|---|---|
| A slab's pages are arrays, so a look-up checks one bound. Charging an account is in line. | 1,140 | 520 | 4,450 |
| The other side's names index an array. | 100 | 210 | 1,180 |
| Common records are read and written without serde. | 500 | 180 | 3,450 |
| A busy link keeps its batch's buffers, and each link has a page of its own. | 410 | | 2,850 |
| A redemption is examined once, with one reading of the clock. Shared paths are hashed once, and a lone piped call is parked unsorted. | | | 9,120 |
| Steps that a plain message skips are tested in line, and frames are not moved after decoding. With the row above for calls. | 1,060 | | 2,350 |
| Short numbers are read without a loop, and only the giver hashes a tree's root. | 220 | | 1,570 |
| Questions and answers are in rings. | 930 | | 4,460 |
| Calls and replies are written with no frame in between. | 230 | −40 | 450 |
| Together | 4,600 | | 29,900 |

Those are of `832e36d`. On protocol 6 it was brought over in five steps. These are whole counts, from a build without LTO.

| After | Call | One-way | Share |
|---|---|---|---|
| Nothing | 20,848 | 13,100 | 110,658 |
| Slabs, accounts and names | 19,280 | 12,050 | 104,448 |
| Records, and fewer hashes | 18,281 | 11,411 | 93,701 |
| Steps in line, and kept buffers | 17,283 | 10,810 | 90,477 |
| One look at a redemption, and the lone piped call | 17,216 | 10,761 | 85,040 |
| Rings | 16,092 | 10,710 | 80,670 |

More steps now ask for one session's calls, such as a stop's count and a peer's return. Each empties the ring first, unless the session has no row at all.

## The choices

**A ring with an overflow table.** Call numbers rise, but a long poll can stay for days, and the other side chooses the numbers of answers. A ring that spans every open call could be made any size.
So a row that the ring laps moves to the old indexed table, and only that table is listed by session. Ending a session first empties the ring into it, which is why a ring has at most 2,048 cells.
An answer still gets a row when its call arrives. With a ring that is one store, and a call with no row would need a second way to be cancelled.

**Records beside serde, and not in its place.** The format is still postcard's, and rare frames still go through it. A macro lists the fields of the common ones, so a new field does not compile until it is listed.
A test changes every byte of each record to every value, and demands that both readers agree.

**Remembering hashes, and not verdicts.** Carol could stop climbing a path at a node that she knows to be signed. She would then accept a redemption whose upper path was altered. Remembering the last parent at each height saves as much, and changes no result.

## Wrong guesses

- Leaving serde was expected to save 1,300 of a call, and saved 500. The reader kept its position in memory, and a `Vec` reloads its length and capacity for each byte. The first is mended. The second is about 140 a frame.
- With 65,536 names in the array, the table for higher ones began to grow only in the larger of a test's two sizes, and so looked like a step that grows with the data. The array now ends at 8,192.

## Not done

- **Charging sessions in place of messages,** and **keeping a lane's last place in the handle.** In line, a charge is a few additions, and the lane's probe about 100 instructions. Neither seemed worth a second set of rules.
- **Describing a reference once.** All four descriptions in a share take 400.
- **Running a method from the datagram.** A body is still copied once on arrival, and a batch once when it is sealed.
- **Cheaper signatures.** Full batches hide them. With four shares in flight a share took 142,000 instructions, about half of them for a quarter of a signature and of its check.
  The main job has about one certificate in each batch, so there they are most of a share. A check is 64 additions of points and one inversion, all in curve25519-dalek, whose cheaper addition is not public. Wider tables would save a few additions for many times the memory.

What is left of a call in these two crates is about 3,500 instructions, with no line above a few dozen.
