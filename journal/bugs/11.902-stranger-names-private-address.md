# 11.902: a stranger's reference made a client or a node dial its private network

**Found by** a model reading the manual for the faults that it admits.

**How it showed.** Node and Python clients, and nodes with a private address under `dial = "auto"`, sent handshakes to any private or loopback address that a reference named.

**Cause.** The policy looked only at the address, and not at who had named it.

**Fix.** Each link notes how far inside its node has shown itself to be: public, private or loopback. Each hint keeps the most that any of its givers has shown, and the program's own tickets have all. A dialler skips an address that is further inside than its hint.

One mark for the whole link would be smaller. But a stranger who named a private node first would then keep its owner's ticket from opening, and one who named it second would borrow that ticket's reach.

A proxy or a relay lends its own address to those behind it, as it does for the quotas. A page cannot see addresses, so its browser's rules apply.

**Test.** `crates/grano-client/tests/hand_off/reach.rs`, in a network of its own.

**Cost.** Nine bytes for each link. A node that is reached at a public address can no longer hand over an object whose host has only a private one, unless the receiver is already linked to that host, lists it in its fleet, or has `dial = "anywhere"`.

## The other ways to name an address

Hand-offs were only one. Whatever the runtime dialled by a ticket counted as the program's own choice, though many such addresses are another node's word: a seed's notice and referrals, the keeper that a member names, the address in a Moved, and those in a saved reference's two tickets, a voucher, a stub and a post's guests. A relay dialled for any guest, and an OCapN endpoint for any gifter.

| Option | Verdict |
|---|---|
| Drop the hints that are too far inside when they come | A name shows where it leads only when it is dialled. |
| Give each search a reach, and pass it to every dial | It misses what is saved, and released records have no place for it. |
| **Put the limit among the contact's hints** | Chosen. It goes wherever the contact does, and the one function that dials by a contact reads it. |

A relay goes by its guest's link, and an OCapN endpoint by the address of the gifter's connection.

**Tests.** `links/reach.rs` and `grano-ocapn/tests/reach.rs`, each with a stranger at each of three places who names each of them.

**Cost.** A dozen bytes for each node in such a record. A host that is reached at a public address cannot send its holders on to a node that has only a private one, unless their own ticket or fleet names that node. Addresses that earlier releases saved have no limit.
A page cannot see who is inside, so what it asks of its relay goes by its own address, as with any proxy.
