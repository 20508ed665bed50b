# 0.6.0, measured

Both builds have fat LTO: `--release` for 0.5.0 (49412323), and `dist` for 0.6.0. Neither is profile-guided. They took turns on a 32-core AMD EPYC virtual machine, three runs each, and **each cell lists its three runs in order.** None was dropped or repeated.
[The runs on 500 machines](where-the-time-goes.md#the-release-beside-050) have their own entry.

## Calm loads and small cases

The new build is 4db86e78, which lacks the last fixes. The seeds are 56101 to 56103. `brindlewood` and `federation` ran with `--set duration_s=25 --set cert_ttl_s=5`.

**Only the first pair is a fair one.** The machine's host took over 2,000 s from one run of each build. The last run lost little, but every small case in it was slower than in that build's first, by up to three fifths.

| | 0.5.0 | 0.6.0 |
|---|---|---|
| The cores waited for their host, s | 9; 3; **2,127** | 7; **2,635**; 19 |
| `brindlewood`: bystander errors | 0; 0; 0 | 0; 47,197 (invalid); 0 |
| Its share p99 excess, ms | 3.2; 2.8; 5,308 | 2.8; 2,392; 10.8 |
| Its call p99, ms | 3.5; 3.3; 5,308 | 3.3; over 1% failed; 8.6 |
| Its cores | 7.2; 6.5; 14.5 | 6.7; 10.8; 8.6 |
| Its MiB | 2,981; 2,926; 3,063 | 3,052; 3,174; 3,048 |
| `federation`: bystander errors | 0; 0; 32,375 (invalid) | 0; 673,037 (invalid); 0 |
| Its share p99 excess, ms | 3.5; 3.6; 10,093 | 3.6; over 1% failed; 10.1 |
| Its call p99, ms | 59; 59; 9,699 | 59; over 1% failed; 60 |
| Its cores | 8.5; 8.7; 12.9 | 8.4; 10.4; 10.2 |
| Its MiB | 3,113; 3,115; 3,374 | 3,319; 3,747; 3,297 |
| `rush-hour`: bystander errors | 6; 2,940; 4,348,143 (invalid) | 0; 7,459,968 (invalid); 0 |
| Its violations | 0; 0; 0 | 0; **93**; 0 |
| Its share p99 excess, ms | 942; 94; over 1% failed | 36; over 1% failed; 55 |
| Its worst second, ms | 4,030; over 1% failed in both others | 104; over 1% failed; 934 |
| Its cores | 10.6; 9.7; 13.4 | 8.0; 10.9; 10.6 |

| Thousands a second | 0.5.0 | 0.6.0 | The first pair's ratio | The medians' |
|---|---|---|---|---|
| `call` | 1,087; 1,028; 252 | 945; 1,011; 776 | 0.87 | 0.92 |
| `call --in-flight 64` | 266; 404; 146 | 659; 704; 405 | 2.48 | 2.48 |
| `call --in-flight 1 --caller tokio` | 12; 12; 1 | 15; 15; 10 | 1.31 | 1.31 |
| `oneway` | 1,137; 1,196; 429 | 1,388; 1,306; 786 | 1.22 | 1.15 |
| `share` | 137; 111; 62 | 154; 155; 60 | 1.13 | 1.39 |
| `share --in-flight 64` | 89; 103; 30 | 103; 101; 64 | 1.16 | 1.14 |
| `create` | 180; 283; 76 | 292; 99; 114 | 1.62 | 0.63 |
| `local` | 1,108; 1,173; 444 | 1,159; 739; 729 | 1.05 | 0.67 |
| `cores --size 1` | 472; 537; 206 | 790; 312; 329 | 1.67 | 0.70 |
| `cores --size 4` | 1,220; 1,146; 579 | 1,513; 731; 816 | 1.24 | 0.71 |
| `tenant --size 4` | 1,400; 1,537; 524 | 1,511; 786; 962 | 1.08 | 0.69 |
| `save` | 57; 82; 32 | 95; 32; 34 | 1.66 | 0.60 |
| `mint` | 26; 22; 12 | 35; 15; 16 | 1.35 | 0.72 |
| `open` | 44; 41; 18 | 53; 22; 24 | 1.19 | 0.59 |

In the first pair only `call` is slower, and the calm loads take the cores that they took in 0.5.0, where the goal was three quarters. By the medians eight more cases are slower, so [10.301](bugs/10.301-small-cases-are-slower.md) stays open.

**The kind of those 93 violations was not kept.** To find out, 944726eb ran `rush-hour` with that seed and a million objects, on four cores that builds also used. It issued a quarter of its load, and had 353 violations, all of P4.
The eight that were noted are objects that were freed 60 to 73 s after their last holder let go, which is [10.2](../README.md#hangs-and-outages). So the 93 probably were too. 0.5.0's starved run had none.

## The bad minute

The new build is c352eaac, with seeds 56111 to 56113. The waits are of a whole turn, which also had the small cases, and for 0.6.0 `big-tenant`. [The manual](../docs/performance.md#a-bad-minute) plots each second's p99.

| | 0.5.0 | 0.6.0 |
|---|---|---|
| The cores waited for their host, s | **433**; 7; 1 | 85; 24; **1,490** |
| Valid | No; yes; yes | Yes; yes; no |
| Violations | 0; 0; 0 | 0; 0; 0 |
| Bystander errors | 1,806,186; 11,392; 278,389 | 0; 0; 7,739,243 |
| Their broken references | 0; 15,678; 0 | 0; 0; 0 |
| Share excess, median, ms | 39; 4.5; 4.5 | 11.9; 9.7; 3,801 |
| Its p99 | Over 1% failed in each | 72; 41; over 1% failed |
| Its worst second | The same | 672; 283; over 1% failed |
| Tickets answer, s | 5.8; 5.0; 5.0 | 2.8; 2.8; 5.1 |
| Victims recover, s | Not seen | 13; 12; not seen |
| Cores, over the whole load | 17.5; 17.1; 16.9 | 12.8; 12.8; 14.8 |
| `big-tenant`: valid; errors | Not run | Yes, 0; yes, 0; no, 3,094,467 and 15,848 broken references |
| Its share p99 excess; its worst second, ms | | 53, 70; 52, 75; over 1% failed |
| Its cores | | 8.2; 8.2; 9.0 |

- **In its two valid runs `big-tenant` met its goals,** which it had not done before [backlogs were mended](backlogs-that-keep-themselves-up.md).
- In the two valid runs of `bad-minute`, every second over 100 ms came after the dead node's return.
- **Between the kill and the return, 0.5.0 is the quicker,** with a p99 of mostly 8 to 20 ms against 19 to 47. Its calm seconds are quicker too. That fits what [the stride](stride.md) costs.

## Beside Erlang

Erlang/OTP 29.0.1 ran just before each of those runs of c352eaac, with one scheduler for each party, `delay_send`, and no encryption or signatures. The goal was twice its rate.

| Thousands a second | Erlang | 0.6.0 | Ratio |
|---|---|---|---|
| `call`, beside 1,024 in flight | 391; 584; 627 | 584; 1,078; 1,041 | 1.5; 1.8; 1.7 |
| `call --in-flight 64` | 224; 332; 362 | 422; 755; 713 | 1.9; 2.3; 2.0 |
| `oneway` | 727; 1,118; 1,256 | 883; 1,503; 1,383 | 1.2; 1.3; 1.1 |
| `share`, beside the better of 64 and 1,024 in flight | 69; 99; 97 | 95; 164; 164 | 1.4; 1.7; 1.7 |
| The same, beside Erlang's shares of one object | 179; 242; 288 | | 0.5; 0.7; 0.6 |
