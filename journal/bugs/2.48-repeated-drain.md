# 2.48 A second drain that failed ended the first

**Found by** a model testing the operator's tools.

**How it showed.** A drained node was cut off, and drained again. That failed, and the node took its tenants back when it was next in touch, with no `undrain` or restart.

**Cause.** A drain that fails is undone, so that it does not take effect later. It was undone whatever had come before it.

**Fix.** Only a drain that found the node serving is undone. Its error also says that the node cannot tell whether a keeper serves.

**Test.** `a_repeated_drain_that_fails_leaves_the_node_drained`, in `grano-cli/tests/cli/keepers.rs`.
