# 10.1: objects were freed late behind a slow path

**Found by** the benchmark's checker, in overloaded runs on one core. It is partly fixed.

**How it showed.** Objects were freed up to 109 s after their last holder let go.

**Causes.** A Release went to the end of its link's output, which may hold 16 MiB. That is over two minutes at 1 Mbit/s. And a message that waits for the path holds its target and what it carries.

**Fix.** A Release goes into the first unsealed batch that is no earlier than the last frame to name its import. It is still ordered, so the host has taken that frame in. The giver of a certificate still holds the import until that expires.

**Cost.** A table of the imports that are named behind a full batch, for as long as there is a backlog.

**What is left.** The wait of a message that names the object. Three nodes on a path of 4 Mbit/s, with far more load than fits and one killed, still had 19 objects freed after 60 to 69 s. We did not trace each.
The checker also dates a certificate from the send, though it is made when its message leaves the queue, so some of those may be its own error.

An accepted message must reach its object, and a slow path may take any time over it. Commit 832e36d failed such messages, and broke 1.3 million references in `rush-hour`.
Refusing new messages instead gives no bound either, since the path can narrow after one is accepted. It would shorten the wait under steady overload, at the price of the promise that a slow path only delays. That was not built.

**Tests.** `a_release_passes_output_that_does_not_name_its_import` and `a_release_follows_the_frames_that_name_its_import_and_no_later_ones`, in `grano-sim/tests/races/slow_paths.rs`.
