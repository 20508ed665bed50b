# 14.9: a rotated log's reader waits for ever

**Found by** a model testing the operator's tools.

**How it showed.** A method ran `self.archive = mem::take(&mut self.lines)`. A reader got neither the new lines nor an error.

**Cause.** What wakes the readers moves with the value, and they fail only when that is dropped.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/rotated_log_strands_reader.rs`.
