"""`time.strftime` as Linux's C library has it. WASI's gives an empty text for a format that it does not know."""

from __future__ import annotations

import re
import time
from typing import Any

CONVERSION = re.compile(r"%([-_0^#]*)([0-9]*)([EO]?)(.?)", re.DOTALL)
# The digits of each number. Three are padded with spaces, and have the value of another.
DIGITS = dict.fromkeys("CGYuw", 1) | dict.fromkeys("HIMSUVWdegklmy", 2) | {"j": 3}
SPACED = {"e": "d", "k": "H", "l": "I"}
SHORTHANDS = {"c": "%a %b %e %H:%M:%S %Y", "F": "%Y-%m-%d", "r": "%I:%M:%S %p", "R": "%H:%M"}
SHORTHANDS |= dict.fromkeys("Dx", "%m/%d/%y") | dict.fromkeys("TX", "%H:%M:%S")
# A locale may have other forms of these, and the C locale has none.
MODIFIED = {"E": "cCxXyY", "O": "bBdehHIklmMSuUVwWy"}

plain_strftime = time.strftime


def strftime(format: str, *moment: Any) -> str:
    moment = moment or (time.localtime(),)
    # This checks the moment, even if the format does not use it.
    plain_strftime("%%", *moment)
    return CONVERSION.sub(lambda it: converted(it, moment[0]), format)


def converted(conversion: re.Match[str], moment: Any) -> str:
    flags, width, modifier, code = conversion.groups()
    pad = next((it for it in reversed(flags) if it in "-_0"), "")
    is_bare = not (flags or width or modifier)
    if not code or (modifier and code not in MODIFIED[modifier]):
        code = ""
    elif code in DIGITS:
        number = int(plain_strftime("%" + SPACED.get(code, code), moment))
        size = max(int(width or 0), 0 if pad == "-" else DIGITS[code])
        return format(number, f"0{size}" if (pad or "0_"[code in SPACED]) == "0" else f">{size}")
    elif code in SHORTHANDS or code in "aAbBhpPZnt%":
        text = strftime(SHORTHANDS[code], moment) if code in SHORTHANDS else name_of(code, moment)
        if code == "P" or ("#" in flags and code in "pZ"):
            text = text.lower()
        elif "^" in flags or ("#" in flags and code in "aAbBh"):
            text = text.upper()
        return text.rjust(int(width or 0), "0" if pad == "0" else " ")
    if not is_bare:
        raise ValueError(f"an async task's `strftime` lacks `{conversion[0]}`; use a native task")
    return plain_strftime(conversion[0], moment) if code in ("s", "z") else conversion[0]


def name_of(code: str, moment: Any) -> str:
    if code == "Z":
        return getattr(moment, "tm_zone", None) or ("UTC" if moment[8] >= 0 else "")
    return plain_strftime("%p" if code == "P" else f"%{code}", moment)
