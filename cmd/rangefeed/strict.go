package main

// This file sees to it that nothing a user gives a verb is dropped in silence.

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const twinPrefix = "RANGEFEED_"

// The annotations of flags.
const (
	isRepeatable = "rangefeed-repeatable"
	isFromTwin   = "rangefeed-from-twin"
	// ignoresTwin marks a flag that would do harm with a value that was exported for other verbs.
	ignoresTwin = "rangefeed-ignores-twin"
)

// makeStrict closes the gaps through which cobra lets bad usage succeed.
func makeStrict(cmd *cobra.Command, began func()) {
	if cmd.Args == nil && cmd.HasParent() {
		cmd.Args = cobra.NoArgs
	}
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if run == nil {
			fmt.Fprintln(cmd.ErrOrStderr(), cmd.UsageString())
			return errors.New("a command is required")
		}
		began()
		return run(cmd, args)
	}
	for _, sub := range cmd.Commands() {
		makeStrict(sub, began)
	}
}

func annotate(f *pflag.Flag, annotation string) {
	if f.Annotations == nil {
		f.Annotations = map[string][]string{}
	}
	f.Annotations[annotation] = []string{"true"}
}

// repeatable marks flags that keep every value that they are given. pflag's own
// lists need no mark.
func repeatable(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		annotate(cmd.Flags().Lookup(name), isRepeatable)
	}
}

func mayRepeat(f *pflag.Flag) bool {
	_, isList := f.Value.(pflag.SliceValue)
	return isList || f.Annotations[isRepeatable] != nil
}

// refuseRepeats fails if the command line gives two values to a flag that keeps
// one, where pflag would drop the first. It parses the line a second time and
// sets nothing, so it covers every kind of flag on every verb.
func refuseRepeats(cmd *cobra.Command, line []string) error {
	again := pflag.NewFlagSet(cmd.Name(), pflag.ContinueOnError)
	again.AddFlagSet(cmd.Flags())
	given := map[*pflag.Flag]string{}
	return again.ParseAll(line, func(f *pflag.Flag, value string) error {
		first, twice := given[f]
		given[f] = value
		_, isAddresses := f.Value.(*addressList)
		switch sameSwitch := f.NoOptDefVal != "" && value == first; {
		case !twice || sameSwitch || mayRepeat(f):
			return nil
		case isAddresses:
			return fmt.Errorf("--%s is given more than once; give it once, with commas between the addresses", f.Name)
		}
		return fmt.Errorf("--%s is given more than once, and takes one value", f.Name)
	})
}

// refuseUnused is for flags that would have no effect, for a reason such as
// "without --peers". Giving one on the command line is bad usage. One that came
// from its twin gets only a warning, since it may be exported for other verbs.
func refuseUnused(cmd *cobra.Command, reason string, names ...string) error {
	for _, name := range names {
		if f := cmd.Flags().Lookup(name); f.Changed && f.Annotations[isFromTwin] == nil {
			return usageErrorf("--%s has no effect %s", name, reason)
		}
	}
	warnOfUnused(cmd, reason, names...)
	return nil
}

// warnOfUnused is refuseUnused for flags that are fair to give all the same, as
// by a script that varies one flag of a benchmark and keeps the others.
func warnOfUnused(cmd *cobra.Command, reason string, names ...string) {
	for _, name := range names {
		switch f := cmd.Flags().Lookup(name); {
		case f.Annotations[isFromTwin] != nil:
			slog.Warn(twinOf(name) + " has no effect " + reason)
		case f.Changed:
			slog.Warn("--" + name + " has no effect " + reason)
		}
	}
}

func twinOf(flag string) string {
	return twinPrefix + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// readEnvironment sets each flag that the command line left out from its twin.
func readEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(f *pflag.Flag) {
		value := os.Getenv(twinOf(f.Name))
		if value == "" || f.Changed || f.Name == "help" || f.Name == "version" || f.Annotations[ignoresTwin] != nil {
			return
		}
		annotate(f, isFromTwin)
		if e := flags.Set(f.Name, value); e != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", twinOf(f.Name), e))
		}
	})
	return err
}

// warnOfIgnoredTwins is apart from readEnvironment, which runs before the log has its level and its form.
func warnOfIgnoredTwins(flags *pflag.FlagSet) {
	flags.VisitAll(func(f *pflag.Flag) {
		if f.Annotations[ignoresTwin] != nil && !f.Changed && os.Getenv(twinOf(f.Name)) != "" {
			slog.Warn(fmt.Sprintf("%s is ignored here; give --%s if you mean it", twinOf(f.Name), f.Name))
		}
	})
}

// warnOfMisspeltTwins names the variables that no verb reads, but that nearly
// spell the twin of one of cmd's flags, and the singular of one that is unset. It leaves the others alone, because
// Kubernetes, for one, sets RANGEFEED_SERVICE_HOST for a service of that name.
func warnOfMisspeltTwins(cmd *cobra.Command) {
	// A name that is shorter than this is within two edits of too many others.
	const minNameBytes = 5
	// Cobra measures spelling only against the names of commands.
	speller := &cobra.Command{SuggestionsMinimumDistance: 2}
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		speller.AddCommand(&cobra.Command{Use: twinOf(f.Name), Run: func(*cobra.Command, []string) {}})
	})
	for _, entry := range os.Environ() {
		variable, _, _ := strings.Cut(entry, "=")
		name, ours := strings.CutPrefix(variable, twinPrefix)
		if !ours || len(name) < minNameBytes {
			continue
		}
		switch near := speller.SuggestionsFor(variable); {
		case len(near) == 0 || slices.Contains(near, variable):
		case !isTwin(cmd.Root(), variable):
			slog.Warn(fmt.Sprintf("%s is not the twin of any flag, and is ignored; did you mean %s?", variable, near[0]))
		case os.Getenv(variable+"S") == "" && slices.Contains(near, variable+"S"):
			slog.Warn(fmt.Sprintf("%s is the twin of another verb's flag, and is ignored; did you mean %[1]sS?", variable))
		}
	}
}

// isTwin reports whether cmd, or a verb below it, reads the variable.
func isTwin(cmd *cobra.Command, variable string) (found bool) {
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) { found = found || twinOf(f.Name) == variable })
	for _, sub := range cmd.Commands() {
		found = found || isTwin(sub, variable)
	}
	return found
}
