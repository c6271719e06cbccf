# A burst of requests for several answers was refused whole

Status: fixed

Script: `burst_of_several_answers_is_refused_whole`. An independent tester, a model, found it.

**How it showed.** Of 100 requests with `n: 8`, sent at once, none completed, though hosts wrote 388 answers for them.

**Cause.** Their queries joined the queue interleaved, so each request's last was at the far end. It was refused at half time, which failed its request.

**Fix.** A request's queries share the place of its first. Once any has a token, none is refused for its wait. The script now completes 63, and hosts write no answer for the other 37.

**Cost.** A request that has begun, and then finds no room, fails at its deadline and not at half of it.

**Test.** `test_of_too_many_requests_for_several_answers_each_gets_all_or_none`.
