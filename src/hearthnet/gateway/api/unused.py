"""The fields that Hearthnet knows and doesn't act on, with the values at which they ask for nothing.

`Fields.finish` applies the one rule: such a field is dropped at those values, any field is dropped when it is
empty, and all else is refused by name. Zero and false are not empty: `temprature: 0` asks for something.
"""

from hearthnet.gateway.api.fields import Unused, harmless

# Fields about billing, storage, caches and a server's hardware, which can't change an answer.
_PROVIDERS = harmless(
    "cache_control client_metadata diagnostics inference_geo metadata prediction prompt_cache_key speed "
    "prompt_cache_options prompt_cache_retention safety_identifier service_tier storage_routing store user"
)
_LOCAL_SERVERS = harmless(
    "cache_prompt draft_num_predict f16_kv id_slot keep_alive low_vram main_gpu n_cache_reuse n_keep "
    "num_batch num_ctx num_gpu num_keep num_thread numa return_progress timings_per_token use_mlock use_mmap"
)

# Samplers and outputs that hosts don't have.
_SWITCHED_OFF: Unused = {
    "best_of": (1,),
    "do_sample": (True,),
    "dry_multiplier": (0,),
    "dynatemp_range": (0,),
    "grammar": (),
    "ignore_eos": (False,),
    "include_stop_str_in_output": (False,),
    "length_penalty": (1,),
    "logit_bias": (),
    "logprobs": (False,),
    "min_keep": (0, 1),
    "min_tokens": (0,),
    "mirostat": (0,),
    "moderation": (),
    "n": (1,),
    "n_probs": (0,),
    "penalize_newline": (True,),
    "post_sampling_probs": (False,),
    "reasoning_budget": (-1,),
    "reasoning_format": ("auto", "deepseek"),
    "skip_special_tokens": (True,),
    "tfs_z": (1,),
    "top_a": (0,),
    "top_logprobs": (0,),
    "top_n_sigma": (-1, 0),
    "typical_p": (1,),
    "use_beam_search": (False,),
    "verbosity": ("medium",),
    "xtc_probability": (0,),
}
# The settings of those samplers, which do nothing while these are off.
_THEIR_SETTINGS = harmless(
    "dry_allowed_length dry_base dry_penalty_last_n dry_sequence_breakers dynatemp_exponent mirostat_eta "
    "mirostat_tau xtc_threshold"
)

# Fields that ask for something even as {}: a search, or any JSON.
NEVER_EMPTY = ("web_search_options", "json_schema", "guided_json", "format")

IN_A_BODY: Unused = {**_PROVIDERS, **_LOCAL_SERVERS, **_SWITCHED_OFF, **_THEIR_SETTINGS}
IN_A_TOOL: Unused = {
    **harmless("cache_control defer_loading eager_input_streaming output_schema"),
    "allowed_callers": (["direct"],),
    "async": (False,),
    "input_examples": (),
}

# Clients send back what a server gave them, with their own notes on it. None of that is said to a model.
_NOTES = harmless(
    "annotations cache_control created_by extra_content id index internal_chat_message_metadata_passthrough "
    "metadata parsed prompt_cache_breakpoint provider_data provider_specific_fields status timestamp"
)
# A thought is read only beside a call. Chat templates leave out the others.
_THOUGHTS = harmless("reasoning reasoning_content reasoning_details reasoning_items thinking thinking_blocks")
_CALLED_DIRECTLY: Unused = {"async": (False,), "async_": (False,), "caller": ({"type": "direct"},)}

# `partial` and `prefix` mark a final assistant message, which is always continued.
IN_A_MESSAGE: Unused = {**_NOTES, **_THOUGHTS, **harmless("partial phase prefix"), "type": ("message",)}
# OpenAI's Agents SDK copies the other fields of a message into its text part.
IN_A_PART: Unused = {**_NOTES, **_THOUGHTS, **harmless("citations logprobs parsed_output role tool_calls")}
IN_A_CALL: Unused = {**_NOTES, **_CALLED_DIRECTLY, **harmless("parsed_arguments")}
# A result's tool is known from its call.
IN_A_RESULT: Unused = {**_NOTES, **_CALLED_DIRECTLY, **harmless("name namespace tool_name")}
