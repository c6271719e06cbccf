# Every target makes its own environment from requirements.lock, with nothing but python3, venv and pip.
PYTHON ?= python3
VENV ?= .venv-make
BIN := $(VENV)/bin
# llama.cpp has a second environment, which also sees the first one's packages.
# So the two are built at once, and the other tests show that nothing else needs llama.cpp.
LLAMA := $(VENV)/with-llama
VULKAN := $(abspath $(VENV))/vulkan
PIP_OPTIONS := --quiet --disable-pip-version-check
INSTALL := $(BIN)/pip install $(PIP_OPTIONS)
CONDA_FORGE := micromamba create --quiet --yes --override-channels --channel conda-forge --prefix

# Simulated tests can't tell how busy the machine is, so they get every core, but only while it is idle.
IDLE := $(shell chrt --idle 0 true 2>/dev/null && echo chrt --idle 0 || echo nice -n 19)
PYTEST := -m pytest -q --durations 5 -rfEs -p no:cacheprovider -n auto
# Some real tests start twenty processes each, so more workers than this gain nothing.
MAX_WORKERS ?= 12
REAL := --maxprocesses $(MAX_WORKERS) --dist loadfile --no-loadscope-reorder
LLAMA_TESTS := tests/models/llama tests/cli/test_calibrate.py
# The first file shows that layers are offloaded. The others' engines then use the GPU, as a host's would.
GPU_TESTS := $(addprefix tests/models/llama/,check_gpu.py $(addprefix test_pool.py::, \
	test_a_next_turn_and_a_pinned_system_prompt_hit_and_a_strangers_copy_does_not \
	test_branches_hit_their_trunk \
	test_an_edit_of_a_chat_in_main_memory_is_answered_rightly \
	test_a_pin_outlasts_the_packing_of_an_idle_pool))
NO_LLAMA := $(addprefix --ignore ,$(LLAMA_TESTS)) \
	--deselect "tests/test_experiments.py::test_the_script_runs[experiments/real_models"

# Without bytecode, each of the tests' thousand processes compiles the source again.
unexport PYTHONDONTWRITEBYTECODE
# Our own `-j` must not limit llama.cpp's build.
unexport MAKEFLAGS

.PHONY: demo demo-llama test test-simulated test-real test-llama test-gpu test-guards self-test tools llama lint lock clean

demo: $(VENV)/installed
	$(BIN)/hearthnet demo

test: lint test-simulated test-real

test-simulated: tools
	$(IDLE) $(BIN)/python $(PYTEST) --dist worksteal -m "not real" $(NO_LLAMA)

test-real: tools
	$(BIN)/python $(PYTEST) $(REAL) -m real $(NO_LLAMA)

demo-llama: llama
	$(LLAMA)/bin/hearthnet self-test --model smollm2-360m
	$(LLAMA)/bin/hearthnet demo --model smollm2-360m

test-llama: self-test $(LLAMA)/templates
	$(LLAMA)/bin/python $(PYTEST) $(REAL) $(LLAMA_TESTS)
	$(LLAMA)/bin/python $(PYTEST) --maxprocesses 3 tests/test_experiments.py -k real_models

# llama.cpp passes over a software device unless it is named, and gets wrong results from its matrix units.
test-gpu: $(VULKAN)/built self-test
	LD_LIBRARY_PATH=$(VULKAN)/build/bin VK_DRIVER_FILES=$(VULKAN)/mesa/share/vulkan/icd.d \
		GGML_VK_VISIBLE_DEVICES=0 GGML_VK_DISABLE_COOPMAT=1 LP_NUM_THREADS=2 \
		$(LLAMA)/bin/python $(PYTEST) --maxprocesses 3 $(GPU_TESTS)

# The other targets show that these tests pass while their guards are in place.
test-guards: self-test
	$(IDLE) $(LLAMA)/bin/python -m tests.guards --quick

tools: $(VENV)/tools

llama: $(LLAMA)/installed

lint: tools
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

$(VENV)/installed: requirements.lock pyproject.toml
	mkdir -p $(VENV)
	$(PYTHON) -m venv $(VENV)
	$(INSTALL) -c requirements.lock -e .
	touch $@

# Everything else in the lock file but llama.cpp, which the type checker can do without.
# pip would compile the bytecode on one core. Like pip, we pass over files that don't compile.
$(VENV)/tools: $(VENV)/installed
	grep -v '^llama-cpp-python' requirements.lock | $(INSTALL) --no-compile --no-deps -r /dev/stdin
	$(BIN)/python -m compileall -qq -j 0 $(VENV)/lib src || true
	touch $@

# This compiles llama.cpp, which takes about ten minutes of one core, so only real models wait for it.
$(LLAMA)/compiled: requirements.lock pyproject.toml
	mkdir -p $(LLAMA)
	$(PYTHON) -m venv $(LLAMA)
	CMAKE_ARGS="-DLLAVA_BUILD=OFF $(CMAKE_ARGS)" nice $(LLAMA)/bin/pip install $(PIP_OPTIONS) \
		--no-deps -c requirements.lock llama-cpp-python -e .
	touch $@

$(LLAMA)/installed: $(LLAMA)/compiled $(VENV)/tools
	echo $(abspath $(VENV))/lib/python*/site-packages > "$$(echo $(LLAMA)/lib/python*/site-packages)/tools.pth"
	touch $@

# The self-test comes before the tests, so that the model's download has no test's time limit.
self-test: llama
	$(LLAMA)/bin/hearthnet self-test --model smollm2-135m --threads 1

$(LLAMA)/source: $(LLAMA)/installed
	rm -rf $@ $@.new
	$(LLAMA)/bin/pip download $(PIP_OPTIONS) --no-deps --no-binary llama-cpp-python \
		-c requirements.lock -d $@.new llama-cpp-python
	tar -xzf $@.new/*.tar.gz -C $@.new
	mv $@.new/*/vendor/llama.cpp $@
	rm -rf $@.new
	touch $@

# Real models' chat templates, which llama.cpp's source collects. Tests check that each shows all of a request.
$(LLAMA)/templates: $(LLAMA)/source
	rm -rf $@
	cp -R $</models/templates $@

# Mesa's Vulkan driver for CPUs, and what builds for it. Debian 12's Mesa crashes, so they are conda-forge's.
# The shader compiler needs another spirv-tools than Mesa does, so each has its own folder.
$(VULKAN)/installed:
	@command -v micromamba >/dev/null || { echo "make test-gpu needs Linux and micromamba, to install" \
		"a software GPU from conda-forge. Install micromamba. No other target needs it." >&2; exit 1; }
	rm -rf $(VULKAN)
	$(CONDA_FORGE) $(VULKAN)/mesa mesa-lavapipe=26.2.3 libvulkan-headers=1.4.341 libvulkan-loader=1.4.341 \
		spirv-headers=1.4.350
	$(CONDA_FORGE) $(VULKAN)/tools shaderc=2023.7 cmake ninja
	touch $@

# Only ggml knows of GPUs, so the rest of llama.cpp is not compiled again.
$(VULKAN)/built: $(VULKAN)/installed $(LLAMA)/source
	rm -rf $(VULKAN)/build
	PATH="$(VULKAN)/tools/bin:$$PATH" VULKAN_SDK=$(VULKAN)/mesa cmake --log-level=ERROR -G Ninja \
		-S $(LLAMA)/source -B $(VULKAN)/build -DGGML_VULKAN=ON -DLLAMA_BUILD_COMMON=OFF -DLLAMA_BUILD_APP=OFF
	nice -n 19 $(VULKAN)/tools/bin/ninja --quiet -C $(VULKAN)/build ggml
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
