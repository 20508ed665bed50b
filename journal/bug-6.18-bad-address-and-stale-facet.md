# 6.18: a giver's bad address hid a good one, and a facet stays broken after its document is back

**Half fixed.** The first was found by a model reviewing held gates, and the second by one writing programs as a user would.

**The address.** One giver named a gate with a useless address for its maker. While that dial went on, later givers' addresses were ignored, because the gate was known already. They are now learnt, as for a host. The test is `a_later_hint_is_learnt`, in `grano-vat/tests/strangers/notes.rs`.

**The facet** is open. Its restore function opened another node's document, and that node restarted. While anyone holds the facet, each open gets the same instance with its broken reference.

Restoring anew whenever an object holds a broken reference was weighed, and not built. It would throw away a document's memory, and break all its holders, because one subscriber had gone.
