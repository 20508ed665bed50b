# A writer's messages left unsaved behind a halfway method

The documents admitted it, and a model that listed the promises counted it. After 10 s, or as soon as the halfway method sent anything, the waiting messages left with no save.
The writer was told `OutcomeUnknown`, which says that its reference is broken.

No limit lets output out now. After 10 s the replies fail with `TimedOut` and no data, and the messages stay. A halfway method's own message passes them unless it is for the same object,
or hands that out. Then it waits too, and a call fails with `Cancelled` after 10 s. `calls_that_wait_too_long_fail_with_no_data_and_messages_stay_until_the_save` shows it.

The plan was to fail every held call at the limit. But a method that has ended is waiting for nothing, and its change will be saved: failing its call would keep a debit and drop the payment.

Cost: a halfway method that awaits a call to an object which a writer has just sent to fails after 10 s, where it used to take the writer's message out unsaved.
