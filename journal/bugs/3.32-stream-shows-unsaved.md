# 3.32: a channel's stream shows unsaved changes

**Found by** a model testing saved state, posts and streams.

**How it showed.** A method sent each new balance into a stream's channel. The home was cut off and killed. The watcher had seen 101, and the keeper had 1.

**Cause.** A stream's `Source` is an object of its own, so its batches do not wait for its maker's save.

**It is open.** Its expected failure is `grano-known-issues/scripts/stream_shows_unsaved.py`.
