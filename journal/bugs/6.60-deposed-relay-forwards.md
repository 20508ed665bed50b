# 6.60 A relay that was cut off from its keepers forwarded after its ticket's revocation

**Found by** a model checking a record of clients' requests under faults. A keeper took over and acknowledged the revocation. The old home, which its guests could still reach, forwarded for 5.6 s more.

**Cause.** A method's start asks both whether its gates have failed and whether their ledger has its lease. A datagram asked only the first, and the gates fail 8 s after the lease lapses.

**Fix.** A datagram is carried only under the lease. The guest stays attached meanwhile, and no dialler is told that it is absent, so a short lapse looks like lost packets.
Counting a guest as a loan would keep it connected, but would make every revocation after a relay's takeover wait 18 s.

**Cost.** A relay's guests pause once it has been cut off from both keepers for 2.5 s. They were already dropped 8 s after that.

**Test.** `nothing_is_forwarded_while_a_keeper_may_have_revoked_the_ticket`, in `grano-transport/src/relay/tests.rs`.
