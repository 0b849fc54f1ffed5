# Each target installs the Debian 12 packages that it lacks, as root or through sudo.

BUILD_DIRECTORY ?= build
CMAKE_OPTIONS ?=
JOB_COUNT ?= $(shell nproc)
# An integration test runs a cluster of several processes, so one test per two CPUs fills the machine.
TEST_JOB_COUNT ?= $(shell echo $$(( ($(JOB_COUNT) + 1) / 2 )))
BINARY = $(abspath $(BUILD_DIRECTORY))/pipesort
BUILD_UNIT_TESTS = cmake --build $(BUILD_DIRECTORY) --parallel $(JOB_COUNT) --target test_programs
RUN_INTEGRATION_TESTS = PIPESORT_BINARY="$(BINARY)" /usr/bin/python3 -m pytest --numprocesses $(TEST_JOB_COUNT) \
	$(PYTEST_OPTIONS)

.PHONY: build configure parquet test-tools test test-all unit-test integration-test demo package parquet-package clean
.NOTPARALLEL:

build: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOB_COUNT) --target pipesort

configure:
	scripts/install-packages.sh build
	cmake -S . -B $(BUILD_DIRECTORY) -G Ninja --log-level=WARNING $(CMAKE_OPTIONS)

# These two need micromamba. Without them, the format parquet is refused, and the tests that need them are skipped.
parquet:
	scripts/install-conda-packages.sh $(BUILD_DIRECTORY) arrow
	$(MAKE) configure CMAKE_OPTIONS="$(CMAKE_OPTIONS) -DPIPESORT_ARROW_PREFIX=$(BUILD_DIRECTORY)/arrow"
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOB_COUNT) --target pipesort-parquet

test-tools:
	scripts/install-conda-packages.sh $(BUILD_DIRECTORY) arrow parquet-readers seaweedfs

# All unit tests, with a tenth of the simulated fault histories, and the integration tests that are marked "core".
test: export PIPESORT_SIMULATION_SEED_COUNT = 1000
test: PYTEST_OPTIONS = -m core
test: test-all

# The integration tests mostly wait, so the unit tests compile meanwhile. The target unit-test reports compiler errors.
test-all: build
	scripts/install-packages.sh test
	nice -n 19 $(BUILD_UNIT_TESTS) >/dev/null 2>&1 & trap wait EXIT; $(RUN_INTEGRATION_TESTS)
	$(MAKE) unit-test

unit-test: configure
	scripts/install-packages.sh test
	$(BUILD_UNIT_TESTS)
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOB_COUNT) --output-on-failure --timeout 900

integration-test: build
	scripts/install-packages.sh test
	$(RUN_INTEGRATION_TESTS)

demo: build
	scripts/demo.sh "$(BINARY)" "$(BUILD_DIRECTORY)"

package: build
	scripts/install-packages.sh package
	scripts/build-tarball.sh "$(BINARY)" dist
	scripts/build-deb.sh "$(BINARY)" dist

parquet-package: build parquet
	scripts/install-packages.sh package
	scripts/build-parquet-tarball.sh "$(BINARY)" dist

clean:
	rm -rf build build-* dist
