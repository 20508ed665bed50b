# Finding local holders, and bounding stock objects

Neither choice was timed. Each was made from the code, and only the chosen design was built.

## Who holds an object on its own node

`grano retention` read only the export tables. For a document that a bot on the same node kept, it listed nobody.

| Option | Verdict |
|---|---|
| Ask the cycle collector | It forgets objects whose references cannot form a cycle, such as a bot that holds a share. |
| Keep a list of every object | Complete, but every object would pay for a report that is seldom asked for. |
| Walk from the exports, OCapN's tables and the saved objects in memory, through `Trace` | Chosen. It costs nothing until asked. It cannot name a task or a variable that holds a reference. |

The old report had a bug. It took an object's read lock to learn its type, and did not wake a write that had met that
lock, so the object could stall for good. The first test of the fix passed without the fix, because the cycle
collector's own visit woke the write. The test now uses a type that the collector ignores.

## How much a ticket holder can store

| Option | Verdict |
|---|---|
| A quota on every saved object, checked when it is saved | By then the method has run, so a refusal must unload the object and break every holder's reference. |
| A quota for each tenant | The holder of one share could stop all that tenant's other objects. |
| A limit on each stock object, checked before the change | Chosen. Only operators create objects, so the node's total is bounded too. Users' own types are not covered. |

The count is rebuilt after loading, so the stored form did not change.
