# 2.950: a rebuilt home counted a former keeper as absent until it restarted

**Found by** the seeded test in `grano/tests/durable/virtual_time/churn.rs`.

**How it showed.** Its folder named one present keeper and one former one. It caught up, and then showed the former one as `NOT JOINED`.

**Cause.** It saved its real keepers, but its ledger went on by those that it had started with.

**Fix.** It tells its ledger what it has saved.

**Test.** That test, with seeds 2 and 3.

**Cost.** None.
