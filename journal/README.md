# Journal

One page for each design decision: the problem, the options and their numbers, the choice, and what went wrong. Figures
here are as they stood when the choice was made, and a later page may undo an earlier one. [The manual](../README.md) has today's,
and a [glossary](../docs/glossary.md).
[Each bug](bugs/README.md) has a page too. A script is deleted once its result is here. Its page names the commit that has it.
A page whose design has been replaced says so in its first line. All testers were models.

| Page | Decision |
|---|---|
| **The whole system** | |
| [PlanetServe](planetserve.md) | Which of its bottlenecks are real, and what is done here instead |
| [Cores are handed a runtime](runtime-not-effects.md) | Callbacks on an injected `Runtime` and `Store`, so that whole nodes replay from a seed |
| [One owner of time](one-owner-of-time.md) | One clock notices pauses, turns a sleep into a pause, and ticks only while someone watches |
| [The baseline](baseline.md) | The first version that did the whole job, and its figures |
| [The peak](the-peak.md) | What broke at full size, at ten times it, and over an hour |
| [Resuming a release](resuming-a-release.md) | Change the link's and the store's versions, void open votes, and migrate in the first block |
| [What grows](what-grows.md) | Closed links and past heights were cyclic garbage, so nodes collect by the clock |
| [Reviewing the design](reviewing-the-design.md) | What the code assumed of libraries and clients, one meaning for each name, and how little was dead |
| [Six mechanisms](six-mechanisms.md) | General rules in place of patches, what they cost together, and where requirements conflict |
| [The formats of 0.5](formats-of-0-5.md) | What changes on the wire and on disk, once, for all of that release's work |
| [The formats of 0.6](formats-of-0-6.md) | What the fixes after 0.5.0 change on the wire and on disk |
| [The formats of 0.7](formats-of-0-7.md) | What 0.7.0 changes on the wire and on disk |
| [The formats of 0.8](formats-of-0-8.md) | What the fixes after 0.7.0 change on the wire and on disk |
| [Forks and lost verdicts](forks-and-lost-verdicts.md) | For most that are left, two worlds that no node can tell apart, and what a second reader found |
| [Proofs from anyone](proofs-from-anyone.md) | A lost head counts if a third of today's seats signed it, and followers keep the keys that lead to theirs |
| [Snapshots with memory](snapshots-with-memory.md) | Asking witnesses when hosts' links fall, or when their clocks disagree, halts ledgers that lost nothing |
| [Refusing relays](refusing-relays.md) | Keeping a tree under 70% of the relays breaks clubs, and gives its third to colluders |
| [Upgrades by vote](upgrades-by-vote.md) | An epoch's last block removes the nodes that aren't ready, and the rest hand their processes to the new release |
| [Figures of earlier commits](earlier-figures.md) | Releases 0.1.0 to 0.4.0, and their runs on many machines |
| [Timing 0.5.0](timing-0-5-0.md) | Tool calls and the other kinds of traffic beside 0.4.0: every run, and the targets missed |
| [Timing 0.7.0](timing-0-7-0.md) | The main job, long prompts and a heavy gateway beside 0.6.0, and the targets missed |
| [Timing 0.8.0](timing-0-8-0.md) | The main job, stallers, agents and documents beside 0.7.0: every run, and the targets missed |
| [What the fixes after 0.5.0 cost](cost-of-the-fixes.md) | The main job and a heavy gateway, beside 0.5.0 |
| [Checking 0.7.0](checking-0-7-0.md) | 226 scripts of earlier bugs and 870 random scenarios, what failed beside 0.6.0, two regressions, and what was adapted |
| [Checking the fixes](checking-the-fixes.md) | Records against every promise, and random scenarios beside 0.5.0 |
| [The promises of 0.7.0](promises-of-0-7-0.md) | A record of real processes under faults, with clubs, trusted jurors and a recovery, beside 0.6.0 |
| **Paths and routing** | |
| [Sealing](sealing-each-share.md) | Code a request first, and seal each share on its own |
| [Paths](paths.md) | Two of three shares, slow entries passed over, and frames on each path in turn |
| [One path is enough](one-path-is-enough.md) | A host acknowledges a lone share, so two lying relays cost a round trip |
| [Frames and wake-ups](frames-and-wake-ups.md) | Frames up to eight ticks apart, played out at the gateway, because wake-ups cost the most |
| [Overload](overload.md) | Entries shed shares when they fall behind, and one breaker bounds all retries |
| [Doors](doors-rotate.md) | Redraw a host's oldest door every hour, or colluders collect them |
| [Routing](routing.md) | No index: search a prefix from wide to narrow, and let hosts decline. Replaced by quotes. |
| [Quotes](quotes.md) | One round of quotes, prices on room, and moves in think time, in place of that search. Replaced by lots. |
| [Routing by lot](routing-by-lot.md) | Lots and a short patience in place of quotes, and what that costs honest hosts |
| [Races](races.md) | Ask three hosts at once after a failure. Moves by lot lost. |
| [Complaints at doors](complaints-at-doors.md) | Replaced. Stallers lost their first turns, unless colluders complained falsely |
| [Deleting complaints](deleting-complaints.md) | Colluders chose whether complaints helped, so doors take no one's word |
| [One rule for hedging](hedging.md) | One due time for a first token, in place of that table, and what earlier hedges would cost in readers |
| [The bulletin](the-bulletin.md) | Hosts ask the ledger for slots, which wither by a formula |
| [Doors turn first turns away](doors-turn-away.md) | A door's own count, in place of busy marks for all |
| [The asking side](the-asking-side.md) | One exposure, one table of health, one budget for retries |
| [Frames on one path](frames-on-one-path.md) | Text every 0.4 s and only the new turn, and what that costs in CPU |
| [Three shares or two](three-shares-or-two.md) | By the request's size, with slow doors last |
| [What a query costs](what-a-query-costs.md) | Where the bytes, the CPU and the median go, and why frames and shares stay as they are |
| [The middle relay](the-middle-relay.md) | A fresh middle for each path, drawn without regard to the host, so that an entry sees no door |
| [One rule for entries and readers](one-rule-for-paths.md) | Up to six entries, while two thirds of the jurors may read, and a conversation's sides never swap. In part replaced by two sides. |
| [Remembering who has read a conversation](who-has-read.md) | Short hashes of prompts, on disk before they leave, and a detour where no entry may carry one. Replaced by two sides. |
| [Readers of texts, found by their pieces](pieces-of-texts.md) | A sample of each long text's pieces, in any role, and a count of uses to tell templates. Replaced by two sides. |
| [Proxies](proxies.md) | One rule for how any command dials, a proxy for hosts, and what slow proxies and the kernel really do |
| [Giving up an entry](giving-up-an-entry.md) | Only on a fresh failure, for a user who is asking, so that a gateway's own trouble costs no juror |
| [Two sides for each gateway](two-sides.md) | Each operator may see the address or read, whatever the text, and changes only after a week on neither |
| [Testing entries](testing-entries.md) | Lone shares through all candidates at once, and six standbys |
| **The gateway** | |
| [A pause blames no one](a-pause-blames-no-one.md) | Running time for all that is held against a peer, and time to wake |
| [The API](what-the-api-accepts.md) | Strict about parameters, lenient about messages |
| [Writing chunks](writing-chunks.md) | Write from the core's callback, without a queue or a task |
| [Holding text](holding-active-text.md) | Search for markup that loads, and don't parse it |
| [Only plain Markdown](only-plain-markdown.md) | Hold from the first thing that may be anything else, in place of a list of spellings |
| [A query as states](a-query-as-states.md) | Named states, with tables of their moves and endings |
| [Slow or gone](slow-or-gone.md) | A first token's deadline that its host can't move, and why relays' words stay |
| [Verdicts in mid-answer](verdicts-in-mid-answer.md) | A lazy gateway applies at once the heads that can't wait |
| [Relays short of CPU](relays-short-of-cpu.md) | Give up smooth text first, and shed by the real wait |
| [Silent outages](silent-outages.md) | Hang up on a silent entry, leave one that meddles, and race no one while relays are behind |
| [Waiting at the gateway](waiting-at-the-gateway.md) | A window and a fair queue, where waiting costs the network nothing |
| [Three APIs](three-apis-one-rule.md) | Drop what can't shape an answer, and honour or refuse the rest |
| [Timing each API](timing-each-api.md) | Each feature on small and large inputs, upgrades by the guide, and files that people write |
| [The apps that people have](the-apps-people-have.md) | Ollama's API is one more translation, and several answers end together |
| [Documents and long readings](documents-and-long-readings.md) | PDFium in its own process, refusals for what it misreads, and progress that changes no stream |
| [Marking a PDF's looks](marking-a-pdf-s-looks.md) | Mark every word that stands out, unless it is prose, a label or a table's style |
| [A PDF's ink and its text](comparing-a-pdf-s-ink-with-its-text.md) | List what needs no mark and mark all else, make lines from places, and confine the reader |
| [Volunteers who stay](volunteers-who-stay.md) | Judging outside one's hours opens the night, whose prompts colluders then read more of. Low priority costs far more than a tenth |
| [Pausing a host](pausing-a-host.md) | The order in which a host goes to rest, and how a page with no script may ask for it |
| [Other people's machines](other-peoples-machines.md) | Installing, volunteering and founding, as they are really done |
| [A second look](a-second-look-at-the-front.md) | What using the API and the commands end to end found |
| [What a request may cost](what-a-request-may-cost.md) | Measure before spelling out, rehearse schemas on a budget, and compile them in a helper |
| [What one request takes](what-one-request-takes.md) | The bounds on a real host while it generates, and hostile requests against them |
| [The chat page](the-chat-page.md) | Say when a conversation is at risk, parse Markdown with a library, and test three engines |
| [Fields that ask for nothing](fields-that-ask-for-nothing.md) | Drop harmless, neutral and empty fields, and complete text with no template |
| [Storing conversations](storing-conversations.md) | Chains of shared pieces, found by their hash |
| [One condition](one-condition.md) | One function says what is wrong with a node, and calls unknown what the node can't know |
| [Gateways on Windows and macOS](gateways-on-windows-and-macos.md) | Completion ports, and wheels for macOS 13 |
| [A queue that waits](a-queue-that-waits.md) | Refuse nothing early, and drop an overload's backlog once it has ended |
| [One heavy gateway](one-heavy-gateway.md) | Past 256 streams, 0.5.0 checked one frame in three |
| [Where a query's CPU went](where-a-querys-cpu-went.md) | Streams no longer share wake-ups. A gateway remembers juries |
| [A gateway's CPU and memory](a-gateways-cpu-and-memory.md) | Without its record of readers, beside 0.6.0 |
| [Short turns](short-turns.md) | A gateway's links share one stretch of 5 ms, since a client waits for seven turns of the loop |
| [Gathering frames](gathering-frames.md) | Wake-ups cost more than code, so an entry sends a busy gateway's frames together |
| [Shedding in rounds](shedding-in-rounds.md) | Refusals stop for a trial, which looks only at how many queries are open |
| [A queue that guesses nothing](a-queue-that-guesses-nothing.md) | It loses no batch, but a program then waits behind its own overload, so the shedding stays |
| [Anonymous priority](anonymous-priority.md) | Not built: it would buy little, and show that a prompt is a volunteer's |
| **Audits** | |
| [What to audit](what-to-audit-and-how.md) | Real answers by lottery, each rescored in one pass |
| [Escalation](escalating-a-case.md) | Pursue a framer as far as a cheat, and meet floods with lanes |
| [Silence](proving-silence.md) | Count a stall only when absence and a bad line are ruled out |
| [Real probes](lending-real-queries.md) | Gateways lend jurors the queries that they route to a distrusted host. Since removed. |
| [Measuring audits](measuring-audits.md) | A simulator for rare events, checked against an hour on real processes |
| [The court](what-the-court-counts.md) | The quorums that unseat and suspect, and who stays on a jury |
| [Counting the silent](counting-the-silent.md) | A held answer's passes must outnumber all other jurors asked |
| [Keeping jurors](keeping-jurors.md) | A conversation keeps its jurors, who cache it |
| [A line for audits](a-line-for-audits.md) | Their own queue, a third of a flooded host's time, and lanes that share it |
| [What audits cost](what-audits-cost.md) | Five minutes of the higher rate, slow jurors spared, and a fourth kept juror |
| [A lead of six](a-lead-of-six.md) | Held answers need six passes, so colluders pass 1 forgery in 25,000, and read 68% |
| [Thresholds follow who is present](thresholds-by-presence.md) | Exact odds set each held answer's lead, and most readers decide in a small network |
| [The gateway's secret draws the readers](readers-by-secret.md) | A held answer is read by the whole pool, and only the jury convicts |
| [Filing a case again](filing-again.md) | A failed or ungraded case goes to later juries, and a full queue evicts by lot |
| [Circles](circles.md) | One of a conversation's readers writes, slow jurors are asked last by day, and a case has one clock |
| [A trusted juror decides, or no one does](trusted-jurors.md) | No stand-in and no rules about its doors, at the price of calls that fail while it is off |
| [Which cheats are dropped](which-cheats-are-dropped.md) | Each of the lab's cheats, in a club and among 50 hosts, on the stand-in and a real model |
| [Readers are fixed when they are drawn](lineups.md) | Those who leave count against the lead, and a conversation's draws share its odds |
| [Two models, one pool](two-models-one-pool.md) | Every member judges both of two models, so colluders have nowhere to gather. Replaced by one pool. |
| [All judge the models that most hold](models-that-most-hold.md) | Only a model that over a quarter of members lack had its jurors by lot. Replaced by one pool. |
| [One pool](one-pool.md) | Every member judges every model, and one that lacks it counts as absent |
| [Every case ends](every-case-ends.md) | A case that jurors leave alone ends, and its host must then pass one |
| [Checks under overload](checks-under-overload.md) | Finish answers before beginning more, and cancel what no one waits for |
| [Silence on a working link](silence-on-a-working-link.md) | A stall counts only on a link that is shown to work |
| [Ageing keys](ageing-keys.md) | A key's answers are all checked until jurors have vouched for 3,600 |
| [Free keys](free-keys.md) | Audit by membership and age, bind the operator, and let users shun the uninvited |
| [Caught cheats](caught-cheats.md) | A suspended host returns checked, terms double without a cap, and young keys are rationed too |
| [One peak, and a floor on writers](one-peak.md) | Refuse where colluders could shield a cheat or write half of a night, and what that closes |
| **The ledger** | |
| [Consensus](simplex-on-committed-state.md) | Simplex for one height at a time, with votes sent to the leader |
| [Restarts](restarting-without-trusting-the-disk.md) | Vote after a fresh nonce commits, or else after a roll call |
| [Counted witnesses](counted-witnesses.md) | A recovery or a waiver lowers the number of witnesses, but never to none |
| [Fresh recoveries](fresh-recoveries.md) | A recovery skipped the witnesses in a run that started within a minute of `apply`. Replaced by counted witnesses. |
| [Listing only under a lease](listing-under-a-lease.md) | A node lists a verdict only once a lease has shown that no recovery gave it up |
| [Keeping decrees](keeping-decrees.md) | A decree's block is a hand-over, so witnesses guard it as they do a verdict |
| [Witnesses](witnesses.md) | Restarted relays wait for two fifths of the hosts, and a late one stops a ledger that lacks its verdict |
| [Skipped hand-overs, and the founding](skipped-hand-overs.md) | A host fetches the hand-overs that it lacks, backwards, and the first block waits for witnesses |
| [Halting, not forking](halting-not-forking.md) | A mark of each block beside the keys, lost disks that say so, and a stop on two branches |
| [Drawing blind](drawing-blind.md) | The draw can't see who is up, so it makes only changes that leave as many seats to spare |
| [Seats by tree](seats-by-tree.md) | A large tree is limited, by lasting lots, and small trees' seats repeat to balance it |
| [Single seats](single-seats.md) | That limit gives way to the bound on colluders, and no seat repeats |
| [The committee at night](the-committee-at-night.md) | Keep the list of relays long enough for a safe draw of 151 |
| [Nights at ten times](nights-at-ten-times.md) | The committee grows to 253 seats, so that 3,000 relays outlast a night with 60% up |
| [The roster at ten times](the-roster-at-ten-times.md) | Compress changes by column, fetch a snapshot from all links, and ask witnesses in proportion |
| [Executing blocks](blocks-run-on-a-draft.md) | Run each on a copy-on-write draft |
| [Who executes](only-voters-execute.md) | Only the committee, and other relays apply its certified writes |
| [Blocks in pieces](blocks-in-pieces.md) | Each seat passes on one coded piece, and other relays feed each other in levels |
| [Late blocks](late-blocks.md) | Shrink offers and blocks while blocks are late, and let only one request wait for each |
| [Following](following-the-ledger.md) | Pull hash-chained heads, and check a certificate only when the roster is needed |
| [Reading the roster](reading-the-roster.md) | Apply heads as they arrive, so that no read changes anything |
| [Sending less, resting, and the turn](following.md) | Send only what changed, let unused gateways rest, and pass over steady hosts |
| [Newcomers](rationing-newcomers.md) | One ration of joins, which opens evenly over the epoch |
| [Joining](joining-a-network.md) | A link holds the genesis and a checkpoint, and a new relay is dialled back |
| [Closing the network](closing-the-network.md) | Refuse service when members go missing together. The next two pages replace its rule. |
| [An exact count](exact-count.md) | Doors call the hosts that they lose, and the ledger calls others in turn |
| [Two fifths of usual](two-fifths-of-usual.md) | Close against an average, seat whoever is there, and count the missing against a drop |
| [Expiring a relay](who-may-expire-a-relay.md) | Not while members hear from it |
| [Recovery](recovery-by-caretakers.md) | A turn that lapses if the ledger has moved |
| [A recovery names what it gives up](recoveries-list-recoveries.md) | A signed list of earlier recoveries, in place of their dates and heights |
| [Valid blocks](leaders-run-what-voters-run.md) | A leader drops what had no effect, and runs the rest again as voters will |
| [Founders who change](founders-who-change.md) | Keep the differences from the genesis, bind them into the committee, and size the quota |
| [Attacking the closing rule](attacking-the-closing-rule.md) | A referee with its own average, and six breaks of the rule |
| [Seats by attendance](seats-by-attendance.md) | Keep seats for the absent in proportion to attendance, so that guests held back reopen nothing |
| [Voters guard a call](voters-guard-a-call.md) | A block names whom it withdraws, voters who hold the answer refuse it, and a slow block no longer halts the ledger |
| [Thirty seconds without jurors](thirty-seconds-without-jurors.md) | Every block from 10 s after a loss has the doors' calls, however few they are and whenever they restart |
| [When the ledger stalls](when-the-ledger-stalls.md) | Call a sample of jurors after a halt, lengthen views only for lateness, and fill a block by the clock |
| [One person needs a second](one-person-needs-a-second.md) | Jurors who may all be one person condemn no one while others can vote, and what a jury that is short of voters may do |
| [One rule for serving](one-rule-for-serving.md) | Count the voters of the host's own jury, and measure jurors against the peak of all members |
| [Movers keep their seats](movers-keep-their-seats.md) | A host that changes its model goes on judging, and takes no queries |
| [A read that fails](a-read-that-fails.md) | Keep the file, lose the later writes, and load it again |
| [Clocks set back](clocks-that-are-set-back.md) | Go on after clocks jump together |
| [Seats agree on a date](agreeing-on-a-date.md) | The midpoint of their clocks, and no wider tolerance, which would lengthen leases |
| [The ledger's own process](the-ledger-in-its-own-process.md) | Keep consensus off the forwarder's loop |
| [The ledger's lane](the-ledgers-lane.md) | Give the ledger its own links, store and share of the uplink |
| [One sync a write](one-sync-a-write.md) | Sync a vote's store, file and folder together, so that leases outlast slow disks |
| [After a halt](after-a-halt.md) | Hurry the blocks for which every node is waiting |
| [Returning from a power cut](returning-from-a-power-cut.md) | Time heartbeats only on open links, and trace the chain of waits before blaming one |
| [Returning sooner](returning-sooner.md) | Remove the waits that guard nothing: for leaders who are down or mute, for polls, and for lost nonces |
| [The large runs](large-runs.md) | What one machine showed of a turn and an outage, and the questions and budget for many |
| [Invitation links](invitation-links.md) | A key that signs the newcomer's id, and of which the ledger learns when it is used |
| [Private networks](private-networks.md) | One secret that signs each link to an entry, made after the vote and told only to members |
| [A founder's year](a-founders-year.md) | The guides walked with 56 people: each step's commands and votes, and hosts that follow a change of model |
| [Parameters that founders can change](voted-parameters.md) | Three overrides on the roster, and why there are no more |
| **Models** | |
| [The stand-in](the-stand-in.md) | The context as one integer, with tokens released by the clock |
| [Which of the stand-in's answers are frozen](unfreezing-the-stand-in.md) | Only those to plain chats, so no parser asks which model is meant |
| [Embeddings on the user's own machine](embeddings-at-home.md) | llama.cpp and the publisher's checkpoint, a pass at a time |
| [A library for checking schemas](a-library-for-schemas.md) | `jsonschema-rs` is faster, but has no budget, so ours stays |
| [Keys in any order](keys-in-any-order.md) | Objects are written out as parametric rules, and other values stay llguidance's. Replaced by masks. |
| [Masks](masks.md) | A mask holds an answer to its shape and forbids no spelling. The gateway checks the rest |
| [Checking real models](checking-real-models.md) | Sign the logits of keyed tokens, and keep doubt apart from proof |
| [Batching on llama.cpp](batching-llama.md) | Cache prefixes as blocks outside its pool, and size prefill slices by time |
| [One scheduler](one-scheduler.md) | One queue, eviction by value and tiers of fairness, above both engines |
| [The salt](salting-the-cache.md) | Share a part of a prompt whole or not at all |
| [Branches](branches-of-a-conversation.md) | Know a conversation by its answers, and let a long private beginning branch it |
| [Look-alikes](look-alikes.md) | Share a part at once, until someone guesses at it |
| [Sharing by lot](sharing-by-lot.md) | Undo that: only a prompt that drew the lot leaves anything for others to find |
| [Eviction](eviction-under-lots.md) | Keep the rule: others only trade the median for the tail |
| [Noise is not proof](noise-is-not-proof.md) | Only an error that no honest machine can make drops a host |
| [Crafted requests](crafted-requests.md) | Count against a host only the tokens that no requester could steer |
| [Convictable, or checked](convictable-or-checked.md) | A host marks what a request could distort, and that is checked. Elsewhere one huge error suspends |
| [One token is no proof](one-token-is-no-proof.md) | A long run tips an honest model in later prose, so only many wrong tokens count |
| [Runs are told by embeddings](alike-tokens.md) | Untrained tokens are a run however many they are, and a script that is spelt in bytes is none |
| [Listed texts](listed-texts.md) | Three drawn gateways publish a text, its slots pin it, and whoever lacks it asks |
| [Keys for listed texts](keys-for-listed-texts.md) | Only a prompt brings a host a text, and no wish wins a slot |
| [The tail with listed texts](the-tail-with-listed-texts.md) | What the slowest queries meet, and why balance gained little |
| [Even slots, and a second rival](evening-the-slots.md) | The lot mattered more than eviction, and one rival was too few |
| [Slots by load](slots-by-load.md) | Later turns count by their length, slots move one by one, and why a question's kilobyte stays unshared |
| [The readers that listed texts added](readers-and-listed-texts.md) | A slot without its pin keeps the prompt, and a queue starts no race |
| [How a host finds its slots](finding-ones-slots.md) | Its work grew with the square of the network, and sank the first large run |
| [A call's wait](a-calls-wait.md) | Its floor is a slow juror's reading, which is above the target. More room for texts gains a fifth |
| [What jurors keep, and when they read](what-jurors-keep.md) | They fetch and pin listed texts, read while a call is written, and say when they are behind |
| [One gate for jurors](one-gate-for-jurors.md) | Polls alone hold back new conversations, and an average of late findings is gone |
| [Holding back at the source](holding-back-at-the-source.md) | An overload's backlog joins only short queues. Waiting for one's own hearings helps batches and tool calls, and is not in |
| [The cache in the pool](the-cache-in-the-pool.md) | Streams share a prefix's cells |
| [One owner of the cache](one-owner-of-the-cache.md) | One cache decides what is kept and where, for both engines, and only pins are shared |
| [A host's memory](a-hosts-memory.md) | Pages only as the cache fills, copies by the block, and why an 8 GiB card fits six streams |
| [Eviction beside pins](eviction-beside-pins.md) | Trim 0.4 s from each, and then whole contexts. Only room moves the tail |
| [Agents that fan out](agents-that-fan-out.md) | The lot misses heavy users, so their prompts had too few slots, and main memory saved each context after every turn |
| [Long private prompts](long-private-prompts.md) | Spreading mattered most, a cached turn goes first, and no order halves a call's wait for jurors |
| [What caches can reach](what-caches-can-reach.md) | Bounds on the honest tail, short turns earn no slots, and the rules of eviction, doors and slots that lost |
| [Spreading a cache's losses](spreading-a-caches-losses.md) | A loss costs its square, a host that declined is asked again in time, and what the full size could still gain |
| [The gap to llama-server](the-gap-to-llama-server.md) | Huge pages close it for one stream, and the rest is the scheduler's on purpose |
| [A model worth asking](a-model-worth-asking.md) | Granite 3.3 at 4 bits, a disk limit for judged models, and calibration on every core |
| [SmolLM3 built in](smollm3.md) | Its template's traps, a cut calibration, how it compares, and why four calibrations stalled each other |
| [Audits with experts](audits-with-experts.md) | Limits of a model's own, set above what a search reaches and not above honest answers |
| [Memory that fits](memory-that-fits.md) | Fewer streams for recurrent layers, and only the windows where that holds more |
| [Real clients on real models](real-clients-on-real-models.md) | On a CPU a few dozen tokens take seconds, so keep the last block and allow for the template |
| [Own forms of call](own-forms-of-call.md) | Find a template's form of tool call by rendering one, and translate it before the hold-back |
| [Does the template show it?](does-the-template-show-it.md) | Render each request with labels first, and rearrange or refuse what a template would drop |
| [Between two steps](between-two-steps.md) | Draw in C on llama.cpp's threads, do the rest beside the step, and keep a stream's cells together |
| [Logprobs](logprobs.md) | Hosts sign them with each token, their errors count as spread, and they leave the gateway with their text |
| [Speculation](speculation.md) | A lone stream reads a draft that is copied from its context, where learnt chances and costs say that it pays |
| [A GPU in CI](a-gpu-in-ci.md) | Mesa's software Vulkan from conda-forge, with only ggml built again and its matrix units off |
| [On a real GPU](on-a-real-gpu.md) | What an H200 showed, beside llama-server, and what is still unmeasured |
| [A true memory cap](a-true-memory-cap.md) | Ask llama.cpp what a model takes, shrink for judged models, and let jurors abstain |
| [An engine that dies](an-engine-that-dies.md) | Why AMX killed every host, and a self-test in a process of its own |
| [A budget for thoughts](a-budget-for-thoughts.md) | A mask closes the thought, and jurors derive the same one |
| [A model's sampling defaults](sampling-defaults.md) | Gateways and probes fill them in from the ledger, and a cut-off no longer halves a margin |
| [The day of a prompt](the-day-of-a-prompt.md) | The ledger's day in the request, kept by a conversation, and no part of a text's name |
| [A model's own thoughts](a-models-own-thoughts.md) | Marks found from the template, and a call's thought shown while its loop runs |
| [After a comma](after-a-comma.md) | Deny nothing until the text shows whether the value has ended, and drop a forbidden key only if it can mean no listed one |
| [What the model meant](what-the-model-meant.md) | No mask finishes a call or a value that the model didn't mean, and quoted markup is text |
| [A call is whole, or no answer](calls-whole-or-not.md) | No mask closes a text argument, and a forbidden call is a misfit |
| [Text leaves on time](text-leaves-on-time.md) | A timer for every copy, and a test that searches all of a node's memory |
| **The lab** | |
| [Why CI fails at times](why-ci-fails-at-times.md) | A machine that stands still makes short deadlines late, and the recorder added its own lag |
| [Test networks](starting-test-networks.md) | Every machine derives the same plan, and forks its share |
| [One lab](one-lab.md) | A scenario as data, two backends, and one list of checks |
| [Stories in one lab](stories-in-one-lab.md) | The separate simulators share one command, history and judge, and mutants show what that cost |
| [Scenarios of change](scenarios-of-change.md) | Models, moves, growth, restores and recoveries as faults, and a search with stricter checks |
| [Judging from notes](judging-from-notes.md) | Hosts note what they read; fuzzing is a fault, and privacy a check |
| [Measuring large runs](measuring-large-runs.md) | Reduce on each machine, reuse the judge, and keep the load generator out of the figures |
| [Where the time goes](where-the-time-goes.md) | A first token by phase, at full size, beside the limit |
| [The tail of the paths](the-tail-of-the-paths.md) | Lying relays make it, and quicker repairs gain little |
| [Keeping a conversation's routes](keeping-routes.md) | Later turns take the routes that worked; what a threshold of one would gain |
| [Repairing sooner](repairing-sooner.md) | Quicker repairs are worth 0.06 s and stayed out; what a spare's choice cost; stallers hide in the honest tail |
| [Ageing a benchmark](ageing-a-benchmark.md) | `--age` replays only what could list a text, and how that compares with waiting |
| [Comparing releases](comparing-releases.md) | Run 0.3.0 and 0.4.0 in turn on one machine, and the figures of earlier commits |
| [The peak among colluders](the-peak-among-colluders.md) | Thirty minutes with nothing switched off: the tail, heavy users and epoch turns |
| [Counting what requests cost](counting-what-requests-cost.md) | Large bodies wait unread, and the heaviest program gives way at bytes and at sockets |
| [Room on the way back](room-on-the-way-back.md) | Limit answers with logprobs by how late their frames come, which echoes don't show |
| [Gateways short of CPU](gateways-short-of-cpu.md) | Work off late timers in stretches, time the uplink without our own delays, and put off hand-overs |
| [Thirty thousand hosts](thirty-thousand-hosts.md) | Hosts that share a follower, a block too slow to commit, and tunnels that filled |
| [Judging promises](judging-from-outside.md) | Record what users see, and judge only the record |
| [What fault runs found](what-the-fault-runs-found.md) | The defects, their causes and their fixes |
| [Checking 0.5.0](checking-0-5-0.md) | An independent record, 120 random scenarios, and three rules of the cache that broke |
| [Checking 0.5.0 with circles and the new APIs](checking-agents-and-apps.md) | An independent record, whose hit a `private` prompt gets, 142 old scripts and 100 random scenarios |
| [Checking 0.4.0](checking-0-4-0.md) | That release's independent record, 400 random scenarios and the testers' scripts, and what they don't cover |
| [Checking combined faults](checking-the-round.md) | An independent judge of combined faults, on one machine and on eight, and the three faults that it had fixed |
| [Checking privacy](checking-privacy.md) | Search all that each node receives, and what that found |
| [Names](nothing-names-a-gateway.md) | Compare gateways with different pasts, field by field |
| [Loosened tests](tests-loosened-in-0-5-0.md) | What became of the 38 tests that 0.5.0 loosened |
| [Weakened promises](weakened-promises-and-contradictions.md) | What became of 23 promises that 0.5.0 weakened, and of 23 contradictions in its documents |
| [Replaced tests](tests-replaced-since-0-5-0.md) | A second reading of each test that has changed since, and the checks that were lost |
| [Tests replaced in 0.7.0](tests-replaced-in-0-7-0.md) | A second reading of them: eight checks restored, of which three fail, and each fault test that changed |
| [Tests replaced in 0.8.0](tests-replaced-in-0-8-0.md) | A second reading of four that seemed to ask less |
| [A faster CI](a-faster-ci.md) | Remember signatures, give simulated tests the idle cores, and check the guards |
| [One state for a seat](one-state-for-a-seat.md) | Two tables in place of four flags, with the same histories, and the ledger's assertions |
| [Needless code](one-mechanism-for-each-job.md) | What a search of the ledger, the node and the commands saved, and which mechanisms only look like duplicates |
| [Where 0.7's lines went](where-the-lines-went.md) | The growth by feature, and a second search for needless code, which found little |
| [Reading the source for needless code](reading-the-source-for-needless-code.md) | A third search, which read nearly everything and found 18 lines, and what it weighed and kept |
| [Downloads](downloads-that-can-be-stopped.md) | Fetch into the hub client's cache, so that a download can be routed, stopped and resumed |
| [Fuzzing](fuzzing.md) | Mutate live traffic inside the encryption |
