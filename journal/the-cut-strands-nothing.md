# The cut strands nothing

## The problem

A hold lets references that follow go on taking one-way messages, and leaves those for the next home. That is a promise of a pass. But the cut could still deny passes for five reasons: a backlog, a running call, a late save, an unsent reply, and a second move.
Each turned one holder's slow call into seconds of other holders' lost messages, with no fault (4.906, and 4.920 to 4.924). Running methods also outlived the cut, beside the next home's instance (4.926).

## The options

| Option | Why not |
|---|---|
| Mend each of the five | Each earlier mend here had made the next bug. |
| Go back to serving whenever a pass would be denied | One long poll would then prevent every move. |
| Refuse one-way messages during the hold | It gives up what following is for. |
| Let a backlog of calls follow too | A recipient could overtake them at the next home. The host remembers only its last 1,024 hand-offs, so it cannot tell when that is safe. |

## The rule

**Calls can be told, and one-way messages cannot.** So the cut interrupts every call that is running, has an unsent reply, or could be overtaken, and goes back for any such one-way message. After that no reason is left to deny a pass, except at a stop whose grace is over.

A turn cannot be interrupted, so a hold that has had its 4 s starts nothing more, and cuts once the last turn has ended. It goes back if that takes over a second.

## Which methods end

Only those of *instances*, which the next home brings back: saved and restored objects, and those that the program has minted in hand. A first design dropped every method whose reference the cut ends. But an object that was only fetched through a share stays in service at its home, and would be left with half a change.

The first build had no one notion of an instance, and a tester found four holes at its edges (4.1000 to 4.1003). Now **an instance counts from the start of its making, ends with its term, and is never used again**. Any other object runs on, and only its callers are released.

A method listens for its own term's cut or end. Waking every task of the node, as the drop of outdated readers does, would miss a method that is just about to wait, and costs each tenant's move as much as the node is large.
The hand-over waits until it has been dropped, with no timer but in a stop. It first counted as a save, and so could cost a stop its passes.

The caller's answer is kept back when the method is dropped. If her reference follows she is told `Interrupted` at once. Otherwise she hears of the break when it comes, as she did before.

## What the note on the design had missed

- A restored object's `Drop` can write too, and ran whenever its last reference went. A move now drops those objects before it hands over.
- With no wait for replies, any reply of over a chunk would have been interrupted. So an unsent reply keeps the hold open, as a running call does.
- A stop must not wait for a departure as a drain does. Its destination may be silent, and nothing starts after a stop's cut anyway.
- A restore that was under way at the cut would make an instance after that. It is given up, and a pass that is shown after a cut is kept for the next home.
- Exports cannot stop following at the cut, since the last saves' replies carry some. They stop when the passes are made.
