# Idling abandoned a promise that the object had returned

A model testing the Rust library found it. The object kept a `Resolver`, nobody held the object, and after 20 s it left memory with it.

Only unanswered calls counted as owed. So now does each promise that the object's code has made, until it is resolved or nobody holds it. `an_object_that_owes_a_promise_stays_in_memory` shows both.
