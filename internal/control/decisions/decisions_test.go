package decisions

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestASuccessorThatHasLaggedTakesTheTailAndPassesItOnBeforeItAnswers(t *testing.T) {
	inRig(t, func(r *rig) {
		a, b, c := r.nodes[0], r.nodes[1], r.nodes[2]
		first := a.claim()
		c.isolate()
		d := first.commit()
		a.crash()
		c.heal()
		c.claim().expect(d, d.sure())

		c.crash()
		b.crash()
		a.disk, b.disk = vfs.NewCrashableMem(), vfs.NewCrashableMem()
		for _, n := range r.nodes {
			n.start()
		}
		a.claim().expect(d, d.sure())
	})
}

func TestABatchOnOneDiskIsNotDurableAndEndsItsEpoch(t *testing.T) {
	inRig(t, func(r *rig) {
		o := r.nodes[0].claim()
		o.commit()
		r.nodes[1].isolate()
		r.nodes[2].isolate()
		if d, err := o.stamp(1), <-o.err; o.Durable() >= d.number || !errors.Is(err, ErrStuck) {
			r.Fatalf("batch %d is durable, and the epoch ends with %v", o.Durable(), err)
		}
	})
}

func TestADeposedOracleMakesNothingDurableThatItsSuccessorHasDenied(t *testing.T) {
	inRig(t, func(r *rig) {
		a, b, c := r.nodes[0], r.nodes[1], r.nodes[2]
		deposed := a.claim()
		deposed.commit()
		a.isolate()
		b.cut.Store(b.Local()) // It knows of the next epoch only from that one's stream.
		next, late := c.claim(), decision{Name: sequence.Name{Start: deposed.last + 1}}
		next.expect(late, sequence.Verdict{})
		d := deposed.stamp(1)
		if r.settle(); d.Name != late.Name || deposed.Durable() >= d.number {
			r.Fatalf("%+v has become durable", d)
		}

		// The void batch is the longest tail, and must stay void.
		a.crash()
		a.start()
		b.cut.Store(nil)
		a.claim().expect(late, sequence.Verdict{})
	})
}

// doubtful leaves a stamp on the disk of the first node alone, which is down. It returns the next oracle.
func (r *rig) doubtful(harm func(old *vfs.MemFS) *vfs.MemFS) (decision, *oracle) {
	a, b, c := r.nodes[0], r.nodes[1], r.nodes[2]
	first := a.claim()
	first.commit()
	old := b.disk.CrashClone(vfs.CrashCloneCfg{})
	c.isolate()
	d := first.commit()
	a.crash()
	b.crash()
	b.disk = harm(old)
	b.start()
	c.heal()
	return d, c.claim()
}

func oldDisk(old *vfs.MemFS) *vfs.MemFS { return old }
func emptyDisk(*vfs.MemFS) *vfs.MemFS   { return vfs.NewCrashableMem() }

func TestANodeThatHasJustStartedIsNoWitnessOfTheEndOfASegment(t *testing.T) {
	inRig(t, func(r *rig) {
		d, next := r.doubtful(oldDisk)
		next.commit() // New transactions do not wait.
		r.nodes[0].start()
		next.expect(d, d.sure())
		if timelines := r.latest().Timelines; len(timelines) != 1 {
			r.Fatalf("the timelines are %v", timelines)
		}
	})
}

