# 2.932: the guestbook example exited at every start after a move

**Found by** a model that followed the manual as a user.

**How it showed.** Its old home said that the program's own work had failed. So did a node whose keepers were 30 s late.

**Cause.** Its `on_start` passed on every error of `Node::peer`.

**Fix.** It waits for the ledger, and leaves a tenant that has moved alone.

**Test.** The end of `examples/guestbook/check.sh`.

**Cost.** None.
