# 9.32: one parked forward holds up every caller

**Found by** a model testing the core under load.

**How it showed.** Alice's forwards waited at a folder for a busy document. Somebody fetched from it 1,100 times, and she shared it. A bystander's calls were unanswered after 20 s.

**Cause.** `Handed::followers` answers that anyone may follow her, once the tenant has had 1,024 hand-offs, whoever made them.

**Fix.** A facet with a backlog, and any object with a hold, is *watched*. Its hand-offs that leave the tenant's log are kept with it, one for each giver and recipient.

**Rejected.** A map for every object would grow with all that a busy tenant returns, and pruning it needs to know which objects have messages, which every call would pay for.

A crowd of over 1,024 that fetched the facet itself still overflowed that. So once room runs short, one giver's many recipients are kept as one entry, which stands for anyone.

**Not changed.** Over 1,024 pairs with at least 64 different givers still hold everybody at that object. That bounds the memory.

**Test.** `a_parked_forward_holds_no_bystander_however_much_its_tenant_hands_out`, and `a_crowd_that_fetches_an_object_follows_no_other_giver`.
