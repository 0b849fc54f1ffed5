# Each target installs the Debian 12 packages that it lacks, as root or through sudo.

BUILD_DIRECTORY ?= build
CMAKE_OPTIONS ?=
JOB_COUNT ?= $(shell nproc)
# A test runs a cluster of several processes, so one test per two CPUs fills the machine.
TEST_JOB_COUNT ?= $(shell echo $$(( ($(JOB_COUNT) + 1) / 2 )))
BINARY = $(abspath $(BUILD_DIRECTORY))/pipesort

.PHONY: build configure test test-all unit-test integration-test demo package clean
.NOTPARALLEL:

build: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOB_COUNT) --target pipesort

configure:
	scripts/install-packages.sh build
	cmake -S . -B $(BUILD_DIRECTORY) -G Ninja --log-level=WARNING $(CMAKE_OPTIONS)

# All unit tests, with a tenth of the simulated fault histories, and the integration tests that are marked "core".
test: export PIPESORT_SIMULATION_SEED_COUNT = 1000
test: PYTEST_OPTIONS = -m core
test: unit-test integration-test

test-all: unit-test integration-test

unit-test: configure
	scripts/install-packages.sh test
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOB_COUNT) --target test_programs
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(TEST_JOB_COUNT) --output-on-failure --timeout 900

integration-test: build
	scripts/install-packages.sh test
	PIPESORT_BINARY="$(BINARY)" /usr/bin/python3 -m pytest --numprocesses $(TEST_JOB_COUNT) $(PYTEST_OPTIONS)

demo: build
	scripts/demo.sh "$(BINARY)" "$(BUILD_DIRECTORY)"

package: build
	scripts/install-packages.sh package
	scripts/build-tarball.sh "$(BINARY)" dist
	scripts/build-deb.sh "$(BINARY)" dist

clean:
	rm -rf build build-* dist
