# 2.38 A node was ready though an earlier release had closed every grant

**Found by** a model testing the ledger's fixes.

**How it showed.** c7a24b3 restored a backup and closed the grants. After the upgrade `/readyz` gave 200, and no ticket opened.

**Cause.** Readiness went by the record of the latest closing, which that release did not write.

**Fix.** A closing with no record counts as untouched. Before it serves such a ledger, a node looks for a grant that was minted or reopened since, and writes the record if it finds one.
It writes none otherwise: a reopened grant may have ended, and the record would then let a later `reopen --all` span two closings, as in [1.23](1.23-old-closings.md).

**Cost.** While every grant is closed in this way, each start reads them all before it serves. If all that an earlier release reopened have ended, the records look untouched, so a node that 0.2.0 called ready is not, until a grant is minted or reopened.

**Test.** `an_earlier_releases_closing_counts_until_a_grant_has_been_reopened`, in `grano/src/durable/grants/reopen.rs`.
