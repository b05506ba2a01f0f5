package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

const etcdMembers = 3

// etcd is three members. Both clients talk to the leader, which saves writes a
// hop and is the first to apply them. Each has a connection of its own.
type etcd struct {
	servers
	writer, watcher *clientv3.Client
}

func startEtcd(ctx context.Context, cfg config, dir string) (_ system, err error) {
	e := &etcd{servers: servers{dir: dir}}
	defer e.closeIf(&err)
	addrs, err := e.addresses(2 * etcdMembers)
	if err != nil {
		return nil, err
	}
	clients, peers := addrs[:etcdMembers], addrs[etcdMembers:]
	var members []string
	for i, peer := range peers {
		members = append(members, fmt.Sprintf("m%d=http://%s", i, peer))
	}
	for i := range etcdMembers {
		name := fmt.Sprint("m", i)
		cmd := exec.Command(filepath.Join(cfg.bin, "etcd"), "--name", name, "--data-dir", filepath.Join(dir, name),
			"--listen-client-urls", "http://"+clients[i], "--advertise-client-urls", "http://"+clients[i],
			"--listen-peer-urls", "http://"+peers[i], "--initial-advertise-peer-urls", "http://"+peers[i],
			"--initial-cluster", strings.Join(members, ","), "--quota-backend-bytes", fmt.Sprint(8<<30), "--log-level", "error")
		cmd.Env = append(os.Environ(), fmt.Sprint("GOGC=", gcPercent))
		if err := e.start(cmd, syscall.SIGKILL); err != nil {
			return nil, err
		}
	}
	if e.writer, err = e.dial(clients...); err != nil {
		return nil, err
	}
	var leader string
	err = e.await(ctx, func(ctx context.Context) error {
		for _, leader = range clients {
			if s, err := e.writer.Status(ctx, leader); err != nil || s.Leader == s.Header.MemberId {
				return err
			}
		}
		return errors.New("there is no leader")
	})
	if err != nil {
		return nil, err
	}
	e.writer.SetEndpoints(leader)
	e.watcher, err = e.dial(leader)
	return e, err
}

func (e *etcd) dial(addrs ...string) (*clientv3.Client, error) {
	c, err := clientv3.New(clientv3.Config{Endpoints: addrs, Logger: zap.NewNop()})
	if err == nil {
		e.onClose(func() { _ = c.Close() })
	}
	return c, err
}

func (e *etcd) write(ctx context.Context, first, n int) error {
	puts := make([]clientv3.Op, n)
	for i := range puts {
		puts[i] = clientv3.OpPut(string(keyOf(first+i)), string(valueOf(first+i)))
	}
	_, err := e.writer.Txn(ctx).Then(puts...).Commit()
	return err
}

func (e *etcd) live(ctx context.Context) ([]feed, error) { return e.stored(ctx) }

func (e *etcd) stored(ctx context.Context) ([]feed, error) {
	now, err := e.writer.Get(ctx, keyPrefix)
	if err != nil {
		return nil, err
	}
	return []feed{{name: "etcd watch", read: func(ctx context.Context, each func(key, value []byte) error) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for batch := range e.watcher.Watch(ctx, keyPrefix, clientv3.WithPrefix(), clientv3.WithRev(now.Header.Revision+1)) {
			if err := batch.Err(); err != nil {
				return err
			}
			for _, event := range batch.Events {
				if err := each(event.Kv.Key, event.Kv.Value); err != nil {
					return err
				}
			}
		}
		return ctx.Err()
	}}}, nil
}
