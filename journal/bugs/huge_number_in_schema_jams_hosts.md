# A huge number in a schema jammed stand-in hosts

Status: fixed

Script: `huge_number_in_schema_jams_hosts`. An independent tester, a model, found it.

**How it showed.** With a minimum just under 10^4300, every host raised in a timer, and read nothing else for 2 s.

**Cause.** Hosts rehearse a schema with one fixed word, trusting that success doesn't depend on the words. Here it did: some
gave a number of 4,301 digits, which Python won't print.

**Fix.** A range that reaches 10^4300 is refused, whatever the word. It refuses the request outright, since merely calling it
unsupported would have the writer try another option, and change a released answer.

**Test.** `test_a_number_that_some_seeds_could_not_print_is_refused_before_a_host_begins` in `tests/models/test_strict.py`.

**Cost.** None in practice.
