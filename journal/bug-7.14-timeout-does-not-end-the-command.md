# 7.14 A timeout did not end the command

**Found by** a model testing the clients.

**How it showed.** `grano call --timeout 2s` with a 4 MB file on a slow path printed "no answer within 2s" after 18 s.

**Cause.** The command shut its node down before it reported anything. That delivers what was accepted, so it went on uploading the call that had timed out, or waited 5 s for a silent node.

**Fix.** After a failure it drops the node.

**Test.** `the_timeout_covers_the_whole_command`.
