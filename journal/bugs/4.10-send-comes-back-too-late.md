# A shutdown dropped sends that another node's answer sent back

A model testing the library found it: `directory.get(name).oneway().put(..)` and `shutdown()` delivered 0 of 5 if the directory named an object of the stopping node.
So did a send on the result of a call on a listener that had come in through a ticket.

The node waited for such an answer only in its last step. By then it started no methods, and the ledger's term had ended, and with it the listener's gate.

A node that hosts any object now waits in its first step while a one-way message rides on a promise from elsewhere.
`a_send_arrives_on_another_nodes_answer_that_names_an_object_of_this_node` shows it.

Cost: that wait, of up to 40 s, comes before the hand-over. If the other node is silent it lasts a lease, and not 5 s.
