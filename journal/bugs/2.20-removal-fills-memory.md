# 2.20 Removing a tenant read its files into memory at once

**Found by** a model testing the operator's tools.

**How it showed.** A node that served 980 MB of shares in 200 MB of memory aborted 5 s after `tenant remove`, under a limit of 700 MB. So did each restart, and the keeper that took over.

**Cause.** A scan read a page of 1,024 records with their values, each of up to 8 MiB. The sweep of removed data wanted only the keys. `object list` read the same way.

**Fix.** A page also ends at 4 MiB. Scanning keys alone would have mended the sweep, but not the listing.

**Test.** `a_listing_does_not_hold_every_object_at_once` in grano's `memory` suite. The heap grew by 202 MiB without the fix.

**Cost.** A scan that finds anything reads once more to learn that it has ended.
