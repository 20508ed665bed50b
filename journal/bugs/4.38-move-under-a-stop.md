# 4.38 A move that overlapped a stop ended the gates that the stop was waiting behind

**Found by** a model testing the fixes of stops and moves.

**How it showed.** A keeper was stopping when its home came back. 3 of 25 sends behind its ledger's gate ran. A stop during a drain did the same.

**Cause.** A move took a stop that had ended its work to have done the rest too, and handed over at once.

**Fix.** It waits until the stop has flushed those sends.

**Test.** `a_move_does_not_end_the_gates_that_a_stop_is_waiting_behind`.
