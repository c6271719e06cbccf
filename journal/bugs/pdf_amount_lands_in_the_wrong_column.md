# A PDF's debit reached the model under Credit

Status: fixed

A tester, a model, found it by using 0.7.0 as a demanding user would.

**How it showed.** After a long description in narrow letters, 120.00 stood under Credit. In a rota, four of five crosses moved by a day.

**Cause.** Each line was padded by itself, by the median letter's width. Narrow letters overran that, and cells under four letters apart got no padding.

**Fix.** A page has one scale of columns, which is stretched wherever a cell needs more room. A narrow gap ends a cell if a rule runs through it, or if the next word is in line with another cell.

**Cost.** The first pages of 40 TeX manuals have 5% more characters, mostly spaces.

**Test.** The statements and rotas in `test_printed_pages_are_read_as_they_were_written`.
