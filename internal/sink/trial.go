package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

var errTrialFailed = errors.New("nothing has been changed")

var errUntried = errors.New("the new columns have yet to be tried on the store's rows")

// A columnTrial tries an edit of the columns on the store's rows, before the edit is made. Any partition's edit binds all, so it reads the keys of all.
// It keeps a copy whose new column would stop it from ending a copy that runs, and a further source from changing what a destination has given.
type columnTrial struct {
	*job
	source *source

	wanted       bool // Whether another copy was alive as this one started, and there has been no trial.
	triedSources bool
	// due is the trial for which a connection has been turned away. It takes too long to be made there.
	due func(context.Context) error
}

// admit comes before the destination disturbs another copy.
func (c *columnTrial) admit(stored Progress) error {
	if !c.wanted || !slices.ContainsFunc(c.needs.Tables.Tables, func(t *tables.Table) bool { return gainsColumns(stored, t) }) {
		return nil
	}
	c.wanted, c.due = false, func(ctx context.Context) error {
		return c.cfg.worker.once(func() error { return c.tryColumns(ctx, stored) })
	}
	return errUntried
}

func gainsColumns(p Progress, t *tables.Table) bool {
	return !p.Unanswered(t.Name) && !slices.Contains(p.Unloaded, t.Name) && !p.HasRetired(t.Name) && len(t.ChangedSince(p.Columns)) > 0
}

// admitSources comes before a claim, and is given the progress of every partition. A ledger compares the values of its closed periods itself.
func (c *columnTrial) admitSources(all map[uint32]Progress) error {
	var trials []func(context.Context) error
	for _, t := range c.needs.Tables.Tables {
		for _, values := range []bool{false, true} {
			isFirst := !slices.ContainsFunc(slices.Collect(maps.Values(all)), func(p Progress) bool { return p.has(t.Name) && t.Restates(p.Columns, values) == nil })
			for i, p := range all {
				check, of := t.Restates(p.Columns, values), client.Partition{Index: i, Of: c.cfg.Keys.Partition.Of}
				if c.triedSources || !isFirst || check == nil || p.Unanswered(t.Name) || p.HasRetired(t.Name) || values && c.needs.EveryVersion {
					continue
				}
				trials = append(trials, func(ctx context.Context) error {
					return c.eachRow(ctx, t, of, p.Checkpoint, func(row client.Change) error {
						if !values {
							return check(row.Key, row.Value)
						} else if view := t.View(row.Key, row.Value); view != nil {
							return check(row.Key, view)
						}
						return nil
					})
				})
			}
		}
	}
	if len(trials) == 0 {
		return nil
	}
	c.triedSources, c.due = true, func(ctx context.Context) (err error) {
		for i := 0; i < len(trials) && err == nil; i++ {
			err = trials[i](ctx)
		}
		return err
	}
	return errUntried
}

func (c *columnTrial) run(ctx context.Context) error {
	c.cfg.Log.Info("trying the new columns on the store's rows, while any other copy goes on")
	due := c.due
	if c.due = nil; ctx.Err() != nil {
		return ctx.Err()
	} else if err := due(ctx); err != nil {
		return Fatal(fmt.Errorf("%w; %w", err, errTrialFailed))
	}
	return nil
}

// tryColumns fails only for a misfit. If the rows cannot be read, the sink finds out why once it has taken over.
func (c *columnTrial) tryColumns(ctx context.Context, p Progress) error {
	var values []tables.Value
	for _, t := range c.needs.Tables.Tables {
		if !gainsColumns(p, t) {
			continue
		}
		read, changed := t.Row, t.ChangedSince(p.Columns)
		if c.isLog() && !c.needs.KeepsRefused { // It is sent the rows again.
			read = t.Admit
		}
		err := c.eachRow(ctx, t, client.Partition{Of: 1}, p.Checkpoint, func(row client.Change) (err error) {
			if view, visible := viewOf(t, row); visible {
				values, err = read(values, view.Key, view.Value, false)
			}
			misfit, _ := errors.AsType[*tables.MisfitError](err)
			switch {
			case misfit == nil, slices.ContainsFunc(p.Letters, func(l DeadLetter) bool { return l.Key == "" || string(l.Key) == string(row.Key) }):
			case c.cfg.Keys.Partition.Contains(row.Key), // Another partition may have a letter for a misfit of the earlier columns.
				slices.ContainsFunc(changed, func(i int) bool { return t.Columns[i].Name == misfit.Column }):
				return &RefusedError{Key: row.Key, TS: row.TS, Reason: err}
			}
			return nil
		})
		if errors.As(err, new(*RefusedError)) || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		} else if err != nil {
			c.cfg.Log.Warn("the new columns could not be tried", "table", t.Name, "error", err)
		}
	}
	return nil
}

// eachRow visits a partition's rows of a table.
func (c *columnTrial) eachRow(ctx context.Context, t *tables.Table, of client.Partition, at client.Timestamp, visit func(client.Change) error) error {
	o := client.Options{From: &at, Until: &at, Snapshot: true, Keys: c.cfg.KeysOf(func(name string) bool { return name == t.Name })}
	o.Keys.Partition = of
	for b, err := range c.source.batches(ctx, o) {
		if err != nil {
			return err
		}
		for row := range b.All() {
			if c.needs.Tables.Lookup(row.Key) != t {
				continue
			}
			if err := visit(row); err != nil {
				return err
			}
		}
	}
	return nil
}
