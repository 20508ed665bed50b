# A move dropped the tail of a backlog of over 40 s

A model testing the core found it. One object passed each message of a long backlog on to a second, and a drain dropped 18 of 102. With one object, the last method was cut short.

To end circles, the move ignored whatever arrived after 40 s, and after 50 s it waited for no running method. It now goes on in rounds, each of which works off what was queued when it began.
It gives up 10 s after the eighth. A circle uses them all, and a pipeline one or two for each stage that is still behind.
`a_move_works_off_a_backlog_of_minutes_and_what_that_passes_on` shows it, and `a_move_gives_up_on_messages_that_go_round_in_a_circle` keeps the bound.

Cost: a circle holds a move for 50 s and eight laps. A chain that needs more rounds than that is taken for a circle.
