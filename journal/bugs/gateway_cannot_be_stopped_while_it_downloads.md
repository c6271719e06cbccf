# A gateway could not be stopped while it downloaded

Status: fixed

A tester, a model, found it in 0.5.0. Its script is `gateway_cannot_be_stopped_while_it_downloads`.

**How it showed.** It closed its port, kept its folder's lock, and ignored six signals for over 95 s.

**Cause.** Python waits at exit for a pool's threads, and one was downloading. Signals were dropped once the loop had closed.

**Fix.** The model is loaded on a daemon thread. SIGINT and SIGTERM also end a process whose loop has closed, which has no test of its own.

**Cost.** None. The next request resumes the download.

**Test.** `test_a_download_of_the_embedding_model_keeps_no_process_alive` fails without the fix. In the script, it stops at the first signal.