func TestAStampOutlastsOneLostDiskHoweverLongItsOtherHolderIsAway(t *testing.T) {
	for name, harm := range map[string]func(*vfs.MemFS) *vfs.MemFS{"old": oldDisk, "empty": emptyDisk} {
		t.Run(name, func(t *testing.T) {
			inRig(t, func(r *rig) {
				d, next := r.doubtful(harm)
				time.Sleep(3 * longInquest)
				later := sequence.Verdict{Later: true}
				if got := <-next.ask(d); got[0] != later || !slices.Equal(Awaited(r.latest()), []string{"0"}) {
					r.Fatalf("the verdict is %+v, and the oracle waits for %q", got[0], Awaited(r.latest()))
				}
				// Only the parts in doubt wait, even across another change of oracle.
				fresh := next.commit()
				next = r.nodes[1].claim()
				if got := <-next.ask(d, fresh); got[0] != later || got[1] != fresh.sure() {
					r.Fatalf("the verdicts are %+v", got)
				}
				if r.nodes[1].keeper.Whole() {
					r.Error("the node with the lost disk counts as sound")
				}
				time.Sleep(3 * longInquest)
				r.nodes[0].start()
				r.settle()
				if got := <-next.ask(d); got[0].Commit != d.commit || Awaited(r.latest()) != nil || !r.nodes[1].keeper.Whole() {
					r.Fatalf("the verdict is %+v, and the oracle waits for %q", got[0], Awaited(r.latest()))
				}
			})
		})
	}
}

func TestAStampOfASegmentThatHasEndedIsAwaitedToo(t *testing.T) {
	inRig(t, func(r *rig) {
		a, b, c := r.nodes[0], r.nodes[1], r.nodes[2]
		c.isolate()
		d := a.claim().commit()
		a.claim().expect(d, d.sure())
		a.crash()
		b.crash()
		b.disk = vfs.NewCrashableMem()
		b.start()
		c.heal()
		next := c.claim()
		time.Sleep(3 * longInquest)
		if got := <-next.ask(d); !got[0].Later {
			r.Fatalf("the verdict is %+v", got[0])
		}
		a.start()
		if r.settle(); (<-next.ask(d))[0].Commit != d.commit {
			r.Fatal("the stamp is lost")
		}
	})
}

func TestAnAwaitedNodeThatComesBackEmptyEndsTheWaitAndTheTimeline(t *testing.T) {
	inRig(t, func(r *rig) {
		d, next := r.doubtful(oldDisk)
		time.Sleep(3 * longInquest)
		r.nodes[0].disk = vfs.NewCrashableMem()
		r.nodes[0].start()
		next.expect(d, sequence.Verdict{Unsure: true})
		if timelines := r.latest().Timelines; len(timelines) != 2 {
			r.Fatalf("the timelines are %v", timelines)
		}
	})
}

func TestNobodyIsAwaitedForASegmentWithNoPartInDoubt(t *testing.T) {
	inRig(t, func(r *rig) {
		_, next := r.doubtful(oldDisk)
		time.Sleep(3 * longInquest)
		r.change(func(record *pb.OracleRecord) {
			record.Timelines = timeline.Chain(record.Timelines).Raise(next.epoch.Floor, 0)
			next.keeper.Tend(record, 0)
		})
		if r.settle(); Awaited(r.latest()) != nil || !r.nodes[1].keeper.Whole() {
			r.Fatalf("the record is %v", r.latest())
		}
	})
}

func TestANodeCountsOnlyOnceItHasSyncedWhatItLacked(t *testing.T) {
	inRig(t, func(r *rig) {
		b, hung := r.nodes[1], make(chan struct{})
		r.nodes[0].claim().commit()
		b.crash()
		b.disk = vfs.NewCrashableMem()
		b.hung.Store(&hung)
		b.start()
		if r.settle(); b.keeper.Whole() {
			r.Error("a power cut would leave this node without its copy, and yet it counts")
		}
		close(hung)
		if r.settle(); !b.keeper.Whole() {
			r.Error("a node that has caught up does not count")
		}
	})
}

func TestADamagedCopyIsReplacedAndThenCounts(t *testing.T) {
	inRig(t, func(r *rig) {
		a, b, c := r.nodes[0], r.nodes[1], r.nodes[2]
		first := a.claim()
		c.isolate()
		d := first.commit()
		first.commit()
		b.crash()
		names, _ := b.disk.List(dirName)
		f, err := b.disk.OpenReadWrite(dirName+"/"+slices.Min(names), vfs.WriteCategoryUnspecified)
		if err != nil {
			r.Fatal(err)
		}
		if _, err := f.WriteAt([]byte("damage"), 30); errors.Join(err, f.Close()) != nil {
			r.Fatal(err)
		}
		b.start()
		if b.keeper.Whole() {
			r.Error("a node counts before the oracle has reached it")
		}
		if r.settle(); !b.keeper.Whole() {
			r.Error("a node that has caught up does not count")
		}
		a.crash()
		c.heal()
		c.claim().expect(d, d.sure())
	})
}

