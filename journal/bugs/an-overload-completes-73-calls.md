# An overload completes 73 calls, where 74.07 are required

Status: open

Its test showed it, once sampled jurors were asked with the circle. It has no script.

**How it shows.** Six simulated hosts are offered five times the tool calls that they can check. On seed 1, 73 complete in 45 s. Other commits of the same day gave 76, and 0.5.0 gives 78.

**Cause.** Probably the calls that are being checked at the window's edges. [On eight seeds](../tests-replaced-since-0-5-0.md) the mean had not fallen by `197db741`, and 0.5.0 fails on one.

**Why it stays.** No fix was tried. A measure by shares of service passes, but is about one call kinder.

**Test.** `tests/gateway/test_overload.py::test_an_overload_delivers_what_it_can_refuses_the_rest_and_then_is_over` is expected to fail for that case. A change that shifts the random stream can make it pass, and its mark should then go.
