package kafka

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// validTopic is Kafka's rule, with room left for the suffixes of the sink's other topics.
var validTopic = regexp.MustCompile(`^[A-Za-z0-9._-]{1,180}$`)

// sideTopics returns those that Debezium's format has beside the tables' own.
func (d *Destination) sideTopics(of []*tables.Table) []string {
	if !d.cfg.Debezium {
		return nil
	}
	names := []string{d.cfg.Name + transactionSuffix}
	for _, table := range of {
		names = append(names, table.Topic+checkpointSuffix)
	}
	return names
}

// CheckTables refuses tables whose topics would collide in either format, whatever the sink is named.
func CheckTables(set *tables.Set) error {
	return (&Destination{cfg: Config{Debezium: true}, tables: set}).checkNames()
}

// checkNames refuses the tables' topics if Kafka could not have them beside each other and beside the sink's own.
func (d *Destination) checkNames() error {
	const collides = "Kafka takes a dot and an underscore for the same"
	fold := strings.NewReplacer(".", "_").Replace
	progress := regexp.MustCompile("^" + regexp.QuoteMeta(fold(d.cfg.Name+".progress."+d.cfg.Name+".")) + `\d+$`)
	own, users := map[string]string{}, map[string]string{}
	for _, name := range d.sideTopics(d.tables.Tables) {
		own[fold(name)] = name
	}
	for _, t := range d.tables.Tables {
		own[fold(t.Topic+ownerSuffix)] = t.Topic + ownerSuffix
	}
	for _, t := range d.tables.Tables {
		var fault string
		switch folded := fold(t.Topic); {
		case !validTopic.MatchString(t.Topic) || t.Topic == "." || t.Topic == "..":
			return fmt.Errorf("the topic %q must be 1 to 180 letters, digits, dots, dashes or underscores, and not one or two dots alone", t.Topic)
		case own[folded] != "":
			fault = fmt.Sprintf("the sink uses the topic %s itself", own[folded])
		case progress.MatchString(folded):
			fault = fmt.Sprintf("the sink uses the topics %s.progress.%[1]s.PARTITION itself", d.cfg.Name)
		case users[folded] != "":
			fault = fmt.Sprintf("the table %s has such a topic too", users[folded])
		case folded == transactionLog || folded == "__consumer_offsets":
			fault = "the brokers use the topic " + folded + " themselves"
		default:
			users[folded] = t.Name
			continue
		}
		return fmt.Errorf(`the table %s cannot have the topic %s, since %s, and %s; give it another with "topic:"`, t.Name, t.Topic, fault, collides)
	}
	return nil
}
