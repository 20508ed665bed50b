# 7.31: a one-way message behind a refused call vanished

**Found by** a model testing the clients.

**How it showed.** A second into a stop or a drain, an OCapN fetch or `folder` with no resolver was refused as overloaded. The one-way message on its answer was dropped, and the goodbye got a clean close.

**Cause.** Such an answer's failure ended the session only if it was a break. A stop also puts such ends off, and a goodbye that came meanwhile knew nothing of them.

**Fix.** A refusal as overloaded ends the session too. Every such failure but a revoked or refused reference is remembered, and the goodbye gets it as an abort.
A method's own error does not end a live session, since a client may pipeline on a call that is allowed to fail.

**Cost.** A client that sends on the answer of an overloaded call, and has asked for no result, loses its session.

**Tests.** `a_peer_that_asked_for_no_result_hears_of_a_one_way_message_behind_a_refused_call` and `a_methods_failure_ends_no_session_but_the_goodbye_tells_of_the_send_behind_it`.
