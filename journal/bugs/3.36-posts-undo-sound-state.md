# 3.36: a turn within both limits is undone

**Found by** a model testing the operator's tools.

**How it showed.** A method set 5 MB of state and posted 3.6 MB. It failed, though the same work in two turns was saved.

**Cause.** Posts are written into the save's head, and share its 8 MiB with the state.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/posts_undo_sound_state.rs`.
