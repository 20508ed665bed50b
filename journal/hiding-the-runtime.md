# Keeping the untyped runtime from methods

Through `grano::raw` a method could list its node's peers and take their references. Removing the re-export was not enough: any
value of the runtime's types leads to the node, and reading the public API found them in these places.

| Way in | Now |
|---|---|
| `Node::raw`, `Peer::raw`, `Ref::as_cap`, `codec` and their like | Public only with the feature `internals`, which the command, the bench, the audit and OCapN need. |
| `Tracer`, which was a closure that took an untyped reference | An opaque struct. A `Trace` written by hand only passes it on, so those still compile. |
| The field of a generated client, which is visible in the user's own module, and the call given to generated dispatch code | Opaque wrappers. |

Cargo unifies features, so a binary that links `grano-cli` or `grano-ocapn` has `internals` on, and any crate can depend on `grano-vat`.
This guards against mistakes, not against hostile code in the process, which could use `unsafe` anyway.
