# 2.86: `ticket reopen` said that it had done nothing

**Found by** a model testing the operator's tools.

**How it showed.** The node was drained just after 15,000 grants had been reopened by name. The command exited with 69.

**Cause.** It reads each grant again afterwards, and passed that read's error on as it was.

**Fix.** That error now says that the outcome is unknown.

**Test.** None in the suites, which have no way to stop the command between its write and that read. It was checked with the finder's script.
