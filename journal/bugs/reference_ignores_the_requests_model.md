# The reference ignored a request's model

Status: fixed

Found in 0.5.0 by an independent tester, a model, with the script `reference_ignores_the_requests_model`.

**How it showed.** A body that named `standin-small` or a real model got the text of `standin`, with exit status 0.

**Cause and fix.** Only `--model` was read. Without it, the body's model now counts, and a built-in real one gets an error. An unknown name may be an alias, and means `standin` as before.

**Test.** `test_without_the_option_each_body_names_its_model`, which fails without the fix. The script holds.
