"""Tells more stories than the tests do, with a line for each.

python -m tests.overlay.stories club|city|year FIRST_SEED LAST_SEED
"""

import sys

from tests import signatures
from tests.overlay.clubs import DAY
from tests.overlay.stories.city import city_story
from tests.overlay.stories.club import club_story
from tests.overlay.stories.year import year_story

signatures.remember()
tell = {"club": club_story, "city": city_story, "year": year_story}[sys.argv[1]]
for seed in range(int(sys.argv[2]), int(sys.argv[3]) + 1):
    story = tell(seed)
    served, crossings = story.is_served_again(), story.sightings.crossings
    fault = f"CROSSED: {crossings[0]}" if crossings else "" if served else "STUCK"
    summary = f"{story.world.time / DAY:.0f} days, {story.served} served, {story.sightings.moves} moves"
    print(f"seed {seed}: {summary}", *([fault, "after", *story.told] if fault else []), flush=True)
