# 9.5: a holder made the node keep gigabytes

**Found by** models testing the guards, the OCapN clients and the stock objects.

| How it showed | Cause | Fix |
|---|---|---|
| Each small `folder("a")` copied a 15 MiB name. | Paths had no limit, and nothing counted folders. | A path has 4,096 bytes. That alone would have left 4 KiB for each 80-byte call, so the folders of one share, or of one folder's tickets, have 64 MiB in all. |
| Nine names of 8 MB made a share unlistable for good. | A listing must fit in one message. | `put` refuses a file that the listing has no room for. A limit on each path was not enough: 16,000 of 4 KiB do the same. |
| 50 reviews kept 2.4 GB. | The bot kept the text while it waited for `append`. | It drops it, and so does `archive`. |
| A list of 60 million nulls took 2.8 GB. | Only a message's bytes were bounded. | The decoder adds up the sizes of the items that it makes, and stops at 256 MiB, for arguments and replies. Saved state has no such limit. |
| Methods that waited kept more than they were charged. | An async method paid for its message's bytes, and a late answer only for its future. | Both pay for their decoded arguments. |

Slow subscribers and repeated crossings had been mended with 11.3 and the shares' fixes. The first's script was run again, and `pasts_are_charged` tests the second.

A listing through 500 shares took 215 MiB, uncharged. That was at first taken for mended too, since [its journal entry](../late-results.md#a-listing-through-a-deep-share) was here. Its fix was not. Each set of gates that a membrane makes is now charged to the sharer, and a reference that does not fit goes out broken. `one_listing_stays_within_the_budget` tests it.

Names that are stored already stay as they are. If a listing would not fit, its longest names are given as stand-ins, made of their start and a hash, which `get`, `put` and `remove` accept. Paging was rejected, since plain `list` would still fail. A share that an earlier release filled with over a million files may still have to be listed by folders.

The cost: a message of over 8 million `Value`s is refused. A late answer is charged for its arguments even if it has dropped them. One holder of a share can use up its room for folders, as she can its room for files. The decoder's count is an estimate, which leaves out what a collection wastes.

**Tests.** `crates/grano-cli/tests/cli/shares.rs` and `crates/grano/tests/memory/arguments.rs`.
