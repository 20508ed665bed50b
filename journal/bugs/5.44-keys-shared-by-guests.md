# 5.44: a folder's guests share their call keys

**Found by** a model reviewing keyed calls.

**How it showed.** Two guests reached a till through another tenant's folder, each by her own ticket, and chose the same key. The second payment did not run.

**Cause.** A folder runs no method on the way, and a lent gate has no lasting name. So the till's host cannot tell the guests apart.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/keys_shared_by_guests.rs`. [Calls with keys](../calls-with-keys.md) has what was tried.
