# 6.34: a holder could make `grant()` name nothing

**Found by** a model testing the core.

**How it showed.** Alice left her reference at a third node, and fetched it back through a child of her own ticket. Its methods then saw no grant, as they do for the owner.

**Cause.** A gate that another node names is added as a stand-in, so that it does not pass for the reference's grant. `Gates::tags` hid all the stand-in's ancestors, even those that the reference had had before.

**Fix.** Each row of a set says whether its gate was only claimed. A union keeps the rows that it has, so a grant that this node saw stays. A marker gate was considered instead, but it would have changed which sets are equal.

**Cost.** A stand-in has rows of its own for its ancestors.

**Test.** `a_gate_that_another_node_puts_on_hides_no_grant_that_the_reference_had`, in `grano/tests/cases/named_grants.rs`.
