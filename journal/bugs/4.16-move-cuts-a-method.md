# A planned move cut a started method in half

A model testing the core found it. Another node called `async fn transfer(&self)`, which saved a debit, slept 1.5 s and saved a credit. `grano drain` left only the debit. A shutdown let it end.

The move counted only saves and one-way messages from within the node. Now each method that starts under a tenure is counted until it ends, late answer included, and gets a shutdown's 4 s.
`a_move_lets_a_method_end_that_another_node_has_called` shows it.

Cost: a long poll holds other nodes' calls for 4 s before a move, as it does before a stop. Each call through a ticket changes a shared counter twice, which was not measured.
