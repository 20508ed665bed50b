# Text that Endo misreads

## The problem

Some map keys and symbols made Endo clients wait for ever. `endo/values.mjs` tried 29 awkward names as a key, a symbol, a tag and a
string. 17 of the 116 hung, and 9 arrived changed with no error: the key `__proto__` vanished, and a leading U+FEFF was dropped
from symbols, tags and strings. Four more failed because Endo would not send the name, which the script now percent-encodes.

## The choice

Those 26 fail their own call, and the other 90 arrive unchanged. I expected every name on `Object.prototype` to fail, but `toString`
and `valueOf` work under Endo's default hardening, so they are still sent.

The check is made where a session sends, not where a payload is unpacked. Unpacking also serves values that come in, and grano can
read those.

Escaping such keys was not tried: the receiver would not know to undo it. Nor does a one-way message that fails the check end the
session, as one that finds no room does. Whoever can append a line to a document could then cut off all its subscribers.
