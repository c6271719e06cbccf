# A repeated option dropped its earlier values

Status: fixed

Found in 0.5.0 by an independent tester, a model, with the script `repeated_option_drops_its_earlier_values`.

**How it showed.** `--aliases gpt-4o=standin --aliases '*=standin-small'` kept only the second, so the smaller model answered as `gpt-4o`.

**Cause and fix.** An option that takes a list had argparse's default action. Every such setting now extends its list, as do the lists of `recover`.

**Test.** `test_a_repeated_option_keeps_its_earlier_values`, which fails without the fix. The script holds.
