"""What a hosted object's holders can call, and with which arguments."""

import inspect
import sys
import types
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
        # A decorator may take arguments out of its `*args`, so there a `None` may be meant.
        return partial(self._function, *(values if self._has_rest else values[:most]))

    @cached_property
    def _has_rest(self) -> bool:
        code = getattr(self._function, "__code__", None)
        return code is not None and bool(code.co_flags & inspect.CO_VARARGS)

    @cached_property
    def _counts(self) -> tuple[int, int]:
        return _count_parameters(self._function)


def _count_parameters(function: Callable[..., object]) -> tuple[int, int]:
    """The least and the most arguments that it takes."""
    try:
        parameters = inspect.signature(function, follow_wrapped=False).parameters.values()
    except (TypeError, ValueError):
        return 0, _most_passed_on(function)
    positional = [it for it in parameters if it.kind in (it.POSITIONAL_ONLY, it.POSITIONAL_OR_KEYWORD)]
    rest = _most_passed_on(function) if any(it.kind == it.VAR_POSITIONAL for it in parameters) else 0
    return sum(it.default is it.empty for it in positional), len(positional) + rest


def _most_passed_on(function: Callable[..., object]) -> int:
    """A decorator's `*args` are for what it wraps. It may add some, so there is no least."""
    wrapped = getattr(function, "__wrapped__", None)
    if wrapped is None:
        return sys.maxsize
    if inspect.ismethod(function):
        wrapped = types.MethodType(wrapped, function.__self__)
    return _count_parameters(wrapped)[1]


def methods_of(hosted: object) -> dict[str, Method]:
    """A function that an instance only holds, such as a callback, is no method of it."""
    owner = hosted if inspect.isclass(hosted) or inspect.ismodule(hosted) else type(hosted)
    return {
        name: Method(name, getattr(hosted, name))
        for name, member in inspect.getmembers_static(owner)
        if name[:1] != "_" and _is_method(member) and not _is_field(hosted, name, member)
    }


def _is_field(hosted: object, name: str, member: object) -> bool:
    """Whether the class's function is only a default. An instance may also wrap a method, as in a cache."""
    declarers = [it for it in type(hosted).__mro__ if name in inspect.get_annotations(it)]
    if any(vars(it).get(name) is member for it in declarers):
        return True
    if inspect.isclass(hosted) or inspect.ismodule(hosted) or name not in getattr(hosted, "__dict__", ()):
        return False
    return _innermost(vars(hosted)[name]) is not _innermost(member)


def _innermost(function: object) -> object:
    """The function inside any bindings and decorators."""
    if isinstance(function, partial | partialmethod):
        return _innermost(function.func)
    if inspect.ismethod(function):
        return _innermost(function.__func__)
    wrapped = getattr(function, "__wrapped__", None)
    return function if wrapped is None else _innermost(wrapped)


def _is_method(member: object) -> bool:
    """A decorator such as `functools.cache` makes one that is no function. A property is none."""
    is_decorated = callable(member) and inspect.ismethoddescriptor(member) and hasattr(member, "__wrapped__")
    return inspect.isfunction(member) or isinstance(member, classmethod | partialmethod) or is_decorated
