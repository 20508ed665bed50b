# 11.45: an OCapN caller is told that a method which ran was not delivered

**Found by** a model testing the clients and connectors.

**How it showed.** `take` removed and returned a broken promise. Endo got "not delivered", and its repeat found the drawer empty.

**Cause.** `Session::answered` sends the result's error as the call's own.

**It is open.** Its expected failure is `grano-known-issues/scripts/ocapn_ran_but_not_delivered.py`.