func TestWhatIsSettledLeavesMemoryAndTheDisk(t *testing.T) {
	inRig(t, func(r *rig) {
		a := r.nodes[0]
		o := a.claim()
		first, kept := o.commit(), decision{}
		for range 80 {
			settled := o.last
			kept = o.stamp(1, megabyte)
			r.change(func(record *pb.OracleRecord) {
				record.Timelines = timeline.Chain(record.Timelines).Raise(settled, 0)
				a.keeper.Tend(record, 0)
			})
			time.Sleep(trimInterval)
		}
		for _, n := range r.nodes {
			if memory, disk := n.keeper.Bytes(), n.keeper.files.Load().log.Bytes(); memory > 3<<20 || disk > (spareFiles+3)*fileBytes {
				r.Errorf("a copy takes %d bytes of memory, and %d of the disk", memory, disk)
			}
			n.crash()
		}
		for _, n := range r.nodes {
			n.start()
		}
		o = a.claim()
		o.expect(kept, kept.sure())
		o.expect(first, sequence.Verdict{Unsure: true})
		r.change(func(record *pb.OracleRecord) {
			record.Timelines = timeline.Chain(record.Timelines).Raise(o.last, 0)
			a.keeper.Tend(record, 0)
		})
		if r.settle(); len(r.latest().Segments) != 1 || a.keeper.Bytes() != 0 {
			r.Errorf("%d bytes are left, and the segments %v", a.keeper.Bytes(), r.latest().Segments)
		}
	})
}

func TestANodeThatFallsBehindDelaysNobodyAndDoesNotFillItsMemory(t *testing.T) {
	for name, harm := range map[string]func(*node) (heal func()){
		"its disk hangs": func(n *node) func() {
			hung := make(chan struct{})
			n.hung.Store(&hung)
			return func() { close(hung) }
		},
		"it does not hear what is settled": func(n *node) func() {
			n.cut.Store(n.Local())
			return func() { n.cut.Store(nil) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			inRig(t, func(r *rig) {
				o, behind := r.nodes[0].claim(), r.nodes[2].keeper
				o.commit()
				heal := harm(r.nodes[2])
				for range 100 {
					settled, d := o.last, o.stamp(1, megabyte)
					r.change(func(record *pb.OracleRecord) { record.Timelines = timeline.Chain(record.Timelines).Raise(settled, 0) })
					if time.Sleep(trimInterval); o.Durable() < d.number {
						r.Errorf("batch %d waits for the third node", d.number)
					}
				}
				behind.mu.Lock()
				if behind.unwrittenBytes > maxUnwrittenBytes+2<<20 || behind.copy.Bytes() > 2*hardLimit(behind.cfg.MaxBytes)+2<<20 {
					r.Errorf("%d bytes wait for its disk, and its copy has %d", behind.unwrittenBytes, behind.copy.Bytes())
				}
				behind.mu.Unlock()
				heal()
				r.nodes[1].isolate()
				o.commit()
			})
		})
	}
}

