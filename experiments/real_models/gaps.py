"""The time from the end of one step to the start of the next, in which a GPU would stand idle.

    python experiments/real_models/gaps.py [--weights FILE]

It needs no GPU. The default model has one random layer and 128,000 tokens, whose logits have a deviation of
6, so that a few hold most of the probability. Times are on the wall clock, so they include waits for threads.
"""

import argparse
import json
from contextlib import closing
from itertools import count, islice, pairwise, product
from pathlib import Path
from statistics import mean, median
from string import ascii_lowercase
from tempfile import TemporaryDirectory
from unittest.mock import patch

import gguf
import llama_cpp
import numpy as np
from msgspec.structs import replace
from speed import Query, Runtime, clock

from hearthnet.models.catalog import BUILT_IN
from hearthnet.models.llama.engine import Llama
from hearthnet.models.request import Message, Request
from hearthnet.models.scheduler import Scheduler
from hearthnet.models.settings import EngineSettings

SAMPLED = {"temperature": 0.7, "top_p": 0.9}
SCHEMA = {"type": "object", "properties": {"text": {"type": "string"}}, "required": ["text"]}
MODES = {
    "greedy": {"temperature": 0.0},
    "sampled": SAMPLED,
    "with a penalty": SAMPLED | {"repetition_penalty": 1.1},
    "with a schema": SAMPLED | {"schema": json.dumps(SCHEMA)},
}
WIDTH = 256
passes = []
"""When each began and ended."""


def make(path, size):
    words = map("".join, product("▁" + ascii_lowercase, *[ascii_lowercase] * 3))
    marks = ["<unk>", "<s>", "</s>", *(f"<0x{byte:02X}>" for byte in range(256))]
    kind, writer, random = gguf.TokenType, gguf.GGUFWriter(path, "llama"), np.random.default_rng(0)
    writer.add_block_count(1)
    writer.add_context_length(8192)
    writer.add_embedding_length(WIDTH)
    writer.add_feed_forward_length(WIDTH)
    writer.add_head_count(2)
    writer.add_layer_norm_rms_eps(1e-6)
    writer.add_tokenizer_model("llama")
    writer.add_token_list([*marks, *islice(words, size - len(marks))])
    writer.add_token_types([kind.CONTROL] * 3 + [kind.BYTE] * 256 + [kind.NORMAL] * (size - len(marks)))
    writer.add_chat_template("{% for m in messages %}<s>{{ m.role }}\n{{ m.content }}</s>{% endfor %}<s>")
    for name in "output_norm", "blk.0.attn_norm", "blk.0.ffn_norm":
        writer.add_tensor(f"{name}.weight", np.ones(WIDTH, np.float32))
    for name in "attn_q", "attn_k", "attn_v", "attn_output", "ffn_gate", "ffn_up", "ffn_down":
        writer.add_tensor(f"blk.0.{name}.weight", random.normal(0, WIDTH**-0.5, (WIDTH, WIDTH)).astype("f2"))
    writer.add_tensor("token_embd.weight", random.normal(0, 1, (size, WIDTH)).astype("f2"))
    output = random.normal(0, 6 * WIDTH**-0.5, (size, WIDTH)).astype("f2")
    output[: len(marks)] = 0  # So no answer ends early.
    writer.add_tensor("output.weight", output)
    writer.write_header_to_file(), writer.write_kv_data_to_file(), writer.write_tensors_to_file()
    writer.close()
    return path


def process(*arguments, real=llama_cpp.llama_process):
    passes.append([clock(), None])
    return real(*arguments)


def synchronize(handle, real=llama_cpp.llama_synchronize):
    real(handle)
    passes[-1][1] = clock()


def gaps(since):
    return [1000 * (began - ended) for (_, ended), (began, _) in pairwise(passes[since:])]


def ask(tokens, mode):
    seed = next(seeds)
    return Request("timing", (Message("user", f"Tell story {seed}."),), seed, tokens, **mode)


def streams(tokens, mode):
    queries = [Query(engine, ask(tokens, mode)) for _ in range(args.streams)]
    runtime.run_until(lambda: all(query.first for query in queries))
    return queries


def steps(name, mode):
    queries, since = streams(args.tokens, mode), len(passes)
    runtime.run_until(lambda: any(query.ended for query in queries))
    seen = gaps(since) or [0]
    runtime.run_until(lambda: all(query.ended for query in queries))
    print(f"{name}: a median of {median(seen):.2f} ms, and a mean of {mean(seen):.2f}", flush=True)


def scoring(name, request, answer):
    queries, since, grades = streams(2000, SAMPLED), len(passes), []
    engine.score(request, answer, grades.append)
    runtime.run_until(lambda: grades)
    seen = gaps(since) or [0]
    for query in queries:
        query.generation.cancel()
    print(f"scoring {name}: {len(seen)} gaps take {sum(seen):.1f} ms, and the longest {max(seen):.1f}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--weights", type=Path)
    parser.add_argument("--quick", action="store_true")
    sizes = {"threads": 3, "repeats": 3, "streams": 16, "tokens": 150, "vocabulary": 128_000, "seed": 0}
    for name, default in sizes.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args, runtime = parser.parse_args(), Runtime()
    if args.quick:
        vars(args).update(threads=1, repeats=1, streams=2, vocabulary=1000)
    model, seeds = replace(BUILT_IN["smollm2-135m"], name="timing", end_tokens=()), count(1000 * args.seed)
    settings = EngineSettings(threads=args.threads, streams=args.streams)
    with (
        TemporaryDirectory() as folder,
        patch.multiple(llama_cpp, llama_process=process, llama_synchronize=synchronize),
    ):
        llama = Llama(runtime, model, args.weights or make(Path(folder, "a.gguf"), args.vocabulary), settings)
        [answer] = runtime.answer(llama, [request := ask(2 * args.tokens, SAMPLED)])
        runtime.forget()
        with closing(Scheduler(runtime, llama)) as engine:
            for _ in range(args.repeats):
                for name, mode in MODES.items():
                    steps(name, mode)
                scoring("a right answer", request, answer)
                scoring("under another seed", replace(request, seed=next(seeds)), answer)
