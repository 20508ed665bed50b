# 11.921: a client lost one-way messages, and neither reported nor logged it

**Found by** a model testing the clients and connectors.

**How it showed.** Around a kill, 22 to 28 of 60 lines were lost. `flush` and `close` succeeded, and nothing was logged.

**Cause.** A loss is logged when its last reference is dropped. Node's collector need never run, and `close` dropped nothing.

**Fix.** The core's close now drops every reference, and warns of what that has counted before it ends.

**Test.** "A close logs the losses of a reference that is still held", in `losses.test.ts` and `test_losses.py`.
