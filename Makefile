.PHONY: build shim

build: shim
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

shim:
	@if [ -f client/Makefile ]; then $(MAKE) -C client; fi
