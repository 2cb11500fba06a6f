package store

import "context"

type originKey struct{}

// WithOrigin labels the transactions that are run under the returned context, for the Gate.
func WithOrigin(ctx context.Context, origin uint64) context.Context {
	return context.WithValue(ctx, originKey{}, origin)
}

func originOf(ctx context.Context) uint64 {
	origin, _ := ctx.Value(originKey{}).(uint64)
	return origin
}
