# 2.76: a rebuilt spare never stands in

**Found by** a model testing the operator's tools.

**How it showed.** A spare's machine was replaced from a copy of its folder. When a keeper died, the spare refused every request to keep the ledger.

**Cause.** The spare's `keeps_for` is rewritten when the home starts, and the home stops asking at its first success.

**It is open.** Its expected failure is `grano-known-issues/scripts/replaced_spare_never_stands_in.py`.
