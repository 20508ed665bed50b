# 4.72: an old home drops what its tenant had sent

**Found by** a model reading the journal, where it was a cost of [6.39](6.39-old-home-delivers.md).

**How it showed.** Carol sent a one-way message to a busy object on a third node, and moved. Her two homes were then cut off from each other. After a cut of 3 s it started, and after one of 9 s it never did.

**Cause.** Nothing of hers may start once she has been removed. So the old home delivers only under a lease of 8 s from her new ledger, and breaks her sessions when that runs out.

**Fix.** When the lease runs out, the old home sends Suspend in place of Break, and the receiver holds her messages. That stops them as soon as a break did, so a removal waits no longer than before.
The lease can now be granted again. Her new home keeps its mark of the lease for the ten minutes that her messages are kept. A keeper that has handed her back had the same loss: its home writes its mark again before it renews.

| Option | Why not |
|---|---|
| The move waits until her messages have started | Any slow receiver could keep her from moving. |
| A removal waits until each old home has heard of it | Beside one that has crashed, that takes ten minutes. |
| Keep the keepers' mark for ten minutes too | Each restart in that time would hold up forwards and removals. |

**A wrong guess.** So that no stranger could keep messages at a host, a suspended session with no export was broken at once. But a sender who drops her reference after sending has none, and the keeper's test lost its message. Now it takes a message to the root.

**Costs.** Suspended messages keep their receiver behind, so its own move waits or gives up. For ten minutes after a move that left messages behind, a removal just after a restart or a further move waits 18 s.
If she is removed and restored within one cut, her old messages can start afterwards.

**Tests.** `what_a_tenant_sent_waits_while_her_homes_are_cut_off_and_then_starts_unless_she_was_removed` and the next in `durable/rehoming.rs`, and `what_a_guest_sent_starts_though_its_keeper_was_cut_off_for_longer_than_any_lease` in `handing_back.rs`.

**What must still be dropped.** Whoever she has handed the object waits behind her messages, and any holder can send Suspend. So that none can keep another from an object, the host then breaks her session after a lease.
An old home that is stopping still drops them when the lease runs out, and counts them.

**They are now counted.** To deliver without a lease could run a message of a tenant who has been removed, so the drop stays. The old home [counts](../senders-count-starts.md) them, and tells her new host for up to an hour, with a secret that only her hosts have.
It does not repeat a call that may have run, so she is told at most once. An old home that stops first only logs them. The test is `an_old_home_counts_what_it_could_not_deliver_and_tells_the_new_one` in `durable/lost_sends.rs`.

## Within a fleet they are kept

A model testing real processes lost five messages of five in a cut of 30 s. A host now keeps them for the whole ten minutes if the old home is in its own fleet, and her recipients wait. The test is `a_host_in_the_old_homes_fleet_keeps_those_messages_and_her_recipient_waits`.

**Still open for a host outside the fleet.** It cannot tell an old home from a holder who hands the object to her victim and sends Suspend. It must then drop her messages, let the recipient overtake them, or let any holder stall another for ten minutes. It still drops them after a lease, and they are counted.

## A cut between two nodes no longer ends the lease

The old home asked all three members of her new ledger, but only the one that serves could answer. The others now pass the question on to it, as they do for a keeper that has handed her back. A lease counts from when it was asked for, so the detour is safe. It costs up to two more calls for each renewal.
The tests are `a_cut_between_her_two_homes_alone_costs_no_message_at_a_host_outside_their_fleet` and the next.

**Still open** if the old home reaches no member that reaches the server. Two more ways were designed, and neither was built:

| Way | Against it |
|---|---|
| The host asks her new ledger itself | Every host, clients too, would dial where a stranger says, and it still fails if the host is on the old home's side. |
| The old home delivers such messages with no lease, and her removal waits for its word | Beside a crashed old home, a removal takes ten minutes, and across a cut her messages go on starting while an operator tries to remove her. |

If neither the old home nor the host can reach her ledger, one promise must go: the messages, the order of her recipient's, the progress of other holders, or a removal in bounded time.
