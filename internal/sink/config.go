package sink

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// Config says what to copy.
type Config struct {
	// Name identifies the sink, in its destination and as a consumer.
	Name string
	Kind string // Of destination, for operators.
	Keys client.Keys
	// Tables, if set, is the tables file that the Destination was made with. Its
	// prefixes select the keys, so Keys may then give only a partition.
	Tables *tables.Set

	// From and Snapshot matter only while the destination has no progress. Nil
	// means now. With Snapshot, every key as of From is loaded first.
	From     *client.Timestamp
	Snapshot bool
	// SnapshotDemanded says that Snapshot is no default, so that a destination which has had none is refused.
	SnapshotDemanded bool
	// Until, if set, ends the sink once it has stored exactly this checkpoint. Zero stands for the one that the destination has.
	Until *client.Timestamp

	// Interval is the time between two commits. A sink that is behind commits
	// whenever it has gained that much of the feed.
	Interval time.Duration
	// DeadLetters sets refused changes aside, and each start offers them again.
	// Without it they end the sink.
	DeadLetters bool

	// These are done once, at the start. Resend names tables to send again from a
	// snapshot. Drop names what has left the file for good, as Schema.Dropped does.
	Resend, Drop []string
	// Discard names keys, as the dead letters show them, whose refused changes are given up if the store
	// has corrected them. As KEY@TS it names one version, which is given up even if it fits.
	// DiscardUntil gives up the refused changes of any key, up to and including a time.
	// They are for a destination with Needs.EveryVersion, in which no later change settles a dead letter.
	Discard      []string
	DiscardUntil *client.Timestamp
	// ForgetDiscards lets the cluster drop this partition's discards when it has no room for more, or the destination has
	// counted one. It is off, since the destination's earlier backups then need DiscardsRepeated. See journal/the-cluster-keeps-the-discards.md.
	ForgetDiscards bool
	// AcceptLoss has the ids that the user has accepted. A ledger looks for its own among them.
	AcceptLoss []string
	// DiscardsRepeated is the user's word that the destination, the cluster and Discard together have every discard that was made up to a time.
	DiscardsRepeated *client.Timestamp
	// DiscardRows has, as KEY@TS, those of them that were rows of snapshots. In a table that the destination has lost, each covers its key's earlier versions too.
	DiscardRows []string
	// DeleteUnmatched sends a delete for each change that a filter leaves out, where a loss of ranges has left it unknown whether the
	// destination has the row. It is off, since that gives away the keys of rows that never matched. See journal/outliving-a-loss-of-ranges.md.
	DeleteUnmatched bool
	// RepeatRows lets a first load go on across a loss of ranges, though the destination cannot say which rows it has had. It is off,
	// since a reader that adds rows up would count some twice. See journal/bugs/a-load-went-on-across-a-recovery.md.
	RepeatRows bool
	// TopicsChecked is the user's word that no reader has had records from before this time which a destination with Needs.Appends has lost.
	TopicsChecked *client.Timestamp

	Log     *slog.Logger
	Metrics prometheus.Registerer // May be nil.

	metrics        *metrics          // If they outlast the run.
	reportInterval time.Duration     // If not the usual one.
	ordered        *client.Timestamp // When the process was given Discard, if that was before the run.
	// relieves says that this is a standby which has waited for another copy.
	relieves bool
	worker   *worker // If the process shares the partitions.
	maxEarly int     // Lowers maxEarlyChanges, for tests.
}

