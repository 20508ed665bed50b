# 6.1000: behind a public folder on a third node, a stranger still takes her visitor's keys

**Found by** a model testing the fix of 6.922.

**How it showed.** Alice reached a third node's document through a partner's first-contact folder. Mallory, whom she had called, took the document from the same folder and put Alice's gate on it. She read the answer to Alice's keyed call, and used Alice's next key first.

**Cause.** Such a folder adds no share of its own, so Alice's gate reaches the document's host only as the partner's claim. Both keys then have the same owner.

**Fix.** None yet. The host gets the same gates from both, so no rule at the host can part them. Two were weighed: giving no claimed caller a stored answer fails every honest repeat, and leaving claims out of the owner gives all the folder's guests one set of keys.

The partner does know which of the two it has on its maker's word. A fix needs a third kind of proof, "proven to the giver", with the giver's tenant. It must go on the wire and into `SavedAccess`, and into the key's owner. Until then, keys that are drawn at random are safe, as `CallKey` advises for what comes out of a first-contact ticket.

**Test.** `roles/stranger_takes_keys_behind_public_folder.py`, an expected failure.

**Cost.** None.
