"""What a hosted object's holders can call, and with which arguments."""

import inspect
import sys
from collections.abc import Callable
from functools import cached_property, partial, partialmethod

from ._errors import Invalid


class Method:
    def __init__(self, name: str, function: Callable[..., object]) -> None:
        self._name = name
        self._function = function

    def bind(self, values: object) -> Callable[[], object]:
        """A newer caller may pass `None` for parameters that it lacks. Anything else would be lost."""
        if not isinstance(values, list):
            raise Invalid("the arguments are not a list")
        least, most = self._counts
        if len(values) < least:
            raise Invalid(f"{self._name}: too few arguments: it takes {least}, not {len(values)}")
        if any(value is not None for value in values[most:]):
            raise Invalid(f"{self._name}: too many arguments: it takes {most}, not {len(values)}")
        return partial(self._function, *values[:most])

    @cached_property
    def _counts(self) -> tuple[int, int]:
        try:
            # A decorator may add or take arguments, so what it wraps says nothing.
            parameters = inspect.signature(self._function, follow_wrapped=False).parameters.values()
        except (TypeError, ValueError):
            return 0, sys.maxsize
        positional = [it for it in parameters if it.kind in (it.POSITIONAL_ONLY, it.POSITIONAL_OR_KEYWORD)]
        has_rest = any(it.kind == it.VAR_POSITIONAL for it in parameters)
        return sum(it.default is it.empty for it in positional), sys.maxsize if has_rest else len(positional)


def methods_of(hosted: object) -> dict[str, Method]:
    """A function that an instance only holds, such as a callback, is no method of it."""
    owner = hosted if inspect.isclass(hosted) or inspect.ismodule(hosted) else type(hosted)
    return {
        name: Method(name, getattr(hosted, name))
        for name, member in inspect.getmembers_static(owner)
        if name[:1] != "_" and _is_method(member)
    }


def _is_method(member: object) -> bool:
    """A decorator such as `functools.cache` makes one that is no function. A property is none."""
    is_decorated = callable(member) and inspect.ismethoddescriptor(member) and hasattr(member, "__wrapped__")
    return inspect.isfunction(member) or isinstance(member, classmethod | partialmethod) or is_decorated
