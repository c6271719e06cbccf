# `--proxy none` still downloaded through `HTTPS_PROXY`

Status: fixed

**Script:** `proxy_none_still_uses_https_proxy`. Found by an independent tester, a model, whose part was suspected wrong
answers and leaks.

**How it showed.** The join file's download went to the proxy that was to be ignored.

**Cause.** urllib adds a proxy handler that reads the environment.

**Fix.** A gateway with `none` gives it an empty one. Hosts and relays have no such setting, and may rely on `HTTPS_PROXY`
for this download, so they keep it.

**Test.** `test_a_download_takes_the_environments_proxy_unless_the_setting_is_none` in `tests/node/test_failed_starts.py`.
