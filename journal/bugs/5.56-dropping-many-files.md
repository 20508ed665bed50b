# 5.56: a migration that drops many files strands its object

**Found by** a model testing the operator's tools.

**How it showed.** A release dropped a table of 200,000 files. The trial passed, every load then failed, and the earlier release refused to start. With no migration, `clear()` failed likewise.

**Cause.** Each lost entry of the index of uses goes into the save's head, which holds 8 MiB. The trial leaves those entries out.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/dropping_many_files.rs`. That shows `clear()`.
