# 11.34: a large reply broke a busy Python program's link

**Found by** a model testing the clients and connectors.

**How it showed.** At an MTU of 1,500, a reply of 1 MB failed as `OutcomeUnknown` while another task worked in steps of 50 ms.

**Cause.** asyncio reads one datagram in each pass of its loop, so heartbeats waited behind hundreds of others.

**Fix.** Each pass empties the socket, up to 2,048 datagrams. The finder suggested `add_reader`, which Windows' default loop lacks.

**Test.** `test_one_pass_of_the_loop_reads_all_that_has_come`.
