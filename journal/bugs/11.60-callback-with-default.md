# 11.60: a holder could call a Python instance's callback if its field had a default

**Found by** a model trying to break the clients' fixes.

**How it showed.** A dataclass's field defaulted to a lambda. A holder called that name, and the instance's own function ran.

**Cause.** 11.52's fix took the names from the class, but the functions from the instance.

**Fix.** A name that the instance overrides is no method.

**Test.** `test_a_field_is_no_method_though_its_default_is_a_function`.

**A regression.** That also hid a method which its instance wraps in a cache, as a tester found. Now only a declared field, or a default of another name, is hidden. The test is `test_a_wrapped_method_stays_and_gets_its_none`.
