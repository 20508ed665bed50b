# 6.18: a giver's bad address hid a good one, and a facet stayed broken after its document is back

The first was found by a model reviewing held gates, and the second by one writing programs as a user would.

**The address.** One giver named a gate with a useless address for its maker. While that dial went on, later givers' addresses were ignored, because the gate was known already. They are now learnt, as for a host. The test is `a_later_hint_is_learnt`, in `grano-vat/tests/strangers/notes.rs`.

**The facet.** Its restore function opened another node's document, and that node restarted. While anyone held the facet, each open got the same instance with its broken reference. Now an open that finds such a reference broken gives the instance up, and restores another.

Only references to other nodes that were settled and working when the restore ended count. If any did, one subscriber who had gone would break all of a document's holders. And if one counted that the restore had not waited for, two holders could make each other reopen for as long as its host was down.

The first fix remembered those references by their addresses. A model that tested it found that a subscriber took the address of one that had been dropped, and broke all holders by leaving. They are now remembered by identity.

**Cost.** Those who hold the old instance get `NotDelivered`, and open again. Each open of such an object visits its references.

The test is `a_facet_is_restored_again_only_once_a_reference_from_its_restore_has_broken`, in `crates/grano/tests/durable/facets.rs`.
