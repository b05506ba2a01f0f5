package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"
	"golang.org/x/sync/errgroup"
)

const (
	mongoShards, mongoMembers      = 3, 3
	mongoDatabase, mongoCollection = "compare", "load"
)

// mongodb is three shards of three members each, a config server of one member,
// and two routers: one for the writer and one for the reader.
type mongodb struct {
	servers
	cfg                    config
	writer, reader, config *mongo.Client
}

type mongoProcess struct {
	addr   string
	client *mongo.Client
}

type replicaSet struct {
	name    string
	members []mongoProcess
}

// doc makes a document from names and values in turn.
func doc(pairs ...any) (d bson.D) {
	for i := 0; i < len(pairs); i += 2 {
		d = append(d, bson.E{Key: pairs[i].(string), Value: pairs[i+1]})
	}
	return d
}

func adminCommand(ctx context.Context, c *mongo.Client, pairs ...any) *mongo.SingleResult {
	return c.Database("admin").RunCommand(ctx, doc(pairs...))
}

func startMongo(ctx context.Context, cfg config, dir string) (_ system, err error) {
	m := &mongodb{servers: servers{dir: dir}, cfg: cfg}
	defer m.closeIf(&err)
	configs, err := m.startSet("config", "--configsvr", 1)
	if err != nil {
		return nil, err
	}
	m.config = configs.members[0].client
	shards := make([]replicaSet, mongoShards)
	for i := range shards {
		if shards[i], err = m.startSet(fmt.Sprint("s", i), "--shardsvr", mongoMembers); err != nil {
			return nil, err
		}
	}
	var group errgroup.Group
	for _, set := range append([]replicaSet{configs}, shards...) {
		group.Go(func() error { return m.initiate(ctx, set) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if m.writer, err = m.startRouter(ctx, configs); err != nil {
		return nil, err
	}
	if err := m.shard(ctx, shards); err != nil {
		return nil, fmt.Errorf("shard the collection: %w", err)
	}
	m.reader, err = m.startRouter(ctx, configs) // Only now, so that it knows every shard.
	return m, err
}

func (m *mongodb) startSet(name, role string, members int) (replicaSet, error) {
	set := replicaSet{name: name}
	for range members {
		path, err := os.MkdirTemp(m.dir, name)
		if err != nil {
			return set, err
		}
		member, err := m.startProcess("mongod", role, "--replSet", name, "--dbpath", path,
			"--wiredTigerCacheSizeGB", "4", "--oplogSize", "4096", "--syncdelay", "600",
			// Like Rangefeed, it answers once the decision is durable.
			"--setParameter", "coordinateCommitReturnImmediatelyAfterPersistingDecision=true",
			// This is the manual's advice for idle shards, and the least that it allows.
			"--setParameter", "periodicNoopIntervalSecs=1")
		if err != nil {
			return set, err
		}
		set.members = append(set.members, member)
	}
	return set, nil
}

func (m *mongodb) startRouter(ctx context.Context, configs replicaSet) (*mongo.Client, error) {
	router, err := m.startProcess("mongos", "--configdb", configs.seed())
	if err != nil {
		return nil, err
	}
	return router.client, m.await(ctx, router.ping)
}

func (m *mongodb) startProcess(program string, args ...string) (mongoProcess, error) {
	addrs, err := m.addresses(1)
	if err != nil {
		return mongoProcess{}, err
	}
	host, port, _ := net.SplitHostPort(addrs[0])
	args = append(args, "--bind_ip", host, "--port", port, "--nounixsocket", "--quiet", "--slowms", "60000",
		"--networkMessageCompressors", "disabled", "--setParameter", "diagnosticDataCollectionEnabled=false",
		"--setParameter", "ShardingTaskExecutorPoolMinSize=16", "--setParameter", "ShardingTaskExecutorPoolMaxConnecting=16")
	if err := m.start(exec.Command(filepath.Join(m.cfg.mongoBin, program), args...), syscall.SIGKILL); err != nil {
		return mongoProcess{}, err
	}
	c, err := mongo.Connect(options.Client().SetHosts(addrs).SetDirect(true).SetMaxPoolSize(0).SetMaxConnecting(16).
		SetWriteConcern(&writeconcern.WriteConcern{W: "majority", Journal: new(true)}))
	if err != nil {
		return mongoProcess{}, err
	}
	m.onClose(func() {
		ctx, cancel := context.WithTimeout(context.Background(), pollInterval)
		defer cancel()
		_ = c.Disconnect(ctx)
	})
	return mongoProcess{addr: addrs[0], client: c}, nil
}

func (p mongoProcess) ping(ctx context.Context) error { return p.client.Ping(ctx, nil) }

func (s replicaSet) seed() string { return s.name + "/" + s.members[0].addr }

// initiate returns once the first member is the primary, and the others follow it.
func (m *mongodb) initiate(ctx context.Context, set replicaSet) error {
	var list bson.A
	for i, member := range set.members {
		list = append(list, doc("_id", i, "host", member.addr))
		if err := m.await(ctx, member.ping); err != nil {
			return err
		}
	}
	first := set.members[0].client
	if err := adminCommand(ctx, first, "replSetInitiate", doc("_id", set.name, "members", list, "settings", doc("chainingAllowed", false))).Err(); err != nil {
		return err
	}
	return m.await(ctx, func(ctx context.Context) error {
		for i, member := range set.members {
			var hello struct {
				Primary   bool `bson:"isWritablePrimary"`
				Secondary bool `bson:"secondary"`
			}
			switch err := adminCommand(ctx, member.client, "hello", 1).Decode(&hello); {
			case err != nil:
				return err
			case i == 0 && !hello.Primary: // Unasked, it would stand for election only after ten seconds.
				return errors.Join(fmt.Errorf("%s is not the primary", member.addr), adminCommand(ctx, first, "replSetStepUp", 1).Err())
			case i > 0 && !hello.Secondary:
				return fmt.Errorf("%s is not a secondary", member.addr)
			}
		}
		return nil
	})
}

// shard gives each shard an equal part of the keys, and leaves them there.
func (m *mongodb) shard(ctx context.Context, shards []replicaSet) error {
	const name = mongoDatabase + "." + mongoCollection
	run := func(pairs ...any) error { return adminCommand(ctx, m.writer, pairs...).Err() }
	for _, shard := range shards {
		if err := run("addShard", shard.seed()); err != nil {
			return err
		}
	}
	clustered := options.CreateCollection().SetClusteredIndex(doc("key", doc("_id", 1), "unique", true))
	err := errors.Join(
		run("balancerStop", 1),
		run("enableSharding", mongoDatabase, "primaryShard", shards[0].name),
		m.writer.Database(mongoDatabase).CreateCollection(ctx, mongoCollection, clustered),
		run("shardCollection", name, "key", doc("_id", 1)))
	for i := 1; err == nil && i < len(shards); i++ {
		at := doc("_id", string(keyAt(keyspace/len(shards)*i)))
		err = errors.Join(run("split", name, "middle", at), run("moveChunk", name, "find", at, "to", shards[i].name))
	}
	return err
}
