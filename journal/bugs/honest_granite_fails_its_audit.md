# Honest Granite hosts failed their audit

Status: fixed

Found by an independent tester, a model, with the script `honest_granite_fails_its_audit`.

**How it showed.** An answer with the usual example of a UUID ended in `answer_unchecked`. One token's margin was up to 1.83, against a tolerance of 0.8.

**Cause.** The model magnifies rounding at that token, and a juror doubted an answer on one reading. By how its 135 tokens were split into passes, one machine found the rival ahead by -0.08, 0.10, 0.97, 1.18 or 1.83.

| Option | Result |
|---|---|
| A wider tolerance | It is in `Model`, which can't change |
| Pass a token or two up to a gross margin | Any host could then change a digit of a call, where the model is ten times as sure of another |
| No flash attention, which was our first guess at the cause | Readings still range from 0.30 to 1.43 |
| Keep attention's values as BF16 | Every reading gives 0.82, but only on one kind of CPU, and long prompts lose their quick path |
| Read the token again | Chosen |

**Fix.** If a juror would doubt an answer for at most four tokens, none of them gross, it reads each again in up to nine passes of other sizes. The token stands if one reading passes it.
The tolerance is the same, so a cheat gains only tokens that an honest reading would pass.

On Granite, five forged tokens with margins of 1.03 to 1.80 were all still doubted, and a loop and an early end were still gross slips. Six fresh prompts for ids, figures, code and JSON passed on the first reading.

**Cost.** Up to 279 more tokens are read for each doubted one. Nothing was run on a GPU, or on another kind of CPU.

**Full pools and recurrent models.** At first these jurors still read once. Now a juror whose pool is full gives up the answer's own cells from the doubted place on, and reads in those.
A recurrent model goes back to its checkpoint, reads forward to 80 tokens before the place, and takes each reading on a copy of that state. Either costs about one more reading of the answer, and a recurrent model also reads each gap.
A pass is still left out if it would begin before a recurrent model's checkpoint, or needs more of a full pool than the answer had. `test_a_recurrent_model_and_a_full_pool_read_again_too` fails without this. It uses tiny untrained models.

**Tests.** `tests/models/llama/test_doubts.py`, which imitates such a token on SmolLM2. The script and its control hold, once each: all 11 answers completed, on 33 passes and no doubt. In two earlier tries its network did not start, for want of CPU and of a port.
