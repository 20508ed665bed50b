# A manual that a newcomer can read

**The problem.** At 0645e641 `docs/` had 87,000 words by `wc -w`, the changelog 19,000 and the README 2,300. Each fix had added its sentence to the nearest page, so the rule that a newcomer needed stood among twenty that she did not.
The guarantees began with "never gives a wrong answer", while open bugs contradicted several of them. Some rules were stated twice, and had drifted: one page said that a reference with an expiry breaks at a move, and another that it follows. A test showed that it follows.

## The options

- **Shorten each sentence, and keep every fact in place.** The sentences were dense already. The protocol, whose rules must all stay, lost only a fifth, so that cannot halve a manual.
- **Give each fact one home, by who needs it.** This was chosen.

| A fact that | Lives |
|---|---|
| Anybody who does the task needs | In that task's page, after an example |
| Concerns one function's corner cases | In that function's API docs |
| A second implementation must obey | In `protocol.md` or `transport.md` |
| Is grano's own tuning, such as a window or a wait | Beside its constant |
| Says why | In this journal |

Most of the second and fourth kinds were in the code already, so the manual had been a second copy. What was missing there was added. The keys of a workload went to the benchmark's own page, beside the report's fields.

## The result

| Words | Before | After |
|---|---|---|
| `docs/` | 87,076 | 35,500 |
| Of those, the protocol and the transport | 23,655 | 15,800 |
| The changelog | 19,134 | 11,500 |
| The README | 2,338 | 850 |

The changelog keeps every upgrade step, and those are most of what is left of it.

## What it costs

- A reader who hits a corner case must open the API docs.
- A promise names the bugs that break it, so a fix must also edit `guarantees.md`. No test checks that, or the README's count of bugs.
- The protocol is still two fifths of the manual. It has 62 kinds of frame, and a specification cannot be shorter than its rules.
