package main

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func TestStatusFitsOneScreenAt400StoresAndShowsTheTrouble(t *testing.T) {
	now := timestamp.At(time.Unix(1.8e9, 0))
	status := &client.ClusterStatus{Now: now, Ranges: 150_000, UnderReplicated: 1125, Oracle: "10.0.0.1:7400"}
	for i := range 400 {
		status.Stores = append(status.Stores, client.StoreStatus{
			ID: uint64(i + 1), Address: fmt.Sprintf("10.0.%d.%d:7600", i/8, i%8), Rack: fmt.Sprint("r", i/8), Up: true, State: "active", Replicas: 1125, Leaders: 375,
		})
		status.Captures = append(status.Captures, client.CaptureStatus{Address: "10.1.0.1:7500", Up: true, Shard: "0/1", Checkpoint: now})
		status.Consumers = append(status.Consumers, adminapi.Consumer{Name: fmt.Sprint("team", i), Checkpoint: now, Expires: now.Add(time.Hour)})
	}
	status.Stores[333].Up, status.Stores[333].State = false, "down"
	status.Captures[99].Checkpoint, status.Captures[99].HeldBy = now.Add(-3*time.Second), &adminapi.HeldBy{Range: 88, Store: 334, Cause: "no_quorum"}
	status.Consumers[77].Checkpoint, status.Consumers[77].Expires = now.Add(-80*time.Hour), now.Add(-8*time.Hour)

	var screen bytes.Buffer
	statusView{ClusterStatus: status}.write(&screen)
	text := screen.String()
	for _, want := range []string{"NOT READY", "399 of 400 up", "10.0.41.5:7600", "range 88 on store 334: no quorum", "team77", "lapsed"} {
		if !strings.Contains(text, want) {
			t.Errorf("status lacks %q", want)
		}
	}
	if lines := strings.Count(text, "\n"); lines > 36 || t.Failed() {
		t.Errorf("%d lines:\n%s", lines, text)
	}
}

func TestStatusGivesNoLagForACaptureNodeWithoutACheckpoint(t *testing.T) {
	var screen bytes.Buffer
	statusView{ClusterStatus: &client.ClusterStatus{Now: 1 << 58, Captures: []client.CaptureStatus{{Address: "c", Up: true, Shard: "0/1"}}}}.write(&screen)
	if text := strings.Join(strings.Fields(screen.String()), " "); !strings.Contains(text, "c 0/1 no checkpoint yet") {
		t.Errorf("status says:\n%s", &screen)
	}
}

func TestStatusWarnsWhenFewerThanThreeRacksAreUp(t *testing.T) {
	for racks, want := range map[int]bool{1: true, 2: true, 3: false, 50: false} {
		var screen bytes.Buffer
		statusView{ClusterStatus: &client.ClusterStatus{Ranges: 1, Ready: true, Racks: racks}}.write(&screen)
		text := strings.Join(strings.Fields(screen.String()), " ")
		if strings.Contains(text, fmt.Sprintf("racks ONLY %d UP", racks)) != want {
			t.Errorf("with %d racks up, status says:\n%s", racks, &screen)
		}
	}
}

func TestStatusListsTheWorstRefusalsAndHotKeys(t *testing.T) {
	status := &client.ClusterStatus{Ranges: 1, Ready: true}
	for i := range uint64(400) {
		status.Stores = append(status.Stores, client.StoreStatus{
			ID: i + 1, Address: "s", Up: true, State: "active",
			Refusals: &adminapi.Refusals{PerSecond: 1000 + i, Reason: "queue_full"},
			HotKey:   &adminapi.HotKey{Key: []byte("a\tb\n"), Range: 7, ConflictsPerSecond: 50 + i},
		})
	}
	status.Stores[398].HotKey.Key, status.Stores[397].HotKey.Key = nil, bytes.Repeat([]byte("k"), 4096)

	var screen bytes.Buffer
	statusView{ClusterStatus: status}.write(&screen)
	text := strings.Join(strings.Fields(screen.String()), " ")
	for _, want := range []string{
		"MAIN REASON 400 s 1399 queue_full: more prewrites", `CONFLICTS/S "a\tb\n" 7 400 449`,
		"(not shown to a monitor) 7 399 448", ` "` + strings.Repeat("k", 64) + `"... 7 398 447 and 397 more`,
	} {
		if !strings.Contains(text, want) {
			t.Errorf("status lacks %q:\n%s", want, &screen)
		}
	}
}

func TestARangeThatNoStoreHasReportedIsGivenNoNumber(t *testing.T) {
	for _, text := range []string{describeHolder(&adminapi.HeldBy{Cause: "no_quorum"}), client.Heartbeat{Cause: "no_quorum"}.String()} {
		if strings.Contains(text, "0") || !strings.Contains(text, "no store has reported") {
			t.Errorf("it is called %q", text)
		}
	}
}
