# A short drop of the line stopped tool calls half an hour later

Status: fixed

Script: `short_drop_of_the_line_bars_a_third_host`. Found by an independent tester, a model, whose part was privacy.

**How it showed.** Among five people, a line dropped for 12 s during six requests. Nine of twelve gateways later barred a third host, with both entries connected.

**Cause.** Entries count as silent when no host is heard, and only a query could clear them. An idle gateway sent none. Nor did one that refused tool calls for want of the resting juror.

**Fix.** Entries that count as silent are tested while they are linked: 15 s after a host last went unheard, on each new link, and every minute. One reply clears all that fell silent together, and the resting host reads again at once.
That made it safe to doubt four entries or more, which were never replaced if all swallowed replies.

**Cost.** Up to six lone shares a minute for each such entry. An entry that passes only the smallest shares passes this test too.

**Tests.** `test_a_short_drop_of_the_line_bars_no_host_later` and `test_so_are_four_entries`.
