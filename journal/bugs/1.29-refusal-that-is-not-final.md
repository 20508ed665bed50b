# 1.29 A ticket was refused, and later worked

**Found by** a model reading what ends `keep_open`.

**How it showed.** A facet's ticket was minted before its saved object was created. An open said `Refused`, which is final, so `keep_open` gave up. Once the object existed, the ticket worked.

**Cause.** `load` refuses an object that was never created as it does one that was deleted, and a restore function's refusal is passed on to the opener.

**Fix.** An open says `Failed` if all that the restore function lacked may yet be created. `load` and deletions are as they were.

An open also looked at its grant only before the restore. If a revocation began meanwhile, it gave a dead reference, though that revocation might never be saved. It now looks again, and is refused once it is saved.

**Tests.** In `grano/tests/durable/tickets.rs`, `a_facet_whose_object_has_yet_to_be_created_is_not_refused` and `an_open_is_refused_if_its_grant_is_revoked_while_its_object_is_restored`.

**Not changed.** A revocation closes the live references at once, and they say `Revoked`. If its write then fails, as at a home that is being deposed, `revoke` fails and the ticket still opens.
`Revoked` speaks of the reference, which stays dead. Only `Refused` speaks of the ticket.
