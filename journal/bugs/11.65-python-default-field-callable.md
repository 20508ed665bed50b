# 11.65: a holder could call a Python field that still had its default

**Found by** a model testing the clients and connectors.

**How it showed.** A dataclass had `clean_up: Callable = shutil.rmtree`. A holder called that, and deleted the bot's folder.

**Cause.** 11.60's fix hid a field only if its value differed from the default, and its test tried only that case.

**Fix.** The value no longer matters. A name is a field if the class that defines it also declares it, or if the instance holds it. Only an instance's wrapper of a real method stays.

**Test.** `test_a_field_is_no_method_though_its_default_is_a_function`, which now has the default too.
