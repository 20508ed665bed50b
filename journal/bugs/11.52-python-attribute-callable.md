# 11.52: any holder could call a function that a Python instance held

**Found by** a model testing the clients and connectors, which saw it once.

**How it showed.** A lambda in an attribute could be called like a method.

**Cause.** Methods were looked for on the instance.

**Fix.** They are looked for on its class. JavaScript cannot tell such a field from a method that is written as an arrow, so its rule stays.

**Test.** `test_a_function_that_an_instance_holds_cannot_be_called`.
