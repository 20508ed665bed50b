# 6.927: under an expiry, the 511th re-share was minted and never opened

**Found by** a model testing roles and logins.

**How it showed.** Each holder invited the next, from a reference with an expiry. Opening the 511th ticket failed with "behind 1024 gates at most".

**Cause.** Each mint rounded the date down again, so each generation added a gate. The mint counted only grants.

**Fix.** A child copies its parent's [expiry](6.926-put-back-ends-with-expiry.md), which is then one gate. A mint counts each distinct expiry as an ancestor.

**Test.** `every_ticket_that_is_minted_under_expiries_opens`, in `access/putting_back.rs`.

**Cost.** A chain in which every holder shortens the expiry is refused at 500 tickets. It never opened past about 510.
