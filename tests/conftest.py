from collections import Counter

from hypothesis import HealthCheck, settings

from tests import signatures

pytest_plugins = ["tests.machine", "tests.real_time", "tests.expected_failures"]

signatures.remember()

# Every run tries the same examples, and none fails because the machine was busy.
settings.register_profile(
    "seeded", derandomize=True, deadline=None, suppress_health_check=[HealthCheck.too_slow]
)
settings.load_profile("seeded")


# The files that wait longest on the clock, longest first. They take from five minutes to about one.
LONGEST = [
    "cli/test_recover_witnesses.py",
    "end_to_end/test_partitions.py",
    "end_to_end/test_first_day.py",
    "lab/test_processes.py",
    "end_to_end/test_address_side.py",
    "cli/test_commands.py",
    "cli/test_condition.py",
    "gateway/api/test_page_flows.py",
    "cli/test_recover.py",
    "release/test_upgrading.py",
]


def pytest_collection_modifyitems(config, items):
    """Start the longest files first. Next come those with most tests, which are quick ones: a worker that has
    a single long test is given its next file at once."""
    if hasattr(config, "workerinput"):
        places = {config.rootpath / "tests" / name: place for place, name in enumerate(LONGEST)}
        sizes = Counter(item.path for item in items)
        items.sort(key=lambda item: (places.get(item.path, len(places)), -sizes[item.path], item.path))
