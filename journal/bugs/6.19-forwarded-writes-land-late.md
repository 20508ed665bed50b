# 6.19: writes that a role has forwarded land after its revocation

**Since fixed by [forwards](../forwards.md).** This entry is the first attempt, which fixed only the stock objects. Found by a model writing programs as a user would.

**How it shows.** Alice's 50 writes start at her role, which passes them on to a busy document. Her role is revoked, and they start there afterwards.

**Cause.** A method that has started finishes, and its calls are its own: they are sent on the role's reference, which has none of her gates.

**Fix.** The stock `reader` and `folder` pass each call on behind the gates that it came through.

**Why no fix is possible for all.** A write that has been passed on must be dropped or waited for. Both were built for a document on the same node, and each ended the bug.

| Attempt | What failed |
|---|---|
| A shared method's calls take its gates | A role that takes an item out of its own list and passes it to `put` lost the item, even as a `fn(&self)` that makes one call and returns its reply. 12 of the 138 sharing tests failed, most of them moves. |
| `revoke` waits until those calls have started | The sharing tests passed. But a document that revokes its editor, while one of her writes waits for it, never returned. Any busy document would also hold `revoke` past its bound. |

The role that moves and the role that forwards do the same as far as the node can see, so no narrower rule tells them apart. And an async method can send at any later time.
Only the program knows which of its calls may be dropped. A role that awaits each write in an `async` `&mut self` method leaves the rest at its gate.

**Test.** `a_first_contact_readers_subscription_ends_with_it_too`, in `grano-cli/tests/cli/stock.rs`, shows that the stock objects' gates go along.
