# OCapN's draft beside Endo's dialect

**The problem.** At `60651a3` grano failed all 24 tests of the public suite that apply to it. The draft had changed its hello, its keys and signatures, and `op:deliver` and `op:listen`. Endo had not followed, as of `566760c`.
The dialect was one setting for the whole endpoint, and its other value, `legacy`, served only an older revision of the suite.

**Options.**

| | |
|---|---|
| Speak only the draft | Endo is the one implementation that users are told to use. |
| One setting, as before | An operator would have to choose between the two kinds of caller. |
| A dialect for each session | Chosen. A hello's key shows its dialect, and a listener waits for the caller's hello anyway. |

Session identifiers and certificates cover keys as they are written, so a key keeps its dialect, and nothing else has to be passed around.
A dialler must speak first. It uses the setting, and tries the other dialect last, since an early refusal usually means crossed hellos.
A certificate in one dialect means nothing to a peer of the other, so such an object is relayed, as between two netlayers.

**Listen modes.** grano never shortens a promise to another peer's, so modes 2 and 3 are the same, and a resolver in mode 1 has nothing to hear. It is released at once.

**A wrong answer.** The draft makes every caller listen for shortening. So a peer must answer with a promise when the result has moved to ours or to a third party's, which Endo never does.
grano gave the caller that promise in place of the value. The suite does not try this, and a model found it by reading the draft. In that dialect a call now waits until such a promise has settled.
A certificate does not say whether it names an object or a promise, so a result that is a hand-off waits for its withdrawal too. Pipelined calls do not wait.

**Result.** 23 of 24 at the first run. The last was the suite's car factory, which now takes two arguments in place of a list. With the example changed, 24 of 24 in 20 runs of 20.
Endo's scripts for hand-offs, values and pipelining pass at `1fa6c22`.

**Left out.** The draft's text has since added a largest message to the hello. Neither the suite nor Endo sends it, so there was nothing to test against.
