package block

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple PackRequest ResumRequest Pieces ZerosRequest

// The calls by which room is reclaimed beside the data, so that no file's bytes pass through a metadata server.
var (
	// Pack is a Write of bytes that the server fetches from another: some pieces end to end, each with its note. It returns
	// what each became, or no length for one that the source did not give. It fails only as Write does, and may be repeated only after ENOSPC.
	Pack = upkeep[PackRequest, Pieces](235, "Pack")
	// Resum checks a piece against its checksums, and returns some parts of it as pieces with checksums of their own.
	Resum = upkeep[ResumRequest, Pieces](236, "Resum")
)

// WriteZeros is a Write of many pieces of zeros, which are left as holes. Only a server on a sparse file takes it.
var WriteZeros = upkeep[ZerosRequest, wire.Empty](237, "WriteZeros")

// A ZerosRequest has pieces in order, each of which begins on a page.
type ZerosRequest struct {
	Arena  paddock.ArenaID
	Token  paddock.Token
	Pieces []Range
}

// A PackRequest names pieces that fit in one Write with their notes, and where they are to go.
type PackRequest struct {
	Arena  paddock.ArenaID
	Token  paddock.Token
	Offset uint64
	// Source is the address of a server that has the Originals.
	Source    string
	Originals ArenaRanges
}

// A ResumRequest has parts that lie in the piece, in order.
type ResumRequest struct {
	Piece schema.Piece
	Parts []Range
}

// Pieces are some pieces.
type Pieces struct{ Pieces []schema.Piece }
