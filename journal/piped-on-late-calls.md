This entry's code is not on main, except for fixes that an entry in `bugs/` carries over. It is in commit 832e36d.

# What becomes of a call that is piped on a late one

## The problem

A caller that timed out forgot its question, and failed everything that was piped on it. The host knew nothing of that. When its method returned, it ran the piped calls, whose callers had no deadline and had been told that they failed.
The simulator had been taught to excuse this.

## Options

| | Why not |
|---|---|
| Keep the question until the method answers | The piped calls wait for a method that may hang, and a call that has timed out keeps its caller's quota. |
| Cancel each piped call | One that has started is told that its caller has gone, which is false. One-way messages cannot be cancelled, and would still run. |
| Forget the question, and let the host fail each piped call | The host may have declined them already, silently, and only the question's answer says so. |

## The choice

The caller sends Finish behind its Cancel. A host whose method is still running fails the question at once, which declines what was piped on it by the usual rule. If the answer had already been adopted,
the piped calls run and get their own answers. So only the host says whether they ran, and it does so within a round trip.

The question stays only while a call that was piped on it waits. Each knows its parent, so a chain that times out as a whole leaves nothing, even at a host that never answers.

The simulator now lets a call time out and still run only if its own caller gave up on it.
