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

## A third node's notice: fixed

Dave's feed is in Carol's folder, so his node holds her gate. The feed sends a notice to Alice's busy listener. Carol revokes Alice while she cannot reach Dave.

We had thought that this took two faults. It takes one. The revocation waits 1.01 leases for Dave, by when his gate has lapsed. But he then gives his notices 6 s more, and if he has lost Alice too, her node gives them up to another lease.
Such a notice was sent while she still had access. Nothing new is sent after the revocation has returned.

| Option | Verdict |
|---|---|
| Dave breaks Alice's session as his gate lapses | Notices to an idle listener are unconfirmed too, so Carol's fault would break unrelated references. It also races the revocation, with 0.1 s to spare. Not built. |
| Each notice must start before Dave's term ends | A listener that is busy for 10 s would lose notices with no fault at all. Not built. |
| Always wait 26 s for a silent holder | Safe, but it ends the promise of one lease for every share of another node's object. Not built. |
| Dave tells Carol before his first notice, and she waits longer only for him | Our first plan. The notice must stall for her answer, her next leader must learn of it too, and she would wait 26 s. Not built. |
| The second option, with a limit in each Call, and a break when it has passed | A notice that waits for credit, or in a slow upload, arrives with a stale limit. Not built. |
| **The second option, but Dave renews the limit, and a notice without one waits** | Chosen. |

**Fix.** Dave passes his term on to Alice's node as a *warrant*, and renews it for as long as Carol renews his. Her node starts his notices only under one. So nothing starts later than the term that Carol and her successors already wait for, however many links fail. A notice to his own neighbour is judged by the term itself.

**A second hole.** Carol did not wait at all for a holder that had said Goodbye or had restarted, though its notices were still at Alice's. A Goodbye now says whether warrants may be running, and a restart is taken to have some.

**Cost.** One frame for each such guard and session every 2.5 s, while it has notices. The first notice to a node that Dave has never met waits up to a tick after its hello. A revocation within a lease of a holder's crash waits for the rest of that lease.
If Dave loses Carol for a whole term, a notice that has not started by then is lost, with a break. It used to get 6 s more. `a_holder_that_loses_the_sharer_hears_of_the_break_after_its_last_message` asserted that very delivery, and now asserts that it never comes.

**Tests.** The last five in `sharing/notices.rs`. The simulator has no sabotage control for warrants. The break took a whole session, which was [6.182](6.182-sharers-fault-breaks-others.md).
