package version

import (
	"errors"
	"testing"
)

func TestAVersionIsActiveOnlyOnceItIsSynced(t *testing.T) {
	var s *State
	failure := errors.New("no room")
	s = NewState(Range{1, 2}, 1, func(Cluster) error {
		if s.Active() != 1 {
			t.Error("the version was active before it was saved")
		}
		return failure
	})
	if err := s.Raise(2); !errors.Is(err, failure) || s.Active() != 1 {
		t.Fatalf("on a full disk: version %d, %v", s.Active(), err)
	}
	failure = nil
	if err := errors.Join(s.Raise(2), s.Raise(1)); err != nil || s.Active() != 2 {
		t.Fatalf("version %d, %v", s.Active(), err)
	}
	if err := s.Raise(3); err == nil || s.Active() != 2 {
		t.Fatalf("beyond the binary: version %d, %v", s.Active(), err)
	}
}

func TestNodesWorkTogetherIfBothSupportTheirClustersVersion(t *testing.T) {
	for name, c := range map[string]struct {
		a, b Handshake
		fit  bool
	}{
		"amid an upgrade":                {Handshake{2, Range{1, 2}}, Handshake{2, Range{2, 3}}, true},
		"an empty directory":             {Handshake{0, Range{1, 2}}, Handshake{2, Range{2, 3}}, true},
		"one that was down for the rise": {Handshake{1, Range{1, 2}}, Handshake{2, Range{2, 3}}, true},
		"a rollback after the rise":      {Handshake{0, Range{1, 2}}, Handshake{3, Range{2, 3}}, false},
		"an upgrade before the rise":     {Handshake{1, Range{1, 2}}, Handshake{1, Range{2, 3}}, false},
		"a node without versions":        {Handshake{0, Range{1, 1}}, Handshake{}, false},
	} {
		for _, err := range []error{c.a.Check(c.b), c.b.Check(c.a)} {
			if (err == nil) != c.fit {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}

func FuzzNoCallOfAnUnsyncedVersionIsAccepted(f *testing.F) {
	f.Add(uint32(2), uint32(1), uint32(2), "")
	f.Add(uint32(1), uint32(1), uint32(1), "x")
	f.Fuzz(func(t *testing.T, active, oldest, newest uint32, rest string) {
		own, header := Handshake{1, Range{1, 2}}, Handshake{Cluster(active), Range{Cluster(oldest), Cluster(newest)}}.String()+rest
		if own.Accept(header) == nil && (active > 1 || oldest != 1) {
			t.Errorf("accepted %q", header)
		}
	})
}
