# Promise 4 when nodes fall seconds behind

## The problem

On a slow machine `grano bench` reported objects that outlived their holders by 61 to 64 s, and others that were freed before their holders let go.
`storm` with 1% loss and 2 million objects, on four cores, showed both at b168c65: 163 violations.

Two more runs kept every claim, each share and receipt, and each link's end. Every violation was then matched with that history.

| Run | Early | Of those, dropped on arrival | Late | Of those, with a call by token or made again for one |
|---|---|---|---|---|
| `cert_ttl_s = 30` | 182 | 182 | 68 | 67 |
| `cert_ttl_s = 10` | 888 | 888 | 5 | 5 |

The checker was wrong both times. The runtime was not changed.

## Early: a failed hand-off passed for a holder

A recipient who dropped a reference on arrival claimed that it had worked until then, if no fault touched the share's *scheduled* time. He never looked at it.

- Object 8:94484 was shared and dropped at 143.1 s. Its certificate expired at 153.1 s and it was freed at 153.4 s. Bob's method ran at 157.8 s.
- Object 2:68936 lost its holder's link at 55 s and was freed at 77.9 s. A share that was due at 28.8 s was sent at 104.9 s, with the broken reference.

Neither had a live session or an unexpired hand-off, and the recipient had an error, as promise 3 allows. A pause of 3.5 s with `cert_ttl_s = 1` shows the same on every run, and is now a test.

Now only a reference that is settled and unbroken counts as held. Any other pins its object for half a certificate's life from the real time of sending. While nodes keep up, that is the same instant as before.
Calling the reference would also have told, but it would have changed the workload. Claiming nothing would have let a real early free pass, which a plant now checks.

## Late: a token's opener was not a holder

The 60 s ran from the last call by token, or from when the object was made again. But the opener holds it until the reply has been handled, and on a node that is 20 s behind that is 20 s later.
Object 3:139072 was made again at 24.8 s and never called. It was freed at 87.4 s, which is 32.5 s of lingering after the links to node 2 broke at 55 s. That node was paused from 45 s.

Now an opener claims when it begins and when it lets go. It cannot know which instance it holds, so it names the original, and the audit matches by time.
Naming the instance in the reply would miss the openers who get no reply, and those were the late ones. A flat allowance for tokens would have hidden real lateness.

## Afterwards

| Run, on two or three cores | Violations | Slowest reclaim | Late by the old rule | Their slowest, by the old rule and the new |
|---|---|---|---|---|
| `storm` | 0 | 49.0 s | 157 | 75.3 s, 41.8 s |
| `storm`, `cert_ttl_s = 10` | 0 | 31.1 s | 87 | 74.0 s, 21.8 s |
| `rush-hour` | 0 | 39.6 s | 0 | |

Counted from their openers, those objects went within the runtime's own bound of 1.25 leases plus a certificate's life. These are single runs on a shared machine.

## Wrong guesses, and what is left

- A certificate that the checker did not know of would explain 62.5 s very well, as 30 s of holding and 32.5 s of lingering. None was found.
- A holder might drop a reference after its host has ended the session, and before it hears of that. No such case appeared, even with one node stopped for 18 s unannounced. The checker would still report one.
- One late object had no trace of a token. It was freed 32.5 s after a link's end, as if an opener had held it without a call. Openers left no record then, so that is unproven.
- Long jobs on a starved node can make frees really late. With generators whose jobs issued 8,192 arrivals, 18,363 objects with a lost holder were over 60 s late; those traced were freed 77 s after their holder's kill.
  The likely cause is that sweeps and disposal get their turns by the job and not by the clock. That is not mended, and the checker reports it.
- A release waits in its sender's backlog. If that sender then dies, the wait adds to the 42.5 s: one object took 50 s. A backlog of 18 s would break the promise, and the checker would report it.
