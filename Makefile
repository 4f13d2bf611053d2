# Entry points over the CMake presets. `make help` lists them.

JOBS ?= $(shell nproc)
# One test runs up to nine servers and their clients.
TEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 2) / 3 )))
# loadgroup assigns one test at a time. The default gives long runs of fault tests to a few workers.
PYTEST = /usr/bin/python3 -m pytest -n $(TEST_JOBS) --dist loadgroup $(PYTEST_FLAGS)
FUZZ_SECONDS ?= 60
SOAK_MINUTES ?= 60
OPTIMIZED_PROGRAMS = slotkv-server slotkv-proxy
PROGRAMS = $(OPTIMIZED_PROGRAMS) slotkv-agent slotkv slotkv-bench

.DEFAULT_GOAL := build
.NOTPARALLEL:
.PHONY: build build-quick build-tests build-sanitize package run test sanitize models faults soak fuzz bench survey
.PHONY: seeded-bugs lint format docs clean help

build: build-quick build/optimized/complete ## Build the programs into build/release/bin, fully optimized
	cp --remove-destination $(addprefix build/optimized/bin/,$(OPTIMIZED_PROGRAMS)) build/release/bin

build-quick: packages-build build/release/build.ninja ## The same without profile-guided optimization
	cmake --build build/release -j $(JOBS) --target $(PROGRAMS)

build/optimized/complete: CMakeLists.txt scripts/train_programs.py $(shell find cmake src -type f)
	cmake --preset optimized -DSLOTKV_PROFILE=generate
	cmake --build build/optimized -j $(JOBS) --target $(OPTIMIZED_PROGRAMS)
	find build/optimized -name '*.gcda' -delete
	cp $(addprefix build/release/bin/,$(filter-out $(OPTIMIZED_PROGRAMS),$(PROGRAMS))) build/optimized/bin
	python3 -m scripts.train_programs build/optimized/bin
	cmake --preset optimized -DSLOTKV_PROFILE=use
	cmake --build build/optimized -j $(JOBS) --target $(OPTIMIZED_PROGRAMS)
	touch $@

build-tests: packages-build packages-test build/release/build.ninja
	cmake --build build/release -j $(JOBS)

package: build packages-package ## Build a Debian package into build/release
	cpack --config build/release/CPackConfig.cmake -B build/release

run: build-quick ## Serve a short checked on-sale on a local cluster
	python3 -m scripts.run_demo $(RUN_FLAGS)

test: build-tests packages-package ## Run the unit, simulation, integration, client and short fault tests
	scripts/create_environments.sh valkey redis redis6 applications
	JOBS=$(JOBS) scripts/build_release.sh
	scripts/install_prometheus.sh
	scripts/install_node_packages.sh
	ctest --test-dir build/release -j $(JOBS) --output-on-failure
	$(PYTEST)

build-sanitize: packages-build packages-test build/sanitize/build.ninja
	cmake --build build/sanitize -j $(JOBS)

sanitize: build-sanitize ## Test under ASan and UBSan
	ctest --test-dir build/sanitize -j $(JOBS) --output-on-failure
	SLOTKV_PRESET=sanitize $(PYTEST) -m sanitize

models: packages-build packages-test ## Check the protocol models with Spin
	/usr/bin/python3 models/check_models.py

seeded-bugs: packages-build packages-test ## Show that the simulator detects each seeded bug
	python3 -m scripts.check_seeded_bugs

faults: TEST_JOBS = 1
faults: build-tests ## Run every fault scenario at full size under checked load
	$(PYTEST) tests/faults --full-size -v -rP

soak: build packages-test ## Check for SOAK_MINUTES that memory and disk use stay flat under load
	/usr/bin/python3 -u -m pytest tests/soak/test_soak.py -s --soak-minutes $(SOAK_MINUTES) \
	    --basetemp build/soak

fuzz: packages-build packages-fuzz build/fuzz/build.ninja ## Fuzz each parser for FUZZ_SECONDS
	cmake --build build/fuzz -j $(JOBS) --target slotkv-fuzz
	cd build/fuzz && bin/slotkv-fuzz | xargs -P $(JOBS) -I TARGET \
	    bin/slotkv-fuzz -max_total_time=$(FUZZ_SECONDS) -timeout=30 -keep_seed=1 corpus/TARGET

bench: build ## Compare with Valkey and Redis (needs micromamba)
	scripts/create_environments.sh valkey redis
	python3 -m benchmarks.density $(DENSITY_FLAGS)
	python3 -m benchmarks.compare $(BENCH_FLAGS)

survey: build ## Time every kind of request beside Valkey and Redis (needs micromamba)
	scripts/create_environments.sh valkey redis
	python3 -m benchmarks.survey $(SURVEY_FLAGS)

lint: packages-build packages-lint build/release/build.ninja ## Check format, lint rules and types
	cmake --build build/release --target build.ninja
	scripts/create_environments.sh lint
	JOBS=$(JOBS) scripts/lint.sh

format: packages-lint ## Format all C++ and Python files
	scripts/create_environments.sh lint
	scripts/lint.sh --format

docs: build-tests ## Regenerate the tables of docs/reference/commands.md
	SLOTKV_UPDATE_DOCS=1 $(PYTEST) tests/clients/test_command_reference.py

clean: ## Delete the build directory
	rm -rf build

help: ## List the targets
	@sed -n 's/^\([a-z-]*\):.*## /\1\t/p' Makefile | expand -t 14

packages-%:
	@scripts/install_packages.sh $*

build/%/build.ninja:
	cmake --preset $*
