# Colluders can block convictions on quiet nights

Status: open

This is K8, known from the project's own journal.

**How it shows.** Just after growth, or on a quiet night, a network is served down to 27% of its peak. Colluders who are 15% of the peak are then up
to 56% of the jurors. They can block every conviction, and pass each other's held answers.

**The attempt.** We built the rule that refuses at two fifths of the whole peak. It holds colluders to 37.5%, and refused a network of 60 hosts for
1.2 to 3.2 hours of an ordinary day, where the fault test of nights allows none. No count can tell those nights from the attack, since they are the
same hosts. So the rule stays at two thirds of the peak. The page on [one rule](../one-rule-for-serving.md) has the figures.

**Test.** `test_no_host_is_served_while_colluders_can_block_its_conviction`, which is expected to fail.
