# 11.901: a holder could call the functions that a library had put in a hosted object's fields

**Found by** a model reading the manual for the faults that it admits, and shown by one testing the suspects.

**How it showed.** A listener's base class bound its methods in its constructor. The holder read a token and deleted a file.

**Cause.** Every function in an own field was offered. A hosted Python module offered what it had imported.

**Fix.** Nothing says which constructor has filled a field, so an instance's fields are offered only if all its classes are exposed. A field that shadows a method counts as that method. A module offers what it defines, or its `__all__`.

TypeScript's `private` leaves no trace at run time, so it still hides nothing.

**Test.** `strangers.test.ts`, and `test_a_module_offers_nothing_that_it_has_imported`.

**Cost.** A class whose methods are arrow functions in fields must call `expose` on itself. Until then their calls are `Invalid`, and say so.
