# 9.45: a large line for 1,500 subscribers can take more memory than its test allows

`a_large_line_reaches_thousands_of_subscribers_no_faster_than_the_network_takes_it` failed in one of five runs of the suite, on `37714cf2`: the node peaked at 653 MB, and the limit is 600.
Builds and another suite were running on the machine's other cores. 0.5.0 was not measured beside it.

**Cause.** A saved object's stream takes a batch, and then waits for the object's saves so far, since the items may show one that is undone. The batch is counted only once it is a reply, so the brake on replies does not see it meanwhile.
The test appends a second line as soon as the first is saved. Each of the 1,500 readers that runs during that second save keeps its own copy of the first line, of 1 MB. So the peak grows with how long a save takes, up to 1.5 GB.

This was found by reading, and then staged on virtual time: with a save of 2 s, all of 100 readers held 1 MiB each. The run that peaked at 653 MB was not reproduced, so that it had this cause is inferred.

| Option | Verdict |
|---|---|
| Charge the batch as a reply | The brake would then hold the very methods whose next step frees it. Not built. |
| Wait for the saves before taking | An item can come, and another save begin, after that wait. Not built. |
| One limit for the node | One tenant's stuck save would stop the others' streams. Not built. |
| **16 MiB for each object, given back when the save commits** | Chosen. A slow reader cannot keep it. |

**Result.** In the staged case at most 17 MiB wait. The test above peaked at 351 and 348 MB, with a test build on four cores of a machine whose load was about 60.

**Cost.** An object that is always saving sends its readers at most 16 MiB for each commit. The limit is for each object, so many such objects still add up.

**Test.** `readers_take_only_so_much_while_their_object_waits_for_a_save`.
