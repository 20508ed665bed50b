# 11.24: a client that had read its refusal was aborted

**Found by** a model testing the clients and connectors. Its script and report are lost. They told of two ways in which plain use around a refusal aborts a session, and this one is known from a test that was left.

**How it showed.** A client had a call refused, had passed its object on, and had a backlog at another object. It was aborted with "a refusal was not read in time".

**Cause.** The backlog had paused the reading, so the pong that confirms a refusal was not seen within the 1 s that others may wait.

**Fix.** A session reads on while it awaits that pong.

**Cost.** It pays for what it reads meanwhile. See [11.25](11.25-upload-behind-refusal.md).

**Test.** `a_foreign_giver_who_reads_her_refusal_is_heard_though_her_backlog_has_paused_the_reading`, which fails without the fix.
