# A restarted gateway denied a model that it had served

Status: fixed

Script: `restarted_gateway_denies_its_model`. Found on 0.3.0 by an independent tester, a model.

**How it showed.** After a restart, a model that was added within the last hour got a final 404, until the gateway had
caught up.

**Cause.** The name was looked up in the saved roster, without a lease.

**Fix.** Without a lease, a query for an unknown model gets the outage's retryable 503. The script holds.

**Test.** `test_a_gateway_without_a_lease_does_not_say_that_a_model_is_unknown`.

**Cost.** In an outage, a misspelt name is not pointed out.
