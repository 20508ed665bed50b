# Keepers claim their ledger

## The problem

A home with an old folder learns of [later keepers](former-keepers.md) by asking its fleet. That had three holes, and in each the question passed with no answer:

- A first start did not ask ([2.987](bugs/2.987-empty-home-founds-again.md)).
- With no fleet file nobody could be asked, so nobody was silent ([2.1161](bugs/2.1161-no-fleet-file-passes.md)).
- The fleet file was as old as the folder, and named no real keeper ([2.1160](bugs/2.1160-force-deposes-unlisted-keepers.md), [2.1162](bugs/2.1162-restored-home-misses-unlisted-keepers.md)).

## A first start

Take five nodes, of which the last two are silent. They may be a new fleet's last to start, or the real keepers. The first three have the same files and hear the same in both cases. So either a new fleet waits, or an empty ledger can be served. It now waits, for all but one of the other nodes.

| Option | Why not |
|---|---|
| `grano init` leaves a mark that the first start uses up | The safe copy of the folder has the mark too. |
| Ask, and go on after some seconds | It rests on silence, though these nodes are known. |
| Ask only the seeds, which hear of each replacement | A replacement would need the seeds, and they can be rebuilt too. |

That would have kept a node from being added while two are dead, which is when one is needed. But `fleet add` has just made its key, and tells both keepers so. They keep that in memory only, where no old folder can bring it back. If one restarts first, the new node asks everybody.

## Nodes that the folder does not know

The home cannot ask them, so they must speak. A keeper whose ledger its home does not serve tells that home so twice a second. The home takes that as an answer to its question, and lets 3 s pass from its start before it concludes.

| How the home knows a real keeper | Why not |
|---|---|
| Anybody who calls about its ledger | A stranger could keep it from being recovered, or be named to the operator as its keeper. |
| The history's name | Anybody may ask for that. |
| A signature in each membership | It changes Raft's records, and existing members have none. |
| **A secret that the home derives from its key, and writes once to its ledger** | |

Every member has the secret, and an empty home can derive it. A claim shows a hash of it with the keeper's own key, so nobody else can use one.

The 3 s are a timer, and nothing else can be had. A home that knows no real keeper, and hears from none, has the very files and messages of one whose fleet never grew.

## Costs

A first start in a fleet takes 3 s, and a call to each node. So does a force or a start beside an empty keeper, if it comes that soon. A fleet of five or more does not serve while two of its nodes have never started.
