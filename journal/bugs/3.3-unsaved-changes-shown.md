# Replies and long polls showed changes that were never saved

A model writing programs as a user found the reader, and models testing the library and recording a cluster found the polls. There were three ways:

- A reader answered while an async `&self` method was halfway. It now waits with the writers: `readers_show_no_half_change_and_save_nothing`.
- An async `&mut self` method woke a poll and then waited. It now counts as halfway, since its changes cannot be looked at while it has the object:
  `a_long_poll_waits_for_an_async_method_and_does_not_hold_it_up`.
- A method woke a poll and panicked. Every unfinished `Reply::later` of that instance now fails: `a_promise_and_a_long_poll_show_nothing_that_a_panic_undid`.

My first design polled late answers while a method was halfway, and held what they sent. On paper that stalls a plain program: the late answer calls a shop, the method then awaits
a call to the same shop, and that may not pass the held one. So they are not polled meanwhile. When the change is saved the object is paused until each has had its turn, or a stream of methods would starve them.

Failing only the late answers that the panicking method woke would not do. One that is busy reads the change from its channel afterwards.

Cost: a halfway method that reads its own object through another waits 10 s and gets `TimedOut`. A direct call is answered at once (`a_method_that_is_halfway_can_call_its_own_object`).
A panic that undoes a change also fails late answers that never looked at it, unless they only forward another call's.
