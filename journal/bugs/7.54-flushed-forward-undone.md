# 7.54: a crash undid a flushed forward, and its sender's reference worked on

**Found by** a model reading the fixes of forwards.

**How it showed.** Alice sent a one-way message through a facet, and flushed. The target's home was cut off before it had saved the change, and a keeper took over. Her next message ran there, and nothing told her of the first. Sent directly, her reference would have broken.

**Cause.** A flush took the message out of its trail, so the break that came in place of its answer was ignored.

**Fix.** It stays in the trail until it is answered. A break in place of that answer breaks her reference. Her next forward waits for the answer if it goes to the same tenant on another node, or if the old route has broken.

At first a forward on a promise did not wait, if its facet had no gates. It now waits for the promise while she has unanswered one-way forwards on another far route.

**Cost.** Her reference also breaks if a target dies during a long one-way method that she has flushed.

**Test.** `no_forward_to_a_keeper_passes_a_flushed_one_that_its_home_never_saved`, and `nor_does_one_on_a_promise_of_the_keeper`.
