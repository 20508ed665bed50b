# 14.18: a dead producer's pipe passed for a whole upload

**Found by** a model reviewing the defaults.

**Cause.** `Stream::from_reader` took any reader, and a pipe ends alike whether its writer finished or died.

**Fix.** `Stream::from_file` takes what can seek, so a child's output does not compile. A pipe that was opened by its path fails the stream, since asking for its position does. That needs no knowledge of file types, and works for a `Cursor`.
The rest is `from_reader_trusting_its_end`. `grano upload` refuses a pipe too.

**Test.** `a_dead_producer_s_pipe_does_not_pass_for_a_file`.

**Seen failing.** With the fix taken out, the upload succeeds with 4 bytes.

**The command at first had no way to take a pipe,** which broke the workspace's tour. `grano upload --trust-end` is that way, and the refusal names it. The test is `a_pipe_is_uploaded_only_if_its_end_is_trusted`.
