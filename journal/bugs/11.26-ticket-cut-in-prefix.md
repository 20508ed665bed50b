# 11.26: a ticket that was wrapped within its prefix was shown

**Found by** a model testing the clients and connectors.

**How it showed.** A ticket with a line break inside `grano1` was repeated in a usage error, and written into a document. One that was cut within 24 characters was not taken as an argument.

**Cause.** Both checks looked at one word at a time.

**Fix.** The prefix is also found across one gap, and whatever parses as a ticket is taken for one.

**Test.** The test in `crates/grano/src/tickets/redact.rs` cuts the prefix at each place, and fails on the code from before the fix. `tickets_work_however_they_are_pasted` calls with a ticket that is cut early.
