# Checking the fixes after 0.5.0

**Problem.** Each fix has its own tester, who looks where it changed. That doesn't show what they do together.

## Records against every promise

A tester, a model that wrote none of the code, ran `d3854254` with default epochs.

| Record | Requests | Faults | Result |
|---|---|---|---|
| Its own checker and the official clients, on nine networks of 6 to 22 hosts | 16,096 | 237 | [One wrong count](bugs/new_prompt_with_n_is_reported_as_cached.md), and [a lead](bugs/leads-not-followed.md) |
| The script `every_promise`, partly with cheats and a faulty relay | 21,537 | 60 | Two refusals took 3.3 and 3.4 s, while the recorder stalled |
| SmolLM2 135M under kills and pauses | 329 | | All were complete, and all 374 audits passed |

They had only 13 verdicts, and didn't look inside links.

Another ran `every_promise` on `cb526b26`, with 10,419 queries and 26 faults. No ending was late, and no held answer wrong. Both cheats were dropped, after eight wrong answers.
One check broke: a flooded gateway ended with over 150 MB of memory. That repeats, and is [a known issue](bugs/a-flooded-gateway-keeps-its-memory.md).

A third ran `72f41927` with default epochs: 33,676 queries and 118 faults on five networks. It saw no lost verdict, fork or wrong honest answer, but had only 11 verdicts.
It found [a pause](bugs/used_gateway_freezes_every_two_minutes.md), and the cause of that memory. No independent record covers the fixes after that commit.

## Random scenarios

| Seeds | Code | Broke a check | Those seeds on 0.5.0 |
|---|---|---|---|
| 400 from 3300000 | 0.5.0 | 10 | |
| The same | `7c964b55` | 7 | 3300001, 3300035, 3300062, 3300100 and 3300135 break. 3300301 and 3300309 pass |
| 400 from 3400000 | `5f506d1f` | 9 | 3400009, 3400022, 3400070, 3400179 and 3400265 break. 3400075, 3400099, 3400201 and 3400390 pass |

Fifteen of these sixteen broke only `completions` or `service_returns`. Where queries failed, the first was nearly always refused as `overloaded`, and service came back in under 20 s.
That looks like [full jurors](bugs/slow-jurors-fill-up-first.md) and full home links, but we traced none of them then. Any change shifts which seeds meet those limits: five that break on 0.5.0 now pass.
The other seed [has a page](bugs/a-gateway-starts-while-a-block-is-late.md).

We later reran the five others that pass on 0.5.0. 3300309 passed. For the rest we logged each refusal, and each host's busy time.

| Seed | Breaks | Cause |
|---|---|---|
| 3300301, 3400390 | 49 of 468 and 89 of 505 are lost beside an overload | [One user fills the jurors](bugs/a-heavy-user-outwaits-light-ones.md). All are new conversations that need jurors, refused as `jurors_full` |
| 3400075, 3400201 | One is lost in calm, and service returns after 19.4 and 15.9 s | [Overdue audits](bugs/overdue-audits-send-prompts-to-slow-jurors.md). Every answer is audited, both slow hosts are full, and the gateway avoids all faster ones |

On `5f506d1f`, ten of the ledger's stories kept every check in 40 seeds each. Two of 40 seeds of `moves` did not, as on 0.5.0: service returned after 37 and 38 s.
