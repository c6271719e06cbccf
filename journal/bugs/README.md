# Bugs

One page for each bug: who found it, how it showed, its cause, the fix and its test. A script that a page names is a tester's,
and is not part of the project. All testers were models.

Numbers such as K8 are from lists of known faults. Each list began again at K1, so an older page may use the same number
for another bug.

## Open

- [A flood of the largest requests still slows other programs](a-flood-of-large-requests-still-slows-others.md)
- [A host that runs seven of eight experts mostly passes](seven-of-eight-experts-mostly-pass.md)
- [One slow downlink has a shared system prompt refused](one-slow-host-has-a-shared-prompt-refused.md)
- [Four known delays also show on real processes](known_delays.md)
- [Some tests pass by their seeds, or ask less than they did](tests-that-pass-by-their-seeds.md)
- [A PDF can misname its letters](a-pdf-can-misname-its-letters.md)
- [Tools that may not be called are hidden from the model](tools_that_may_not_be_called_are_hidden_from_the_model.md)
- [A flooded gateway keeps hundreds of megabytes](a-flooded-gateway-keeps-its-memory.md)
- [Some cheats on real models are only doubted or suspended](some-cheats-are-never-dropped.md)
- [Hosts on GPUs and on CPUs may fail each other](gpus-and-amx-are-untested.md)
- [Colluders read most held answers](colluders-read-most-held-answers.md)
- [A pause that closes the network fails other hosts' answers](a-closing-pause-fails-other-answers.md)
- [A lease can last 24 s, where 20 is promised](a-lease-lasts-24-seconds.md)
- [A colluding entry and reader link a query](an-entry-and-a-reader-link-a-query.md)
- [Leads that nobody has followed](leads-not-followed.md)
- [One user's overload gets others' tool calls refused](a-heavy-user-outwaits-light-ones.md)
- [A modified gateway can starve light ones](modified_gateway_starves_light_ones.md)
- [Colluding leaders can withdraw a slow host](slow-hosts-can-be-withdrawn.md)
- [Slow jurors fill up while fast hosts have room](slow-jurors-fill-up-first.md)
- [Small networks have less room for tool calls than under 0.4.0](small-networks-ask-one-juror-more.md)
- [`expel` counts on a relay whose disk has just hung](guard_counts_a_relay_whose_disk_just_hung.md)

## Partly fixed

- [A steered key takes another key's value](steered_key_takes_another_keys_value.md)
- [A juror whose five doors were all down was still counted](a-juror-behind-five-dead-doors.md)
- [A stalled disk stops a node](a-stalled-disk-stops-a-node.md)
- [Seven gaps in the fixes to the sides](seven-gaps-in-the-fixes-to-the-sides.md)
- [Some damaged PDFs were read as other text](damaged-pdfs-are-read-as-other-text.md)
- [Where every honest answer misfits, only a cheat's completes](only-a-cheats-answer-fits.md)
- [A club's gateway never found entries that had moved](gateway_is_stranded_when_its_entries_move.md)
- [Retries deepen an overload](retries-deepen-an-overload.md)
- [An unescaped quote before a comma can end a text](a-quote-before-a-comma-ends-a-text.md)
- [A PDF's choice that is shown only by its look is lost](a-choice-is-shown-only-by-its-look.md)
- [Ordinary prose and ruled tables got marks](pdf_ordinary_prose_and_ruled_tables_get_marks.md)
- [A conversation's later steps passed for a growing queue](later-steps-passed-for-growth.md)
- [One lying juror drew in every query](one_liar_takes_all_queries.md)
- [A late query waits behind its program's slow batch](a-late-query-waits-behind-its-batch.md)
- [An entry sees a listed text's length](an-entry-sees-a-listed-texts-length.md)
- [Small clubs refused queries after one fault](small-clubs-refused-after-one-fault.md)
- [A text that a few dozen people shared was published](a-shared-text-was-published.md)
- [After a short drop, scouts named a host to other relays](scouts-named-a-host.md)
- [A burst of lists was taken for a stale backlog](burst_of_lists_is_taken_for_a_stale_backlog.md)
- [A later step's new writer was the trusted juror's door](new_writer_is_the_trusted_jurors_door.md)
- [Overdue audits send prompts to slow jurors](overdue-audits-send-prompts-to-slow-jurors.md)
- [Aged keys spoil over 1 in 1,000 of a quiet network's answers](aged-keys-spoil-a-quiet-network.md)
- [Stopped newcomers halted a ledger that had one relay down](stopped_newcomers_halt_a_ledger_that_has_one_relay_down.md)
- [Colluders who had both of a text's slots kept it from gaining any](colluders-keep-a-popular-text-narrow.md)
- [Colluders could make themselves a text's slots](members-could-choose-slots.md)
- [A trusted juror's doors see each of its user's calls](a-trusted-jurors-doors-see-each-call.md)
- [One asker can spend a listed text's ration](one-asker-spends-a-texts-ration.md)
- [On deep nights, colluders withheld held answers, and can still bring suspensions](deep-nights-favour-colluders.md)
- [Colluding doors can hide a host's death, or have it suspended](colluding-doors-hide-or-silence-a-host.md)
- [A recovery that could not commit held up a returned quorum](pending_recovery_holds_up_a_returned_quorum.md)
- [A blocked text stayed published under other tags](blocked_text_stays_published.md)
- [Links and agents' plain-text commands are not held](plain-text-that-programs-act-on.md)
- [Three silent entries cut a gateway off for 90 s](silent_entries_cut_a_gateway_off.md)
- [A burst ends late, and little of it is served](a-burst-ends-late.md)
- [A text's holders learn who fetched it, and when](holders-see-fetches.md)
- [Newcomers that stop just before their seats halt the ledger](newcomers-stop-just-before-their-seats.md)
- [A snapshot with an unused waiver skipped the witnesses for ever](an-unused-waiver-never-lapsed.md)
- [False claims of the lot unpin a text, and its prompts gain readers](false-lots-unpin-a-text.md)
- [One user's flood shut out all new conversations with tools](one-flood-shut-out-new-conversations.md)
- [With several models, colluders are in over 81% of circles](colluders-read-a-divided-pools-circles.md)
- [Very slow disks lapse leases](slow-disks-lapse-leases.md)
- [A batch that got under four streams was refused for good](a-batch-with-few-streams-is-refused.md)
- [A tool call waits out its deadline for slow jurors](a-tool-call-waits-out-its-deadline.md)
- [An overload that ends in a trial leaves its backlog](an-overload-that-ends-in-a-trial.md)
- [Relays that are short of CPU let their ledger halt](starved_relays_starve_their_ledger.md)
- [Full jurors failed answers that had been shown](full-jurors-failed-shown-answers.md)
- [Young keys took what their own checks made members decline](young-keys-took-what-members-declined.md)
- [A host's wait showed whether another's prompt hit](a-named-wait-shows-a-hit.md)
- [The busiest host has three times the mean load](a_flash_crowd_piles_up.md)
- [An audit with no room ended users' streams](an-audit-ends-streams.md)
- [Colluders read more than their share](colluders-read-more-than-their-share.md)
- [The count of a real model's tokens was far off](counting-a-real-models-tokens.md)
- [Forgery that looks like noise](forgery-that-looks-like-noise.md)
- [An honest answer was called disproved when another host continued it](honest_answer_is_disproved_when_continued.md)
- [Relays that move together close the network for half a minute](host-stranded-when-its-doors-move.md)
- [A host that stalls only users is never punished](hosts_that_stall_only_users.md)
- [The large runs failed, and 0.4.0 fails checks from 480 hosts on one machine](large-runs-were-not-repeated.md)
- [One founder's guests can block a small network's juries](one-founders-guests-can-block-a-jury.md)
- [One entry could learn a user's host, and from that their document](one_entry_learns_the_host_and_the_document.md)
- [Programs with the guide's settings shared one turn](programs_with_the_guides_settings_share_one_queue.md)
- [A recovery erased a ban that its signers' hosts showed](recovery_loses_a_saved_verdict.md)
- [Relays that woke after a recovery kept a second ledger](returning_relays_keep_a_second_ledger.md)
- [With short memory, each broken stream broke more](short_memory_breaks_streams_in_a_cascade.md)
- [On slow links, queries stayed refused after a pause](slow_links_stay_refused_after_a_pause.md)
- [Some tests are weaker than their targets](tests-weaker-than-their-targets.md)
- [Tool calls stay slow after an overload](tool_calls_stay_slow_after_overload.md)
- [The upgrade cut a founder's granted invitations](upgrade_cuts_a_founders_granted_invitations.md)

## No fix is possible

- [A host that dies in mid-answer is named to the entry](a-host-that-dies-is-named.md)
- [Branches link requests, and scouts show an address](branches-and-scouts-show-a-gateway.md)
- [Nights and `hours` together close a network](nights-and-hours-close-a-network.md)
- [A past committee's keys can show a returning node a false history](old-keys-show-a-false-history.md)
- [A streamed plain completion fails strict validation](streamed-completions-and-strict-validation.md)
- [A user's own system prompt misses the cache](system_prompt_before_a_document_is_not_cached.md)

## Kept by choice

- [A staller can feign that it lacks its pin](a-staller-feigns-a-lost-pin.md)
- [An upgrade goes on without the one relay that committed the last block](an-upgrade-goes-on-without-the-last-committer.md)
- [A stolen sealing key opens up to two hours of shares](long-lived-sealing-keys.md)

## Fixed

- [A dropped key still lost or flipped a value](dropped_key_still_loses_or_flips_a_value.md)
- [A valid list failed in a union of objects](valid_list_fails_in_a_union_of_objects.md)
- [A plain extraction failed below an optional key](plain_extraction_fails_below_an_optional_key.md)
- [A dropped key made up or lost a list's items](dropped_key_makes_up_or_loses_items.md)
- [A batch was refused beside other users' workers](batch_is_refused_beside_other_users_workers.md)
- [A recovery took a floor down past a ban, and a stopped relay worked for strangers](recovery_takes_a_floor_down_past_a_ban.md)
- [A few gateways' backlogs kept every host's queue long](backlogs-keep-hosts-queues-long.md)
- [Nodes' pages hide a remedy, and whether the node serves](nodes-pages-hide-what-matters.md)
- [The chat page mislays attachments and drafts, and says false things](the-chat-page-mislays-attachments-and-drafts.md)
- [A dropped share makes its host late](a-dropped-share-makes-its-host-late.md)
- [Conversations that began alike uploaded their histories at every turn](branches-upload-their-histories.md)
- [A misnamed optional key was dropped in silence](misnamed_optional_key_is_silently_dropped.md)
- [A bare number in a list of strings ran on](bare_number_in_a_list_of_strings_runs_on.md)
- [An offset without a colon runs into zeros](offset_without_a_colon_runs_into_zeros.md)
- [A denied key leads a call astray](a-denied-key-leads-a-call-astray.md)
- [A missing folder or a huge number ended in a traceback](odd-arguments-end-in-tracebacks.md)
- [A deep schema with few commas stopped the gateway for over a second](deep_schema_makes_other_queries_late.md)
- [A form's ticked No reached the model as Yes](pdf_form_answers_lose_their_questions.md)
- [A printed form's ticks were lost with no mark](pdf_drawn_ticks_are_lost_without_a_mark.md)
- [A PDF's debit reached the model under Credit](pdf_amount_lands_in_the_wrong_column.md)
- [A PDF's fraction reached the model as another number](pdf_fraction_becomes_another_number.md)
- [A PDF's 50 μg reached the model as 50 mg](pdf_micrograms_become_milligrams.md)
- [A PDF's stamp or signature was dropped with no mark](pdf_stamp_is_dropped_without_a_mark.md)
- [Hindi and Thai from Chromium were garbled](pdf_in_hindi_or_thai_is_garbled.md)
- [A receipt with a logo was refused as a scan](pdf_with_a_logo_is_refused_as_a_scan.md)
- [Words that slashes or Xs struck out were not marked](slashes-over-a-word-are-not-marked.md)
- [A killed reader had a sound PDF refused as damaged](killed_reader_marks_a_sound_pdf_damaged.md)
- [Once PDFs waited 20 s, almost none was read](pdfs_that_wait_are_all_refused.md)
- [A long question waited behind all of another program's batch](long_question_waits_behind_anothers_batch.md)
- [One large word took the spaces from a PDF's line](pdf_large_figure_removes_a_lines_spaces.md)
- [A root's sign, or a power's power, moved to the line above](pdf_root_or_power_moves_to_another_line.md)
- [A root in a PDF's power fell to the line](pdf_root_in_a_power_falls_to_the_line.md)
- [Common forms' choices still had no mark](pdf_common_choices_still_get_no_mark.md)
- [Stress in a PDF's prose got marks](pdf_prose_with_a_colon_gets_marks.md)
- [A fraction such as Na over K lost its bar](pdf_fraction_of_two_letter_symbols_loses_its_bar.md)
- [An italic word was marked as perhaps struck out](pdf_italic_word_is_called_struck_out.md)
- [The left options of separate questions lost their marks](pdf_left_options_of_separate_questions_lose_their_marks.md)
- [A highlighted power became another number](pdf_highlighted_power_becomes_another_number.md)
- [Options in a question that wraps lost their marks](pdf_options_in_a_wrapped_question_lose_their_marks.md)
- [An underline in a power hid its strike](pdf_underline_in_a_power_hides_its_strike.md)
- [The line over a total made two amounts one fraction](pdf_sum_line_becomes_a_fraction.md)
- [Short columns of prose were sent side by side](pdf_short_columns_are_interleaved.md)
- [Nodes on a given-up branch named false causes](nodes_on_a_given_up_branch_name_false_causes.md)
- [A disk that was full at a vote shut a member's gateway out](full_disk_at_a_vote_shuts_a_member_out.md)
- [`hearthnet upgrade` skipped a host beside a hidden gateway](upgrade_skips_a_host_beside_a_hidden_gateway.md)
- [A gateway that was offline gave up entries that worked](offline_gateway_gives_up_entries_that_work.md)
- [An entry's operator's second relay was never used](entrys_second_relay_is_never_used.md)
- [Hosts that returned from a holiday were barred](hosts_back_from_a_holiday_are_barred.md)
- [On a full disk, a gateway lost each host that had been away](full_disk_loses_each_host_that_was_away.md)
- [A short drop of the line stopped tool calls half an hour later](short_drop_of_the_line_bars_a_third_host.md)
- [A gateway whose date was wrong kept a lost entry](wrong_date_keeps_a_lost_entry.md)
- [A new node ignored the operator of the node beside it](new_node_ignores_the_operator_of_the_node_beside_it.md)
- [`leave` at an old copy said that the node had left](leave_at_an_old_copy_says_has_left.md)
- [Nodes with swapped keys were told to wait](swapped_keys_are_told_to_wait.md)
- [A paused host loaded its model for a trial](paused_host_loads_its_model_for_a_trial.md)
- [Large requests killed a gateway with 1 GB](large_requests_take_all_memory.md)
- [Refused requests piled up in a gateway's memory](refused_pictures_pile_up_in_memory.md)
- [A host kept each prompt that it declined](declined_prompts_pile_up_on_hosts.md)
- [Idle connections took all of a gateway's files](refused_clients_keep_every_socket.md)
- [A stalled upload never met its deadline](stalled_upload_outlives_its_deadline.md)
- [One long chat jammed every host](one_long_chat_jams_every_host.md)
- [One long completion made other queries late](long_completion_makes_other_queries_late.md)
- [A large reply with logprobs made other queries late](logprobs_make_other_queries_late.md)
- [A batch with logprobs filled a slow downlink, and looked like an outage](logprobs_on_a_slow_link_fake_an_outage.md)
- [One user's logprobs filled slow relays, and others were refused](one_users_logprobs_get_other_users_refused.md)
- [A recovery dropped a ban that had been proven from another branch](recovery_drops_a_ban_proven_from_another_branch.md)
- [A recovery gave up more than its `--forfeit`, once the new branch had verdicts or decrees of its own](recovery_undercounts_if_the_new_branch_has_its_own.md)
- [Relays ignored a lost verdict that a node could prove](provable-losses-went-unheeded.md)
- [A recovery lost a ban that lay behind a change of committee](recovery_loses_a_ban_behind_a_change_of_committee.md)
- [Founders who had missed a switch recovered the old ledger](founders-who-missed-a-switch-forked-the-ledger.md)
- [Newcomers that could not vote were seated](newcomers_that_cannot_vote_are_seated.md)
- [A waiver took three quarters of the seats](waiver_needs_three_quarters.md)
- [Votes against one release called off another](old_votes_cancel_a_later_upgrade.md)
- [A late `cancel-upgrade` said that it had carried](late_cancel_is_reported_as_carried.md)
- [A relay that was restored after a switch could not be upgraded](restored_relay_cannot_be_upgraded.md)
- [A member that rested during a change of model could not start again](resting_host_cannot_start_after_a_model_change.md)
- [After a switch, a new node started as the old release](new_node_starts_as_the_old_release.md)
- [A starting node spoilt `upgrade`'s trial, and a self-test was silent](an-upgrades-trial-and-a-silent-self-test.md)
- [Six who had expelled a seventh were told no remedy](a-smaller-club-was-told-no-remedy.md)
- [A new network's first seconds were logged as a halt](a-new-network-was-logged-as-halted.md)
- [A host served its old model though `--model` named a listed one](host_serves_its_old_model_though_told_a_listed_one.md)
- [With a piped join file, a new node ran another network's release](piped_join_runs_another_networks_release.md)
- [A new node started itself for ever if the named program was overwritten](new_node_starts_itself_for_ever.md)
- [A ledger whose relays had lost their stores was said to have yet to begin](lost_ledger_is_said_not_to_have_begun.md)
- [`resume` said that a host which was changing its model was not running](resume_says_a_restarting_host_is_not_running.md)
- [Odd arguments ended in tracebacks](odd-arguments-ended-in-tracebacks.md)
- [After an early `doctor`, the upgrade forgot who had read](early_doctor_makes_the_upgrade_forget_readers.md)
- [Commands went round a proxy that the gateway had from its environment](commands_go_round_a_proxy_from_the_environment.md)
- [A node that lacked the network's release forgot a new `proxy`](late_node_forgets_a_new_proxy.md)
- [`recover sign` dialled outside `entries`, and a host's commands dialled readers](recover_sign_dials_outside_entries.md)
- [An HTTP proxy whose reply came in two pieces cut a gateway off](proxy_reply_in_two_pieces_cuts_a_gateway_off.md)
- [A stopped relay's folder took commands round a host's proxy](old_relay_folder_takes_commands_round_a_hosts_proxy.md)
- [A node erased its owner's files](node_erases_its_owners_files.md)
- [One founder's name made a network private for good](one-name-made-a-network-private.md)
- [A quoted `<tool_call>` forced a call](quoted_call_tag_forces_a_tool_call.md)
- [A spent thinking budget made the answer a made-up turn](thinking_budget_makes_the_answer_a_made_up_turn.md)
- [A quoted `</think>` turned the rest of a thought into the answer](quoted_think_tag_turns_the_thought_into_the_answer.md)
- [A number with a leading zero became 0](number_with_a_leading_zero_becomes_0.md)
- [A number with a comma was cut to its first digits](number_with_a_comma_is_cut_to_its_first_digits.md)
- [A backslash in a string was forced into an escape](backslash_in_a_json_string_becomes_another_text.md)
- [A time with PM or a zone's name was forced to UTC](time_with_pm_or_a_named_zone_is_forced_to_utc.md)
- [One null keyword turned off the checks beside it](one_null_keyword_turns_off_a_tools_checks.md)
- [A text argument swallowed the next one](text_argument_swallows_the_next_one.md)
- [A call in its template's own spelling was changed or refused](call_in_its_templates_own_spelling_is_changed_or_refused.md)
- [A tool's schema could write control tokens](tools_schema_writes_control_tokens.md)
- [`/system_override` dropped a request's tools](system_override_drops_the_tools.md)
- [A stop that named a control token was ignored](stop_that_names_a_control_token_is_ignored.md)
- [Granite's `</response>` was shown if it wrote on](response_tag_is_shown_if_text_follows.md)
- [A text that quotes more of a call is read as more of the call](a-quoted-call-is-read-as-a-call.md)
- [A turn in several pieces was continued as another text](prefill_in_several_pieces_is_continued_as_another_text.md)
- [The terminal chat cut a long paste while its output was piped](terminal_chat_with_its_output_piped_cuts_a_long_question.md)
- [A short power cut hid lost jurors](short_power_cut_hides_lost_jurors.md)
- [A host with one door hid lost jurors](host_with_one_door_hides_lost_jurors.md)
- [A switch of release halted a ledger that had its quorum](switch_halts_a_ledger_that_had_its_quorum.md)
- [A switch was noted before its block was on disk](a-switch-was-noted-before-it-was-durable.md)
- [One address's flood of joins held up a verdict](flood_of_joins_holds_up_a_verdict.md)
- [A store that 0.6.0 left after a large block did not open](a-large-block-of-0-6-stops-a-relay.md)
- [A postdated recovery forked a running ledger](a-postdated-recovery-forked-a-ledger.md)
- [Colluders who outlast a long decline kept cheats listed](colluders-outlast-a-long-decline.md)
- [A dropped cheat's relay was told every later secret](dropped_cheat_is_told_every_later_secret.md)
- [The terminal chat dropped a minus, or what was piped in](terminal_chat_drops_a_minus_or_what_is_piped_in.md)
- [A request to warm the cache was answered](prewarm_is_ignored_and_an_answer_is_written.md)
- [Six fixes to schemas, the page and starts had gaps](fixes-to-schemas-and-starts-had-gaps.md)
- [A resting host is told no secret](a-resting-host-is-told-no-secret.md)
- [A gateway that starts while a block is late refuses its first queries](a-gateway-starts-while-a-block-is-late.md)
- [A pattern's mask changes a value that it forbids](a-pattern-changes-a-value-that-it-forbids.md)
- [A pattern that spells a character as two surrogates doesn't match it](a-pattern-with-surrogates-matches-nothing.md)
- [After a long decline, three colluders' doubts put honest hosts out of use](doubts-put-hosts-out-of-use-after-a-decline.md)
- [A club's chat lost its trusted juror, and its calls ran out their deadline](chat_loses_its_trusted_juror.md)
- [A letter after an integer begins an exponent](a-letter-after-an-integer-begins-an-exponent.md)
- [A model that an earlier release calibrated has no marks for thoughts](older-records-have-no-marks.md)
- [A dropped web search forced a call of another tool](dropped_search_forces_another_tool.md)
- [An optional argument was lost to the schema's order](optional_argument_is_lost_to_the_schemas_order.md)
- [A grammar that denied a spelling changed the value](grammars-changed-values.md)
- [A tool that is not strict is refused if its schema breaks in mid-answer](loose_tool_is_refused_for_its_schema.md)
- [With several models, silent colluders withhold held answers at night](silent-colluders-veto-in-a-divided-pool.md)
- [Colluders could capture one model's juries](colluders-capture-one-models-juries.md)
- [An alias had another model answer for a new one](alias_answers_for_a_new_model.md)
- [New chats with an app's long message are refused as `no_jury`](shared_message_costs_new_chats_their_jury.md)
- [Prompts with long examples are refused after new entries](examples_are_refused_after_new_entries.md)
- [A new chat was refused for an old greeting](new_chat_is_refused_for_an_old_greeting.md)
- [A last carrier that lies holds a tool call](a_last_carrier_that_lies_holds_a_tool_call.md)
- [A prompt's reader became its entry](a-reader-becomes-the-entry.md)
- [In a club, relay owners see a user's address and still read](standbys-see-an-address-and-read.md)
- [A former entry costs a club a juror, and refusals named untrue causes](a-former-entry-costs-a-juror.md)
- [Readers were filed under the answer, and forgotten](readers-were-filed-under-the-answer.md)
- [Pieces missed some texts, and refused some templates](pieces-missed-texts-and-refused-templates.md)
- [An edited turn of an imported chat went through its reader](edited_turn_of_an_imported_chat_goes_through_its_reader.md)
- [A missed record passed for a new prompt](a-missed-record-passed-for-a-new-prompt.md)
- [A recovery that had lapsed forked a running ledger](lapsed_recovery_forks_a_running_ledger.md)
- [A stopped relay led others onto its lost branch](stopped_relay_feeds_its_lost_branch_to_others.md)
- [A used gateway froze every two minutes](used_gateway_freezes_every_two_minutes.md)
- [The rule for a trusted juror's doors ignored the chat's model](only_host_is_trusted.md)
- [Scouts and commands passed over a standby that worked](scouts-raced-a-standby.md)
- [An older copy hid a signer's folder from `recover`](backup_hides_a_signers_live_folder.md)
- [A new prompt with several choices was reported as cached](new_prompt_with_n_is_reported_as_cached.md)
- [An object in an older draft's tuple lost an optional key](draft_7_tuple_loses_an_optional_key.md)
- [A duration with a fraction became another](fraction_of_a_duration_changes_its_value.md)
- [`expel` by an unlisted node's id skipped its guard](expel_by_an_unlisted_id_skips_the_guard.md)
- [A relay that needed no waiver could not waive after a power cut](last_relay_can_never_waive_again.md)
- [A long holiday allowed waivers](holiday_unlocks_waivers.md)
- [Late `shrink` votes opened a second vote](late_shrink_votes_stay_open.md)
- [`recover sign --link` called a short link damaged](sign_calls_a_short_link_damaged.md)
- [A batch crawled after a short pause of its hosts](batch_crawls_after_a_two_second_pause.md)
- [A batch still crawls after a longer pause of its hosts](batch_still_crawls_after_a_pause.md)
- [A damaged genesis had no remedy](a-damaged-genesis-had-no-remedy.md)
- [Expired hashes could stay in a gateway's file](expired-hashes-stayed-in-the-file.md)
- [A long answer's writer carried it in another prompt](long_answer_has_no_readers_of_its_own.md)
- [Chats behind one placeholder slow their gateway](placeholder_chats_slow_their_gateway.md)
- [A long answer's writer carries it if another answer follows](earlier_long_answer_is_not_looked_up.md)
- [A short link's relay saw each start of a gateway](short_links_relay_sees_each_start_and_reads.md)
- [A failed start widened `entries`, and erased `trusted_jurors`](failed_start_widens_entries_and_drops_a_juror.md)
- [The chat page showed another number than the model wrote](page_shows_another_number.md)
- [A nullable field got a made-up value](nullable_field_gets_a_made_up_value.md)
- [A listed number became its neighbour](listed_number_becomes_its_neighbour.md)
- [A read error showed a false fork, or ended a true one](a-read-error-made-or-ended-a-fork.md)
- [A rollback reopened votes that had been withdrawn](a-rollback-reopened-withdrawn-votes.md)
- [A vote outlasted a halt of 29 days](a-vote-outlasted-a-long-halt.md)
- [`recover` missed a signer's folders with other names](recover-missed-folders-with-other-names.md)
- [`card --join` waited as a witness for ever](a-card-waited-as-a-witness.md)
- [An unjoined gateway's proxy stopped a running host's commands](unjoined_gateways_proxy_stops_leave.md)
- [A forced leave in a halt blames a working proxy](forced_leave_in_a_halt_blames_the_proxy.md)
- [Behind `entries`, `expel` misses a relay that has just frozen](entries_guard_misses_a_fresh_freeze.md)
- [Behind `entries`, expelling a dead relay needs `--force`](entries_guard_keeps_a_dead_relay.md)
- [A key pattern that RE2 can't compile failed right answers](unreadable_key_pattern_fails_right_answers.md)
- [The chat page takes a proxy's refusal for the gateway's](page_takes_a_proxys_json_401_for_the_gateways.md)
- [A forced `leave` stopped its host, and reported failure](forced_leave_says_it_failed.md)
- [Tool calls for a model with no live host blamed the jury](dead_models_calls_blame_the_jury.md)
- [A stream over HTTP/1.0 with keep-alive never ended](http10_keep_alive_stream_never_ends.md)
- [With trusted jurors, a gateway kept a mark for every conversation](marks-of-conversations-pile-up-with-trusted-jurors.md)
- [The intake ignored default deadlines, and refused late lists while idle](default_deadline_is_ignored_at_the_intake.md)
- [A repeated chat cost its gateway more each time](repeated_chat_slows_its_gateway.md)
- [A short chat drew a gross slip from an honest host](a-short-mix-draws-a-gross-slip.md)
- [A drift reached too few of a large jury](a-drift-reached-too-few-jurors.md)
- [A gateway's `entries` switched off `expel`'s guard](entries_switch_off_the_expel_guard.md)
- [A block hit an unrelated application again](block_hits_an_unrelated_app_again.md)
- [Expired links kept their quota](expired_links_keep_their_quota.md)
- [Five fixes to answers brought faults of their own](five-fixes-to-answers-brought-faults.md)
- [Dead hosts were called lost relays, and dead jurors lost hosts](refusals-blamed-the-living.md)
- [A second pause or leave stopped tool calls in silence](second_pause_stops_tool_calls.md)
- [A host whose store was damaged while it ran stayed a witness](store_damaged_while_running_is_a_witness.md)
- [A founding that was interrupted at its first block stayed halted](founding_halts_for_good_at_block_one.md)
- [Restarted hosts confirmed a lapsed recovery](restarted_hosts_confirm_a_lapsed_recovery.md)
- [A simulated storm left its follower with only dead entries](a-storm-stranded-its-follower.md)
- [A question waits behind another program's batch](question_waits_behind_a_batch_at_the_intake.md)
- [An overload completed 73 calls, where 74.07 are required](an-overload-completes-73-calls.md)
- [A damaged format number stopped a node](damaged_format_number_stops_a_node.md)
- [`share` named a branch that was given up](share_names_a_given_up_branch.md)
- [`expel` skipped its check if two relays were silent](expel_guard_gives_up_if_two_relays_are_silent.md)
- [Two fields were dropped in silence](some_fields_are_dropped_in_silence.md)
- [A number under its minimum got a made-up exponent](number_under_its_minimum_gets_a_made_up_exponent.md)
- [A bare number ended at its first comma](bare_number_ends_at_its_comma.md)
- [`invite`, votes and `leave` went round a gateway's proxy](members-commands-went-round-the-proxy.md)
- [A host that spoils a frame can tell a heavy gateway](a-host-can-tell-a-heavy-gateway.md)
- [A gateway's wrong entries break its host's commands](strange_entries_break_a_hosts_commands.md)
- [A card spends its link before any check](card_of_an_unreachable_relay_burns_the_link.md)
- [Links were kept too soon, and for good](kept-links-were-spent-too-soon-and-for-good.md)
- [A pipelined request gets another's arrival](pipelined_request_gets_anothers_arrival.md)
- [Bursts of lists of prompts end late, or are refused whole](bursts-of-lists-end-late-or-are-refused.md)
- [A rollback undid a decree that every host had seen](rollback_undoes_a_decree_that_every_host_saw.md)
- [A paused caretaker commits a lapsed recovery](paused_caretaker_commits_a_lapsed_recovery.md)
- [A trusted juror's backlog was handed over too late](trusted_juror_hands_over_too_late.md)
- [The chat page named untrue causes](the-chat-page-named-untrue-causes.md)
- [A relay can ask unrationed work, and `recover` ignores a stall](unrationed-work-and-a-silent-recover.md)
- [With no model, a power cut halts the ledger](no_model_and_a_power_cut_halt_the_ledger.md)
- [Restored hosts leave a club halted, and nothing says why](restored_hosts_halt_a_club_in_silence.md)
- [A host that was restored from its keys bore witness](host_with_an_empty_disk_is_a_witness.md)
- [A new greeting erased an old chat's readers](new_greeting_erases_an_old_chats_readers.md)
- [A killed relay's child blocked its restart](a-killed-relays-child-blocks-its-restart.md)
- [A busy trusted juror made calls miss their deadlines](busy_trusted_juror_loses_calls.md)
- [A pipelined request outlived its deadline](pipelined_request_outlives_its_deadline.md)
- [The fixes to grammars and thoughts brought four faults](grammar-fixes-brought-four-faults.md)
- [A new host took a retired model from its join file](host_takes_a_retired_model_from_its_join_file.md)
- [A restored host refused a short link in a halt](restored_host_refuses_the_link_in_a_halt.md)
- [With thirty relays and six hosts, tool calls failed at random](tool_calls_fail_at_random_with_thirty_relays_and_six_hosts.md)
- [One suspended host of six had gateways refuse the other five](one_suspended_host_of_six_has_gateways_refuse_the_other_five.md)
- [A passing crowd was taken for an overload](a-passing-crowd-was-refused.md)
- [A failed move left a relay unreachable](failed_move_leaves_a_relay_unreachable.md)
- [A test network's key became a real operator's](devnet_key_becomes_the_real_operator.md)
- [The chat page lost text to Undo and to a reload](the-chat-page-lost-text.md)
- [Hosts' and relays' pages left things out](owners-pages-left-things-out.md)
- [A burst of requests for several answers was refused whole](burst_of_several_answers_is_refused_whole.md)
- [A long list of prompts was refused for good](a_long_list_of_prompts_is_refused_for_good.md)
- [A resting member could not invite, or be granted quota](resting_member_cannot_invite.md)
- [`doctor` passed nodes that could not start](doctor_passes_nodes_that_cannot_start.md)
- [The reference ignored a request's model](reference_ignores_the_requests_model.md)
- [A host beside a moved relay got a second operator key](moved_relay_gets_a_second_operator_beside_it.md)
- [A repeated option dropped its earlier values](repeated_option_drops_its_earlier_values.md)
- [A new relay displaces a lone entry, and strands conversations](a-new-relay-displaces-a-lone-entry.md)
- [An entry without new blocks had queries refused for a minute](stale_entry_has_queries_refused_for_a_minute.md)
- [Commands showed a user's address to more relays than the gateway did](status_goes_round_the_proxy_beside_a_host.md)
- [In a small network, a restored text reaches few hosts](a-restored-text-reaches-few-hosts.md)
- [`expel` could halt the ledger, and `leave` counted dead relays](leave-and-expel-counted-dead-relays.md)
- [`expel` counted on relays that could not vote](expel-counted-on-relays-that-could-not-vote.md)
- [In a fork, commands and restarted nodes were shown an old ledger](stopped_relays_show_commands_an_old_ledger.md)
- [An open `block-text` vote split at the upgrade](open_block_text_vote_splits_at_the_upgrade.md)
- [A founder's returning relay was not told that its tree was full](a-returning-relay-was-not-told-of-its-full-tree.md)
- [A vote could be completed after its voters had changed their minds](a-vote-could-not-be-withdrawn.md)
- [Two nodes named different committees at one height](two-committees-at-one-height.md)
- [A link that ended an answer after a fence's mark was not held](link_after_a_fence_mark_is_not_held.md)
- [An alias stopped the terminal chat](an_alias_stops_the_terminal_chat.md)
- [The terminal chat never flagged its last answer](terminal_chat_never_flags_its_last_answer.md)
- [A recovery dropped a ban that witnesses had shown](recovery_drops_a_ban_that_witnesses_have_shown.md)
- [A resting gateway was stranded when relays moved](resting_gateway_is_stranded_when_relays_move.md)
- [A paused host was stranded when relays moved](paused_host_is_stranded_when_relays_move.md)
- [After a new model and a power cut, hosts and ledger waited for each other](new_model_and_a_power_cut_halt_the_ledger.md)
- [Expelled hosts were awaited as witnesses](expelled_hosts_are_awaited_as_witnesses.md)
- [A chat of one assistant's message was read raw](a_lone_assistant_message_is_read_raw.md)
- [A field was dropped beside its twin](a_field_is_dropped_beside_its_twin.md)
- [A damaged embedding model gave wrong vectors](damaged_embedding_model_gives_wrong_vectors.md)
- [In Ollama's API, tool results went to the wrong calls](ollama_tool_results_are_swapped.md)
- [Ollama's own client took a cut stream for a whole one](ollama_shows_a_cut_stream_as_complete.md)
- [JSON mode answered with its own schema](json_mode_answers_with_its_own_schema.md)
- [JSON mode garbled Granite's keys](json_mode_garbles_keys.md)
- [A required call ended the answer, though more were allowed](required_tool_choice_drops_parallel_calls.md)
- [A placeholder vanished from answers](filename_placeholder_vanishes_from_answers.md)
- [Honest Granite hosts failed their audit](honest_granite_fails_its_audit.md)
- [Granite's answers came in response tags](granite_answers_in_response_tags.md)
- [A request to think was dropped beside a system message](thinking_is_dropped_beside_a_system_message.md)
- [Three clients' plain requests were refused](common_clients_requests_are_refused.md)
- [A long run stalls four pre-tokenizers](long_run_stalls_a_tokenizer.md)
- [The stand-in opens a new turn after a final assistant message](the-stand-in-opens-a-new-turn.md)
- [A command reached another node than the one it named](pause_stops_another_host.md)
- [No node started on conda-forge's older Pythons](no_node_starts_on_older_conda_pythons.md)
- [On Python 3.14, one failed stat erased a node's settings](failed_stat_erases_settings_on_python_3_14.md)
- [An empty variable switched the proxy off](empty_variable_switches_the_proxy_off.md)
- [A failed start made a private gateway public](failed_start_makes_a_private_gateway_public.md)
- [Invitations admitted people after they were revoked or used](revoked-and-used-invitations-still-admitted.md)
- [Three relays of 34 got a quorum, and two a third](small-trees-took-the-committee.md)
- [Relays that joined late changed the next committee](late-joins-changed-the-draw.md)
- [A leaver's seats can pass to a relay that is down](a-leavers-seats-pass-to-a-relay-that-is-down.md)
- [Idle CPU hosts declined each turn, and a spare read it too](idle-cpu-hosts-declined-each-turn.md)
- [A jury's hearings lost their lanes](hearings-lost-their-lanes.md)
- [Previews showed jurors prompts that had no tools](previews-showed-prompts-without-tools.md)
- [A failed answer was forgotten in a long closure](a-fail-was-lost-in-a-long-closure.md)
- [An agent that rewrote its past lost its circle at most steps](an-agent-lost-its-circle-at-every-step.md)
- [Circles gave colluders work, and jurors' time](what-circles-gave-colluders.md)
- [A burst gives a listed text too many slots](a-burst-over-widens-a-text.md)
- [With a fifth of conversations calling tools, the peak is refused](tool-calls-overload-the-peak.md)
- [A batch that spends seconds between jobs is refused for good](batch_that_pauses_between_jobs_is_refused_for_good.md)
- [A batch whose workers sleep never recovers from an overload beside it](batch_begun_at_once_never_recovers_from_an_overload.md)
- [Workers that sleep and then take another job can be refused for good](workers-that-nap-are-refused-for-good.md)
- [A seat that woke in a halt blamed the hosts](a-woken-seat-blamed-the-hosts.md)
- [Early in a partition, tool calls were refused as an overload](a-partition-was-called-an-overload.md)
- [A gateway that was cut off blamed its processor](an-outage-blamed-the-processor.md)
- [A host's clock showed in its frames](a-hosts-clock-showed-in-its-frames.md)
- [One sighting let a stranger test every guess at a field](one-sighting-tested-every-guess.md)
- [Free keys could win a chosen text's slots for good](free-keys-won-a-chosen-texts-slots.md)
- [One entry decided a resting gateway's health](one-entry-decides-a-resting-gateways-health.md)
- [`public` published the text of a `members_only` prompt](public-overrode-members-only.md)
- [`block-text` blocked another text than the published one](block-text-blocked-another-text.md)
- [Two liars withheld a checked answer](two-liars-withhold-a-checked-answer.md)
- [A pause cut off an answer that no one could continue](a-pause-cuts-off-an-answer.md)
- [Invisible characters hid a `www.` link](invisible-characters-split-www.md)
- [A power cut ends a network that has lost most of its people](a-power-cut-ends-a-shrunken-network.md)
- [Some juries pass every forgery of their host](some-juries-pass-every-forgery.md)
- [Silent colluders write a small network's tool calls at night](silent-colluders-write-a-small-networks-calls.md)
- [Some rollbacks escape a late witness](rollbacks-that-late-witnesses-miss.md)
- [A second round of shares took the entry of a replacement that had just left](a-second-round-took-a-replacements-entry.md)
- [A dropped cheat's relay became the entry of a gateway whose prompts it had read](a-dropped-cheats-relay-became-an-entry.md)
- [A gateway waited for a standby in a closed network](a-gateway-waits-for-a-standby-in-a-closed-network.md)
- [A check dated a ban by clocks that were set back](a-ban-is-dated-by-slow-clocks.md)
- [A check dates an operator's bar from a suspension](a-bar-is-dated-from-a-suspension.md)
- [A block was lost if the power failed within one sync of its commit](a-block-is-lost-within-one-sync.md)
- [A running branch with a new committee did not stop the recovered one](a-branch-with-a-new-committee-stops-only-itself.md)
- [Over HTTP/1.0, a broken stream ended cleanly](a-broken-stream-over-http-1-0.md)
- [A change of founders hid the other branch's recovery](a-change-of-founders-hid-a-recovery.md)
- [`status` misjudged how long a change of model takes](a-change-of-model-is-misjudged.md)
- [A cheat returns under new keys](a-cheat-returns-under-new-keys.md)
- [New chat left the conversation of a tab that had crashed](a-crashed-tab-leaves-its-chat.md)
- [A damaged `floor` overwrote the store's good copy](a-damaged-floor-spoils-the-store.md)
- [A door's earlier calls were overlooked](a-doors-earlier-calls-were-overlooked.md)
- [A jammed host withdrew too late, and was found silent](a-jammed-host-withdrew-too-late.md)
- [A drawn prompt confirmed a guess at its last kilobyte](a-drawn-prompt-confirms-its-tail.md)
- [A drawn surge outlasts its fault](a-drawn-surge-outlasts-its-fault.md)
- [Any failing address let a node start its old network](a-failing-address-starts-the-old-network.md)
- [A fault on a newcomer stopped the lab's report](a-fault-on-a-newcomer-stopped-the-report.md)
- [A user with few queries open stayed overloaded for good](a-few-workers-are-refused-for-good.md)
- [A founder who gained a quorum kept it](a-founder-kept-a-quorum.md)
- [One member host could cut relays off from the seats](a-host-spent-its-relays-allowances.md)
- [A host was silent while it prepared](a-host-was-silent-while-it-prepared.md)
- [A link left in a copied relay's command chose its branch](a-kept-link-chose-a-copied-relays-branch.md)
- [A long prompt was declined again and again, and its host called late](a-long-prompt-among-audits-was-late.md)
- [After a long run, an honest host's ordinary text could count against it](a-long-run-tips-later-text.md)
- [With old stores, a lost `checkpoint` let the ledger go on from the past](a-lost-checkpoint-voids-the-floor.md)
- [A snapshot from the night resumed on the night's few hosts](a-nights-snapshot-resumed-on-its-hosts.md)
- [No late witness stopped a second founding, or a recovery carried out twice](late-witnesses-missed-two-rollbacks.md)
- [Late witnesses went unheard](late-witnesses-went-unheard.md)
- [Pauses and waivers waited for witnesses at the wrong times](wakers-and-waivers-asked-the-wrong-hosts.md)
- [Relays that had only heard of a recovery asked no witness](relays-in-mid-leap-asked-no-witness.md)
- [Going back to the chat page lost later turns](a-page-from-the-cache-undoes-later-turns.md)
- [Seats took their own pause for slow links](a-pause-looked-like-slow-links.md)
- [A pause's backlog is taken for an overload](a-pauses-backlog-is-taken-for-an-overload.md)
- [A probation ended too easily](a-probation-ends-too-easily.md)
- [Chats missed a ban that had the number of a forfeited verdict](a-recovery-frees-the-number-of-a-ban.md)
- [A recovery for lack of hosts halted again for lack of hosts](a-recoverys-new-seats-waited-for-hosts.md)
- [A restart forgets the hand-over before a verdict](a-restart-forgets-the-hand-over-before-a-verdict.md)
- [A retirement invites a retry](a-retirement-invites-a-retry.md)
- [A scenario's replay, and a script that doesn't start](a-scenario-and-its-saved-file.md)
- [A query that had met one short outage got no grace for the next](a-second-outage-got-no-grace.md)
- [A signer could not reach the branch that the founders chose](a-signer-could-not-reach-the-chosen-branch.md)
- [A recovery's signer overlooked the machine's other node](a-signer-overlooks-its-other-node.md)
- [A slow batch lost one stream to its own newest queries](a-slow-batch-goes-out-of-order.md)
- [A slow host quoted too little](a-slow-host-quotes-too-little.md)
- [A schema that is too slow to compile got no grade](a-slow-schema-gets-no-grade.md)
- [A stale presence was taken for a running copy](a-stale-presence-was-taken-for-a-copy.md)
- [A relay that was starting showed no verdicts](a-starting-relay-shows-no-verdicts.md)
- [A node that was short of CPU blamed its relays' release](a-starved-dialler-blames-the-release.md)
- [A stopped relay was told that the ledger would halt without it](a-stopped-relay-is-told-that-it-is-needed.md)
- [A tie completed answers that began on probation](a-tie-completed-answers-on-probation.md)
- [A tie excused a host that may have been banned](a-tie-excused-a-host-that-may-be-banned.md)
- [A turn got no reply when its gateway stopped](a-turn-got-no-reply-at-a-stop.md)
- [A new wait hid a broken rule from the simulator](a-wait-hid-a-mutant.md)
- [A clock in a short first message redrew the sharing lot](a_clock_redraws_the_sharing_lot.md)
- [A ban was shown as this answer's failed audit](a_ban_was_called_a_failed_audit.md)
- [A decimal maximum forbade its own beginnings](a_decimal_maximum_forbids_its_own_beginnings.md)
- [A door bars the last reader, and plain queries fail among honest hosts](a_door_bars_the_last_reader_and_plain_queries_fail_among_honest_hosts.md)
- [A gateway that slept through a forfeit halted the recovered ledger](a_gateway_that_slept_through_a_forfeit_halts_the_recovered_ledger.md)
- [A lost recovery stopped every later one after a rollback](a_lost_recovery_stops_every_later_one_after_a_rollback.md)
- [A new card stopped a founder's votes and invitations](a_new_card_stops_a_founders_votes_and_invitations.md)
- [A newer join file erased the proof of a saved ban](a_newer_join_file_erases_the_proof_of_a_saved_ban.md)
- [A range that ended below one forbade 0.9](a_range_that_ends_below_one_forbids_point_nine.md)
- [Abstainers left a cheat no jury](abstainers_leave_a_cheat_no_jury.md)
- [`add-founder` makes a founder whom no one can vote as](add_founder_makes_a_phantom.md)
- [An afresh recovery that was applied twice never committed](afresh_recovery_applied_twice_never_commits.md)
- [Vercel's AI SDK could not read a whole Anthropic reply](ai_sdk_cannot_read_a_whole_anthropic_reply.md)
- [An empty turn of the user's was dropped](an-empty-turn-is-dropped.md)
- [A vote for a model that 0.1.0 opened could not be joined by name](an-old-vote-for-a-model-is-not-joined.md)
- [A heavy user's overload outlasted its end, two times in five](an-overload-outlasted-its-end.md)
- [After an upgrade, a later recovery gave up a running branch by its date](an-upgrade-gave-up-a-running-branch.md)
- [An entry's operator started a host, and read the conversation that it had carried](an_entrys_operator_starts_a_host_and_reads_the_conversation_it_carried.md)
- [An unseated liar got all of a gateway's prompts](an_unseated_liar_gets_all_of_a_gateways_prompts.md)
- [Another program's read hid that a store was a copy](another_programs_read_hides_a_copied_store.md)
- [An answer that began with the thought's tag came back empty](answer_that_begins_with_think_is_emptied.md)
- [An answer that ended in a short outage of jurors was lost](answer_that_ends_in_a_two_second_outage_is_lost.md)
- [Answers completed while their model was refused](answers_complete_while_their_model_is_refused.md)
- [Anthropic's tool loop was refused at its first request](anthropic_tool_runner_is_refused.md)
- [An audit showed a private prompt to the shared cache](audits_ignore_private_cache.md)
- [The pins that were cut showed which one was in use](cut-pins-show-which-is-in-use.md)
- [A full home stopped a download to another disk](a-full-home-stops-a-download-elsewhere.md)
- [Reading a restored store hid that it was a copy](backup_from_before_the_upgrade_is_missed_when_join_stays.md)
- [A backup that was moved back started a second ledger](backup_moved_back_starts_a_second_ledger.md)
- [A backup that was moved into the emptied folder started a second ledger](backup_moved_into_the_emptied_folder_starts_a_second_ledger.md)
- [A batch sent just after an overload was refused on an idle network](batch_after_an_overload_is_shed.md)
- [A batch whose workers obey `Retry-After` was refused for good](batch_that_obeys_retry_after_is_refused_for_good.md)
- [A batch that requeues its refused jobs is refused for good](batch_that_requeues_is_refused_for_good.md)
- [A batch whose `max_tokens` varies had its oldest queries refused](batch_with_varied_max_tokens_is_refused.md)
- [JSON begun after some words was neither continued nor refused](begun_json_after_words_starts_anew.md)
- [Branches that had unlisted each other never met](branches-that-never-meet.md)
- [Bundled schemas and caseless patterns always failed](bundled_and_caseless_schemas_always_fail.md)
- [A stranger could make a healthy relay report that it is unreachable](busy_peers_make_a_healthy_relay_unreachable.md)
- [A byte that has no token is dropped from a prompt](byte_without_a_token_is_dropped.md)
- [`calibrate` could lose its result](calibrate-loses-its-result.md)
- [The terminal's chat may dump core](chat-may-dump-core.md)
- [`hearthnet chat` joined up an image that was not held](chat_joins_up_an_unheld_image.md)
- [A chat keeps an answer that failed its audit](chat_keeps_an_answer_that_failed_its_audit.md)
- [Chats took honest answers out](chats-drop-honest-answers.md)
- [Cheaper weights went free if probes were spared](cheaper_weights_are_never_punished_if_probes_are_spared.md)
- [The lab's checks excused what the promises don't](checks-excuse-too-much.md)
- [A choosy cheat outlived its audits among five people](choosy_cheat_outlives_five_people.md)
- [A choosy cheat outlived six people when one was away](choosy_cheat_outlives_six_people_with_one_away.md)
- [Putting slow clocks right threw the ledger's time ahead](clocks_put_right_throw_the_ledger_ahead.md)
- [Clocks that were right to 2 s halted the ledger](clocks_that_are_right_to_2_s_halt_the_ledger.md)
- [Codex CLI could not hear the keep-alive](codex_cannot_hear_the_keep_alive.md)
- [Colluders can block convictions on quiet nights](colluders-block-convictions-at-night.md)
- [Colluders could fill one model's pool, and drop its hosts](colluders-fill-one-models-pool.md)
- [Colluders could hold a third of the committee at night](colluders-hold-a-third-at-night.md)
- [Colluders passed 3% of forged tool calls](colluders_pass_held_answers.md)
- [After growth, colluders served alone](colluders_serve_alone_after_growth.md)
- [Colluders under 15% had an honest host suspended at night](colluders_under_15_percent_suspend_at_night.md)
- [The sweep of commands, outages and files](commands-confirm-their-effects.md)
- [On a full disk, commands crashed and a relay did not restart](commands-on-a-full-disk.md)
- [Four conditions that name another cause](conditions-that-name-another-cause.md)
- [Two tabs share one conversation](copied-tabs-share-a-conversation.md)
- [A copy from before the upgrade started a second ledger](copy_from_before_the_upgrade_starts_a_second_ledger.md)
- [A pattern of counted repeats took gigabytes](counted_repeats_take_gigabytes.md)
- [Damaged weights were never mended](damaged-weights-are-never-mended.md)
- [A damaged verdict made `/verdicts` overflow the stack](damaged_verdict_overflows_the_stack.md)
- [A gateway kept its dead entries for 25 minutes](dead_entries_are_kept.md)
- [A query that outlasts its deadline in a pause blames the committee](deadline-in-a-pause-blames-the-committee.md)
- [A prompt of figures got a third of its deadline](default_deadline_is_a_third_of_the_documented_one.md)
- [A `oneOf` whose options can't overlap was refused](disjoint_one_of_is_refused.md)
- [A disproved answer said to ask again, and forbade it](disproved_answer_is_not_retryable.md)
- [`doctor` displaced a running relay's links](doctor-displaces-a-relays-links.md)
- [Documents that disagreed with each other](documents-that-disagree.md)
- [Dropping a cheat stopped a network of five](dropping_a_cheat_closes_five_hosts.md)
- [Commands misreported an operator whom 0.3.0 had expelled](earlier-expulsions-were-unknown.md)
- [Hosts of releases up to 0.3.0 vouched for relays that lacked their verdicts](early-releases-hosts-forgot-their-verdicts.md)
- [Embeddings took a host past its memory cap](embeddings-took-a-host-past-its-cap.md)
- [A host was served though no juror could read that gateway's prompts](entries-barred-a-whole-jury.md)
- [The rule for small networks counted people, where juries count hosts](entry_operators_read_prompts_though_they_run_a_fifth_of_the_hosts.md)
- [An attribute that Markdown unescapes was not held](escaped_attribute_is_not_held.md)
- [`expel` is refused while the operator's relay is away](expel_is_refused_while_the_relay_is_away.md)
- [A failed edit loses the conversation](failed-edit-loses-the-conversation.md)
- [A failed first start kept the join and forgot the proxy](failed_start_forgets_the_proxy.md)
- [Minutes of failed views ended a recovery for good](failed_views_end_a_recovery_for_good.md)
- [A short field whose length varies redrew the sharing lot](field_of_varying_length_redraws_the_lot.md)
- [Fields inside messages were dropped with their meaning](fields_that_change_the_prompt_are_ignored.md)
- [A prompt of figures got an honest host called late](figures-make-a-host-late.md)
- [Losing the stores in the first epoch started a second ledger](first_epoch_has_no_checkpoint.md)
- [One flipped bit in SQLite's log lost commits unnoticed](flipped-bit-in-the-log.md)
- [Folders that had lost nothing were taken for copies](folders-taken-for-copies.md)
- [A follow-up question waited behind a whole burst](follow_up_question_waits_behind_a_whole_burst.md)
- [A follow-up waited for every verdict ever given](follow_up_waits_for_every_verdict_ever_given.md)
- [A formula that loads an address was not held](formula_loads_an_address_unheld.md)
- [A founder restored from its keys was refused](founder_restored_from_keys_is_refused.md)
- [A founder restored from its keys started a second ledger](founder_restored_from_keys_starts_second_ledger.md)
- [Founders of the other branch couldn't sign the way out](founders_of_the_other_branch_cannot_sign_the_way_out.md)
- [Founders with old node keys found nothing](founders_with_old_keys_found_nothing.md)
- [On a full disk a node could not restart](full_disk_stops_a_restart.md)
- [A gateway said that it was ready with one relay](gateway_says_ready_with_one_relay_and_refuses_every_query.md)
- [The grammar allowed what the gateway then rejected](grammar_allows_what_the_gateway_then_rejects.md)
- [Some gross errors in a user's answer are only doubted](gross_errors_are_only_doubted.md)
- [A founder's guests kept a third after a relay returned](guests_keep_a_third_after_a_relay_returns.md)
- [A halt reads as a lost connection](halt-reads-as-cut-off.md)
- [A halt hid a short jury](halt_hides_a_short_jury.md)
- [Hanging up sent later prompts to six jurors](hanging_up_sends_later_prompts_to_six_jurors.md)
- [/health said 200 while queries were refused](health-lags-behind-refusals.md)
- [Hearings kept new queries off a home link](hearings-kept-queries-off-a-home-link.md)
- [Held answers on a home link kept queries from every host](held-answers-on-a-home-link-bar-every-host.md)
- [A held answer hung in a halt](held_answer_hangs_in_a_halt.md)
- [A held answer hung in a closed network](held_answer_hangs_when_closed.md)
- [Among six people, a host's death failed the held answers that were shown](held_answer_is_lost_when_its_host_dies_among_six_people.md)
- [A home link stayed full long after hosts had died](home_link_collapses_after_hosts_die.md)
- [A huge number in a schema jammed stand-in hosts](huge_number_in_schema_jams_hosts.md)
- [Hung relays hid jurors from tool calls](hung-relays-hid-jurors-from-tool-calls.md)
- [An idle chat misses a ban](idle_chat_misses_a_ban.md)
- [An image that began in the text to be continued was not held](image_split_across_a_continuation.md)
- [`invite` misreported repeats and expelled nodes](invite-misreports-repeats-and-expulsions.md)
- [`invite --quota` hands nothing to a member that is away](invite_hands_no_quota_to_a_member_that_is_away.md)
- [`invite` reports invitations that it never gave](invite_reports_quota_never_given.md)
- [Inviting a friend stopped your own node's next start](inviting_a_friend_stops_your_own_restart.md)
- [Uneven round trips were taken for a full uplink](jitter_is_taken_for_a_full_uplink.md)
- [`--join` with a newer file erased the last copies of the ledger](join_erases_the_last_copies.md)
- [An error printed a join link's control characters](join_link_controls_the_terminal.md)
- [A redirected download went round the proxy](join_redirect_goes_round_the_proxy.md)
- [Joins that gave up too soon, or took too much](joins-that-gave-up-or-took-too-much.md)
- [Jurors had little time for figures](jurors-had-little-time-for-figures.md)
- [One founder's guests can keep the others' hosts from serving](jurors-without-a-vote-keep-hosts-from-serving.md)
- [Jurors gave no grade to a host that continued a pattern](jurors_cannot_grade_a_continued_pattern.md)
- [A join file that stayed in the command undid a recovery](kept_join_file_undoes_a_recovery.md)
- [A relay could not be restored while the ledger waited for it](keys_cannot_be_restored_in_a_halt.md)
- [A dead ledger process was never replaced if the launcher ignored SIGCHLD](killed_ledger_process_is_never_replaced.md)
- [The last relay could not apply a recovery](last_relay_cannot_apply_recovery.md)
- [Late blocks can hide an outage](late-blocks-can-hide-an-outage.md)
- [Late voters granted twice](late_voters_grant_twice.md)
- [A node that leapt kept the verdicts of a lost branch](leap_keeps_verdicts_of_a_lost_branch.md)
- [`leave` hangs if the node is starting](leave_hangs_if_node_is_starting.md)
- [An unforced `leave` stopped the last served model](leave_stops_the_last_served_model.md)
- [`leave` stopped the network unforced](leave_stops_the_network_unforced.md)
- [Leaving beside others, or a frozen node](leavers-at-once.md)
- [Leaves at once halted a ledger that had a relay down](leaves_at_once_halt_a_ledger_that_has_a_relay_down.md)
- [A tool that wasn't strict was refused for a long id](lenient_tool_with_a_long_id_is_refused.md)
- [Two recoveries at one height both ran on, if the earlier side had changed its founders](level_recoveries_both_run_on_after_a_founder_is_expelled.md)
- [Of two recoveries at one height only the earlier stopped, after over 32 changes of committee](level_recovery_runs_on_after_32_changes_of_committee.md)
- [A short link that failed once never brought a relay back](link_that_failed_once_never_brings_a_relay_back.md)
- [A lone tool result was read as the first call's](lone_tool_result_is_read_as_the_first_calls.md)
- [Queries are refused beside very long held answers](long-held-answers-crowd-out-queries.md)
- [No host could continue a long answer](long_answer_is_not_continued.md)
- [A long `multipleOf` froze the gateway](long_multiple_of_freezes_the_gateway.md)
- [One long word kills every host that it reaches](long_word_kills_every_host.md)
- [A longer branch does not stop the recovered one](longer_branch_does_not_stop_the_recovered_one.md)
- [Lost hosts were called lost relays](lost-hosts-were-called-lost-relays.md)
- [A lost operator key is replaced in silence](lost_operator_key_is_replaced_in_silence.md)
- [The remedy for a lost operator key left a node that could not start](lost_operator_key_remedy_leads_nowhere.md)
- [Lost relays were called lost hosts](lost_relays_were_called_lost_hosts.md)
- [Requests of many messages made other queries late](many_messages_make_other_queries_late.md)
- [The plan for memory was 4% short with half the layers offloaded](memory-with-half-the-layers-offloaded.md)
- [Mermaid blocks and styles in other spellings were not held](mermaid_and_styles_are_not_held.md)
- [A mirrored folder passed for a whole one, and a ban was lost](mirrored_folders_pass_for_whole.md)
- [Changing model closed the network for good](model_change_closes_for_good.md)
- [More unions that can't overlap were refused](more_disjoint_unions_are_refused.md)
- [The name of a new folder of keys was not synced](new-folder-is-not-synced.md)
- [With a system prompt, New chat left the conversation in the gateway](new_chat_leaves_the_conversation.md)
- [A host on a newer Python was dropped for an emoji](newer_python_gets_an_honest_host_banned.md)
- [No host is admitted where the relays' operators run two hosts each](no_host_is_admitted_where_the_relays_operators_run_two_hosts_each.md)
- [Once ten people run thirty relays, no new host is verified](no_new_host_is_admitted_once_ten_people_run_thirty_relays.md)
- [Nodes that are set up together get two operators](nodes_started_together_get_two_operators.md)
- [A nullable, recursive tool could not be called](nullable_recursive_tool_never_ends.md)
- [Old copies of a former committee went on beside today's](old-copies-of-a-former-committee.md)
- [An old admission verified a new model](old_admission_verifies_a_new_model.md)
- [Old stores overwrote a saved ban](old_disks_overwrite_a_saved_verdict.md)
- [An old short link in a relay's command made it drop the true ledger](old_link_in_the_command_hides_a_second_ledger.md)
- [One dead seat delayed the return from a pause by 10 s](one-dead-seat-delays-a-return.md)
- [Where one organiser invited everyone, honest jurors can't suspend a colluder at night](one-organisers-guests-cannot-suspend-at-night.md)
- [One silent host changed the doors of other prompts](one-silent-host-changed-other-prompts-doors.md)
- [One slow relay throttled all the others](one-slow-relay-throttles-all-the-others.md)
- [With 19 of 20 honest hosts up, a model is refused](one_absence_refuses_a_large_operators_model.md)
- [One call was asked for, and two were written](one_call_is_asked_for_and_two_are_written.md)
- [One completion got honest hosts dropped](one_completion_gets_honest_hosts_dropped.md)
- [One control token got a forgery continued](one_control_token_gets_a_forgery_continued.md)
- [One conversation evicted all stored responses](one_conversation_evicts_stored_responses.md)
- [One edited system prompt linked all of a user's later chats](one_edited_system_prompt_links_all_later_chats.md)
- [One person of five had honest hosts suspended](one_founder_of_five_suspends_honest_hosts.md)
- [One person of five has honest hosts dropped for good, on default invitations](one_founders_default_quota_drops_honest_hosts.md)
- [One founder's quota bought a quorum of the committee](one_founders_quota_is_a_committee_quorum.md)
- [One host declined to judge, and got all of a gateway's prompts](one_host_declines_to_judge_and_gets_all_of_a_gateways_prompts.md)
- [One start with a join file made a node forget its address](one_join_by_file_makes_a_node_forget_its_address.md)
- [One leave gave seats to guests that had long stopped, and halted the ledger](one_leave_seats_long_stopped_guests_and_halts_the_ledger.md)
- [One lying juror failed plain answers among five or six people](one_lying_juror_fails_plain_answers.md)
- [Four people with two hosts each were refused everything](one_of_five_with_two_hosts_closes_the_network.md)
- [A `oneOf` went unchecked behind a key's pattern](one_of_is_unchecked_behind_a_key_pattern.md)
- [One person had a founder banned through an uninvited host](one_person_drops_a_founders_hosts_through_an_uninvited_one.md)
- [One path carried both shares long after a recovery](one_relay_carries_both_shares_long_after_a_recovery.md)
- [Among six people, one relay's restart loses held answers](one_relay_restart_loses_held_answers_among_six_people.md)
- [One returning relay stopped a recovered ledger](one_returning_relay_stops_a_recovered_ledger.md)
- [One schema killed every host that ran with an unlimited stack](one_schema_kills_hosts_with_unlimited_stack.md)
- [One schema made a gateway refuse everything](one_schema_makes_a_gateway_refuse_everything.md)
- [One unseated guest halted a running ledger](one_unseated_guest_halts_a_running_ledger.md)
- [A tool with an open schema could only be called with nothing](open_object_tool_loses_its_arguments.md)
- [`--out` replaced any file, even a key](out-replaces-any-file.md)
- [`--out` replaced a node's genesis](out_replaces_a_nodes_genesis.md)
- [Outages were refused as the user's overload](outage_is_called_overload.md)
- [A gateway's own slow uplink counted against hosts](own-uplink-counted-against-hosts.md)
- [A cheat that padded its answer was never punished](padded_junk_is_never_punished.md)
- [The page refuses a key that is not ASCII](page-refuses-a-key-that-is-not-ascii.md)
- [Past calls lost their digits](past_calls_lose_their_digits.md)
- [A paused reader was cut off before its deadline](paused_reader_is_cut_off_before_its_deadline.md)
- [Hosts that changed model together jammed each other's juries](pending_jurors_jam_the_jury.md)
- [A plain answer to a request with tools is refused if its first two entries die](plain_answer_with_tools_is_refused_when_two_entries_die.md)
- [Plain Thai or Hebrew counts as a long run](plain_thai_or_hebrew_excuses_a_cheat.md)
- [Planted parts let a stranger read a field](planted_parts_reveal_a_field.md)
- [Under a schema, begun JSON was neither continued nor refused](prefill_is_not_continued_under_a_schema.md)
- [A template that prints a tool spells out our mark](printed_tool_spells_the_break.md)
- [Nodes dial any address that a relay lists](private-addresses.md)
- [One reboot among five people failed a tenth of plain queries](probation_refuses_plain_queries_with_one_away.md)
- [`--proxy none` was ignored beside another restriction](proxy_none_is_ignored_beside_another_restriction.md)
- [`--proxy none` still downloaded through `HTTPS_PROXY`](proxy_none_still_uses_https_proxy.md)
- [Required JSON that quotes a call's tag came back as a call](quoted_call_tag_breaks_required_json.md)
- [A disk that turned read-only killed a relay without a word](read_only_disk_kills_a_relay.md)
- [Real models broke a strict schema's oneOf and large bounds](real_model_breaks_strict_schemas.md)
- [A forfeited verdict stopped relays that joined after the recovery](receipts-outlive-a-forfeit.md)
- [A relay could read when a gateway had run](receipts-told-when-a-gateway-had-run.md)
- [`recover` counted verdicts, and did not compare them](recover-miscounts-another-branch.md)
- [`recover apply` found no relay while four survivors ran](recover_apply_finds_no_relay_while_four_survivors_run.md)
- [On a full disk, applying a recovery saved nothing](recover_apply_on_a_full_disk_saves_nothing.md)
- [A recovery waited for a relay that had left](recovery_waits_for_a_relay_that_left.md)
- [The copy of a tool's root broke or missed some recursive tools](recursive_tools_that_the_root_copy_misses.md)
- [A refusal and the gateway's condition named different causes](refusals-and-conditions-disagree.md)
- [A relay gains 0.8 MB an hour](relay-memory.md)
- [A relay could not get its genesis back](relay_cannot_get_its_genesis_back.md)
- [No new relay could catch up once the founders had moved](relay_dials_founders_old_addresses.md)
- [A relay stayed listed at its stopped copy's address](relay_keeps_its_copys_address.md)
- [Relays that moved together halted the ledger](relays_moved_together_halt_the_ledger.md)
- [Relays that were restored with their settings started a second ledger](relays_restored_with_their_settings_start_a_second_ledger.md)
- [Relays left unforced, got seats, and halted the ledger](relays_that_have_left_get_seats_and_halt_the_ledger.md)
- [A reload misreports an answer](reload-misreports-an-answer.md)
- [A model's file with its keys in another order splits the vote](reordered-model-file-splits-the-vote.md)
- [A relay that repaired its store said that a copy was running](repaired_relay_says_it_is_copied.md)
- [Repeated keys passed behind a reference](repeated_keys_pass_behind_a_reference.md)
- [New queries waited behind all that had piled up in a pause](requests_pile_up_in_a_pause.md)
- [Repeated seats were miscounted by roll calls, notices and the lab](repeated-seats-were-miscounted.md)
- [A restart forgot the relays' new addresses](restart_forgets_the_relays_new_addresses.md)
- [Jurors that restarted in a closed network lost their findings](restart_in_a_closed_network_loses_findings.md)
- [A restarted gateway denied a model that it had served](restarted_gateway_denies_its_model.md)
- [Restarts put one user's system prompt on the bulletin](restarts_put_one_users_prompt_on_the_bulletin.md)
- [Restarts that keep only the key reached the bulletin](restarts_without_state_reach_the_bulletin.md)
- [A retired model's cases barred every host](retired_model_blocks_hosts.md)
- [Retiring one model closed the other](retiring_one_model_closes_the_other.md)
- [Returning members did not reopen a network](returning_members_do_not_reopen.md)
- [A returning relay asked its dead committee for a snapshot](returning_relay_asks_the_dead_for_its_snapshot.md)
- [A seat that had been unlisted could not end a halt](returning_seat_cannot_end_a_halt.md)
- [Returning seats forked a ledger that relays without seats had recovered](returning_seats_fork_a_ledger_that_seatless_relays_recovered.md)
- [Right answers failed beside a `oneOf`](right_answer_fails_beside_a_one_of.md)
- [A test fails when a relay renames a file under it](search-of-folders-meets-a-draft.md)
- [A machine's second node forgot the given operator key](second_node_forgets_given_operator.md)
- [A second system message never reached the model](second_system_message_never_reaches_the_model.md)
- [Hosts with no jury were served](served_with_an_empty_jury.md)
- [A shared system message evicted stored responses](shared_system_message_evicts_stored_responses.md)
- [A short drop lost held answers among eight people too](short_drop_loses_held_answers_beyond_seven_people.md)
- [A short drop of the user's connection uses up a query's jurors](short_drop_of_the_users_connection_uses_up_a_querys_jurors.md)
- [A short drop showed a gateway's address to every relay](short_drop_shows_the_gateway_to_all_relays.md)
- [Relays with a short link in their command could not restart a halted ledger](short_link_keeps_relays_down_after_a_power_cut.md)
- [A gateway's short pause lost every long answer](short_pause_loses_every_long_answer.md)
- [Short system messages were shared](short_system_messages_are_shared.md)
- [Two signers of one recovery file lost a signature](signers-at-once-lose-a-signature.md)
- [`recover sign` overlooked a verdict that its own node could prove](signing-overlooks-a-rolled-back-verdict.md)
- [Six named entries among ten people were refused every plain query](six_named_entries_among_ten_people_are_refused_every_plain_query.md)
- [A gateway that slept called a right answer disproved](sleep_disproves_honest_answer.md)
- [After a sleep, a suspension for silence reads as one for wrong answers](sleep_turns_silence_into_wrong_answers.md)
- [A slow dial back hid that a relay can't be reached](slow_dial_back_hides_an_unreachable_relay.md)
- [Slow links between relays halted the ledger](slow_links_halt_the_ledger.md)
- [Slow look-ups cut a node off](slow_name_lookups_cut_a_node_off.md)
- [Dead names held up other look-ups, large requests and a stop](dead-names-held-up-other-work.md)
- [Two spellings of a link in JSON were not held](links-in-json-were-not-held.md)
- [A relay that was slow to start answered the roll without its votes](slow_start_answers_the_roll_without_its_votes.md)
- [Four small errors around schemas and prompts](small-errors-around-schemas.md)
- [Small errors of the schema check](small-errors-of-the-schema-check.md)
- [Small faults of an operator's tools](small-faults-of-an-operators-tools.md)
- [A small schema stopped the model of every host that it reached](small_schema_freezes_every_host.md)
- [Spent calls hid an outage](spent_calls_hide_an_outage.md)
- [A dead invitation reads as catching up](spent_invitation_reads_as_catching_up.md)
- [Two counts for founders were untrue](two-counts-were-untrue.md)
- [Standbys barred their operators' hosts until a restart](standbys-barred-readers-until-a-restart.md)
- [The stand-in's JSON broke strict schemas](standin_breaks_strict_schemas.md)
- [The stand-in's cut JSON differed from 0.3.0's](standin_cut_json_differs_from_0_3_0.md)
- [The stand-in refused answers that fitted](standin_refuses_answers_that_fitted.md)
- [The stand-in refused to count a finished conversation](standin_refuses_to_count_a_finished_conversation.md)
- [A starved gateway ended its queries late](starved_gateway_ends_late.md)
- [One bump had a steady batch refused for good](steady_batch_is_refused_for_good.md)
- [A stop string cut required JSON or a call, and the half was shown as finished](stop_string_cuts_required_json_and_calls.md)
- [A stop string in a thought gave an empty, finished answer](stop_string_in_a_thought_empties_the_answer.md)
- [Stopped newcomers got seats, and halted the ledger](stopped_newcomers_get_seats_and_halt_the_ledger.md)
- [A stored answer was built on after its host was banned](stored-answers-outlive-a-ban.md)
- [A stored answer was built on after it was disproved](stored-answers-that-are-disproved.md)
- [A continued answer was stored as two turns](stored_continuation_becomes_two_turns.md)
- [A turn that named a stored response had its own wait in an outage](stored_response_has_its_own_outage_wait.md)
- [A strict date could be 29 February of any year](strict_date_may_not_exist.md)
- [A strict `minProperties` was met by repeating a key](strict_min_properties_is_met_by_repeats.md)
- [Codex CLI couldn't use a model with a strict template](strict_template_refuses_codex.md)
- [One user's system prompt was named on the ledger](system_prompt_reaches_the_bulletin.md)
- [The limit on trees halted running ledgers](the-limit-on-trees-halted-running-ledgers.md)
- [Three relays can hold a third of the committee beside two large trees](three-relays-hold-a-third-beside-two-large-trees.md)
- [The peak faded overnight, and colluders closed the network](the-peak-faded-overnight.md)
- [A held answer's door was then asked to judge it](the_door_of_a_held_answer_is_then_asked_to_judge_it.md)
- [Once ten people run thirty relays, every tool call is refused](thirtieth_relay_of_ten_people_refuses_every_tool_call.md)
- [A thought after a new line was shown as the answer](thought_after_a_newline_is_shown_as_the_answer.md)
- [A thought that named the call tag lost the answer](thought_that_names_the_call_tag_loses_the_answer.md)
- [Three relays restarted, and a gateway was refused for an hour](three_relays_restart_and_a_gateway_is_refused_for_an_hour.md)
- [After a Linux machine slept, queries were refused or ended late](timers-stood-still-in-a-sleep.md)
- [Tokenizing held a real host's event loop](tokenizing-holds-the-event-loop.md)
- [The gateway changed the numbers in a signed call](tool_call_numbers_are_changed.md)
- [Calls that shared an id had their results given to the wrong tool](tool_results_go_to_the_wrong_call.md)
- [A tool without parameters was called with invented arguments](tool_without_parameters_gets_arguments.md)
- [A true limit at named entries was called an outage](true_limit_is_called_an_outage_with_named_entries.md)
- [A true limit at the entries is sometimes called an outage](true_limit_is_still_sometimes_no_relays.md)
- [A cheat had two ways past a blunder's suspension](two-ways-past-a-blunders-suspension.md)
- [Two branches met, and neither stopped](two_branches_meet_and_neither_stops.md)
- [Two copies and four keys started a second ledger](two_copies_and_four_keys_start_a_second_ledger.md)
- [Two who leave together stop the network](two_leaves_stop_the_network.md)
- [Two pauses lost every answer with tools](two_pauses_lose_answers_with_tools.md)
- [Two recoveries never stopped each other](two_recoveries_never_stop_each_other.md)
- [Two short pauses ended queries early](two_short_pauses_end_queries_early.md)
- [A relay that no one could reach said that all was well](unreachable_relay_says_all_is_well.md)
- [A mix of untrained tokens made an honest host drift](untrained_tokens_make_an_honest_host_drift.md)
- [A store that couldn't be opened restarted the ledger process without a pause or a cause](unusable-store-restarts-the-ledger-without-end.md)
- [The upgrade cut granted invitations](upgrade_cuts_granted_invitations.md)
- [An upgrade handed the ledger to absent seats](upgrade_hands_the_ledger_to_absent_seats.md)
- [An upgrade lost the last block, with its ban](upgrade_loses_the_last_ban.md)
- [After an upgrade, spent invitations were reported as there](upgraded_founder_is_told_of_spent_invitations.md)
- [A relay that is upgraded first blames its connection](upgraded_relay_blames_its_connection.md)
- [A node that was behind said that there were no verdicts](verdicts_look_empty_on_a_node_that_is_behind.md)
- [A lost file made a relay forget verdicts, or a recovery](what-a-lost-file-made-a-relay-forget.md)
- [Grammars forbade a right string, and allowed values that can't be read](what-grammars-forced-and-allowed.md)
- [A penalty over the whole context skipped the prompt](whole_context_penalty_skips_the_prompt.md)
- [A whole tool call was thrown away when its model's last host stopped](whole_tool_call_is_thrown_away_when_its_models_last_host_stops.md)
- [A grammar that broke in mid-answer was called an outage](word_limit_pattern_is_called_an_outage.md)
- [The stand-in refuses Codex CLI's first request](standin_refuses_codex_first_request.md)
- [One of several answers was completed after its host's ban](a-banned-hosts-choice-was-completed.md)
- [The slower of two friends with one link could not restart](the-slower-friend-could-not-restart.md)
- [One program's long queue shut out the others, and its own new queries](a-long-queue-shut-others-out.md)
- [A new path showed the host that its gateway was crowded](a-new-path-showed-a-crowded-gateway.md)
- [After a halt, a sample of two models' jurors had no margin](a-sample-of-two-models-had-no-margin.md)
- [A cache hit told how many tokens of a guess were right](a-cache-hit-counted-single-tokens.md)
- [A client that fell behind got a disproved answer as complete](slow_reader_completes_a_disproved_answer.md)
- [A request for several answers ended late when the ledger halted](several_answers_end_late_in_a_halt.md)
- [A large request that waited for a paused gateway ended late](large_request_ends_late_after_a_pause.md)
- [A long conversation exceeded the bound on forgeries](a-long-conversation-exceeded-the-bound.md)
- [A forged call was released while an outside juror read it](a-sampled-forgery-was-released.md)
- [A slow trusted juror was passed over](slow_trusted_juror_is_passed_over.md)
- [One person could drop a host where juries have two or three seats](one-person-dropped-a-host-in-a-tiny-jury.md)
- [The embedding model's download went round the proxy](embedding_download_goes_round_the_proxy.md)
- [A first embedding told the hub the user's account](first_embedding_sends_the_users_hub_token.md)
- [A gateway could not be stopped while it downloaded](gateway_cannot_be_stopped_while_it_downloads.md)
- [Interrupted downloads filled the disk](interrupted_downloads_fill_the_disk.md)
- [One busy reply of the hub stopped a host](one_busy_reply_of_the_hub_stops_a_host.md)
- [A host overlooked its own converted weights](host_overlooks_its_own_converted_weights.md)
- [Nothing could be downloaded behind SOCKS](nothing_can_be_downloaded_behind_socks.md)
- [A paused host went on fetching and loading](paused_host_goes_on_fetching_and_loading.md)
- [A stopping host dropped its audits](stopping_host_drops_its_audits.md)
- [A starting host in a container ignored signals](starting_host_in_a_container_ignores_signals.md)
- [The log stayed silent after a start on a full disk](log_stays_silent_after_a_start_on_a_full_disk.md)
- [Three small faults of hosts and the demo](three-small-faults-of-hosts-and-the-demo.md)
- [After a halt, a sample hid that a pool was short](a-sample-hides-a-short-pool.md)
- [A long answer was lost when its first host left the roster](long_answer_is_lost_when_its_first_host_is_unlisted.md)
- [Among seven, one liar and a crash failed right answers](one_liar_and_a_crash_fail_answers_among_seven.md)
- [A register with a damaged log passed for whole](damaged_register_log_passes_for_whole.md)
- [A failed first start counted as lost records](failed_first_start_counts_as_lost_records.md)
- [A host's commands failed or skipped checks beside a gateway with a proxy](a-hosts-commands-beside-a-hidden-gateway.md)
- [A block hit an unrelated application's tool](block_hits_an_unrelated_apps_tool.md)
- [A slow reader got a whole answer that was listed as failed](slow_reader_gets_an_answer_listed_as_failed.md)
- [A held answer was lost when its first host changed model](answer_is_lost_when_its_first_host_changes_model.md)
- [A gateway's pause was taken for overload at its intake](pause_counts_as_overload_at_the_intake.md)
- [Hosts that start together crashed in Mesa](hosts-that-start-together-crash-in-mesa.md)
- [A simulation spoiled the cache of the founding committee](a-simulation-spoils-a-cache.md)
