# A first embedding told the hub the user's account

Status: fixed

A tester, a model, found it in 0.5.0. Its script is `first_embedding_sends_the_users_hub_token`.

**How it showed.** Six of seven requests carried the token that `hf auth login` had saved, through the user's proxy.

**Cause.** The hub's client sends a saved token unless it is told not to. Hosts and `calibrate` did the same.

**Fix.** Every file is first asked for without a token. A host sends one only after a 401, 403 or 404. A gateway then sends only `HF_TOKEN`, never the saved one, or the hub could get it by asking.

**Cost.** A gated file takes one more request for each question about it. Public files come at the hub's rates for strangers.

**Test.** `test_a_gateway_never_sends_the_saved_token`, like the host's test beside it, fails without the fix. In the script, none of nine requests has the token.
