package data_test

import (
	"testing"

	"github.com/paddockfs/paddock/internal/lab/bubble"
)

func TestMain(m *testing.M) { bubble.Main(m) }
