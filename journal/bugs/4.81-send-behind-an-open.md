# 4.81: a move lost what waited for an open that was answered just before its cut

**Found by** a model testing stops and moves on real processes.

**How it showed.** A saved method called an idle saved reference and dropped the reply, just as its host began shutting. With 80 ms between the nodes, 13 of 13 such calls were lost.

**Cause.** With keepers, messages wait on a promise of the opener's own until the open is answered, in no session's count. Her 0 crossed that answer, and the host asked an opener again only if it had had her 0 already.

**Fix.** The host asks again whenever it answers an open in a session that is shut. And an opener counts from that answer until her messages have followed it.

**A wrong guess.** We built only the second half at first, and the script still lost three of three.

**Tests.** `a_drain_waits_for_a_send_on_an_open_whose_answer_comes_with_the_shut` and the next, in `durable/senders.rs`.
