# 9.21: an argument that serde reads can overflow the stack

**Found by** a model fuzzing the readers of values.

**How it showed.** Bad input for a `struct Chain(Option<Box<Chain>>)` inside a tagged type ended the process.

**Cause.** Serde buffers a tagged type, and then recurs on that buffer without reading anything. None of grano's code runs between two levels.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/endless_wrapper.rs`. [Declared values](../declared-values.md) has the forms that are refused.
