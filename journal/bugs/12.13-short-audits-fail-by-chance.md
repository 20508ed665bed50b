# 12.13: the short audits failed by chance

**Found by** CI, which refused a commit that had passed it twice elsewhere. A model then ran each short audit 20 times on a loaded machine, and counted everything that they need to have happened.

| How it showed | Cause | Fix |
|---|---|---|
| `meetings_audit` had no violation, and "no links of strangers that ended with no storm". | They were counted only for a stranger whose whole random life fell in the first 5 s. | They are counted after each meeting. Twenty runs then had 7 to 19. |
| Two of its 20 runs had an `Order` violation. | A host skipped a call 1 or 8 ms before its deadline, which the protocol makes early by the way back. The checker allowed that only if the caller recorded her error, and she had just been killed. | It also allows it if she has no answer, and her kill or stop began within a second of the deadline. |
| One of 20 runs of `short_audit` had no reference that "went on after a shed call, until their host's death", and another had one. | The kill had to find a call open on such a reference. | A call that follows a gap is never answered. That makes the load a little harsher. |
| Three of its runs had only one successful move, and it needs one. | A storm of 12 s can defeat every move. | If so, the audit waits for the first move after the storm, which must succeed. |

No seed, rate or fault changed, and each audit needs all that it needed.

**Wrong guess.** We took two passes of CI to show that it was steady.
A model that reviewed these changes found two too lax at first: any later death excused a skipped call, and any move within 60 s would do.

**Test.** `a_killed_callers_call_may_be_passed_only_near_its_deadline` plants a skip that is too early, one with another error, and one whose caller is killed only later.
