# 7.12 `grano call` misread an alias, and was slow to give up

**Found by** the model that wrote the command, and one testing the clients.

**An alias of `String`** was read as JSON, so `greet 42` was refused. A description gave each type as it was spelled. The host now asks the compiler, and gives the plain name for `String`, `Bytes` and `Ticket`.
The test is `numbers_keep_every_digit_and_an_alias_of_text_is_text`.

**A silent address** took 20 s, while the error said 15. The cause and the fix are those of [7.14](7.14-timeout-does-not-end-the-command.md).
