# A failed first start kept the join and forgot the proxy

Status: fixed

**Script:** `failed_start_forgets_the_proxy`. Found by an independent tester, a model, whose part was privacy and guards.

**How it showed.** `gateway --join FILE --proxy URL` found its port taken. `doctor` and the next start then dialled all six
relays directly.

**Cause.** The first `config.toml` had only defaults, and options were saved once the port was bound.

**Fix.** Settings that only restrict are saved before anything is fetched or dialled, and are in the first `config.toml`,
which comes before the genesis. That covers a host's caps too. Options that lift a restriction, such as `--proxy none`, and
all others are still saved once they have worked.

**Test.** `test_no_first_start_leaves_a_folder_that_dials_without_its_restrictions` kills a start at each of its writes, and
`test_restrictions_are_saved_before_a_link_is_fetched_and_other_options_once_they_work` covers later starts. Both are in
`tests/node/test_failed_starts.py`.

**Cost.** A mistyped proxy or entry is saved, and must be corrected by giving the option again.
