# 7.903: a facet deadlocks a call back

**Found by** a model reading the changelog's caveats, and shown by one testing the clients.

**How it showed.** A busy pad awaited Alice. She sent it a line through a facet, and then called a second pad through the same facet. Nothing ended, and the first pad served nobody.

**Cause.** Her forwards go to [one target at a time](../one-target-at-a-time.md). So her call waited for her line to start, which waited for the pad, which waited for her call.

**Fix.** Letting the call pass would bring back the gap of [7.62](7.62-break-leaves-gap-across-targets.md), and the ring runs through two programs' own futures, where no probe can follow it. So a call that has waited two minutes for an earlier forward to another target is refused as `Overloaded`, with an error that names the cause. So are calls behind a one-way forward that has waited as long. No one-way message is refused.

**Test.** `a_call_back_that_waits_for_its_own_busy_caller_is_refused_and_no_message_is_lost`.

**Cost.** A sound call behind a target that is busy for longer is refused too. A first limit of 20 s failed the test in which a target is busy for 100 s, so the deadlock now lasts two minutes before its error.

**Left.** A call that a one-way message's method makes cannot be refused without a break, and still waits. So does a flush, as it would on the busy object itself.

Three ways to end that were weighed, and each is worse than the wait:

| Try | What it breaks |
|---|---|
| Fail that call after two minutes, as the facet's own method might | The method was passing a one-way message on, and nobody hears of its error. A target that is only slow would lose it in silence. |
| Refuse it, and break the session | The same loss, and every other reference of that session with it. |
| Follow the ring with a probe | In the expected failure the pad waits for a call that waits for the author's `&mut self`. Nothing says that this method awaits her later call, rather than a timer. |

The program asks for her second message to start before her first, and waits for ever with a plain object too.
