# A long list of prompts was refused for good

Status: fixed

Script: `a_long_list_of_prompts_is_refused_for_good`. An independent tester, a model, found it.

**How it showed.** Five idle hosts of one stream each refused a list of 128 prompts as `overloaded`, on every try.

**Cause.** The whole list had the default deadline of its longest prompt, and its last queries spent half of that behind the first.

**Fix.** The default deadline counts every answer of the request, and [a begun request keeps its place](burst_of_several_answers_is_refused_whole.md). The script gets all 128 answers.

Our first version told each host the list's deadline, rounded to a power of two. That would have shown which prompts came in a list. A host is now told no more than one prompt's default.

**Cost.** On a full network, a list without `Hearthnet-Deadline` can wait longer before it is refused, since that wait is half of its deadline.

**Tests.** `test_a_list_of_prompts_has_by_default_the_time_to_be_answered_one_by_one` and `test_a_host_is_not_told_the_deadline_of_a_whole_list`.
