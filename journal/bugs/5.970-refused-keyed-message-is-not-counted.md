# 5.970: a one-way message whose key was refused vanished

**Found by** a model checking a record of requests against the promises.

**How it showed.** With a used, empty or doubtful key, or past `keys_per_day`, it never ran, and the next flush succeeded.

**Cause.** A repeat and a refusal came back from the key's check in one type, and neither said that the method had not started.

**Fix.** They are two cases, and a refusal counts as not started, as bad arguments do.

**Tests.** `a_one_way_message_whose_key_is_refused_fails_the_next_flush`.

**Cost.** None.
