# A call overtook a message on a promise whose resolution was held

A model testing the core found it. A saved object sent a one-way message on its own promise. While one method was halfway, a second resolved the promise to a log,
and a third called the log before an `.await`. That call came first, 3 times of 3, with no fault.

The resolution was held for the save, so `Lanes` saw a pending promise and an object that had nothing to do with each other. The same mistake let a message on the promise
pass a held one for the object, and it reached through chains of promises.

A promise now notes the target of a held resolution, and `Lanes` compares where references lead (`destination.rs`). The note is on the promise, and not in `Lanes`,
because a resolution can also wait behind an earlier save, which `Lanes` never sees. A held resolution counts as a message for its target once the promise has had any.

Counting every held resolution would be simpler. But a halfway method that awaits a call to that object would then fail after 10 s, with no message to overtake.

`a_promise_and_what_it_was_resolved_to_keep_one_order` shows it: seven of its eight orders were wrong.
`a_held_resolution_holds_up_no_message_unless_one_waits_for_the_same_object` covers an unused promise and a circle.

**Cost:** if messages do wait on the promise, whoever sent them, such a call now waits for the save, and a halfway method that awaits it gets `Cancelled` after 10 s. Each held resolution takes one more allocation.