// A name becomes part of paths, topics and consumers' names.
var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,47}$`)

// Check reports a Config that cannot be run.
func (cfg Config) Check() error {
	switch {
	case !validName.MatchString(cfg.Name):
		return fmt.Errorf("the name %q must be 1 to 48 letters, digits, dashes or underscores", cfg.Name)
	case cfg.From != nil && cfg.Until != nil && *cfg.Until != 0 && *cfg.Until < *cfg.From:
		return errors.New("until lies below from")
	case cfg.Tables != nil && len(cfg.Keys.AllPrefixes())+len(cfg.Keys.Start)+len(cfg.Keys.End) > 0:
		return errors.New("the tables file selects the keys, so give no prefix, start or end with it")
	case cfg.Interval < 0:
		return errors.New("the interval is negative")
	}
	for _, text := range cfg.DiscardRows {
		if _, ok := versionNamed(text); !ok {
			return fmt.Errorf("--discard-row %s must have the form KEY@TS", text)
		}
	}
	return cfg.Keys.Check()
}

// Consumer returns the name under which the sink acknowledges its checkpoints.
func (cfg Config) Consumer() string {
	if cfg.Keys.Partition.Of <= 1 {
		return cfg.Name
	}
	return fmt.Sprintf("%s.%d", cfg.Name, cfg.Keys.Partition.Index)
}

// KeysOf returns the keys that the sink reads for some of its tables, of which there must be one.
func (cfg Config) KeysOf(wanted func(table string) bool) client.Keys {
	if cfg.Tables == nil {
		return cfg.Keys
	}
	keys := client.Keys{Partition: cfg.Keys.Partition}
	for _, t := range cfg.Tables.Tables {
		if wanted(t.Name) {
			keys.Prefixes = append(keys.Prefixes, t.Prefix)
		}
	}
	return keys
}

// A job is what one run of a sink has been asked to do. It does not change once the run has stored its tables file, so all parts of the sink share it.
type job struct {
	cfg      Config // Its Keys are those of all tables.
	needs    Needs
	schema   Schema // That of needs, with what cfg drops and the rules that it corrects.
	settings string // As in Progress.
	patience patience
	repeats  bool // Whether it has found discards to repeat. Only the runner's goroutine uses it.

	// These are a connection's, and only the runner's goroutine uses them.
	orders      reloadOrders
	connectedAt client.Timestamp // Only if a ledger has orders.
	active      map[*tables.Table]*activeReload
}

func newJob(cfg Config, needs Needs) *job {
	j := &job{cfg: cfg, needs: needs, schema: needs.Schema, settings: describeKeys(cfg.Keys) + " " + needs.Settings}
	j.cfg.Keys = cfg.KeysOf(func(string) bool { return true })
	j.schema.Dropped = cfg.Drop
	return j
}

// describeKeys is stored with the progress, so that a sink cannot be resumed with
// other keys. The order in which its prefixes are given does not matter.
func describeKeys(keys client.Keys) string {
	var prefixes []string
	for _, p := range keys.AllPrefixes() {
		prefixes = append(prefixes, strconv.Quote(string(p)))
	}
	return fmt.Sprintf("partitions=%d prefix=%s start=%q end=%q", keys.Partition.Of, cmp.Or(strings.Join(prefixes, ","), `""`), keys.Start, keys.End)
}

// checkOrders refuses a flag that the stored progress cannot honour. It only warns of --from, because the command line
// that began a sink must also resume it.
func (j *job) checkOrders(p Progress) error {
	if until := j.cfg.Until; until != nil && *until != 0 && *until < p.Checkpoint {
		return fmt.Errorf("the destination is already past --until %s, and holds the changes up to %s; nothing has been changed: "+
			"give every partition an --until at or after that, or load a new destination", *until, p.Checkpoint)
	}
	if j.cfg.SnapshotDemanded {
		for _, table := range p.Unloaded {
			if j.schema.has(table) && !slices.Contains(j.cfg.Resend, table) {
				return fmt.Errorf("the table %s was begun without a snapshot, and --snapshot is only for a new destination; nothing has been changed: "+
					"leave the flag out, or give each partition --resend %[1]s to send the rows that it lacks, or load a new destination", table)
			}
		}
		if (p.Version == earlierVersion || p.TakenOver != nil) && !j.needs.Snapshot {
			j.cfg.Log.Warn("--snapshot has no effect: the destination was begun by an earlier release, which did not record whether it had one; if it had none, use --resend")
		}
	}
	if from := j.cfg.From; from != nil && *from != p.Start {
		j.cfg.Log.Warn("--from has no effect: the destination began elsewhere, and resumes from its own checkpoint",
			"from", *from, "began", p.Start, "checkpoint", p.Checkpoint)
	}
	return nil
}

// options asks the feed for the first of p's loads, or for the changes if p has no load.
func (j *job) options(p Progress) client.Options {
	if p.Loading {
		return j.loadOptions(p)
	}
	return j.changeOptions(p)
}

// changeOptions asks the feed for the changes above p's checkpoint.
func (j *job) changeOptions(p Progress) client.Options {
	o := client.Options{From: new(p.Checkpoint), History: p.History, Until: j.cfg.Until, Keys: j.cfg.Keys, Before: j.readsBefore() || p.ReloadsAny(), Consumer: j.cfg.Consumer(), Sink: true}
	if o.Confirmed = j.needs.Confirmed; j.needs.KeyOrder {
		o.Order = client.KeyOrder
	}
	return o
}
