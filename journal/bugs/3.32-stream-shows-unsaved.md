# 3.32: a channel's stream shows unsaved changes

**Found by** a model testing saved state, posts and streams.

**How it showed.** A method sent each new balance into a stream's channel. The home was cut off and killed. The watcher had seen 101, and the keeper had 1.

**Cause.** A stream's `Source` is an object of its own, so its batches do not wait for its maker's save.

**Fix.** A stream that a saved object's method, step or late answer sends remembers that object and its count of rollbacks. Each batch, end or error waits for the object's saves so far, and the stream fails if the count has changed.
Iterators, readers, logs and files are exempt, so a download survives another caller's panic. Holding batches alone was too little: a watcher still got the value of a method that had panicked.

**Cost.** Such a stream waits while its object's saves do, and ends at any rollback.

**Tests.** `durable/watchers.rs`.
