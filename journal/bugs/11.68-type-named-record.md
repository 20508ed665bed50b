# 11.68: a generated TypeScript type did not compile

**Found by** a model testing the clients and connectors.

**How it showed.** An object's type was named `Record`, and returned a map.

**Cause.** Its interface hid TypeScript's own `Record`.

**Fix.** Such a name gets `Remote` in front, which is also the cost.

**Test.** `an_interface_hides_no_type_that_it_may_use`.
