"""A Hugging Face model and its tokenizer as a keyboard. See README.md in this directory."""

import sys
from pathlib import Path

from transformers import AutoModelForCausalLM, AutoTokenizer

from tallynet.client import Client
from tallynet.learning import TrainingLoop
from tallynet.learning.keyboard.learner import Keyboard
from tallynet.learning.keyboard.task import build_task, read_task
from tallynet.learning.keyboard.tokens import Tokenizer
from tallynet.learning.keyboard.torch_model import TorchLanguageModel

NAME = "distilbert/distilgpt2"
subwords = AutoTokenizer.from_pretrained(NAME)
tokenizer = Tokenizer(NAME, subwords.tokenize)

if sys.argv[1] == "build":
    vocabulary = subwords.convert_ids_to_tokens(range(len(subwords)))
    task = build_task([Path("public.txt")], tokenizer=tokenizer, vocabulary=vocabulary)
    task.write_file(Path("shared.task"))
    print(task.format_init_options())
else:
    task = read_task("shared.task", tokenizer)
    module = AutoModelForCausalLM.from_pretrained(NAME).eval()
    model = TorchLanguageModel(lambda ids: module(ids).logits, start_id=subwords.bos_token_id)
    keyboard = Keyboard(task, "mine.txt", model)
    TrainingLoop(keyboard, task, Client.from_peer_directory("peer"), "mine.npz").run_until(10)
    print(keyboard.compare_models())
