# A keeper that hands a tenant back drops its accepted sends

A model testing the fix of [4.2](bug-4.2-saved-changes-lost-their-messages.md) found it. A saved account paid a slow shop with one-way sends while a keeper served it. The home returned: 100 were debited, and 25 arrived.

A keeper that is not stopping removes the peer at once. That breaks its sessions, and the shop's node drops what has not started.

**It is open, and no fix was built.** On paper, keeping the peer for a fixed time is not enough, since the sender cannot tell when its messages have started. Only a whole link can ask that, with Leaving and Drained.
One session needs the same, and the removal of a tenant would have to wait for such a peer too.
