package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
)

// ranges is enough for nearly every transaction to span several.
const ranges = 30

// rangefeed is three control nodes, three stores and a capture node, all with
// their defaults, written to through client/kv, which commits as the cluster advises.
type rangefeed struct {
	servers
	cluster *cluster.Cluster
	db      *kv.DB
	feeds   *client.Client
}

func startRangefeed(ctx context.Context, cfg config, dir string) (_ system, err error) {
	r := &rangefeed{}
	defer r.closeIf(&err)
	binary, err := filepath.Abs(filepath.Join(cfg.bin, "rangefeed"))
	if err != nil {
		return nil, err
	}
	if r.cluster, err = cluster.New(cluster.Config{Binary: binary, Dir: dir, Controls: 3, Stores: 3, Captures: 1}); err != nil {
		return nil, err
	}
	r.onClose(func() { _ = r.cluster.Close() })
	if err := r.cluster.Start(); err != nil {
		return nil, err
	}
	if err := r.split(ctx); err != nil {
		return nil, err
	}
	if r.db, err = kv.Connect(ctx, kv.Config{Control: r.cluster.ControlAddrs()}); err != nil {
		return nil, err
	}
	r.onClose(func() { _ = r.db.Close() })
	if r.feeds, err = client.New(client.Config{Addresses: r.cluster.CaptureAddrs()}); err != nil {
		return nil, err
	}
	r.onClose(func() { r.feeds.Close() })
	return r, nil
}

func (r *rangefeed) split(ctx context.Context) error {
	if err := r.cluster.WaitReady(ctx); err != nil {
		return err
	}
	admin, err := client.NewAdmin(client.AdminConfig{Control: r.cluster.ControlAddrs()})
	if err != nil {
		return err
	}
	defer admin.Close()
	if err := admin.SplitAndScatter(ctx, workload.Spread(keyPrefix, ranges)[1:]...); err != nil {
		return err
	}
	return r.cluster.WaitReady(ctx)
}

func (r *rangefeed) pids() (pids []int) {
	for _, n := range r.cluster.Nodes() {
		pids = append(pids, n.PID())
	}
	return pids
}

func (r *rangefeed) write(ctx context.Context, first, n int) error {
	writes := make([]kv.Write, n)
	for i := range writes {
		writes[i] = kv.Write{Key: keyOf(first + i), Value: valueOf(first + i)}
	}
	_, err := r.db.Write(ctx, writes...)
	return err
}

func (r *rangefeed) live(ctx context.Context) ([]feed, error) {
	now, err := r.feeds.Now(ctx)
	return []feed{
		r.feed("Rangefeed, key order", now, client.KeyOrder),
		r.feed("Rangefeed, commit order", now, client.CommitOrder),
	}, err
}

// stored reads capture's log, which is like reading Kafka, and then does without
// it, which is like etcd and PostgreSQL reading their own storage.
func (r *rangefeed) stored(ctx context.Context) ([]feed, error) {
	now, err := r.feeds.Now(ctx)
	fromStores := r.feed("Rangefeed, from the stores", now, client.CommitOrder)
	fromStores.prepare = r.loseLog
	return []feed{r.feed("Rangefeed, from capture's log", now, client.CommitOrder), fromStores}, err
}

func (r *rangefeed) loseLog(ctx context.Context) error {
	capture := r.cluster.Captures[0]
	capture.Kill()
	if err := errors.Join(os.RemoveAll(capture.Dir), capture.Start()); err != nil {
		return err
	}
	return r.cluster.WaitReady(ctx)
}

func (r *rangefeed) feed(name string, from client.Timestamp, order client.Order) feed {
	return feed{name: name, read: func(ctx context.Context, each func(key, value []byte) error) error {
		reader, err := r.feeds.Read(ctx, client.Options{From: &from, Order: order})
		if err != nil {
			return err
		}
		defer reader.Close()
		for {
			batch, err := reader.Next(ctx)
			if err != nil {
				return err
			}
			for c := range batch.All() {
				if err := each(c.Key, c.Value); err != nil {
					return err
				}
			}
			batch.Release()
		}
	}}
}
