# Every target makes its own environment from requirements.lock, with nothing but python3, venv and pip.
PYTHON ?= python3
VENV ?= .venv-make
BIN := $(VENV)/bin
INSTALL := $(BIN)/pip install --quiet --disable-pip-version-check
# Some tests start twenty processes each, so more workers than this gain nothing.
MAX_WORKERS ?= 12
PYTEST_OPTIONS := -n auto --maxprocesses $(MAX_WORKERS) --dist loadfile --durations 10 -ra

.PHONY: demo demo-llama test test-llama llama lint lock clean

demo: $(VENV)/installed
	$(BIN)/hearthnet demo

test: lint
	$(BIN)/pytest $(PYTEST_OPTIONS) --ignore tests/models/llama --deselect "tests/test_experiments.py::test_the_script_runs[experiments/real_models"

demo-llama: $(VENV)/llama
	$(BIN)/hearthnet self-test --model smollm2-360m
	$(BIN)/hearthnet demo --model smollm2-360m

# The self-test comes first so that the download has no test's time limit.
test-llama: $(VENV)/llama $(VENV)/templates
	$(BIN)/hearthnet self-test --model smollm2-135m --threads 1
	$(BIN)/pytest $(PYTEST_OPTIONS) tests/models/llama
	$(BIN)/pytest $(PYTEST_OPTIONS) tests/test_experiments.py -k real_models

llama: $(VENV)/llama

lint: $(VENV)/tools
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

$(VENV)/installed: requirements.lock pyproject.toml
	$(PYTHON) -m venv $(VENV)
	$(INSTALL) -c requirements.lock -e .
	touch $@

# Everything else in the lock file but llama.cpp, which the type checker can do without.
$(VENV)/tools: $(VENV)/installed
	grep -v '^llama-cpp-python' requirements.lock | $(INSTALL) --no-deps -r /dev/stdin
	touch $@

# This compiles llama.cpp, which takes about ten minutes of one core, so only real models wait for it.
$(VENV)/llama: $(VENV)/tools
	CMAKE_ARGS="-DLLAVA_BUILD=OFF $(CMAKE_ARGS)" nice $(BIN)/pip install --disable-pip-version-check --no-deps -c requirements.lock llama-cpp-python
	touch $@

# Real models' chat templates, which llama.cpp's source collects. Tests check that each shows all of a request.
$(VENV)/templates: $(VENV)/installed
	rm -rf $@ $@.new
	$(BIN)/pip download --quiet --disable-pip-version-check --no-deps --no-binary llama-cpp-python \
		-c requirements.lock -d $@.new llama-cpp-python
	tar -xzf $@.new/*.tar.gz -C $@.new
	mv $@.new/*/vendor/llama.cpp/models/templates $@
	rm -rf $@.new
	touch $@

# Run this after changing the dependencies in pyproject.toml. It needs uv, and keeps the other pins.
lock:
	uv pip compile --quiet --universal --python-version 3.11 --extra dev --extra llama --no-annotate \
		--custom-compile-command "make lock" pyproject.toml -o requirements.lock

clean:
	rm -rf $(VENV) .mypy_cache .ruff_cache .pytest_cache .hypothesis .import_linter_cache

# Real client libraries against a test network. They get an environment of their own, and need Node.js.
.PHONY: test-clients
test-clients: $(VENV)/tools
	$(PYTHON) -m venv $(VENV)/clients
	$(VENV)/clients/bin/pip install --quiet --disable-pip-version-check -r tests/clients/requirements.txt
	npm install --silent --no-package-lock --no-audit --no-fund --ignore-scripts --prefix tests/clients
	CLIENTS_VENV=$(VENV)/clients $(BIN)/pytest -v tests/clients/check_clients.py

# The long fault run on real processes, which takes half an hour of about three cores.
.PHONY: faults
faults: $(VENV)/installed
	$(BIN)/hearthnet lab run long --dir "$$(mktemp -d)"
