# A reopened re-share was listed as open, and did not open

**Found by** a model testing the operator's tools.

**How it showed.** `reopen` exited with 0, and the ticket said that it was closed.

**Cause.** The listing looked at a grant's own generation, and an open at its ancestors' too.

**Fix.** A grant is listed as closed while an ancestor is, and the command then fails and says so.

**Test.** `grano/tests/durable/grants.rs`, `a_grant_is_listed_as_closed_while_an_ancestor_is`.
