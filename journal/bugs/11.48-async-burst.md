# 11.48: a burst to a method that awaits first breaks a client

**Found by** a model trying to break the clients' fixes.

**How it showed.** Of 300 one-way messages to a method that awaited and then worked for 100 ms, as few as 132 ran. The references broke in Node, Chromium and Python.

**Cause.** A turn's 10 ms count only each method's part before its first await. So one turn starts hundreds, whose second parts all run before the socket is served.

**Fix.** A turn starts one method, and each turn has its own pass of the event loop. That is not enough where the methods meet again, at timers that are due together or at one promise.
So Node serves the links before any callback once they are due, and Python has a thread that does so whenever the loop has moved on. `../clients-serve-between-steps.md` has the design, its costs, and what a page cannot do.

**Tests.** In `loops.ts`, for Node and Chromium, "a burst to a method that awaits first". For Node, "timers that are due together" and "methods that await one promise". For Python, `test_short_steps_in_one_pass_may_outlast_a_lease`.

**The rest is open.** In a page, methods that meet again at timers or at one promise still run together.
Their senders now [get a count](../senders-count-starts.md) of the messages that the break has taken. A page that was silent cannot vouch for any, so they are usually `unconfirmed`.

**How much of that is JavaScript's limit.** The methods that meet at one promise are: a page runs nothing else between microtasks. Those that meet at timers are not, since a core in a worker could be told between them that the page is alive.
Nothing less would do. A page can read a socket or a worker's messages only in tasks that wait behind the due timers, and shared memory needs cross-origin isolation, which a library cannot ask for.

**Bounding the burst does not help either.** A page could start only 16 one-way methods that have not ended, and then one every 250 ms. Steps that meet again would add up to 4 s at most, if each is that short.
But a method that sleeps for a minute still meets the 240 that started meanwhile if they wait for one promise, so the bug stays. And a page with a thousand open waits would take four minutes to start them. With a hard bound, a method that waits for a later message would hang.
