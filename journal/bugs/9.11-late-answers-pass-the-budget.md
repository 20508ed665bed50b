# 9.11 Late answers pass the memory budget

**Found by** the design of [late answers](../late-answers.md). It is still open.

**How it shows.** A facet passes on 200 replies of 1 MiB to a node that has fallen silent. A host with a budget of 64 MiB holds all of them.

**Tried.** Counting links' output against the limit on replies. The node still held 200 MiB, and the change was undone.

**Likely cause.** The brake holds a late answer back while replies are short of room. But the reply that it is waiting for has arrived by then, and
is charged to nobody. Charging it could only fail calls whose methods have run. A fix must hold back the node that sends it, and replies have no credit.

A forwarded reply could skip the brake, since it exists already. By reading, that keeps the budget only by failing calls that now succeed, and then a bystander's large reply fails too. It was not built.

The `subscribe` of concepts.md, which a caller can hold for 30 s, was not changed.
