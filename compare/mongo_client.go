package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

// backlogNudge is the time between notes where throughput counts.
const backlogNudge = 50 * time.Millisecond

func collectionOf(c *mongo.Client) *mongo.Collection {
	return c.Database(mongoDatabase).Collection(mongoCollection)
}

// write takes two round trips: one for all the documents, and one to commit.
func (m *mongodb) write(ctx context.Context, first, n int) error {
	docs := make([]bson.D, n)
	for i := range docs {
		docs[i] = doc("_id", string(keyOf(first+i)), "v", valueOf(first+i))
	}
	session, err := m.writer.StartSession(options.Session().SetCausalConsistency(false))
	if err != nil {
		return err
	}
	defer session.EndSession(ctx)
	_, err = session.WithTransaction(ctx, func(ctx context.Context) (any, error) {
		return collectionOf(m.writer).InsertMany(ctx, docs, options.InsertMany().SetOrdered(false))
	})
	return err
}

func (m *mongodb) live(ctx context.Context) ([]feed, error) {
	now, err := m.now(ctx)
	return []feed{
		m.feed("MongoDB change stream", now, m.cfg.mongoNudge/2),
		m.nudgedFeed("MongoDB change stream, nudged", now, m.cfg.mongoNudge),
	}, err
}

func (m *mongodb) stored(ctx context.Context) ([]feed, error) {
	now, err := m.now(ctx)
	return []feed{m.nudgedFeed("MongoDB change stream, nudged", now, backlogNudge)}, err
}

// now returns a time after all that has been written, and before all that will be.
func (m *mongodb) now(ctx context.Context) (bson.Timestamp, error) {
	var reply struct {
		Cluster struct {
			Time bson.Timestamp `bson:"clusterTime"`
		} `bson:"$clusterTime"`
	}
	if err := note(ctx, m.reader).Decode(&reply); err != nil {
		return bson.Timestamp{}, err
	}
	return reply.Cluster.Time, note(ctx, m.reader).Err() // The second note takes every shard's clock past the first.
}

// note adds an empty entry to a server's oplog, or through a router to every shard's.
// It asks for the journal, without which a lone config server would show the entry up to 100 ms later.
func note(ctx context.Context, c *mongo.Client) *mongo.SingleResult {
	return adminCommand(ctx, c, "appendOplogNote", 1, "data", doc("nudge", 1), "writeConcern", doc("w", 1, "j", true))
}

// nudgedFeed is our workaround for idle shards: it has notes logged while it reads.
// A router releases an event only when every shard, and the config server too, has
// logged something later, which an idle one does by itself once a second at best.
func (m *mongodb) nudgedFeed(name string, from bson.Timestamp, every time.Duration) feed {
	return feed{name: name, read: func(ctx context.Context, each func(key, value []byte) error) error {
		var nudgers sync.WaitGroup
		defer nudgers.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for _, c := range []*mongo.Client{m.reader, m.config} {
			nudgers.Go(func() {
				for tick := time.Tick(every); ctx.Err() == nil; <-tick {
					_ = note(ctx, c).Err() // A busy server may refuse one, and the next will do.
				}
			})
		}
		return m.feed(name, from, every/2).read(ctx, each)
	}}
}

// feed also checks the events' order. The router learns how far an idle shard has come once in each poll.
func (m *mongodb) feed(name string, from bson.Timestamp, poll time.Duration) feed {
	return feed{name: name, read: func(ctx context.Context, each func(key, value []byte) error) error {
		stream, err := collectionOf(m.reader).Watch(ctx, mongo.Pipeline{doc("$project", doc("fullDocument", 1, "clusterTime", 1))},
			options.ChangeStream().SetMaxAwaitTime(poll).SetStartAtOperationTime(&from))
		if err != nil {
			return err
		}
		defer stream.Close(ctx)
		for reached := from; stream.Next(ctx); {
			t, i, timed := stream.Current.Lookup("clusterTime").TimestampOK()
			key, named := stream.Current.Lookup("fullDocument", "_id").StringValueOK()
			_, value, valued := stream.Current.Lookup("fullDocument", "v").BinaryOK()
			at := bson.Timestamp{T: t, I: i}
			if !timed || !named || !valued || at.Before(reached) {
				return fmt.Errorf("after %v came %s", reached, stream.Current)
			}
			reached = at
			if err := each([]byte(key), value); err != nil {
				return err
			}
		}
		return errors.Join(errors.New("the change stream ended"), stream.Err())
	}}
}
