# Keeping the untyped runtime from methods

Through `grano::raw` a method could list its node's peers and take their references. Removing the re-export was not enough: any
value of the runtime's types leads to the node, and reading the public API found them in these places.

| Way in | Now |
|---|---|
| `Node::raw`, `Peer::raw`, `Ref::as_cap`, `codec` and their like | Methods of the traits in `grano_vat::untyped`, which a crate can call only if it depends on `grano-vat`. |
| `Tracer`, which was a closure that took an untyped reference | An opaque struct. A `Trace` written by hand only passes it on, so those still compile. |
| The field of a generated client, which is visible in the user's own module, and the call given to generated dispatch code | Opaque wrappers. |

The first attempt made those methods public under the feature `internals`. But cargo unifies features, so every program that
links `grano-cli` or `grano-ocapn` had them, and `Peer::current().unwrap().raw().vat().peers()` compiled there as before.
`Peer::loaded_objects` and OCapN's `Holding` gave out untyped references too. A test now compiles each of these ways against
`grano` with the feature on, except `Holding`, and expects an error.

Any crate can still depend on `grano-vat`. This guards against mistakes, not against hostile code in the process, which could use `unsafe` anyway.
