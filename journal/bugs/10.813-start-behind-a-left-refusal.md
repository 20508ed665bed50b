# 10.813: a message could start behind a refusal that was still in the tray

**Found by** reading, beside [10.810](10.810-cancelled-call-starts.md). It was never released.

**How it showed.** Only in a staged race. A link's owner was in a batch, and an earlier owner, with a later batch, had found the tray empty and waited for the lock. Another worker refused a call meanwhile. A message in the later batch then started before its sender had heard of the refusal.

**Cause.** Leaving a refusal drops the link's clearance, but the end of the owner's batch gave a new one for later arrivals. That relied on the tray being emptied before anything more arrived, and a worker looks at the tray before it takes the lock.

**Fix.** A tray takes no new clearance while one of its steps refuses a call. It looks only when it has none, so renewing one costs no more.

**Test.** `nor_behind_one_that_is_left_while_two_workers_read_its_link`.
