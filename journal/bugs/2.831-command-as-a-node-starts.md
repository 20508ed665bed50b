# 2.831: an admin command could fail just as its node started

**Found by** a model that ran a fleet from the manual, on a machine that was short of cores.

**How it showed.** The command said "the peer is not on that node".

**Cause.** A node listens while it opens its data, and adds its admin object after that.

**Fix.** A command that gets that answer asks again, for up to 20 s. Nothing has been sent by then.

**Test.** `a_command_waits_for_a_node_that_is_opening_its_data`, in `grano-cli/tests/cli/restarts.rs`.

**Cost.** None.
