# 7.14 A timeout did not end the command

**Found by** a model testing the clients.

**How it showed.** `grano call --timeout 2s` with a 4 MB file on a slow path printed "no answer within 2s" after 18 s.

**Cause.** The command shut its node down before it reported anything. That delivers what was accepted, so it went on uploading the call that had timed out, or waited 5 s for a silent node.

A second tester found that it still waited for standard input without bound, since that read blocked the task that the timeout was around.

**Fix.** After a failure it drops the node. Files and standard input are read off that task, within the timeout.

**Test.** `the_timeout_covers_the_whole_command` and `the_timeout_ends_a_wait_for_standard_input`.
