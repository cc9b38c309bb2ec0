# 'make help' lists the targets.

PREFIX ?= /usr/local
BINARY := bin/reprise
BENCH_FLAGS ?=
TEST_FLAGS ?=
WORKLOAD_FLAGS ?=
# LINT_BASE is the revision since which 'make lint-new' checks the code.
LINT_BASE ?= f24b505f

BUILD_PACKAGES := gcc libc6-dev
DEMO_PACKAGES := python3
LINT_PACKAGES := flake8 mypy shellcheck

SHELL_SCRIPTS = .ci/run packaging/cron/reprise-shell packaging/systemd/reprise-generator $(shell find $(wildcard examples packaging scripts test/formats test/reproducers test/why testbed/workloads) -name '*.sh')
PYTHON_SCRIPTS = $(shell find examples testbed/ordercheck testbed/whycheck testbed/workloads -name '*.py')

VERSION := $(shell sed -n 's/^const Release = "\(.*\)"/\1/p' internal/base/version/version.go)
INSTALL_DIRECTORY = $(DESTDIR)$(PREFIX)
# DIST_DIRECTORY receives the packages. Their timestamps are those of the last commit.
DIST_DIRECTORY ?= dist
export SOURCE_DATE_EPOCH := $(shell git log -1 --format=%ct 2>/dev/null || date +%s)
export CGO_ENABLED := 0

.PHONY: build shim demo bench mixed-run cron-fleet workload-tools test test-short test-packages lint lint-go lint-new lint-c lint-scripts docs install dist clean help

# The entry point saves the process state that the Go runtime changes, so that record can restore it.
build: shim ## Build bin/reprise
	go build -trimpath -ldflags=-E=reprise/internal/capture/launch.startProcess -o build/linked/ ./cmd/reprise
	@mkdir -p bin
	go run ./packaging/postlink build/linked/reprise $(BINARY)

shim: ## Compile the C shim, which the binary embeds
	@command -v go >/dev/null || { echo "Go 1.21 or later is required; it downloads the version in go.mod." >&2; exit 1; }
	@scripts/install-packages.sh $(BUILD_PACKAGES)
	@$(MAKE) --no-print-directory -C client

demo: build ## Record a race until it fails, then replay the failure
	@scripts/install-packages.sh $(DEMO_PACKAGES)
	go run ./testbed/cmd/demo -reprise bin/reprise

bench: build ## Measure recording and replay under a skewed load
	@scripts/install-packages.sh $(DEMO_PACKAGES)
	go run ./testbed/cmd/bench -reprise bin/reprise $(BENCH_FLAGS)

mixed-run: workload-tools ## Record 400 mixed scripts under faults, and check the recording (as root)
	/usr/bin/python3 -m testbed.workloads mixed $(WORKLOAD_FLAGS)

cron-fleet: workload-tools ## Record thousands of short jobs under faults, and check their runs (as root)
	/usr/bin/python3 -m testbed.workloads cron $(WORKLOAD_FLAGS)

workload-tools: build
	@scripts/install-packages.sh
	go build -o build/testbed/ ./testbed/cmd/checktrace ./testbed/cmd/delayproxy ./testbed/cmd/device ./testbed/cmd/router

test: shim ## Run the linters and every test
	@scripts/run-tests.sh $(TEST_FLAGS)

test-short: build ## Run the quick tests, without the linters and the race detector
	@scripts/install-packages.sh
	go run ./testbed/cmd/runtests -short $(TEST_FLAGS)

test-packages:
	@scripts/install-packages.sh $(LINT_PACKAGES) clang-format $$(sed 's/#.*//' scripts/packages.txt)
	@command -v npm >/dev/null || scripts/install-packages.sh npm

lint: lint-go lint-new lint-c lint-scripts ## Check the Go, C, Python and shell code

lint-go: shim
	go vet ./...
	go tool -modfile=tools/golangci-lint/go.mod golangci-lint run ./...

lint-new: shim
	@if git rev-parse --quiet --verify "$(LINT_BASE)^{commit}" >/dev/null 2>&1; then \
		go tool -modfile=tools/golangci-lint/go.mod golangci-lint run --config .golangci-new.yml \
			--new-from-merge-base "$(LINT_BASE)" ./...; \
	else echo "This checkout lacks the revision $(LINT_BASE), so no code counts as new."; fi

