"""Keeps an `xfail` mark from excusing a broken set-up.

Helpers such as `completed` raise `AssertionError` too, even for a wrong answer. So a mark excuses only a
failure in the test's own body.
"""

import inspect

import pytest


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    report = yield
    if call.excinfo and hasattr(report, "wasxfail"):
        last = call.excinfo.traceback[-1]
        if last.frame.code.raw is not inspect.unwrap(item.function).__code__:
            del report.wasxfail
            report.outcome = "failed"
            report.sections.append(
                ("xfail", f"It failed in `{last.name}`. A mark excuses only its own body.")
            )
    return report
