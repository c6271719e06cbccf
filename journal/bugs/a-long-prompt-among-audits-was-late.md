# A long prompt was declined again and again, and its host called late

Status: fixed

A lead from a tester of 0.3.0, a model, who saw it on real processes. It has no script.

**How it showed.** Eight simulated hosts also judge tool calls. A prompt of 480 KB was declined five and six times in two runs, six hosts
read it, and the honest host that took it was called late, and complained of.

**Causes.**

- A host stretches the wait that it names by the share of time that audits have lately taken. For a reading of 48 s that is
  many seconds, which the gateway took for a queue longer than the 3 s that it joins. So it went on to new hosts.
- Audits that are behind get a third of a host's time, so a reading can take 1.5 times as long. A gateway allowed 1.25 times its patience.

**Fix.** Audits add at most 2 s to a named wait. A host may take 1.7 times a wait, less 2 s, which is more than before only
from about 4 s up. The same runs now have three and four declines, three readers and no late host.

**Cost.** A staller can hold a prompt of 48 s for 80 s, where it was 60. Waits under 4 s, as nearly all of the peak's are, are unchanged.

**Test.** `tests/gateway/test_long_prompts.py`.
