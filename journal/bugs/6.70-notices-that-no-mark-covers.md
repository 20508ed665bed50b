# 6.70: notices that a revocation does not outlast

**Found by** a model reading its own fix of [6.10](6.10-notice-starts-after-revocation.md). Another model staged both cases.

## A term's first notice: fixed

**How it showed.** A home lost both keepers, and within its lease sent its first notice to a busy listener. A keeper took over and revoked her at once. The notice started afterwards.

**Cause.** The notice left before the ledger's mark was saved, so the next leader waited for nothing.

**Fix.** No notice leaves before the mark. The first call that brings a reference in through a ticket waits for the mark too, as it would for a lease. So its method's notices leave at once, and its reply cannot pass them.
A home whose keepers may not take over writes the mark as its term begins, since it must go on serving when it cannot write.

| Option | Verdict |
|---|---|
| Hold only the notice | A reply passes it. The second test below failed so. |
| Hold only the call | A saved reference brings its guard back with no call. Not built. |
| Wait 18.4 s after every unplanned end | It needs no holding, but slows every revocation and deletion after any crash. Not built. |

**Cost.** One call in each term waits for one write, and so do later calls to its object. The mark is now made by a reference that comes in, and not by a notice, so more ledgers wait 18.4 s to revoke after a crash. With `takeover` off, all do.

**Tests.** `so_it_does_if_the_home_fails_before_it_can_record_its_first_notice`, which fails without the holding, and `a_reply_does_not_pass_a_terms_first_notice_and_waits_for_one_write`, in `durable/notices.rs`.

## A third node's notice: open

Dave's feed is in Carol's folder, so his node holds her gate. The feed sends a notice to Alice's busy listener. Carol revokes Alice while she cannot reach Dave.

We had thought that this took two faults. It takes one. The revocation waits 1.01 leases for Dave, by when his gate has lapsed. But he then gives his notices 6 s more, and if he has lost Alice too, her node gives them up to another lease.
Such a notice was sent while she still had access. Nothing new is sent after the revocation has returned.

| Option | Verdict |
|---|---|
| Dave breaks Alice's session as his gate lapses | Notices to an idle listener are unconfirmed too, so Carol's fault would break unrelated references. It also races the revocation, with 0.1 s to spare. Not built. |
| Each notice must start before Dave's term ends | A listener that is busy for 10 s would lose notices with no fault at all. Not built. |
| Always wait 26 s for a silent holder | Safe, but it ends the promise of one lease for every share of another node's object. Not built. |
| Dave tells Carol before his first notice, and she waits longer only for him | The same cure as the mark. It needs a new frame, and the simulator's model of it. We would build this one. |

The expected failure is `grano-known-issues/examples/case/cases/third_nodes_notice_starts_late.rs`.
