# 4.441: a reference cannot be narrowed just after it has arrived

**Found by** a test of logins that fetched another node's document from a folder, and narrowed it at once. The narrowed reference was broken, with "this reference belongs to no peer yet: await it first", though it had been awaited. A page in Chromium met the same. That is a Share button's usual path.

**Cause.** A hand-off is a promise until it is redeemed. Narrowing a promise takes a peer to copy it, which was found by the promise's account. One that came in a message is on the whole node's account, which names no peer. Methods never saw this, since they run as one. Earlier tests narrowed references that had been used already.

**Fix.** The node's own peer makes that copy. What it settles on is still the holder's import.

**Test.** `a_reference_can_be_narrowed_as_soon_as_it_has_been_handed_over`.
