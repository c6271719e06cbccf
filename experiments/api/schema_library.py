"""Times jsonschema-rs beside models/fitting.py on schemas that a stranger could send.

The library lost: see journal/a-library-for-schemas.md. Run at commit b9fbc1be, with jsonschema-rs installed.
"""

import json
import multiprocessing
import sys
import time

from hearthnet.gateway.api.misfits import CHECK_STEPS
from hearthnet.models.fitting import fit
from hearthnet.models.schemas import Budget

LIMIT_SECONDS = 10


def doubling(keyword, depth, last, width=2):
    levels = {str(n): {keyword: [{"$ref": f"#/$defs/{n + 1}"}] * width} for n in range(depth)}
    return {"$ref": "#/$defs/0", "$defs": levels | {str(depth): last}}


def nested(depth):
    return {"of": nested(depth - 1), "op": "/"} if depth else {"op": "/"}


SUMS = {"oneOf": [{"properties": {"of": {"$ref": "#"}, "op": {"const": op}}} for op in "+-*/"]}
BOUNDS = {"items": {"allOf": [{"minimum": -n} for n in range(20_000)]}}
CLOSED = {"unevaluatedProperties": False}
NAMES = list(map(str, range(16)))
ANY = {"anyOf": [{"$ref": f"#/$defs/{name}"} for name in NAMES], "not": {"type": "integer"}}
CASES = {
    "an ordinary tool": ({"properties": {"town": {"type": "string"}}, "required": ["town"]}, {"town": "a"}),
    "allOf doubles 24 times": (doubling("allOf", 24, {"type": "integer"}), 1),
    "allOf doubles 40 times": (doubling("allOf", 40, {"type": "integer"}), 1),
    "anyOf doubles 40 times": (doubling("anyOf", 40, {"type": "string"}), 1),
    "a sum nested 20 deep": (SUMS, nested(20)),
    "unevaluatedProperties over 30 doublings": (
        doubling("anyOf", 30, {"required": ["a"]}) | CLOSED,
        {"a": 1},
    ),
    "a chain of 15,000 references": (doubling("allOf", 15_000, {"type": "integer"}, 1), 1),
    "16 schemas that name each other": ({"$ref": "#/$defs/0", "$defs": dict.fromkeys(NAMES, ANY)}, 1),
    "20,000 bounds on 50,000 items": (BOUNDS, list(range(50_000))),
    "1,000 large patterns": ({"allOf": [{"pattern": rf"\p{{L}}{{100}}|{n}|a"} for n in range(1000)]}, "a"),
    "19.99 in cents": ({"multipleOf": 0.01}, 19.99),
}


def library(schema, value):
    import jsonschema_rs

    linear = jsonschema_rs.RegexOptions()
    return jsonschema_rs.validator_for(schema, pattern_options=linear, offline=True).is_valid(value)


def ours(schema, value):
    return fit(value, schema, Budget(CHECK_STEPS).spend)


def timed(check, schema, value):
    check({}, 1)
    began = time.process_time()
    found = check(schema, value)
    print(f"  {check.__name__}: {found!r} in {1000 * (time.process_time() - began):.2f} ms", flush=True)


if __name__ == "__main__":
    for name, case in CASES.items():
        print(f"{name}, {len(json.dumps(case))} bytes", flush=True)
        for check in [ours] if "--quick" in sys.argv else [library, ours]:
            (process := multiprocessing.Process(target=timed, args=(check, *case))).start()
            process.join(LIMIT_SECONDS)
            if process.is_alive():
                process.kill()
                print(f"  {check.__name__}: stopped after {LIMIT_SECONDS} s", flush=True)
            elif process.exitcode:
                print(f"  {check.__name__}: died with {process.exitcode}", flush=True)
