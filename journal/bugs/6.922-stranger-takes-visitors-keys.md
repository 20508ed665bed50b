# 6.922: a stranger takes her visitor's call keys

**Found by** a model that reread the testers' finds.

**How it showed.** As in [6.920](6.920-stranger-revokes-visitors-shares.md), Mallory called with the key `rent`. Alice's own call with that key was then refused.

**Cause.** A key's owner was made from all the grants of the call, claimed ones too.

**Fix.** An owner that rests on a claim alone gets a mark in front. A new key is also looked up under its other spelling, where only a call with the very same arguments counts, so a repeat never runs twice. See [claimed gates](../claimed-gates.md).

**Test.** `her_keys_are_not_her_visitors` and `a_repeat_does_not_run_twice_when_a_partner_comes_to_claim_her_gate_or_stops_to`, in `access/strangers.rs`.

**Cost.** One more read for each new key. If a folder that adds no share of its own leaves the host's node between two tries of a call, the second fails with "may have run", and does not get the first answer.