lint-c:
	@scripts/install-packages.sh clang-format
	@$(MAKE) --no-print-directory -C client check-format

lint-scripts: shim
	@scripts/install-packages.sh $(LINT_PACKAGES)
	shellcheck --external-sources --source-path=SCRIPTDIR $(SHELL_SCRIPTS)
	/usr/bin/python3 -m flake8 --max-line-length=120 $(PYTHON_SCRIPTS)
	/usr/bin/python3 -m flake8 --max-line-length=200 test/reproducers
	/usr/bin/python3 -m mypy --cache-dir=build/mypy --check-untyped-defs --ignore-missing-imports $(PYTHON_SCRIPTS)

docs: shim ## Regenerate docs/commands.md
	go run ./packaging/generate reference docs/commands.md

install: build ## Install under PREFIX (and DESTDIR)
	install -D -m 755 "$(BINARY)" "$(INSTALL_DIRECTORY)/bin/reprise"
	umask 022 && go run ./packaging/generate share "$(INSTALL_DIRECTORY)/share"
	install -D -m 644 -t "$(INSTALL_DIRECTORY)/share/doc/reprise" $(wildcard *.md)
	install -D -m 644 -t "$(INSTALL_DIRECTORY)/share/doc/reprise/docs" docs/*.md
	install -D -m 644 -t "$(INSTALL_DIRECTORY)/share/doc/reprise/docs/internals" docs/internals/*.md
	install -D -m 644 -t "$(INSTALL_DIRECTORY)/share/reprise/editors/vscode" editors/vscode/*
	install -D -m 644 -t "$(INSTALL_DIRECTORY)/share/reprise/editors/neovim" editors/neovim/*
	install -D -m 644 -t "$(INSTALL_DIRECTORY)/share/reprise/prometheus" packaging/prometheus/*.yml
	install -D -m 644 -t "$(INSTALL_DIRECTORY)/lib/systemd/system" packaging/systemd/*.service
	sed -i 's|/usr/bin/reprise|$(PREFIX)/bin/reprise|' "$(INSTALL_DIRECTORY)"/lib/systemd/system/reprise-*.service
	install -D -m 755 -t "$(INSTALL_DIRECTORY)/bin" packaging/cron/reprise-shell
	install -D -m 755 -t "$(INSTALL_DIRECTORY)/lib/systemd/system-generators" packaging/systemd/reprise-generator
	sed -i 's|/usr/bin/reprise|$(PREFIX)/bin/reprise|' "$(INSTALL_DIRECTORY)/lib/systemd/system-generators/reprise-generator"
	install -D -m 644 packaging/systemd/sysusers.conf "$(INSTALL_DIRECTORY)/lib/sysusers.d/reprise.conf"
	install -D -m 644 packaging/systemd/tmpfiles.conf "$(INSTALL_DIRECTORY)/lib/tmpfiles.d/reprise.conf"

dist: build ## Build a tarball for /usr/local and a Debian package
	rm -rf build/package build/tarball
	$(MAKE) --assume-old=build install DESTDIR=build/package PREFIX=/usr
	$(MAKE) --assume-old=build install DESTDIR=build/tarball PREFIX=/usr/local
	gzip -9nr build/package/usr/share/man
	mkdir -p "$(DIST_DIRECTORY)"
	VERSION=$(VERSION) go tool -modfile=tools/nfpm/go.mod nfpm package --config packaging/deb/nfpm.yaml --packager deb --target "$(DIST_DIRECTORY)"
	tar --create --gzip --file "$(DIST_DIRECTORY)/reprise-$(VERSION)-linux-amd64.tar.gz" --directory build/tarball/usr \
		--sort=name --owner=0 --group=0 --numeric-owner --mtime=@$(SOURCE_DATE_EPOCH) --transform 's|^local|reprise-$(VERSION)|' local

clean: ## Delete everything that the other targets create
	rm -rf bin build dist
	$(MAKE) -C client clean

help: ## List the targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "%-10s %s\n", $$1, $$2 }' Makefile
