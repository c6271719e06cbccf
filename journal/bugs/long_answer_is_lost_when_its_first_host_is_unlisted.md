# A long answer was lost when its first host left the roster

Status: fixed

Script: `long_answer_is_lost_when_its_first_host_is_unlisted`. Found by an independent tester, a model, whose part was the life of a query and its audit.

**How it showed.** A host died 4 s into an answer, and another continued it for over three epochs. All 10,400 tokens were right, and the answer ended as `answer_unchecked`.

**Cause.** An unlisted host can't be convicted, so jurors must pass its part. But a case closed unheard if its host was unlisted, and jurors declined such a host too.

**Fix.** While a user waits, the model's pool hears an unlisted host as it would a stranger, with every colluder counted among the readers and the host's operator left out. No finding is filed.
The hearing says that the host is unlisted, so a juror who is merely behind the ledger still declines a newcomer's.

We weighed settling each part when it breaks off. That does nothing for text that only later proves to be held.

**Tests.** In `tests/gateway/test_lost_hosts.py`, `test_an_answer_completes_though_its_first_host_has_left_the_roster` and `test_a_cheat_gets_no_part_completed_by_leaving_the_roster`. The script and its control hold.

**Cost.** Such a plain answer has two more readers, and its ending waits for them. Anyone can sign an unlisted host's transcript, so these hearings get no place in the cache.

**A flood.** At first they also shared the lane of unverified strangers. Transcripts under free keys then kept the answer from its jurors, for all 5 s of a simulated flood.
Now a juror remembers the last 4,096 admitted hosts that it saw leave, and reads each in its operator's lane, as it does a listed host. `test_a_flood_under_free_keys_fails_no_answer_whose_first_host_has_left` fails without that.
A juror that has restarted since the host left still uses the strangers' lane, and in a flood counts as one that is busy.
