# What 0.5.0's fixes cost calls and shares

Shutting senders and marking forwards both touch the path of every message, so they were timed against 0.4.0.

`grano bench micro CASE`, built with `--profile quick`, on an otherwise idle virtual machine with 32 AMD EPYC cores. The two commits ran in turn, three times each. Each cell has every run, in thousands a second.

| Case | `5236d931` (0.4.0) | `ced50a2e` |
|---|---|---|
| `call` | 466, 880, 739 | 615, 563, 959 |
| `oneway` | 1,091, 1,295, 1,219 | 1,235, 1,176, 1,263 |
| `share` | 88, 86, 146 | 144, 123, 128 |
| `folder` | 826, 756, 829 | 873, 924, 677 |

The median of `call` is 17% lower, and that of `share` 45% higher. But the ranges overlap in every case, and one commit's runs differ by up to 89%, so these show no change either way.

That commit lacks the later fixes of 4.56, 4.63 and 4.66. `8900be2c` has them. `grano-instructions`, in a release build, counts these for one operation:

| Operation | `5236d931` | `8900be2c` |
|---|---|---|
| `call` | 11,966 | 12,087 |
| `oneway` | 7,672 | 7,648 |
| `share` | 74,454 | 74,425 |
| `create` | 36,146 | 36,383 |
| `local` | 5,086 | 5,130 |

Not measured: forwards, the clients' calls a second, and a move's pause with many sessions.
