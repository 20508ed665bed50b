# 14.5 `grano call` said "did not happen" for a method that ran

**Found by** a model testing the public interfaces. A method saved a change and returned a stream. Its node stopped while the items were printed, and the command exited with 69, which invites a repeat.

**Cause.** The error of the stream's `next` was reported as that of the call.

**Fix.** Once the method has answered, what would be 69 is 76. `Error::for_started` would also have turned a revocation's 77 into 1, which scripts that follow a document rely on.
`grano download` keeps 69, since it then has changed nothing.

**Test.** `a_call_whose_stream_breaks_does_not_say_that_its_method_never_ran`, in `cli/stock.rs`.
