# One founder's guests can keep the others' hosts from serving

Status: fixed

An independent tester, a model, left this as a lead. It has no script, and shows on the ledger's state machine.

**How it showed.** Five people each run a host, and one invites two guests. That person's three hosts abstain. The others' juries then have three voters and a
quorum of four, so only those three hosts are served. 0.3.0 served them all, with no jury that could convict. The three are 43% of the hosts, far over the
share that colluders are assumed to have.

**Cause.** Jurors who abstain or are suspended keep their seats, so that the few who are left don't become a quorum.

**What failed.** We built a rule that serves with three voters, if they are more than twice the colluders, and lets most of them suspend. It cured this case. But of
eight hosts of which four lacked the weights, two could then suspend an honest one, where it takes five. And the property test found a host that was served and
could not be convicted. An honest host suspended is the worse harm, so we did not keep it. Smaller quotas [failed earlier](one-founders-guests-can-block-a-jury.md).

**Fix.** That attempt did not ask whose seats were silent. The court already lets three founders outvote a fourth and its guests, so abstaining gained that one more than voting did.
Now the voters suspend, and their host is served, if they include three founders' own hosts, the seats without a vote include at most one founder's, and the voters, less a cheat's possible
accomplices, are over two fifths of the jury and over 15% of the peak. Four founders of eight who lack the weights change nothing, as before.

**Test.** `test_one_founder_of_five_whose_guests_abstain_leaves_the_others_hosts_served`. [The enumeration](../one-person-needs-a-second.md) found no host that this serves and 15% could protect.

**Cost.** Gateways don't know who invited whom, so several founders' abstaining guests count as one's. If an honest host is off as well, the voters may be too few again. Admissions still take a quorum.
