# 3.1210: a keyed order that asks again is paid twice after a restore

**Found by** a model testing moves and TCP workers, as it tried the fix of [3.1173](3.1173-replayed-key-pays-twice.md).

**How it showed.** An order asked an account on its own node to pay, and asked again when it was declined. After a restore it was paid at the first asking, and the payee had the money twice.

**Cause.** That fix kept alarms from changing a lineage's id, but each letter still did. So the id still depended on the way.

**Fix.** Nothing changes the id. It had been hashed at each step so that a receiver could not use up another's. The sender now adds a name for that purpose, which takes its own secret to make.

**Test.** `so_is_one_that_asks_another_tenant_however_often`.

**Cost.** Such a letter carries one more hash, and takes one more read. If a second run pays through another tenant than the first did, the payee takes that for another payment.