// Faults come in the midst of replication, but only one disk is old or empty at a time.
func TestAVerdictNeverChangesAndNoDurableStampIsLostThroughRandomFaults(t *testing.T) {
	for seed := range uint64(12) {
		t.Run("", func(t *testing.T) {
			inRig(t, func(r *rig) {
				dice, story := rand.New(rand.NewPCG(seed, 0)), []string{}
				o := r.nodes[0].claim()
				var all []decision
				known := map[timestamp.TS]sequence.Verdict{}
				for range 12 {
					victim := r.nodes[dice.IntN(3)]
					lagging := r.nodes[(o.node.index+1+dice.IntN(2))%3]
					old := victim.disk.CrashClone(vfs.CrashCloneCfg{})
					lagging.isolate()
					from := len(all)
					for range 1 + dice.IntN(20) {
						if all = append(all, o.stamp(1+dice.IntN(50))); dice.IntN(8) == 0 {
							synctest.Wait()
						}
					}
					victim.crash()
					for _, d := range all[from:] {
						if d.number <= o.Durable() {
							known[d.Start] = d.sure()
						}
					}
					fault := []string{"restarts", "has an old disk", "has an empty disk"}[dice.IntN(3)]
					story = append(story, fault)
					if strings.Contains(fault, "old") {
						victim.disk = old
					} else if strings.Contains(fault, "empty") {
						victim.disk = vfs.NewCrashableMem()
					}
					if victim.start(); lagging != victim {
						lagging.heal()
					}
					o = r.nodes[dice.IntN(3)].claim()
					for i, got := range <-o.ask(all...) {
						if want, told := known[all[i].Start]; got.Unsure || told && got != want {
							r.Fatalf("seed %d, after a node %v: the verdict on %+v is %+v, and was %+v", seed, story, all[i], got, want)
						}
						known[all[i].Start] = got
					}
					r.settle()
				}
			})
		})
	}
}

func TestASwitchTakesEffectBeyondTheMarkAndEachEpochThatMayNeedOneHasASegment(t *testing.T) {
	t.Parallel()
	r := &pb.OracleRecord{Epoch: 1, Mark: uint64(timestamp.At(time.Now()))}
	claim := func() {
		floor := timestamp.TS(r.Mark)
		r.Epoch, r.Mark = r.Epoch+1, uint64(floor.Add(time.Second))
		Claim(r, floor, r.Epoch)
	}
	expect := func(segments int, logs, complete bool) {
		t.Helper()
		terms := TermsOf(r, r.Epoch, timestamp.TS(r.Mark), 0, DefaultMaxBytes)
		if len(r.Segments) != segments || r.DecisionLog.Logs(r.Mark) != logs || logs && !terms.Logs || terms.Complete != complete {
			t.Fatalf("the record is %v, and the terms are %+v", r, terms)
		}
	}
	Switch(r, pb.DecisionLog_MODE_OFF, 1)
	claim()
	expect(0, false, false)
	Switch(r, pb.DecisionLog_MODE_SHADOW, 1)
	expect(1, false, false)
	claim()
	expect(2, true, false)
	Switch(r, pb.DecisionLog_MODE_ON, 1)
	claim()
	expect(3, true, true)
	r.Lineage = &pb.Lineage{Filling: true}
	expect(3, true, false)
	r.Lineage = nil
	Switch(r, pb.DecisionLog_MODE_OFF, 1)
	expect(3, true, false)
	claim()
	expect(3, false, false)
}

// The batch was on its writer's disk alone. The successor has ended the segment before it, and takes it only afterwards.
func TestANodeDoesNotAcknowledgeToADeposedOracleWhatItHasTakenFromTheSuccessor(t *testing.T) {
	inRig(t, func(r *rig) {
		a, b := r.nodes[0], r.nodes[1]
		deposed := a.claim()
		deposed.commit()
		conn, _ := deposed.epoch.Dial("1")
		stream, err := pb.NewDecisionsClient(conn).Replicate(a.ctx)
		if err != nil || stream.Send(&pb.LogAppend{Epoch: deposed.epoch.Number, Heads: a.keeper.snapshot().Heads()}) != nil {
			r.Fatal(err)
		}
		if _, err := stream.Recv(); err != nil {
			r.Fatal(err)
		}
		void := Entry{Segment: deposed.segment(), Number: 2, Batch: &sequence.Batch{After: deposed.last, Fence: deposed.last + 1}}
		if err := b.keeper.take(b.claim().epoch.Number, void); err != nil {
			r.Fatal(err)
		}
		if receipt, err := stream.Recv(); err == nil {
			r.Fatalf("the deposed oracle is told %v", receipt)
		}
		if r.settle(); deposed.Durable() >= void.Number {
			r.Fatal("the void batch has become durable")
		}
	})
}
