package main

import (
	"os"
	"slices"
	"strings"
	"testing"
)

// settingsOf returns the words of each of a unit's settings.
func settingsOf(t *testing.T, unit string) map[string][]string {
	t.Helper()
	text, err := os.ReadFile("../../deploy/systemd/" + unit)
	must(t, err)
	settings := map[string][]string{}
	for line := range strings.Lines(string(text)) {
		if name, value, found := strings.Cut(line, "="); found {
			settings[name] = append(settings[name], strings.Fields(value)...)
		}
	}
	return settings
}

func TestTheMountsUnitHoldsUpNoLoginAndSparesTheGuard(t *testing.T) {
	unit := settingsOf(t, "paddock-mount@.service")
	for _, beforeLogins := range []string{"remote-fs.target", "remote-fs-pre.target", "systemd-user-sessions.service"} {
		if slices.Contains(unit["Before"], beforeLogins) {
			t.Errorf("the unit may wait for ever, and comes before %s", beforeLogins)
		}
	}
	if mode := unit["KillMode"]; !slices.Equal(mode, []string{"process"}) {
		t.Errorf("with the kill mode %v, the guard is killed before it has dropped the pages of a mount that has ended", mode)
	}
}

func TestTheMountsUnitKeepsItsPlaceAndItsHold(t *testing.T) {
	const placeholder = "paddock-placeholder@%i.service"
	unit := settingsOf(t, "paddock-mount@.service")
	if !slices.Contains(unit["ExecStart"], "--supervised") || !slices.Contains(unit["Wants"], placeholder) || !slices.Contains(unit["After"], placeholder) {
		t.Errorf("the unit is %v", unit)
	}
	if before := settingsOf(t, "paddock-placeholder@.service")["Before"]; !slices.Contains(before, "basic.target") {
		t.Errorf("ordinary services can start before the placeholder, which only comes before %v", before)
	}
}

func TestNoUnitGivesUp(t *testing.T) {
	for _, name := range []string{"meta", "block", "mount", "retry"} {
		unit := settingsOf(t, "paddock-"+name+"@.service")
		if !slices.Equal(unit["StartLimitIntervalSec"], []string{"0"}) {
			t.Errorf("%s has a limit on its starts", name)
		}
		if unit["RequiresMountsFor"] != nil && unit["OnFailure"] == nil {
			t.Errorf("nothing starts %s if its disk comes late", name)
		}
	}
}
