# 5.44: a folder's guests share their call keys

**Found by** a model reviewing keyed calls.

**How it showed.** Two guests reached a till through another tenant's folder, each by her own ticket, and chose the same key. The second payment did not run.

**Cause.** A folder runs no method on the way, and a lent gate has no lasting name. So the till's host cannot tell the guests apart.

**The same root** let a holder who came through no ticket write another's grant in front of her key. She could use it up, or read its result. A model suspected that from the journal, and the second test shows it.

**Fix.** Open tells a holder the ids of a gate's grant and its ancestors. A key that comes through other tenants' grants gets them all in front, and one from another tenant that came through none gets zeros, if it looks as if it had an owner. [Calls with keys](../calls-with-keys.md) has the options.

New receipts are filed apart from those of 0.4.0, which are still looked up under their old names. So keys that were shared before the upgrade stay shared for their 30 days.

**Not changed.** Holders of one and the same reference are one caller, so each can spell the keys that another's facet passes on through it. With a modified node, so can a guest of a folder that hands that reference out.

**Cost.** Open grows by 16 bytes for each grant, a first call takes a fourth read, and a guest's key is longer. A repeat through other folders is a new call. So is one whose first attempt still waits in a facet's saved state from before the upgrade, if its caller is such a guest.

**Tests.** `a_folders_guests_have_their_own_keys_wherever_the_tenants_are` and `a_holder_with_no_ticket_cannot_spell_anothers_key`. `another_tenants_facet_gives_one_key_however_it_passes_it_on` and `a_receipt_that_version_0_4_filed_still_answers_its_repeat` guard what worked before.

## Holders of one reference

That was reproduced, in `only_a_holder_of_a_facets_own_ticket_can_spell_its_guests_keys`. A holder of another ticket who spells a guest's key makes a call of her own. A holder of the facet's own ticket gets the guest's receipt.

It is left so. A ticket is a bearer's, and a key belongs to a ticket, so that a repeat works from a new process with a new peer. Whoever holds the facet's ticket can be that facet, and pass on any guest's call.
Binding such keys to the calling peer would run a payment twice when a facet's program restarts as another transient peer. The manual says to give a facet a ticket of its own.
