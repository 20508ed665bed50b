# 6.65: two instances of one object live at once

**Found by** a model reading the manual for faults that the README did not list.

**How it shows.** A restored object's `&self` method waits for ever. Its tenant moves away and back, and the next open makes a second instance.

**Cause.** `make_way` tries for 5 s to drop the last instance, and then goes on. It does not wait at all for one that the program holds.

**Fix.** An open waits for an instance from before a move or a takeover, and fails at its usual time limit. That alone would let one long poll close the object's tickets until a restart, since it may be waiting for that very instance.
So after 5 s the `&self` calls are dropped where they wait. Their references have broken by then. One-way messages and `&mut self` methods still finish.

**Cost.** Such a call can end between two steps, as at a stop. The object cannot be opened at that node while an old one-way or `&mut self` method runs.

**An object that the program minted in hand** was left alone, since its own reference has no gate. Waiting would close the tickets for as long as the program holds it, and serving it again would show a state from before the takeover.
So it is now dropped like any other, once its tenant has been away and it is opened again. The program's reference then fails.
That also freed objects which other peers held, so [12.181](12.181-freed-while-counted-as-held.md) leaves those alone again, and they stay open here.

**A facet that is replaced within one term** was not waited for, since its method may be waiting for the deletion that needs the next instance. [That is fixed](../one-instance-at-a-time.md), and the entry says why the held object stays open.

**Test.** `a_long_poll_keeps_no_instance_beside_the_next_when_its_tenant_comes_back`, and `grano/tests/durable/suspensions.rs`.
Also `an_instance_that_the_program_holds_is_dropped_when_its_tenant_comes_back`, `so_it_is_after_a_takeover_and_its_reference_says_so`.

## The object that another peer holds

[No rule can keep all three promises](../one-instance-at-a-time.md#what-no-rule-can-reach) for it, so the pattern is now refused. On a ledger with keepers, `mint_for` of a restorable object fails if another peer has had a plain reference to it. One that is given after the mint arrives broken, with the same advice.
Refusing every such mint would also have met the many programs that hand out only tickets.

The benchmark's own objects use that pattern, and have no state. So a type can say `allow_copies`.

**Cost.** A program that used the pattern gets an error until it chooses.

**Test.** `an_object_in_hand_cannot_have_both_a_ticket_and_plain_holders`.

## Before the keepers have joined

That refusal went by the ledger's members. A node that had run alone and was then given keepers is its only member until they have copied it, so a mint in that time passed, and a later takeover made a second instance.
It now goes by the configuration too. A running node gets keepers in no other way, and a restart ends every object in hand.

**Cost.** The refusal comes from such a node's start, a little sooner than before.

**Test.** `an_object_in_hand_gets_no_plain_holders_while_its_keepers_have_yet_to_join`.
