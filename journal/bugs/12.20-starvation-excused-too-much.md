# 12.20: outside CI, a want of cores excused wrong answers

**Found by** a model that reviewed [12.14](12.14-audit-calls-starvation-a-loss.md)'s fix, and planted records to get past it.

**How it showed.** Without `GRANO_AUDIT_DEADLINES`, one starved second anywhere in the run passed each of the records below. With it, as in CI, each failed.

| Record | Cause | Now |
|---|---|---|
| A call fails as `Revoked`, `Cancelled` or `Failed`, with nothing to bring that on. | These are `NeedlessFailure`, which was excused whole. | Only a break or `Overloaded` is excused. |
| A reference breaks long after the last starved second. | The seconds were only counted. | One must be within 25 s of the break. |
| An object is freed while held, a shutdown loses a message, or a recipient overtakes. Earlier, some link between the two processes had ended. | Any end since the reference was issued made it a `NeedlessFailure`. A process runs several nodes, so the link may have been another's. | An end counts only if no later message on that reference arrived. |

**What is left.** `Late` and `FreedLate` cannot tell late from never, and a needless failure of a post, a reader or a certificate is excused by any starved second. Only CI judges those.

**Tests.** The last three in `check/tests/ends.rs`.
