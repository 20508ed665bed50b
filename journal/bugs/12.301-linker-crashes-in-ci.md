# 12.301: CI's scheduler crashed the linker

**Found by** CI at 297b12da, where `rust-lld` ended with a segmentation fault while it linked `clap_derive`. The same tree had passed before.

**The cause.** The scheduler moves builds to whichever cores the tests leave free. The linker asks how many cores it has more than once, and we take it to size its tables by the first answer and its threads by a later one.
We linked one library 60 times on four fixed cores, with no failure, and 60 times while its cores changed between 4 and 24 every 2 ms. Eight of those crashed.

**The fix.** The scheduler leaves a linker where it is, which lasts a few seconds. `--threads` would have done too, but cargo gives no flags to the macros that it links for a WebAssembly build. `test_a_linker_is_not_moved` fails without the fix.
