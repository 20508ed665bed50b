# 6.19: writes that a role has forwarded land after its revocation

**Fixed for the stock objects, and open for a program's own.** Found by a model writing programs as a user would.

**How it shows.** Alice's 50 writes start at her role, which passes them on to a busy document. Her role is revoked, and they start there afterwards.

**Cause.** A method that has started finishes, and its calls are its own: they are sent on the role's reference, which has none of her gates.

**Fix.** The stock `reader` and `folder` pass each call on behind the gates that it came through.

**Why not for all.** No option has been built.

| Option | Trouble |
|---|---|
| Every call of a shared method takes its gates | A holder who revokes a share of her own at the right moment stops a transfer between its debit and its credit. |
| `revoke` waits for those calls | A document whose own method revokes would wait for itself. |
| Only a method that does nothing but forward | One line of logging would remove the protection in silence. |

Only the program knows which of its calls may be dropped, so it needs a way to say so. That is a new call, which has not been added.

**Test.** `a_first_contact_readers_subscription_ends_with_it_too`, in `grano-cli/tests/cli/stock.rs`, shows that the gates go along.
