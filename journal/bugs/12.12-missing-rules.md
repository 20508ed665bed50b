# 12.12: no rule of the audit says that a move drops nothing

**Found by** a model reading the audit's checker.

**How it showed.** By reading. There is none for a stop's count either, nor for lost forwards, call keys, logs, files or restores.

**Cause.** Its rule for lost one-way messages passes over every object whose tenant may move. Its load has no call keys, logs, files or restores.

**It is open.** Its expected failure is `grano-known-issues/scripts/audit_misses_moves_loss.py`. That plants a move's loss in a record.
