# 10.15: `rush-hour` broke promises and references on a machine that was short of CPU

**Found by** a model timing this round's fixes. Three runs of 041c74f had 78,923, 30,519 and 0 violations, and up to 7,155 broken references. c7a24b3 had none. The kinds of violation were not kept.

## In the node

A busy node starved some kinds of work, so it lost its ledger and freed objects late.

| Cause | Fix |
|---|---|
| Packets and hand-offs left a backlog one job in each turn. | A backlog gets as long as the rest of the turn, up to 32 ms. |
| A sweep of a mailbox could take that job every time. | It is no job by itself. |
| Slices of long work took the only step of the replies. | They take one from the hand-offs, which have two. |
| The node's own peer, which answers heartbeats, waited for every tenant. | It waits behind four at most. |
| A dead holder's objects got one job in each round of the tenants. | Peers with many objects to free have a line of their own. |

**Tests.** `a_backlog_of_jobs_gets_as_long_as_the_rest_of_a_slow_turn` in `grano-runtime`, and the last four in `grano-vat/tests/short_steps/shedding.rs`.

## In the benchmark

With those mended, a run beside a build still reported 477 broken references, and 335 objects "freed at -86384.229 s, though held until -86384.226 s". Those times are in setup. In another such run no link and no leadership had ended.

- Setup counted any failed `create_many` as a broken reference, even if the reference worked. Such a failure now counts as an error, which fails the run too.
- Its retry drops objects. Until the load began each process kept time from its own start, so a host that had started later seemed to free them early. Nodes now take the supervisor's clock.

**Test.** `a_step_of_setup_that_is_refused_is_an_error_and_breaks_nothing`.

**Wrong guess.** That the breaks in setup were lost ledgers.

## Runs

Seed 1, on a shared machine. Every run was invalid, since the load does not fit.

| Build | Cores | Violations | Broken references | Errors |
|---|---|---|---|---|
| The node's fixes | 6 | 0 | 0 | 849,278 |
| The same, beside a build | 6 | 335 | 477 | 535,545 |
| And one clock | 3 | 0 | 0 | 702,277 |
| c7a24b3, at the same time | 3 | 103 | 12,430 | 611,911 |

**Cost.** In that pair, 15% more operations were refused and 10% fewer messages delivered. While a backlog lasts, a hand-off may wait up to 32 ms longer for its turn.
