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

## Why no rule at the host can end it

Take two histories. In one, a client pays with the key "1", loses the answer, is restarted, and repeats the call. In the other, two clients hold the ticket, and each pays the same amount with the key "1".
A client's peer has a new key in each process, so the host gets the same messages in both: one ticket, one key, one message, two strangers. The first history must run once and the second twice, and a host that cannot tell them apart gets one wrong.

| Try | What it breaks |
|---|---|
| File a key under the calling peer too | The restarted client pays twice. |
| Do that only for tenants, whose keys last | A job that one worker began and another repeats pays twice, though the manual of 0.6.0 promises that the ticket, the key and the arguments are enough. Clients are not helped. |
| Refuse a repeat from another peer as one that may have run | The restarted client never gets its answer, which is what keys are for. |
| Have the client put a lasting name of its own in front | The library has nowhere to keep one. A program that has can put it in the key, or draw the key at random. |
| The [route](../routes-of-claims.md) that ended 6.1000 | Both holders have the same gates by the same route. |

If the arguments differ, the second call is refused as `Invalid`, so only two equal calls meet in silence.
