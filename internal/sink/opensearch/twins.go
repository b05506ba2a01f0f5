package opensearch

import (
	"context"
	"net/url"
	"strings"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// An index that is loaded on trial gets the aliases of the template that was copied for it. Its twin, the index that
// is in use, has them too, and a search would find each row twice. So they stay parked until the twin gives them up.

// twinHas reports whether an alias leads to another index with a table's rows.
func (d *Destination) twinHas(ctx context.Context, t *tables.Table, alias string) (bool, error) {
	holders, err := d.readAliases(ctx, "/_alias/"+url.PathEscape(alias)+"?expand_wildcards=all")
	for index := range holders {
		if name, isSinks := strings.CutSuffix(index, StorageSuffix); isSinks && name != t.Index {
			if twins, err := d.areTwins(ctx, t.Index, name); twins || err != nil {
				return twins, err
			}
		}
	}
	return false, err
}

// areTwins reports whether two indexes have the same keys of one cluster, by rules under which one could replace the other.
func (d *Destination) areTwins(ctx context.Context, a, b string) (bool, error) {
	pair := [2]string{a, b}
	if _, known := d.twins.Load(pair); known {
		return true, nil
	}
	var rows, settings [2]string
	for i, index := range pair {
		p, table, err := d.readProgressOf(ctx, &tables.Table{Index: index})
		if err != nil || p.Version == 0 {
			return false, err
		}
		cluster, _, _ := strings.Cut(client.TimelineOf(p.History), ".")
		rows[i], settings[i] = cluster+" "+keysOf(p.Settings, p.Tables, table), p.Tables[table]
	}
	twins := rows[0] == rows[1] && (tables.LiftedRule(settings[0], settings[1]) == "" || tables.LiftedRule(settings[1], settings[0]) == "")
	if twins {
		d.twins.Store(pair, true)
	}
	return twins, nil
}
