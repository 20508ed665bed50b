# 7.21: a goodbye broke a result that was an argument

**Found by** a model testing the clients and connectors.

**How it showed.** An OCapN client called `share.folder`, passed the result in a one-way `bot.archive`, and closed in good order. Between 1 and 6 of 20 archives happened, and nothing was logged.

**Cause.** An ended session resolved its answers only until every message had started. The one-way message had, with its argument still a promise.

**Fix.** It also waits for each answer that was an argument of a message that is to start. The same 30 s bound and warning apply.

**Cost.** If such an answer is a long poll's, the session's polls hear of its end 30 s later.

**Test.** `a_result_that_a_one_way_message_has_as_an_argument_outlasts_a_goodbye`, which fails without the fix. The finder's script now shows 20 of 20.
