# 4.361: a move loses a live holder's messages on a bad path

**Open, and not traced.** Seed 17 of the simulator's `every_accepted_send_starts_under_pauses_long_paths_and_loss` loses two accepted one-way messages. That test has round trips of up to 0.6 s, 10% loss and one pause of up to 3 s, so no holder is away for 4 s.

It passed when [the lulls went](../moving-without-a-lull.md), and has failed since other changes were merged. The test is right, and has not been changed.

**A guess.** The move's 4 s count the round trips and the repair of losses as silence, so a pause of 3 s uses them up. Or the hold closes while a message on an answer is on its way. The log at `debug` says which sender is awaited, and for how long.
The wait should then leave out a few of the link's round trips, or run only while the link itself is silent.
