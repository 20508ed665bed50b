# 14.11: a stream that a JavaScript method returned ate a job after its reader had left

**Found by** a model testing the fixes of the clients' streams and loops.

**How it showed.** The next reader got jobs 2 and 3.

**Cause.** The method's own handle kept the maker until it was collected, and a method cannot release what it returns.

**Fix.** The handle is dropped once it has left in an answer.

**Test.** "A stream that a method returns is closed when its reader leaves", and the drops in `crossing.test.ts`.
