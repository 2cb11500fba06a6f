# Paddock is one static binary. The race detector needs cgo, so only this build turns it off.
.PHONY: build test lint generate clean

build:
	CGO_ENABLED=0 go build -trimpath -o bin/paddock ./cmd/paddock

test: lint
	go test -race -timeout 15m ./...

lint:
	@unformatted=$$(gofmt -l .); [ -z "$$unformatted" ] || { echo "run gofmt -w on:" $$unformatted; exit 1; }
	go vet ./...
	go tool staticcheck ./...

generate:
	go generate ./...

clean:
	rm -rf bin out
