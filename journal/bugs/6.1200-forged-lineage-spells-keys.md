# 6.1200: a modified node can spell a guest's call keys

**Found by** the model that fixed [6.1000](6.1000-stranger-takes-keys-behind-a-public-folder.md), by reading.

**Cause.** A key's owners include the lineage that a gate's maker states in Open, and a maker may state any. So a node that holds the same plain or first-contact reference as a folder can give its own gate a guest's lineage. [5.44](5.44-keys-shared-by-guests.md) describes that as not changed. In 6.1000's case it must also guess the call's arguments.

**It is open,** and has not been reproduced.
