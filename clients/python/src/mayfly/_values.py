"""Spells parameters, arguments and options."""

import datetime
import uuid
from decimal import Decimal
from enum import Enum

Value = str | bool | int | float | Decimal | datetime.date | datetime.time | uuid.UUID
"""What a parameter or an argument may be. A `datetime` is a `date` too."""


def _plain(value: object) -> object:
    """A member of an enum of text or numbers equals its value, but would be spelled as its name."""
    return value.value if isinstance(value, Enum) and isinstance(value, Value) else value


def spell(given: Value) -> str:
    value = _plain(given)
    if isinstance(value, bool):
        return str(value).lower()
    if isinstance(value, Decimal):
        return f"{value:f}"
    if isinstance(value, Value):
        return str(value)
    raise TypeError(f"{value!r} is not text, a number, a truth value, a date, a time or a UUID")


def spell_option(value: object) -> str:
    if isinstance(value, datetime.timedelta):
        return f"{value // datetime.timedelta(milliseconds=1)}ms"
    return str(_plain(value))
