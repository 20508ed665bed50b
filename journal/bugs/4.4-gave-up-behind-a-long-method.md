# A shutdown gave sends up after 5 s on a working link

A model testing the core found it. Its sends waited behind a method that took 7 s, and never ran.

The host told a leaving node that it was done once nothing had started for 5 s. It now does so only if no one-way message is left, and the leaver's own 60 s are the limit.
Calls keep the 5 s: their callers are told, and a client that has timed out should not take a minute to exit. `sends_behind_a_long_method_arrive_and_calls_are_not_waited_for` shows both.

The mend is in the host, so one that runs c7a24b3 still gives up. The systemd unit now allows 90 s.
