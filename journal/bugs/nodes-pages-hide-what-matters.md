# Nodes' pages hide a remedy, and whether the node serves

Status: open

Found by an independent tester, a model, on 0.7.0. The causes are from reading the code.

| How it shows | Cause | A fix to try |
|---|---|---|
| After a switch, the open page of a node that lacks the release says that it has stopped, and hides the remedy. So does a page that gets a 401 | The script of `node/page.py` takes every status but success for silence | Show such a reply's text |
| A reload then gives bare text that never updates | `node/late.py` replies with plain text | Give it the same page |
| A late relay is told that it needs an invitation | Not traced. `node/condition.py` says so of any relay that has no invitation, is no member on the roster that it knows, and is no founder | Say it only once the node has caught up |
| Any warning hides whether the node still serves | The page says that all is well only if it has no problem to show | Say it unless a problem stops the node |

**Tests.** `tests/node/test_open_faults_of_pages.py` has the first and the last, as expected failures.
