# 6.931: an inbox refused another inbox as "only borrowed"

**Found by** a model testing roles and logins.

**How it showed.** Putting Carol's inbox into Bob's failed, if both were users of one tenant.

**Cause.** All who have a role share its gate, so two first-contact tickets with one role passed for one share.

**Fix.** Nothing comes back through a membrane of roles alone. Such an argument keeps its role, and has no revocation to be lost to. An expiry still borrows.

**Test.** `an_inbox_takes_another_inbox_that_has_the_same_role_but_an_expiry_still_borrows`, in `access/listeners.rs`.

**Cost.** None.
