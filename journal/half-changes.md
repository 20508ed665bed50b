# No method saves another's half change

## The problem

An async `&self` method took 30 out of an atomic and waited. A reader ended meanwhile, found the state changed, and saved it.
After a restart the object held 370 of 400. Nine of the first ten tests in `tests/durable/halfway.rs` failed on b168c65. The
tenth guards against holding back too much.

The earlier reasoning was that a reply which shows a value must not leave before that value is saved. That cannot be had
together with whole changes, unless the reader waits.

## Options

None was timed, and those not chosen were rejected on paper.

- **Run async `&self` methods of saved objects one at a time.** A long poll would stop every reader.
- **Pause the object once a method has changed something and waits.** Nothing unsaved is ever seen. But a method that counts a
  visit and then calls a bot, which reads the object, would wait for ever.
- **Run the others on a copy of the last save.** The copy lacks the unsaved fields that methods signal each other through.
- **Save only the other method's difference.** It may have been computed from the half, and two changes to one number do not merge.
- **Refuse a change that spans an `.await`.** It is found only after it is made, and such programs are right when nothing overlaps.
- **Save nothing while a method is halfway.** Readers answer at once, and writers wait for one save together. Chosen.

## What that needed

**Whose change it is.** The state is hashed before and after each poll, under a lock, so one object's polls take turns. Without
the lock, a long poll that ran beside a writer could be taken for halfway and hold back every save.

**A moment to save at.** Under a stream of overlapping changes some method is always halfway. The object is then paused, for 40 ms
and twice as long each time, with 20 ms between pauses for the calls that the halfway methods may need.

**A limit.** A halfway method may wait for a writer's reply, which waits for it. A call through a third object does not show
that circle. After 10 s the writer's caller is told `OutcomeUnknown`, which is true and undoes nothing.

**Order.** A writer's messages wait for its save, and a halfway method's cannot wait at all. Where the two meet, the earlier
ones leave too, because order on a reference is a promise.

I first forgot that a stopped node drops the task that keeps the limit, which left the waiting callers with no answer.

A reader can still see a value that a crash or a panic then undoes. Only making it wait would prevent that.

Readers no longer answer at once, and no limit lets messages out: see [3.3](bugs/3.3-unsaved-changes-shown.md) and [3.4](bugs/3.4-messages-left-unsaved.md).
