# 7.9 `grano call` changed numbers

**Found by** a model testing the clients.

**How it showed.** 931.7299906672035 arrived as 931.7299906672037. An integer beyond 64 bits arrived as a float, and as a result it made the command panic after the method had run.

**Cause.** Arguments and results went through serde_json's tree, whose floats are parsed inexactly by default, and whose integers have 64 bits.

**Fix.** Numbers are parsed from their own text, and results are written straight from the value. The feature `arbitrary_precision` would have changed serde_json for every program that links the command.

**Test.** `numbers_keep_every_digit_and_an_alias_of_text_is_text`.

**Cost.** An integer beyond 64 bits no longer turns into a float. Write `1e20` for one.
