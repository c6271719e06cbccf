"""The values of a schema's `format` that are checked. Each check takes time in proportion to its text."""

import re
from calendar import monthrange
from collections.abc import Callable
from ipaddress import IPv4Address, IPv6Address

# RFC 3339, but for a year 0 and a leap second, which few programs can read.
_DATE = r"\d{4}-\d\d-\d\d"
_MINUTE = r"([01]\d|2[0-3]):[0-5]\d"
_TIME = rf"{_MINUTE}:[0-5]\d(\.\d++)?([Zz]|[+-]{_MINUTE})"
# ISO 8601, which clients mean. Unlike RFC 3339 it may skip a unit, and have a sign and a last fraction.
_DURATION = "-?P(?!$)(#Y)?(#M)?(#W)?(#D)?(T(?!$)(#H)?(#M)?(#S)?)?".replace("#", r"\d++(\.\d++(?=.$))?")
_LABEL = r"(?!-)[A-Za-z\d-]{1,63}+(?<!-)"
_HOSTNAME = rf"{_LABEL}(\.{_LABEL})*+"
_ATOM = r"[\w!#$%&'*+/=?^`{|}~-]++"
_EMAIL = rf"{_ATOM}(\.{_ATOM})*+@({_HOSTNAME}|\[(?P<ipv4>[\d.]++)\])"
# RFC 3986.
_IN_URI = r"([\w.~!$&'()*+,;=@-]|%[\dA-Fa-f]{2}|[:/?])*+"
_IN_HOST = _IN_URI.replace("@", "").replace("|[:/?]", "")
_AUTHORITY = rf"//({_IN_HOST}(:{_IN_HOST})*+@)?(\[(?P<ipv6>[^\]]++)\]|{_IN_HOST})(:\d*+)?(?=[/?#]|$)"
_URI = rf"[A-Za-z][A-Za-z\d+.-]*+:({_AUTHORITY}|(?!//)){_IN_URI}(#{_IN_URI})?"

FORMATS = {
    name: re.compile(pattern, re.ASCII)
    for name, pattern in {
        "date": f"(?P<date>{_DATE})",
        "time": _TIME,
        "date-time": f"(?P<date>{_DATE})[Tt]{_TIME}",
        "duration": _DURATION,
        "email": _EMAIL,
        "hostname": _HOSTNAME,
        "uri": _URI,
        "ipv4": "(?P<ipv4>.++)",
        "ipv6": "(?P<ipv6>[^%]++)",
        "uuid": r"[\dA-Fa-f]{8}(-[\dA-Fa-f]{4}){3}-[\dA-Fa-f]{12}",
    }.items()
}


def _read_date(text: str) -> None:
    year, month, day = map(int, text.split("-"))
    if not (year and 0 < day <= monthrange(year, month)[1]):
        raise ValueError


# By the name of a pattern's group, what raises ValueError unless the group's text is one.
_READERS: dict[str, Callable[[str], object]] = {"date": _read_date, "ipv4": IPv4Address, "ipv6": IPv6Address}


def has_format(text: str, name: str) -> bool:
    if not (found := FORMATS[name].fullmatch(text)):
        return False
    try:
        for group, part in found.groupdict().items():
            if part:
                _READERS[group](part)
    except ValueError:
        return False
    return True
