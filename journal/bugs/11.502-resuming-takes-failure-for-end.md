# 11.502: a client's `resuming` said that a log had ended

**Found by** a model, by reading. It was never released.

**How it showed.** In both clients, a read after an error said that the stream was done. In Python so did a read after a timeout, so a loop around `wait_for(anext(lines))` stopped for good, with no error.
In JavaScript, `return()` hung until the next line came.

**Cause.** `resuming` was a bare generator, which `items` avoids for just these reasons.

**Fix.** It is read as `items` is. In JavaScript the two share the class `Reading`.

**Tests.** Those about "a resuming reader", in each client's tests of streams.
