# 11.70 and 11.71: what an instance holds under a method's name

**Found by** a model testing the fix of 11.65.

**How it showed.** A Python class had a stub `clean_up`, and its instance stored a real callback under that name. A holder could call the callback (11.70).
The other way round, a method that its instance had wrapped in a cache vanished if a base class annotated its name (11.71).

**Cause.** The client guessed from names and annotations whether the class's function was only a default.

**Fix.** One rule about the values: an instance's value is callable only if, inside all bindings and decorators, it is the class's own function.

**Tests.** `test_a_callback_that_replaces_a_method_cannot_be_called` and `test_a_wrapped_method_stays_though_a_base_class_annotates_its_name`.
