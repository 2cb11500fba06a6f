package main

import (
	"encoding/json"
	"io"
	"log/slog"
	"os"

	"github.com/spf13/cobra"
)

// An output writes a command's result, for people or, with --json, for programs.
// Nothing else goes to standard output.
type output struct{ json bool }

func (o *output) addFlags(command *cobra.Command) {
	command.Flags().BoolVar(&o.json, "json", false, "write one JSON object to standard output")
}

// print writes result as JSON, or else calls describe.
func (o *output) print(result any, describe func(io.Writer)) error {
	if o.json {
		return json.NewEncoder(os.Stdout).Encode(result)
	}
	describe(os.Stdout)
	return nil
}

// newLogger logs to standard error, at the level in $PADDOCK_LOG and in JSON if $PADDOCK_LOG_FORMAT says so.
func newLogger() *slog.Logger { return newLoggerFrom(slog.LevelInfo) }

// newLoggerFrom has the level for when $PADDOCK_LOG gives none.
func newLoggerFrom(usual slog.Level) *slog.Logger { return newLoggerTo(os.Stderr, usual) }

func newLoggerTo(out io.Writer, usual slog.Level) *slog.Logger {
	var level slog.Level
	if level.UnmarshalText([]byte(os.Getenv("PADDOCK_LOG"))) != nil {
		level = usual
	}
	options := &slog.HandlerOptions{Level: level}
	if os.Getenv("PADDOCK_LOG_FORMAT") == "json" {
		return slog.New(slog.NewJSONHandler(out, options))
	}
	return slog.New(slog.NewTextHandler(out, options))
}
