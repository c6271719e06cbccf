# `--proxy none` was ignored beside another restriction

Status: fixed

An independent tester, a model, found this on real processes, with the script `proxy_none_is_ignored_beside_another_restriction`.

**How it showed.** A first start with `--proxy none --private-cache` fetched its link through `HTTPS_PROXY`. 0.3.0 didn't.

**Cause.** [Restrictions are saved before anything is dialled](failed_start_forgets_the_proxy.md). For a new folder that left only those in force, and `none` is no restriction.

**Fix.** Every option is in force for the fetch. The others are still saved only once they have worked.

**Test.** `test_a_first_fetch_obeys_proxy_none_beside_another_restriction`.
