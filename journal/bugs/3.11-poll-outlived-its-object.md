# A long poll hung when its saved object moved, was deleted or was unloaded

A model testing the core found it. The poll's reference had broken, posts went to the new instance, and it got neither a reply nor an error.

`caller_gone`, which also ends a `Reply::later`, watched only grants and membranes, and not the gate that ties a reference to one instance. It now watches every gate that the call came through,
but those that it closed itself. That also reaches async methods, and facets that stand on the object, which failing the outbox's replies would not.

`a_long_poll_ends_when_its_object_is_deleted_or_unloaded_or_moves` and `a_late_answer_that_deletes_its_own_object_goes_on` show it.

A promise whose `Resolver` was in the old instance went on waiting, for as long as anyone kept a broken reference to that. An object that has made a promise now has its state dropped once its gate has closed.
Breaking the promises themselves would also have hit those that a task is about to resolve. The first test covers it.
