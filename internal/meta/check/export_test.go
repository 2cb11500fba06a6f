package check

import (
	"context"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/route"
)

var GiveUp = giveUp

// ReleaseAsLevel1 sends the request of a checker that knows nothing of settings.
func ReleaseAsLevel1(ctx context.Context, router *route.Router, p paddock.Partition) error {
	_, err := route.Call(ctx, router, p, releaseMethod, &releaseRequest{Partition: p})
	return err
}
