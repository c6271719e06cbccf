"""`hearthnet reference` answers for the model that is named."""

import io
import json

from hearthnet.cli.main import main


def test_without_the_option_each_body_names_its_model(monkeypatch, capsys):
    def reply(model, *options):
        body = {"model": model, "messages": [{"role": "user", "content": "Hi"}], "seed": 1}
        monkeypatch.setattr("sys.stdin", io.TextIOWrapper(io.BytesIO(json.dumps(body).encode())))
        main(["reference", *options])
        return json.loads(capsys.readouterr().out)

    assert reply("standin-small") == reply("gpt-4o", "--model", "standin-small") != reply("standin")
    assert reply("gpt-4o") == reply("standin")
    assert reply("smollm2-135m")["error"]["param"] == "model"
